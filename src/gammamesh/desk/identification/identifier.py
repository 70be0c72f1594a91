"""Measures each incident near a spectrometer, and stores the result as a system record.

Records reach the other desk, which therefore asks only if this one has not, has stopped, or does
not answer.
"""

import asyncio
import contextlib
import math
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from msgspec import structs

from gammamesh.desk.identification import evaluation
from gammamesh.desk.identification.measurement import Measurement
from gammamesh.desk.identification.windows import SpectrometerMap
from gammamesh.desk.incidents.operator_log import OperatorLog
from gammamesh.desk.incidents.projection import Entry, IncidentProjection
from gammamesh.desk.incidents.required_class import MIN_CHANGE_DELAY_S, list_change_times_s
from gammamesh.desk.link.station import DeskLink
from gammamesh.desk.types.history_index import select_best_history
from gammamesh.desk.types.identification import IncidentIdentification
from gammamesh.desk.types.records import SYSTEM_OPERATOR, Record, select_identification
from gammamesh.desk.types.schema import Incident
from gammamesh.model.errors import ProtocolError
from gammamesh.model.plan import DeskPlan
from gammamesh.runtime.clock import SiteClock
from gammamesh.runtime.logs import log_event
from gammamesh.spectra.history import SECOND_COUNT
from gammamesh.spectra.messages import decode_answer, encode_query
from gammamesh.spectra.result import Identification, SourceClass
from gammamesh.storage.errors import StorageError

TURN_S = 1.0
QUERY_INTERVAL_S, QUERY_BURST_COUNT = 7.0, 8
"""Each region's allowance. An answer takes about 90 B with its frame, so that is 13 B/s."""
MIN_DURATION_S, MAX_DURATION_S, RECORDING_DELAY_S = 8, 900, 2
MAX_ONSET_AGE_S = SECOND_COUNT - 100
LOOK_GROWTH, RECORD_GROWTH = 1.3, 3.0
"""Of the live time: between classifications, and between records of an unchanged result."""
MOVER_RISE_RATIO = 1.5
TAKEOVER_DELAY_S = 45.0
RENEWAL_DELAY_S = 240
"""A source that outlasts its measurement is measured again once this many seconds are new."""
CONTINUOUS_S, RENEWAL_PAUSE_SHARE = 3600, 0.25
"""Measurements of an older incident pause for this share of its further age, which bounds the
number of its records. They never pause while a known source requires a class of it."""


