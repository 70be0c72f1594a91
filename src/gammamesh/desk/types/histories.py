"""What one region's decisions say about one incident.

A history depends only on its own region's log, so desks that receive the regions' decisions in
different orders still reach the same histories.
"""

import heapq
import itertools
import math
from collections.abc import Iterable, Iterator, Mapping, Sequence

from msgspec import Struct, field, structs

from gammamesh.desk.types.estimates import (
    MOTION_TIMEOUT_S,
    Estimate,
    OmittedEstimate,
    add_omitted_estimate,
    find_least_detour,
    is_reachable,
    is_stronger,
)
from gammamesh.desk.types.released_logs import infer_acceptance_key
from gammamesh.desk.types.timestamp_correction import Gap, add_gap, redate_source
from gammamesh.model.decision import RISE_TOLERANCE_S, Decision, Source, Verdict
from gammamesh.model.tolerances import compute_distance_m, is_displaced

MAX_ESTIMATE_COUNT = 128
SIMULTANEOUS_S = 10
MAX_ARRIVAL_DELAY_S = 30
MAX_EVIDENCE_AGE_S = 30
"""A region that opens an incident on older evidence has found a past source."""
UPDATE_DISTANCE_M = 25.0
UPDATE_STRENGTH_FACTOR = 2.0
ANCHOR_REFINEMENT_FACTOR = 0.7
RISE_SEPARATION_S = 2 * RISE_TOLERANCE_S + 1
"""A rise this long after another is distinct from it, whichever region dated the other."""


class ReceivedDecision(Struct, frozen=True, array_like=True):
    """A decision with its time of arrival, as site time and as Unix time.

    `decided_at` is the Unix time of the decision itself. Earlier releases did not store it.
    """

    decision: Decision
    received_s: float
    received_at: float
    decided_at: float | None = None

    @property
    def delay_s(self) -> float:
        """The absolute difference between the decision's date and its arrival."""
        return abs(self.received_s - self.decision.time_s)

    @property
    def position(self) -> tuple[int, int]:
        """(epoch, sequence), which orders the decisions of one region."""
        return self.decision.epoch, self.decision.sequence


class ListedInterval(Struct, frozen=True, kw_only=True):
    """A run of decisions that list the incident. `end_sequence` is the first that omits it.

    `follows_acceptance`: an acceptance ended the history's previous interval.
    """

    first: Estimate
    start_s: int
    end_s: float = field(default_factory=lambda: math.inf)  # A JSON schema has no infinity.
    end_sequence: int | None = None
    decided_at: float | None = None
    follows_acceptance: bool = False


class Motion(Struct, frozen=True, kw_only=True):
    """`anchor` is the position from which a displacement is measured.

    `jump` is the last start from rest, or the last displacement that no vehicle could make.
    `rest` is the first estimate of a source that has moved and now stands.
    """

    anchor: Estimate
    jump: Estimate | None = None
    rest: Estimate | None = None


