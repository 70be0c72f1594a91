"""The process of one real detector."""

import asyncio
import math
from collections.abc import Iterator

from gammamesh.model.errors import UnavailableError
from gammamesh.model.plan import ProcessPlan
from gammamesh.model.reading import NO_READING
from gammamesh.protocol.mesh.detector import DetectorStation
from gammamesh.runtime.instrument.conversion import StreamConverter
from gammamesh.runtime.instrument.drivers import BinnedCount
from gammamesh.runtime.instrument.timing import BurstAssembler, DatedCount
from gammamesh.runtime.logs import log_event
from gammamesh.runtime.threads import run_in_daemon_thread
from gammamesh.runtime.udp import RunnerFactory, UdpRunner, run_process
from gammamesh.spectra.history import SpectrumHistory

REPORT_INTERVAL_S = 1.0
DISCARD_REPORT_INTERVAL_S = 60.0
DRAIN_TIMEOUT_S = 60.0
SILENCE_TIMEOUT_S = 10.0


class RealDetector:
    """Records counts as they arrive. With `is_paced` it takes one at the end of each second.

    Without `is_format_known`, the values must first show that they are counts per second.
    """

    def __init__(
        self, plan: ProcessPlan, runner: UdpRunner, is_paced: bool, is_format_known: bool
    ) -> None:
        (detector,) = plan.detectors
        self._runner = runner
        self._is_paced = is_paced
        self._is_format_known = is_format_known
        self._converter = StreamConverter()
        self._spectra = SpectrumHistory()
        self._counted_at = runner.clock.get_now()
        self.abandoned_count = 0
        self.station = DetectorStation(
            detector,
            runner.create_radio(detector.address, detector.link_keys),
            runner.create_clock_reader(detector.address),
            runner.clock.get_now(),
            answer_query=self._spectra.answer_query,
        )
        runner.add_station(self.station)

    async def record_until_drained(self, batches: Iterator[list[int]]) -> None:
        """Record `batches` until they end, then wait for their acknowledgement."""
        clock = self._runner.clock
        await (self._record_paced if self._is_paced else self._record_arrivals)(batches)
        self._stamp_counts(self._converter.release_remaining())
        log_event("input_ended", unacknowledged_count=self.station.unacknowledged_count)
        timeout_at = clock.get_now() + DRAIN_TIMEOUT_S
        while self.station.unacknowledged_count and clock.get_now() < timeout_at:
            await asyncio.sleep(REPORT_INTERVAL_S / clock.speed)
        self.abandoned_count = self.station.unacknowledged_count

    async def _record_paced(self, batches: Iterator[list[int]]) -> None:
        clock = self._runner.clock
        while (counts := await _take_batch(batches)) is not None:
            for count in counts:
                end_s = math.floor(clock.read_site_time()) + 1
                while (age_s := clock.read_site_time() - end_s) < 0:
                    await asyncio.sleep(-age_s / clock.speed)
                self._record_counts([(count, clock.get_now() - age_s)])

    async def _record_arrivals(self, batches: Iterator[list[int]]) -> None:
        clock = self._runner.clock
        assembler = BurstAssembler(clock.get_now())
        while True:
            batch = asyncio.create_task(_take_batch(batches))
            if assembler.deadline < math.inf:
                timeout_s = (assembler.deadline - clock.get_now()) / clock.speed
                await asyncio.wait([batch], timeout=timeout_s)
                if not batch.done():
                    self._record_counts(assembler.release_counts())
            if (counts := await batch) is None:
                self._record_counts(assembler.release_counts())
                return
            self._record_counts(assembler.add_counts(counts, clock.get_now()))

    def _record_counts(self, lines: list[DatedCount]) -> None:
        for line in lines:
            if line[0] != NO_READING:
                self._counted_at = self._runner.clock.get_now()
            is_exact = self._is_format_known
            self._stamp_counts([line] if is_exact else self._converter.convert_line(*line))

    def _stamp_counts(self, counts: list[DatedCount]) -> None:
        now, recorder = self._runner.clock.get_now(), self.station.recorder
        for count, ended_at in counts:
            previous_s = recorder.last_s
            self.station.record_count(int(count), now, now - ended_at)
            if isinstance(count, BinnedCount) and recorder.last_s > previous_s:
                time_s = recorder.last_s - recorder.clock.time_correction_s
                self._spectra.record_second(time_s, count.bins)
        self._runner.wake(self.station)

    async def report_changes(self) -> None:
        """Log the state whenever it changes, and discarded counts at most once a minute."""
        clock, router, recorder = self._runner.clock, self.station.router, self.station.recorder
        reported_state: object = None
        reported_count, discard_report_at = 0, -math.inf
        while True:
            now = clock.get_now()
            state = {
                "parent": router.parent if now < router.lost_at else None,
                "is_stamping": recorder.is_stamping,
                "clock_correction_s": recorder.clock.correction_s,
            }
            if state != reported_state:
                log_event("state", **state)
                reported_state = state
            if recorder.discarded_count > reported_count and now >= discard_report_at:
                reported_count = recorder.discarded_count
                discard_report_at = now + DISCARD_REPORT_INTERVAL_S
                log_event("counts_discarded", total=reported_count)
            await asyncio.sleep(REPORT_INTERVAL_S / clock.speed)

    async def report_silence(self) -> None:
        """Log when the counter has sent no count for SILENCE_TIMEOUT_S, and when it resumes."""
        clock, was_silent = self._runner.clock, False
        while True:
            await asyncio.sleep(REPORT_INTERVAL_S / clock.speed)
            is_silent = clock.get_now() - self._counted_at > SILENCE_TIMEOUT_S
            if is_silent and not was_silent:
                log_event(
                    "counter_is_silent",
                    message=f"no line with a count for {SILENCE_TIMEOUT_S:g} s; check the "
                    "counter's power, its cable, --serial and --baud, and its output mode",
                )
            elif was_silent and not is_silent:
                log_event("counter_resumed")
            was_silent = is_silent


async def _take_batch(batches: Iterator[list[int]]) -> list[int] | None:
    try:
        return await run_in_daemon_thread(lambda: next(batches, None))
    except OSError as error:
        raise UnavailableError(f"cannot read counts: {error.strerror}") from None


def run_real_detector(
    plan: ProcessPlan,
    batches: Iterator[list[int]],
    create_runner: RunnerFactory,
    is_paced: bool,
    is_format_known: bool,
) -> int:
    """Run until `batches` ends or a signal arrives. Return the count that a drain left behind."""
    runner = create_runner(plan)
    detector = RealDetector(plan, runner, is_paced, is_format_known)
    run_process(
        plan.name,
        runner.run(),
        detector.record_until_drained(batches),
        detector.report_changes(),
        detector.report_silence(),
    )
    return detector.abandoned_count
