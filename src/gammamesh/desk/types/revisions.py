"""What an operator saw of an incident, and the evidence that has gone beyond it since.

A revision is self-contained, so every desk reaches the same answer from the same decisions.
"""

import base64
from collections.abc import Iterable, Iterator, Sequence
from typing import Literal, NamedTuple

import msgspec
from msgspec import Struct, structs

from gammamesh.desk.types.estimates import Estimate, has_risen, is_reachable, is_stronger
from gammamesh.desk.types.histories import ListedInterval, RegionIncidentHistory, are_distinct
from gammamesh.desk.types.history_index import select_best_history
from gammamesh.desk.types.wording import format_strength
from gammamesh.model.decision import RISE_TOLERANCE_S
from gammamesh.model.tolerances import compute_distance_m, is_displaced

REGION_HANDOVER_S = 5.0
"""A moving source may reach its next region's log this long after it left the last one's."""
FURTHER_SOURCE_TEXT = "The counts have risen again, which may be a further source"

REOPENED_TEXT = "Its acceptance as background no longer applies"


class Revision(Struct, frozen=True, kw_only=True):
    """`sequences` maps each history's key to its newest decision. `estimate` is the one shown.

    `dispositions` are record ids, and `violations` the keys of exceeded known-source limits.
    `epochs` maps a history's key to its epoch, unless that is 0. `known_sources` are the ids of
    those that operators had applied to the incident.
    """

    sequences: dict[str, int]
    estimate: Estimate
    is_active: bool
    is_moving: bool
    dispositions: tuple[str, ...] = ()
    violations: tuple[str, ...] = ()
    epochs: dict[str, int] = {}
    known_sources: tuple[str, ...] = ()

    def list_incident_ids(self) -> list[str]:
        return [key.rpartition("@")[0] for key in self.sequences]

    def get_seen_sequence(self, history: RegionIncidentHistory) -> int:
        """A later epoch may reuse the sequences that were seen, for other evidence."""
        sequence = self.sequences.get(history.key, 0)
        if history.epoch > self.epochs.get(history.key, 0):
            return min(sequence, history.epoch_sequence - 1)
        return sequence


class Change(NamedTuple):
    """Evidence beyond a revision, with its site time and its Unix time of arrival.

    A rise or a displacement names its `kind`, and the estimate `before` it.
    `follows_fall`: the strength had fallen to `before` since the revision.
    """

    time_s: float
    received_at: float
    text: str
    kind: Literal["rise", "displacement"] | None = None
    before: Estimate | None = None
    follows_fall: bool = False


def build_revision(
    histories: Sequence[RegionIncidentHistory],
    dispositions: Iterable[str] = (),
    violations: Iterable[str] = (),
) -> Revision:
    best = select_best_history(histories)
    return Revision(
        sequences={item.key: item.newest_sequence for item in histories},
        estimate=structs.replace(best.estimates[-1], received_at=0.0),
        is_active=any(item.is_active for item in histories),
        is_moving=best.source.is_moving,
        dispositions=tuple(sorted(dispositions)),
        violations=tuple(sorted(violations)),
        epochs={item.key: item.epoch for item in histories if item.epoch},
    )


def encode_revision(revision: Revision) -> str:
    return base64.urlsafe_b64encode(msgspec.json.encode(revision)).decode().rstrip("=")


def decode_revision(text: str) -> Revision:
    """Raise ValueError unless `text` is from `encode_revision`."""
    revision = msgspec.json.decode(base64.urlsafe_b64decode(text + "=="), type=Revision)
    try:
        msgspec.msgpack.encode(revision)
    except OverflowError as error:
        raise ValueError("the revision has an integer that a record cannot store") from error
    return revision


def list_unseen_estimates(revision: Revision, history: RegionIncidentHistory) -> list[Estimate]:
    seen_sequence = revision.get_seen_sequence(history)
    return [item for item in history.list_all_estimates() if item.sequence > seen_sequence]