class RegionIncidentHistory(Struct, frozen=True, kw_only=True):
    """`source` is from decision `last_sequence`, and is the last of `estimates`.

    `announced` is the last estimate that differed enough from its predecessor for a notification.
    `acceptance_key` names the acceptance that ended the history, and `unseen_s` is its ending's.
    `epoch` is that of the newest decision that listed it, and `epoch_sequence` is the first such
    decision of that epoch: from there on, an earlier epoch may have used the same sequences.
    `gaps` are the longest evidence gaps since it opened. `time_correction_s` is that of decision
    `last_sequence`. `concurrent_keys` are of other regions' histories that were listed at the same
    time, although their dates say otherwise. Release 0.4.0 stored `present_s` instead, a time
    before the opening's date at which it was already listed.
    `is_lost`: a resume has lost its decisions, and no later one has listed or excluded it.
    `omitted` has what was thinned out of `estimates`, and can still exceed a limit or a revision.
    """

    region: int
    source: Source
    last_sequence: int
    first_s: int
    updated_at: float
    peak_strength_cps: float
    estimates: tuple[Estimate, ...]
    intervals: tuple[ListedInterval, ...] = field(name="presences")
    motion: Motion
    announced: Estimate
    acceptance_key: int | None = None
    epoch: int = 0
    epoch_sequence: int = 0
    unseen_s: int = 0
    gaps: tuple[Gap, ...] = ()
    time_correction_s: int = 0
    present_s: int | None = None
    concurrent_keys: tuple[str, ...] = ()
    is_lost: bool = False
    omitted: tuple[OmittedEstimate, ...] = ()

    @property
    def key(self) -> str:
        return f"{self.source.incident}@{self.region}"

    @property
    def is_active(self) -> bool:
        return self.intervals[-1].end_sequence is None

    @property
    def end_s(self) -> float:
        return self.intervals[-1].end_s

    @property
    def opening(self) -> Estimate:
        return self.intervals[0].first

    @property
    def is_past_source(self) -> bool:
        """Whether only late readings showed it, and no estimate since has newer evidence."""
        first_s = self.intervals[0].start_s - MAX_EVIDENCE_AGE_S
        return max(self.opening.time_s, self.source.last_s) < first_s

    @property
    def opened_at(self) -> float:
        """The Unix time of its first decision, which this desk may have received much later."""
        return self.intervals[0].decided_at or self.opening.received_at

    @property
    def newest_sequence(self) -> int:
        """The last decision about the incident, which may be the one that omitted it."""
        return max(self.intervals[-1].end_sequence or 0, self.last_sequence)

    def list_all_estimates(self) -> list[Estimate]:
        """Return `estimates` with the `omitted` ones, in the order of their decisions."""
        return list(heapq.merge(self.estimates, self.omitted, key=lambda item: item.sequence))

    @property
    def position(self) -> tuple[int, int]:
        """(epoch, newest_sequence), which orders the versions of one history."""
        return self.epoch, self.newest_sequence

    @property
    def is_end_provisional(self) -> bool:
        """Whether a preview omits it, and the decision that ended it has yet to be fetched."""
        return self.intervals[-1].end_sequence == self.last_sequence

    def list_acceptance_times_s(self) -> list[float]:
        """Return the `end_s` of each interval that an acceptance ended."""
        pairs = itertools.pairwise(self.intervals)
        times_s = [item.end_s for item, later in pairs if later.follows_acceptance]
        return times_s if self.acceptance_key is None else [*times_s, self.end_s]

    def find_last_change(self) -> Estimate:
        """Return the first estimate after its last return, step up or displacement."""
        change = self.intervals[-1].first
        for item in self.estimates:
            if item.sequence > change.sequence and (
                is_displaced(change, item) or is_stronger(change, item, self.source.is_moving)
            ):
                change = item
        return change


def replace_open_end(history: RegionIncidentHistory, end_s: float) -> RegionIncidentHistory:
    """Set the `end_s` of an active `history`. A record has 0 there, since JSON has no infinity."""
    if not history.is_active:
        return history
    *earlier, last = history.intervals
    return structs.replace(history, intervals=(*earlier, structs.replace(last, end_s=end_s)))


def are_distinct(first: RegionIncidentHistory, second: RegionIncidentHistory) -> bool:
    """Return whether one region has seen them under two ids, at two positions at the same time.

    They are then two sources, even after one has come so near to the other that their ids merged.
    """
    if first.region != second.region or first.source.incident == second.source.incident:
        return False
    for stays in itertools.product(_list_stays(first), _list_stays(second)):
        time_s = max(item.time_s for item, _ in stays)
        if any(last_s < time_s - SIMULTANEOUS_S for _, last_s in stays):
            continue
        one, other = (structs.replace(item, time_s=min(time_s, last_s)) for item, last_s in stays)
        if is_displaced(one, other) and not is_reachable(one, other):
            return True
    return False


def _list_stays(history: RegionIncidentHistory) -> Iterator[tuple[Estimate, float]]:
    """Yield each estimate with the last time that it holds for.

    A standing one is not renewed, and a region reports its departure up to a minute late.
    """
    last, source = history.estimates[-1], history.source
    for item, later in zip(history.estimates, (*history.estimates[1:], None), strict=True):
        ends_s = (part.end_s for part in history.intervals if part.end_s >= item.time_s)
        last_s = min(next(ends_s, item.time_s), later.time_s if later else math.inf)
        if is_displaced(item, later) if later else source.merged_into:
            last_s -= MOTION_TIMEOUT_S
        yield item, item.time_s if item is last and source.is_moving else max(item.time_s, last_s)


