"""Measures each incident near a spectrometer, and stores the result as a system record.

Records reach the other desk, which therefore asks only if this one has not, or has stopped.
"""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from msgspec import structs

from gammamesh.desk.identification import evaluation
from gammamesh.desk.identification.measurement import Measurement
from gammamesh.desk.identification.windows import SpectrometerMap
from gammamesh.desk.incidents.operator_log import OperatorLog
from gammamesh.desk.incidents.projection import IncidentProjection
from gammamesh.desk.link.station import DeskLink
from gammamesh.desk.types.identification import IncidentIdentification
from gammamesh.desk.types.records import SYSTEM_OPERATOR, Record, select_identification
from gammamesh.desk.types.schema import Incident
from gammamesh.model.errors import ProtocolError
from gammamesh.model.plan import DeskPlan
from gammamesh.runtime.clock import SiteClock
from gammamesh.runtime.logs import log_event
from gammamesh.spectra.history import SECOND_COUNT
from gammamesh.spectra.messages import decode_answer, encode_query
from gammamesh.spectra.result import Identification
from gammamesh.storage.errors import StorageError

TURN_S = 1.0
QUERY_INTERVAL_S, QUERY_BURST_COUNT = 7.0, 8
"""Each region's allowance. An answer takes about 90 B with its frame, so that is 13 B/s."""
MIN_DURATION_S, MAX_DURATION_S, RECORDING_DELAY_S = 8, 900, 2
MAX_ONSET_AGE_S = SECOND_COUNT - 100
LOOK_GROWTH, RECORD_GROWTH = 1.3, 3.0
"""Of the live time: between classifications, and between records of an unchanged result."""
MIN_CHANGE_DELAY_S, MOVER_RISE_RATIO = 20, 1.5
TAKEOVER_DELAY_S = 45.0


@dataclass
class Progress:
    """The live times are those of the last classification and of the last record."""

    measurement: Measurement
    stored: IncidentIdentification | None = None
    classified_time_s: int = 0
    stored_time_s: int = 0


class Identifier:
    def __init__(
        self,
        plan: DeskPlan,
        reference_distance_m: float,
        incidents: IncidentProjection,
        log: OperatorLog,
        link: DeskLink,
        clock: SiteClock,
        wake_link: Callable[[], None],
    ) -> None:
        self._map = SpectrometerMap(plan.layouts, reference_distance_m)
        self._by_slot = {(item.spec.region, item.slot): item for item in self._map.spectrometers}
        self._desk_index = plan.desk_index
        self._incidents = incidents
        self._log = log
        self._link = link
        self._clock = clock
        self._wake_link = wake_link
        self._progress: dict[str, Progress] = {}
        self._asked_regions: set[int] = set()
        """In this turn. A relay holds only a few queries, so a burst would overflow it."""
        self._allowance_times: defaultdict[int, float] = defaultdict(float)

    def find_identification(self, incident: Incident) -> IncidentIdentification | None:
        return select_identification(
            self._list_records(incident.incident, *incident.merged_incidents)
        )

    async def run(self) -> None:
        if not self._by_slot:
            return
        self._link.handle_detector_answer = self._receive_answer
        while True:
            await asyncio.sleep(TURN_S / self._clock.speed)
            self._asked_regions.clear()
            for incident in list(self._incidents.open_incidents.values()):
                with _log_failure(incident.incident):
                    await self._start_measurement(incident)
            # A region's allowance goes first to the incidents that have had the least of it.
            for key in sorted(
                self._progress, key=lambda k: self._progress[k].measurement.query_count
            ):
                with _log_failure(key):
                    await self._continue_measurement(key)
                await asyncio.sleep(0)

    def _list_records(self, *incident_ids: str) -> list[Record]:
        records = (item for key in incident_ids for item in self._log.by_subject.get(key, ()))
        return [record for record in records if record.identification]

    def _receive_answer(self, region: int, slot: int, payload: bytes) -> None:
        with contextlib.suppress(ProtocolError, KeyError):
            spectrometer, answer = self._by_slot[region, slot], decode_answer(payload)
            for progress in self._progress.values():
                progress.measurement.receive_answer(spectrometer, answer)

    async def _start_measurement(self, incident: Incident) -> None:
        """Start, resume or restart the measurement of `incident`, if it needs one."""
        key, now_s = incident.incident, int(self._clock.read_site_time())
        records = self._list_records(key)
        stored = (record.identification for record in records if record.identification)
        last = max(stored, key=lambda i: (i.onset_s, i.is_final, i.last_s), default=None)
        current = self._progress[key].measurement if key in self._progress else last
        if current is not None and (onset_s := _find_new_onset_s(incident, current, now_s)):
            measurement = Measurement(incident.first_s, onset_s, incident.strength_high_cps)
            if last is not None:  # The earlier class must not stand for a changed source.
                result = evaluation.build_unknown("measuring")
                await self._store(key, _build_identification(measurement, result, onset_s, False))
            if key in self._progress or self._desk_index == 0:
                self._progress[key] = Progress(measurement)
            return
        if key in self._progress or (last is not None and last.is_final):
            return
        updated_at = max((record.created_at for record in records), default=incident.opened_at)
        delay_s = TAKEOVER_DELAY_S + (
            2 * RECORD_GROWTH * (last.last_s - last.onset_s) if last else 0
        )
        if self._desk_index > 0 and (time.time() - updated_at) * self._clock.speed < delay_s:
            return
        onset_s, strength_cps = incident.first_s, incident.strength_high_cps
        if last is not None:
            onset_s, strength_cps = last.onset_s, last.strength_high_cps
        elif incident.state == "active" and onset_s < now_s - MAX_ONSET_AGE_S:
            onset_s = now_s - MAX_DURATION_S // 2
        self._progress[key] = Progress(Measurement(incident.first_s, onset_s, strength_cps))

    async def _continue_measurement(self, key: str) -> None:
        progress, now = self._progress[key], self._clock.get_now()
        measurement, entry = progress.measurement, self._incidents.entries.get(key)
        if entry is None:  # It has been merged into another.
            del self._progress[key]
            return
        incident, onset_s = entry.incident, measurement.onset_s
        end_s, has_ended = _find_end_s(incident, onset_s, int(self._clock.read_site_time()))
        if end_s - onset_s < MIN_DURATION_S and not has_ended:
            return
        windows = self._map.list_windows(incident, onset_s, max(end_s, onset_s + 1))
        measurement.select_windows(windows, incident.is_moving, has_ended, now)
        self._send_queries(measurement, now)
        is_final = has_ended and measurement.is_complete()
        samples = measurement.list_samples()
        time_s = sum(item.foreground.live_time_s for item in samples)
        is_due = time_s > LOOK_GROWTH * progress.classified_time_s and not measurement.is_waiting(
            now
        )
        if samples and (is_due or is_final):
            progress.classified_time_s = time_s
            result = await asyncio.to_thread(
                evaluation.classify_samples, samples, incident.strength_high_cps
            )
            found = structs.replace(
                _build_identification(measurement, result, end_s - 1, is_final),
                spectra=[evaluation.describe_sample(item) for item in samples],
                dose_rate=await asyncio.to_thread(evaluation.estimate_dose_rate, samples),
            )
            is_changed = progress.stored is None or _get_gist(found) != _get_gist(progress.stored)
            if is_final or is_changed or time_s > RECORD_GROWTH * progress.stored_time_s:
                await self._store(key, found)
                progress.stored, progress.stored_time_s = found, time_s
        elif windows and not (samples or measurement.has_windows()):
            result, is_final = evaluation.build_unknown("no_spectra"), True
            await self._store(key, _build_identification(measurement, result, end_s - 1, is_final))
        elif not windows and incident.state != "closed":
            return  # It may yet move into reach. Its entry also keeps it from starting again.
        if is_final:
            del self._progress[key]

    def _send_queries(self, measurement: Measurement, now: float) -> None:
        for request in measurement.list_due_requests(now):
            spec, slot = request.window.spectrometer
            allowance_time = max(self._allowance_times[spec.region], now)
            is_allowed = allowance_time - now <= (QUERY_BURST_COUNT - 1) * QUERY_INTERVAL_S
            if is_allowed and spec.region not in self._asked_regions:
                self._asked_regions.add(spec.region)
                self._allowance_times[spec.region] = allowance_time + QUERY_INTERVAL_S
                self._link.query_detector(spec.region, slot, encode_query(request.query), now)
                measurement.mark_sent(request, now)
                self._wake_link()

    async def _store(self, incident_id: str, identification: IncidentIdentification) -> None:
        with contextlib.suppress(StorageError):  # The desk already reports its disk.
            await self._log.append(
                "identification", incident_id, SYSTEM_OPERATOR, None, identification=identification
            )


