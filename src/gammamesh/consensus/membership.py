"""Fences off a replaced node, so that it and its successor never both count as one rank.

A rank's *generation* is the number of times that its node has been replaced. A replica's link keys
lead to the generations of its own plan, so during a rollout one peer may reach the old node while
another reaches the new one. Each replica therefore stores the highest generations that it knows,
sends them with every message, and exchanges nothing with a peer of an earlier generation.

The successor starts with an incomplete log. It becomes a voter only after a quorum that excludes it
has answered its poll or committed a later entry (see `recovery`). That quorum has then stored the
new generation, and every quorum with the old node would need one of its members.
"""

from gammamesh.consensus.log import RaftLog
from gammamesh.consensus.types import Generations
from gammamesh.model.errors import ProtocolError


class Membership:
    """Maintains `log.generations`, which is empty until a node is replaced.

    The generations of the plan are durable once the log has confirmed `write_barrier` writes.
    """

    def __init__(self, rank: int, replica_count: int, planned: Generations, log: RaftLog) -> None:
        self._rank = rank
        self._log = log
        self._zeros = (0,) * replica_count
        self._linked_generations = list(planned or self._zeros)
        """The generation at the other end of each link, and this replica's own."""
        stored_generation = (log.generations or self._zeros)[rank]
        if stored_generation < self._linked_generations[rank] and replica_count > 1:
            log.is_incomplete = True  # The disk is a copy, and its original may still run.
        self._merge_generations(planned)
        self.write_barrier = log.get_write_barrier()

    def relink(self, planned: Generations) -> list[int]:
        """Note that the links now lead to `planned`. Return the ranks whose node that changes."""
        linked = self._linked_generations
        ranks = [rank for rank, generation in enumerate(planned) if generation > linked[rank]]
        for rank in ranks:
            linked[rank] = planned[rank]
        self._merge_generations(planned)
        self.write_barrier = self._log.get_write_barrier()
        return ranks

    def is_replaced(self, peer_rank: int) -> bool:
        """Return whether the link to `peer_rank` leads to a node that has a successor."""
        known = self._log.generations or self._zeros
        return self._linked_generations[peer_rank] < known[peer_rank]

    def receive_generations(self, peer_rank: int, generations: Generations) -> list[int]:
        """Merge the `generations` of a peer's message. Return the ranks that they fence off."""
        if not generations:
            return []
        if len(generations) != len(self._zeros):
            raise ProtocolError(f"{len(generations)} generations for {len(self._zeros)} replicas")
        linked = self._linked_generations
        linked[peer_rank] = max(linked[peer_rank], generations[peer_rank])
        current_ranks = [rank for rank in range(len(linked)) if not self.is_replaced(rank)]
        self._merge_generations(generations)
        return [rank for rank in current_ranks if self.is_replaced(rank)]

    def _merge_generations(self, generations: Generations) -> None:
        merged = list(map(max, self._log.generations or self._zeros, generations or self._zeros))
        merged[self._rank] = self._linked_generations[self._rank]
        self._log.generations = tuple(merged) if any(merged) else ()
