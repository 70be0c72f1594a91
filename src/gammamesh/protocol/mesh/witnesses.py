"""The commits that a detector has heard of, by how far it can trust each.

Only a replica can check a witness's tag. A detector therefore keeps a commit for good only if its
own tag vouches for it, and holds every other one for a limited time.
"""

import math

from gammamesh.model.reading import LOG_START, LogPosition
from gammamesh.protocol.codec.mesh_uplink import Witness

PARENT_TERM_TIMEOUT_S = 60.0
"""Covers the wait for a tagged entry of that term, which has to take the place of the claim."""


class WitnessTracker:
    """`reported` is the highest that any peer has shown since the route's last renewal.

    `from_replica` is the highest that a replica's link has shown. Another head can forge that.
    """

    __slots__ = (
        "_parent_term",
        "_parent_term_until",
        "from_replica",
        "parent_position",
        "reported",
        "verified",
    )

    def __init__(self) -> None:
        self.verified = self.reported = self.from_replica = Witness(LOG_START)
        self.parent_position = LOG_START
        self._parent_term, self._parent_term_until = 0, -math.inf

    @property
    def announced_position(self) -> LogPosition:
        """What the children are told. A false claim thus ends with its sender's route."""
        return max(self.verified.position, self.parent_position)

    @property
    def term(self) -> int:
        """Acknowledgements are valid only in this term."""
        return max(self.verified.position.term, self._parent_term)

    def observe_witness(self, witness: Witness, *, is_verified: bool) -> bool:
        """Return whether `witness` raises `reported` above what the parent knows."""
        if is_verified:
            self.verified = max(self.verified, witness)
        if witness <= self.reported:
            return False
        self.reported = witness
        return witness.position > self.parent_position

    def observe_parent(self, position: LogPosition, now: float) -> None:
        self.parent_position = position
        if position.term >= self._parent_term or now >= self._parent_term_until:
            self._parent_term, self._parent_term_until = position.term, now + PARENT_TERM_TIMEOUT_S

    def take_unknown(self) -> list[Witness]:
        """Return the witnesses that the parent lacks, and drop the unverified one."""
        witnesses, self.reported = sorted({self.verified, self.reported}), self.verified
        return [witness for witness in witnesses if witness.position > self.parent_position]