@contextlib.contextmanager
def _log_failure(incident_id: str) -> Iterator[None]:
    """A class is advice, so no fault in finding it may stop a desk."""
    try:
        yield
    except Exception as error:
        log_event("identification_failed", incident=incident_id, error=repr(error))


def _find_new_onset_s(
    incident: Incident, current: Measurement | IncidentIdentification, now_s: int
) -> int | None:
    """Return when the source changed so that earlier spectra no longer speak for it, if it has."""
    if incident.state != "active":
        return None
    if incident.is_moving:
        has_risen = incident.strength_low_cps > MOVER_RISE_RATIO * current.strength_high_cps
        has_returned = (
            isinstance(current, IncidentIdentification)
            and current.is_final
            and bool(current.spectra)
            and current.last_s < min(current.onset_s + MAX_DURATION_S - 1, incident.last_s)
        )
        is_new = has_risen or has_returned
        return max(now_s - MIN_DURATION_S, current.onset_s + 1) if is_new else None
    changed_s = incident.changed_s
    is_new = changed_s is not None and changed_s > current.onset_s + MIN_CHANGE_DELAY_S
    return changed_s if is_new else None


def _find_end_s(incident: Incident, onset_s: int, now_s: int) -> tuple[int, bool]:
    """Return the end of the seconds in which the source's position is known, and if it is final."""
    limit_s, recorded_s = onset_s + MAX_DURATION_S, now_s - RECORDING_DELAY_S
    if incident.state != "active":
        return min(max(incident.last_seen_s or 0, incident.last_s) + 1, limit_s, recorded_s), True
    end_s = min(incident.last_s + 1, recorded_s) if incident.is_moving else recorded_s
    return min(end_s, limit_s), recorded_s >= limit_s


def _build_identification(
    measurement: Measurement, result: Identification, last_s: int, is_final: bool
) -> IncidentIdentification:
    return IncidentIdentification(
        onset_s=measurement.onset_s,
        last_s=last_s,
        strength_high_cps=measurement.strength_high_cps,
        is_final=is_final,
        result=result,
        spectra=[],
    )


def _get_gist(found: IncidentIdentification) -> tuple[str, list[str]]:
    return found.result.source_class, [item.name for item in found.result.nuclides[:1]]
