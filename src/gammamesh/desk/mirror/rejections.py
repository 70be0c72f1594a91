"""Monotonic totals of each node's rejected frames, from the counts that leaders report."""

from collections import Counter

from gammamesh.model.status import RegionHealth, ReplicaState


class RejectionTotals:
    """`totals` has, by (region, rank), the frames rejected since this desk's first report of it.

    A lower count from the same leader is a restart of that node. A lower count from another leader
    may only be older, because a node reports to each peer once a minute, so it adds nothing.
    """

    def __init__(self) -> None:
        self.totals: Counter[tuple[int, int]] = Counter()
        self._last_reports: dict[tuple[int, int], tuple[int | None, int]] = {}

    def add_report(self, region: int, health: RegionHealth) -> None:
        states = enumerate(health.replica_states)
        leader_rank = next((rank for rank, state in states if state is ReplicaState.LEADER), None)
        for rank, count in enumerate(health.rejected_frame_counts):
            if count is None:
                continue
            last_leader_rank, last_count = self._last_reports.get((region, rank), (None, count))
            has_restarted = count < last_count and leader_rank == last_leader_rank
            self.totals[region, rank] += count if has_restarted else max(0, count - last_count)
            self._last_reports[region, rank] = leader_rank, count