def update_histories(
    histories: Mapping[str, RegionIncidentHistory], received: ReceivedDecision
) -> Iterator[RegionIncidentHistory]:
    """Yield the histories that `received` changes. `histories` are its region's, by incident."""
    listed_incidents = {source.incident for source in received.decision.sources}
    ended = [
        item
        for incident, history in histories.items()
        if history.is_active and incident not in listed_incidents
        for item in _end_history(history, received)
    ]
    yield from ended
    for source in received.decision.sources:
        previous, decision = histories.get(source.incident), received.decision
        epoch_sequence = decision.sequence
        if previous is not None and previous.epoch == decision.epoch:
            epoch_sequence = previous.epoch_sequence
        elif previous and all(item.source.merged_into != source.incident for item in ended):
            previous = _undo_lost_acceptance(previous, decision)
        previous = previous and _undo_correction(previous, decision)
        gaps = add_gap(previous.gaps if previous else (), decision)
        source = redate_source(source, decision.time_correction_s, gaps)
        yield structs.replace(
            _extend_history(previous, source, received),
            gaps=gaps,
            time_correction_s=decision.time_correction_s,
            epoch=decision.epoch,
            epoch_sequence=epoch_sequence,
        )


def compute_min_ahead_start_s(decision: Decision) -> float:
    """Return the start after which a history that precedes `decision` has a clock that is ahead."""
    return decision.time_s + 2 * MAX_ARRIVAL_DELAY_S


def link_concurrent_histories(
    changed: Sequence[RegionIncidentHistory],
    listed: Iterable[RegionIncidentHistory],
    decision: Decision,
) -> list[RegionIncidentHistory]:
    """Return the histories whose `concurrent_keys` grow through the new `decision`.

    It has just `changed` those histories. Any of the `listed` ones that opened well after its date
    is therefore dated by a clock that is ahead of its region's.
    """
    min_start_s = compute_min_ahead_start_s(decision)
    ahead = [
        item
        for item in listed
        if item.is_active
        and item.region != decision.region
        and item.intervals[0].start_s > min_start_s
    ]
    return [
        structs.replace(item, concurrent_keys=tuple(sorted({*item.concurrent_keys, *keys})))
        for items, others in ((changed, ahead), (ahead, changed))
        for item in items
        if (keys := {other.key for other in others}.difference(item.concurrent_keys))
    ]


def _undo_correction(history: RegionIncidentHistory, decision: Decision) -> RegionIncidentHistory:
    """Restore a `first_s` that was lowered by a correction which `decision` no longer has."""
    undone_s = history.time_correction_s - decision.time_correction_s
    if undone_s <= 0 or history.first_s < history.source.onset_s:
        return history
    first_s = min(history.first_s + undone_s, history.opening.time_s)
    return structs.replace(history, first_s=first_s)


def _undo_lost_acceptance(
    history: RegionIncidentHistory, decision: Decision
) -> RegionIncidentHistory:
    """Reopen `history` if `decision` replaces the acceptance that ended it: that is no return."""
    *earlier, last = history.intervals
    if history.acceptance_key is None or decision.sequence > (last.end_sequence or 0):
        return history
    intervals = (*earlier, structs.replace(last, end_s=math.inf, end_sequence=None))
    return structs.replace(history, intervals=intervals, acceptance_key=None)


def _end_history(
    history: RegionIncidentHistory, received: ReceivedDecision
) -> Iterator[RegionIncidentHistory]:
    """Yield the ended `history`. If the log has lost it and not decided anew, only mark that."""
    decision, source, acceptance_key = received.decision, history.source, None
    if ended := next((item for item in decision.ended if item.incident == source.incident), None):
        acceptance_key = ended.acceptance_key
    elif decision.epoch <= history.epoch:
        acceptance_key = infer_acceptance_key(decision, source)
    elif successor := _find_successor(history, received):
        source = structs.replace(source, merged_into=source.merged_into or successor.incident)
    elif decision.verdict is not Verdict.CLEAR and not (source.is_moving and decision.sources):
        if not history.is_lost:
            yield structs.replace(history, is_lost=True)
        return
    interval = structs.replace(
        history.intervals[-1], end_s=decision.time_s, end_sequence=decision.sequence
    )
    yield structs.replace(
        history,
        source=source,
        updated_at=received.received_at,
        intervals=(*history.intervals[:-1], interval),
        acceptance_key=acceptance_key,
        unseen_s=ended.unseen_s if ended else 0,
        is_lost=False,
    )


def _find_successor(history: RegionIncidentHistory, received: ReceivedDecision) -> Source | None:
    """Return the source that a resumed log lists where it has lost the incident of `history`."""
    decision = received.decision
    for source in decision.sources:
        estimate = Estimate.from_source(source, decision.sequence, received.received_at)
        if not is_displaced(history.estimates[-1], estimate):
            return source
    return None


