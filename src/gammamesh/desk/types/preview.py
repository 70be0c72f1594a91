"""A region's newest decision, which a desk shows while it is still fetching the earlier ones.

Each decision lists all open incidents, so it gives the current state without its predecessors.
Invariant: the `newest_sequence` of a shown history never falls, and never exceeds that of the
logged history which replaces it. So a revision that an operator saw stays valid.
"""

from collections.abc import Mapping

from msgspec import Struct, structs

from gammamesh.desk.types.histories import ReceivedDecision, RegionIncidentHistory, update_histories


class Preview(Struct, frozen=True):
    """`histories` has, by incident, those that `received` or an earlier preview has listed."""

    received: ReceivedDecision
    histories: dict[str, RegionIncidentHistory]

    def select_history(self, logged: RegionIncidentHistory) -> RegionIncidentHistory:
        """Return what readers see of the incident whose history in the ordered log is `logged`."""
        previewed = self.histories.get(logged.source.incident)
        return previewed or _end_provisionally(logged, self.received)

    def resolve_histories(
        self, logged: Mapping[str, RegionIncidentHistory], received: ReceivedDecision
    ) -> dict[str, RegionIncidentHistory]:
        """Return what replaces `histories` as the ordered log ends this preview with `received`.

        Those are the `logged` ones, except where a resume has lost the previewed decisions.
        """
        resolved = {key: logged[key] for key in self.histories if key in logged}
        for key, item in self.histories.items():
            is_newer = key not in logged or item.position > logged[key].position
            if is_newer and item.epoch < received.decision.epoch:
                resolved[key] = item
        return resolved


def advance_preview(
    previous: Preview | None,
    logged: Mapping[str, RegionIncidentHistory],
    received: ReceivedDecision,
) -> Preview:
    """Return the preview of `received`. `logged` are its region's histories in the ordered log."""
    decision = received.decision
    named_ids = {item.incident for item in decision.sources} | {e.incident for e in decision.ended}
    histories = {
        key: item if key in named_ids else _end_provisionally(item, received)
        for key, item in (previous.histories if previous else {}).items()
    }
    for source in decision.sources:
        if (history := logged.get(source.incident)) is not None:
            histories[source.incident] = previous.select_history(history) if previous else history
    updated = {item.source.incident: item for item in update_histories(histories, received)}
    return Preview(received, histories | updated)


def _end_provisionally(
    history: RegionIncidentHistory, received: ReceivedDecision
) -> RegionIncidentHistory:
    """End `history`, which `received` omits, at its last estimate.

    One of an earlier epoch stays active, because a resume may have lost it instead.
    """
    if not history.is_active or history.epoch < received.decision.epoch:
        return history
    *earlier, last = history.intervals
    end_s = max(last.start_s, history.source.last_s)
    last = structs.replace(last, end_s=end_s, end_sequence=history.last_sequence)
    return structs.replace(history, intervals=(*earlier, last))
