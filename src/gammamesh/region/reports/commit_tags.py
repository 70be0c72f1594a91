"""The tags that let a replica tell a desk's true claim of a commit from an invented one.

A desk has no region key, so it can only repeat a `Commit` that one of the replicas has sent.
"""

import hmac
from hashlib import blake2s

from gammamesh.model.plan import ReplicaPlan
from gammamesh.model.reading import LogPosition
from gammamesh.protocol.codec.desk_messages import Commit

TAG_BYTES = 5


class CommitTagger:
    """During a key rotation, a commit has one tag for each key, so every replica can verify it."""

    def __init__(self, plan: ReplicaPlan) -> None:
        self._keys = (*plan.earlier_region_keys, plan.region_key)

    def create_commit(self, position: LogPosition, sequence: int) -> Commit:
        return Commit(*position, sequence, b"".join(self._compute_tags(position, sequence)))

    def verify_commit(self, commit: Commit) -> bool:
        """Only as many tags count as a rotation can need, so a longer list gains no guesses."""
        offsets = range(0, TAG_BYTES * (len(self._keys) + 1), TAG_BYTES)
        return any(
            hmac.compare_digest(tag, commit.tags[offset : offset + TAG_BYTES])
            for tag in self._compute_tags(commit.position, commit.sequence)
            for offset in offsets
        )

    def _compute_tags(self, position: LogPosition, sequence: int) -> list[bytes]:
        """Return them newest key first."""
        text = b"%d %d %d" % (*position, sequence)
        return [
            blake2s(text, key=key, person=b"gmshdesk", digest_size=TAG_BYTES).digest()
            for key in reversed(self._keys)
        ]