def _compute_rise_time_s(previous: RegionIncidentHistory, log_s: int, correction_s: int) -> int:
    """Return the site time of the rise at `log_s`. A rise that `previous` has keeps its time.

    Site time can step back, so a new rise is kept after the last rise and estimate of `previous`.
    """
    source, estimate = previous.source, previous.estimates[-1]
    if log_s == source.risen_s:
        return estimate.risen_s
    estimate_log_s = source.last_s + previous.time_correction_s
    return max(
        log_s - correction_s,
        estimate.risen_s + min(log_s - source.risen_s, RISE_SEPARATION_S),
        estimate.time_s + min(log_s - estimate_log_s, RISE_SEPARATION_S),
    )


def _extend_history(
    previous: RegionIncidentHistory | None, source: Source, received: ReceivedDecision
) -> RegionIncidentHistory:
    decision, correction_s = received.decision, received.decision.time_correction_s
    estimate = Estimate.from_source(source, decision.sequence, received.received_at, correction_s)
    if previous is not None and source.risen_s:
        risen_s = _compute_rise_time_s(previous, source.risen_s, correction_s)
        estimate = structs.replace(estimate, risen_s=risen_s)
    history = RegionIncidentHistory(
        region=decision.region,
        source=source,
        last_sequence=decision.sequence,
        first_s=source.onset_s,
        updated_at=received.received_at,
        peak_strength_cps=source.strength_cps,
        estimates=(estimate,),
        intervals=(
            ListedInterval(first=estimate, start_s=decision.time_s, decided_at=received.decided_at),
        ),
        motion=Motion(anchor=estimate),
        announced=estimate,
    )
    if previous is None:
        return history
    source = structs.replace(source, merged_into=source.merged_into or previous.source.merged_into)
    if previous.is_active and source == previous.source:
        return structs.replace(previous, last_sequence=decision.sequence, is_lost=False)
    estimates, omitted = (*previous.estimates, estimate), previous.omitted
    if len(estimates) > MAX_ESTIMATE_COUNT:
        index = find_least_detour(estimates)
        omitted = add_omitted_estimate(omitted, estimates[index])
        estimates = (*estimates[:index], *estimates[index + 1 :])
    history = structs.replace(
        history,
        source=source,
        first_s=min(previous.first_s, source.onset_s),
        present_s=previous.present_s,
        concurrent_keys=previous.concurrent_keys,
        peak_strength_cps=max(previous.peak_strength_cps, source.strength_cps),
        estimates=estimates,
        omitted=omitted,
    )
    if not previous.is_active:
        is_accepted = previous.acceptance_key is not None
        interval = structs.replace(history.intervals[0], follows_acceptance=is_accepted)
        return structs.replace(
            history,
            intervals=(*previous.intervals, interval),
            motion=Motion(anchor=estimate, jump=previous.motion.jump),
        )
    is_update_due = _is_update_due(previous.announced, estimate)
    return structs.replace(
        history,
        intervals=previous.intervals,
        motion=_advance_motion(previous, source, estimate),
        announced=estimate if is_update_due else previous.announced,
    )


def _advance_motion(previous: RegionIncidentHistory, source: Source, estimate: Estimate) -> Motion:
    motion, was_moving = previous.motion, previous.source.is_moving
    if was_moving and is_reachable(previous.estimates[-1], estimate):
        return structs.replace(motion, anchor=estimate, rest=None if source.is_moving else estimate)
    if is_displaced(motion.anchor, estimate) or (source.is_moving and not was_moving):
        return Motion(anchor=estimate, jump=estimate)
    is_refined = estimate.radius_m < ANCHOR_REFINEMENT_FACTOR * motion.anchor.radius_m
    return structs.replace(motion, anchor=estimate) if is_refined else motion


def _is_update_due(announced: Estimate, estimate: Estimate) -> bool:
    weaker_cps, stronger_cps = sorted((announced.strength_cps, estimate.strength_cps))
    return (
        compute_distance_m(announced, estimate) > UPDATE_DISTANCE_M
        or stronger_cps > UPDATE_STRENGTH_FACTOR * weaker_cps
        or announced.radius_m > UPDATE_DISTANCE_M + estimate.radius_m
        or announced.saturated != estimate.saturated
    )