def list_changes(
    revision: Revision, history: RegionIncidentHistory, histories: Sequence[RegionIncidentHistory]
) -> list[Change]:
    """Return how `history`, one of the incident's `histories`, exceeds `revision`, oldest first.

    Every estimate since the revision counts, so a change stays listed after it has reverted.
    """
    seen_sequence = revision.get_seen_sequence(history)
    if history.last_sequence <= seen_sequence:
        return []
    estimates = list_unseen_estimates(revision, history)
    intervals = [item for item in history.intervals if item.first.sequence > seen_sequence]
    if revision.is_moving:
        displacements = _list_jumps(seen_sequence, intervals, history, histories)
    else:
        displacements = _list_displacements(revision.estimate, estimates)
    kinds = (
        _list_other_sources(revision, history, histories),
        _list_returns(revision, intervals, histories),
        _list_strength_rises(revision, estimates),
        _list_rises_at_rest(revision, history, estimates),
        _list_backdated_rises(revision, history, histories),
        displacements,
    )
    return sort_changes(change for changes in kinds if (change := next(changes, None)))


def sort_changes(changes: Iterable[Change]) -> list[Change]:
    return sorted(changes, key=lambda change: (change.time_s, change.text))


def describe_changes(changes: Sequence[Change], shown: Estimate) -> list[str]:
    """Return one sentence for each kind of change, in terms of `shown` if that still has it.

    A displacement that `shown` does not have, such as a neighbor's first estimate, is named only
    if there is no rise.
    """
    texts: dict[str, str] = {}
    for change in changes:
        before = change.before
        if before is None:
            texts[change.text] = change.text
        elif change.kind == "rise":
            current = change
            if is_stronger(before, shown, False):
                current = _build_rise(before, shown, change.follows_fall)
            texts.setdefault("rise", current.text)
        elif is_displaced(before, shown):
            texts.setdefault("displacement", _build_displacement(before, shown).text)
    if texts.keys().isdisjoint(("rise", "displacement")):
        reverted = [change.text for change in changes if change.kind == "displacement"]
        return [*reverted[:1], *texts.values()]
    return list(texts.values())


def _build_rise(before: Estimate, after: Estimate, follows_fall: bool) -> Change:
    old, new = format_strength(before.strength_cps), format_strength(after.strength_cps)
    new_text = f"{'at least ' * after.saturated}{new} cps"
    text = f"The strength rose from {old} to {new_text}"
    if follows_fall:
        text = f"The strength fell to {old} and came back to {new_text}, so it may be a new source"
    if not after.saturated and (old == new or after.strength_cps < before.strength_cps):
        text = FURTHER_SOURCE_TEXT
    return Change(after.time_s, after.received_at, text, "rise", before, follows_fall)


def _build_displacement(before: Estimate, after: Estimate) -> Change:
    text = f"The position moved by {compute_distance_m(before, after):.0f} m"
    return Change(after.time_s, after.received_at, text, "displacement", before)


def _build_change(estimate: Estimate, text: str) -> Change:
    return Change(estimate.time_s, estimate.received_at, text)


def _list_other_sources(
    revision: Revision, history: RegionIncidentHistory, histories: Sequence[RegionIncidentHistory]
) -> Iterator[Change]:
    """Yield the opening of `history`, if a merge has joined it to another source that was seen."""
    seen_ids = {item.source.incident for item in histories if item.key in revision.sequences}
    if history.source.incident not in seen_ids and any(
        are_distinct(history, item) for item in histories if item.source.incident in seen_ids
    ):
        yield _build_change(history.opening, "It includes another source, which was listed apart")