@dataclass
class Progress:
    """The live times are those of the last classification and of the last record."""

    measurement: Measurement
    is_renewal: bool = False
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
        is_peer_down: Callable[[], bool],
    ) -> None:
        self._map = SpectrometerMap(plan.layouts, reference_distance_m)
        self._by_slot = {(item.spec.region, item.slot): item for item in self._map.spectrometers}
        self._by_id = {item.spec.id: item for item in self._map.spectrometers}
        self._is_peer_down = is_peer_down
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
            await self.run_turn()

    async def run_turn(self) -> None:
        self._asked_regions.clear()
        for entry in self._list_measurable_entries():
            with _log_failure(entry.incident.incident):
                await self._start_measurement(entry)
        # A region's allowance goes first to the new incidents that have had the least of it.
        ranks = {
            key: (item.is_renewal, item.measurement.query_count)
            for key, item in self._progress.items()
        }
        for key in sorted(ranks, key=ranks.__getitem__):
            with _log_failure(key):
                await self._continue_measurement(key)
            await asyncio.sleep(0)

    def _list_measurable_entries(self) -> list[Entry]:
        """Return the open incidents, and the closed ones whose spectra the detectors still hold."""
        incidents, oldest_s = self._incidents, self._clock.read_site_time() - MAX_ONSET_AGE_S
        ids = {*incidents.open_incidents, *incidents.index.list_nearby_in_time(oldest_s, math.inf)}
        return [
            entry
            for entry in filter(None, map(incidents.find_entry, sorted(ids)))
            if entry.incident.state != "closed" or _get_seen_s(entry.incident) > oldest_s
        ]

    def _list_records(self, *incident_ids: str) -> list[Record]:
        records = (item for key in incident_ids for item in self._log.by_subject.get(key, ()))
        return [record for record in records if record.identification]

    def _receive_answer(self, region: int, slot: int, payload: bytes) -> None:
        with contextlib.suppress(ProtocolError, KeyError):
            spectrometer, answer = self._by_slot[region, slot], decode_answer(payload)
            for progress in self._progress.values():
                progress.measurement.receive_answer(spectrometer, answer)

    async def _start_measurement(self, entry: Entry) -> None:
        """Start, resume, restart or renew the measurement of `entry`, if it needs one."""
        incident, now_s = entry.incident, int(self._clock.read_site_time())
        key, strength_cps = incident.incident, incident.strength_high_cps
        records = self._list_records(key)
        stored = (record.identification for record in records if record.identification)
        last = max(stored, key=lambda i: (i.onset_s, i.is_final, i.last_s), default=None)
        current = self._progress[key].measurement if key in self._progress else last
        # An ended visit has less time to show its class than a takeover would need.
        is_urgent = entry.evidence.match.is_class_pending and incident.state != "active"
        is_primary = self._desk_index == 0 or is_urgent or self._is_peer_down()
        if current is not None and (onset_s := _find_new_onset_s(entry, current, now_s)):
            progress = self._build_progress(incident, onset_s, strength_cps)
            if last is not None:  # The earlier class must not stand for a changed source.
                result = evaluation.build_unknown("measuring")
                change = _build_identification(progress.measurement, result, onset_s, False)
                await self._store(key, change)
            if key in self._progress or is_primary:
                self._progress[key] = progress
            return
        if current is not None and (onset_s := _find_departure_s(entry, current, now_s)):
            if key in self._progress or is_primary or now_s >= onset_s + TAKEOVER_DELAY_S:
                self._progress[key] = self._build_progress(incident, onset_s, strength_cps)
            return
        if key in self._progress:
            return
        updated_at = max((record.created_at for record in records), default=incident.opened_at)
        idle_s, onset_s = (time.time() - updated_at) * self._clock.speed, incident.first_s
        is_renewal = last is not None and last.is_final
        if last is not None and last.is_final:
            if (renewal := _find_renewal(entry, last, now_s)) is None:
                return
            onset_s, idle_s = renewal[0], min(idle_s, now_s - renewal[1])
            strength_cps = last.strength_high_cps
        elif last is not None:
            onset_s, strength_cps = last.onset_s, last.strength_high_cps
            span_s = last.last_s - last.onset_s
            idle_s -= min(2 * RECORD_GROWTH * span_s, MAX_DURATION_S - span_s)
        if not is_primary and idle_s < TAKEOVER_DELAY_S:
            return
        if onset_s < now_s - MAX_ONSET_AGE_S < (present_s := _find_present_s(incident, now_s)):
            onset_s = max(onset_s, present_s - MAX_DURATION_S // 2)
        self._progress[key] = self._build_progress(incident, onset_s, strength_cps, is_renewal)

    def _build_progress(
        self, incident: Incident, onset_s: int, strength_cps: float, is_renewal: bool = False
    ) -> Progress:
        measurement = Measurement(incident.first_s, onset_s, strength_cps)
        records = self._list_records(incident.incident, *incident.merged_incidents)
        spectra = (item for r in records if r.identification for item in r.identification.spectra)
        measurement.restore_backgrounds(
            {self._by_id[item.detector]: item for item in spectra if item.detector in self._by_id}
        )
        return Progress(measurement, is_renewal)

    async def _continue_measurement(self, key: str) -> None:
        progress, now = self._progress[key], self._clock.get_now()
        measurement, entry = progress.measurement, self._incidents.entries.get(key)
        if entry is None:  # It has been merged into another.
            del self._progress[key]
            return
        incident, onset_s = entry.incident, measurement.onset_s
        now_s = int(self._clock.read_site_time())
        end_s, has_ended = _find_end_s(incident, onset_s, now_s)
        if end_s - onset_s < MIN_DURATION_S and not has_ended:
            return
        is_expired = has_ended and end_s <= now_s - MAX_ONSET_AGE_S
        windows = self._map.list_windows(incident, onset_s, max(end_s, onset_s + 1))
        if not windows:  # It may yet move into reach. Its entry also keeps it from starting again.
            if has_ended and end_s < _find_present_s(incident, now_s):
                self._progress[key] = self._build_progress(
                    incident, end_s, incident.strength_high_cps
                )
            elif is_expired and incident.state == "closed":
                del self._progress[key]
            return
        measurement.select_windows(windows, incident.is_moving, has_ended, now)
        self._send_queries(progress, now)
        samples, is_exhausted = measurement.list_samples(), not measurement.has_windows()
        is_complete = measurement.is_complete()
        # Silence ends a measurement only once the detectors have dropped its seconds.
        is_retrying = is_exhausted and measurement.retry_silent()
        is_final = is_expired or (is_complete and not is_retrying and (has_ended or not samples))
        time_s = sum(item.foreground.live_time_s for item in samples)
        is_due = time_s > LOOK_GROWTH * progress.classified_time_s and not measurement.is_waiting(
            now
        )
        if samples and (is_due or is_final):
            progress.classified_time_s = time_s
            result = await asyncio.to_thread(
                evaluation.classify_samples, samples, incident.strength_high_cps
            )
            spectra = [evaluation.describe_sample(item) for item in samples]
            is_current = is_complete and not is_exhausted
            last_s = end_s - 1 if is_current else max(item.last_s for item in spectra)
            found = structs.replace(
                _build_identification(measurement, result, last_s, is_final),
                spectra=spectra,
                dose_rate=await asyncio.to_thread(evaluation.estimate_dose_rate, samples),
            )
            is_changed = progress.stored is None or _get_gist(found) != _get_gist(progress.stored)
            if is_final or is_changed or time_s > RECORD_GROWTH * progress.stored_time_s:
                await self._store(key, found)
                progress.stored, progress.stored_time_s = found, time_s
        elif not samples and (is_final or (is_exhausted and progress.stored is None)):
            result = evaluation.build_unknown("no_spectra")
            progress.stored = _build_identification(measurement, result, end_s - 1, is_final)
            await self._store(key, progress.stored)
        if is_final:
            del self._progress[key]

    def _send_queries(self, progress: Progress, now: float) -> None:
        """A renewal leaves half of the burst to new incidents."""
        burst_count = QUERY_BURST_COUNT // 2 if progress.is_renewal else QUERY_BURST_COUNT
        for request in progress.measurement.list_due_requests(now):
            spec, slot = request.window.spectrometer
            allowance_time = max(self._allowance_times[spec.region], now)
            is_allowed = allowance_time - now <= (burst_count - 1) * QUERY_INTERVAL_S
            if is_allowed and self._can_ask(spec.region, now):
                self._asked_regions.add(spec.region)
                self._allowance_times[spec.region] = allowance_time + QUERY_INTERVAL_S
                self._link.query_detector(spec.region, slot, encode_query(request.query), now)
                progress.measurement.mark_sent(request, now)
                self._wake_link()

    def _can_ask(self, region: int, now: float) -> bool:
        """A query that no replica can relay must not count against its detector."""
        status = self._link.get_status(region, now)
        has_link = status.leader_rank is not None or bool(status.answering_ranks)
        return has_link and region not in self._asked_regions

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


def _get_seen_s(incident: Incident) -> int:
    """Return the last second in which the source of an ended `incident` was seen."""
    return max(incident.last_seen_s or 0, incident.last_s)


def _find_present_s(incident: Incident, now_s: int) -> int:
    """Return the end of the recorded seconds in which the source's position is known."""
    recorded_s = now_s - RECORDING_DELAY_S
    if incident.state != "active":
        return min(_get_seen_s(incident) + 1, recorded_s)
    return min(incident.last_s + 1, recorded_s) if incident.is_moving else recorded_s


def _find_new_onset_s(
    entry: Entry, current: Measurement | IncidentIdentification, now_s: int
) -> int | None:
    """Return when the source changed so that earlier spectra no longer speak for it, if it has.

    That includes an incident that has ended: after an outage, its change and end arrive together.
    """
    incident = entry.incident
    if _find_present_s(incident, now_s) <= now_s - MAX_ONSET_AGE_S:
        return None
    if incident.is_moving and incident.strength_low_cps > (
        MOVER_RISE_RATIO * current.strength_high_cps
    ):
        return max(incident.last_s - MIN_DURATION_S, current.onset_s + 1)
    changed_s = max(list_change_times_s(entry.evidence.histories), default=0)
    if not incident.is_moving:
        changed_s = max(changed_s, incident.changed_s or 0)
    if changed_s <= current.onset_s + MIN_CHANGE_DELAY_S:
        return None
    return changed_s - MIN_DURATION_S if incident.is_moving else changed_s


def _find_departure_s(
    entry: Entry, current: Measurement | IncidentIdentification, now_s: int
) -> int | None:
    """Return when a moving source left a place of rest, whose spectra would outweigh its own."""
    jump = select_best_history(entry.evidence.histories).motion.jump
    if jump is None or not entry.incident.is_moving:
        return None
    onset_s = jump.time_s - MIN_DURATION_S
    is_new = onset_s > max(current.onset_s + MIN_CHANGE_DELAY_S, now_s - MAX_ONSET_AGE_S)
    return onset_s if is_new else None


def _find_renewal(entry: Entry, last: IncidentIdentification, now_s: int) -> tuple[int, int] | None:
    """Return the onset of the measurement after the final `last`, and since when it is due."""
    incident, limits = entry.incident, entry.evidence.match.limits
    onset_s, present_s = last.last_s + 1, _find_present_s(incident, now_s)
    if limits is None or limits.required_class is None:
        onset_s += int(RENEWAL_PAUSE_SHARE * max(onset_s - incident.first_s - CONTINUOUS_S, 0))
    if incident.state == "active":
        due_s = onset_s + RENEWAL_DELAY_S
        return (onset_s, due_s) if present_s >= due_s else None
    is_due = present_s >= max(onset_s + MIN_DURATION_S, now_s - MAX_ONSET_AGE_S + 1)
    return (onset_s, present_s) if is_due else None


def _find_end_s(incident: Incident, onset_s: int, now_s: int) -> tuple[int, bool]:
    """Return the end of the measurement from `onset_s`, and whether that is final."""
    limit_s = onset_s + MAX_DURATION_S
    has_ended = incident.state != "active" or now_s - RECORDING_DELAY_S >= limit_s
    return min(_find_present_s(incident, now_s), limit_s), has_ended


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


def _get_gist(found: IncidentIdentification) -> tuple[str, list[str], list[bool]]:
    result, exclusions = found.result, [found.excludes_class(item) for item in SourceClass]
    return result.source_class, [item.name for item in result.nuclides[:1]], exclusions