def _list_returns(
    revision: Revision,
    intervals: Sequence[ListedInterval],
    histories: Sequence[RegionIncidentHistory],
) -> Iterator[Change]:
    """Yield the `intervals` that no chain of handovers links to one that `revision` saw open."""
    linked: list[tuple[RegionIncidentHistory, ListedInterval]] = []
    unlinked: list[tuple[RegionIncidentHistory, ListedInterval]] = []
    for history in histories if intervals else ():
        seen_sequence = revision.get_seen_sequence(history)
        for item in history.intervals:
            is_ended = item.end_sequence is not None and item.end_sequence <= seen_sequence
            if not is_ended:
                is_seen = item.first.sequence <= seen_sequence
                (linked if is_seen else unlinked).append((history, item))
    for history, interval in linked:  # The list grows during the iteration.
        for successor, other in list(unlinked):
            gap_s = max(other.start_s - interval.end_s, interval.start_s - other.end_s)
            is_resumed = successor.region == history.region and successor.epoch != history.epoch
            if successor is not history and gap_s <= REGION_HANDOVER_S and not is_resumed:
                unlinked.remove((successor, other))
                linked.append((successor, other))
    for interval in intervals:
        if any(interval is other for _, other in unlinked):
            text = REOPENED_TEXT if interval.follows_acceptance else "The signal has returned"
            yield _build_change(interval.first, text)


def _list_strength_rises(revision: Revision, estimates: Iterable[Estimate]) -> Iterator[Change]:
    """A rise from a later estimate with a lower upper bound counts too, unless the source moves."""
    weakest = seen = revision.estimate
    for item in estimates:
        for before in (seen,) if revision.is_moving else (seen, weakest):
            if is_stronger(before, item, revision.is_moving):
                yield _build_rise(before, item, before.strength_high_cps < seen.strength_low_cps)
        weakest = min(weakest, item, key=lambda estimate: estimate.strength_high_cps)


def _list_rises_at_rest(
    revision: Revision, history: RegionIncidentHistory, estimates: Sequence[Estimate]
) -> Iterator[Change]:
    """A source that was seen moving is tested as a standing one from its first estimate at rest."""
    if revision.is_moving and estimates and not history.source.is_moving:
        rest = history.motion.rest or estimates[0]
        later = (item for item in estimates if item.sequence > rest.sequence)
        yield from _list_strength_rises(
            structs.replace(revision, estimate=rest, is_moving=False), later
        )


def _list_backdated_rises(
    revision: Revision, history: RegionIncidentHistory, histories: Sequence[RegionIncidentHistory]
) -> Iterator[Change]:
    """Yield a rise that follows another region's seen one in log time, but not in site time."""
    seen, risen_s = revision.estimate, history.estimates[-1].risen_s
    if revision.is_moving or not has_risen(history.estimates[-1], seen):
        return
    rise = next(item for item in history.estimates if item.risen_s == risen_s)
    if rise.sequence > revision.get_seen_sequence(history) and any(
        item.estimates[-1].risen_s == seen.risen_s
        and history.source.risen_s > item.source.risen_s + RISE_TOLERANCE_S
        for item in histories
    ):
        yield _build_change(rise, FURTHER_SOURCE_TEXT)


def _list_displacements(seen: Estimate, estimates: Iterable[Estimate]) -> Iterator[Change]:
    """A displacement from a later, more precise estimate counts too."""
    most_precise = seen
    for item in estimates:
        for before in (seen, most_precise):
            if is_displaced(before, item):
                yield _build_displacement(before, item)
        most_precise = min(most_precise, item, key=lambda estimate: estimate.radius_m)


def _list_jumps(
    seen_sequence: int,
    intervals: Iterable[ListedInterval],
    history: RegionIncidentHistory,
    histories: Sequence[RegionIncidentHistory],
) -> Iterator[Change]:
    """Yield the breaks in a moving source's track, within `history` and at its handovers."""
    text = "The source has left its continuous track"
    others = [item for item in histories if item is not history]
    for first in (interval.first for interval in intervals):
        is_continuous = any(
            not is_displaced(other.estimates[-1], first)
            or any(is_reachable(estimate, first) for estimate in other.estimates)
            for other in others
        )
        if others and not is_continuous:
            yield _build_change(first, text)
    if (jump := history.motion.jump) is not None and jump.sequence > seen_sequence:
        yield _build_change(jump, text)
