"""End-to-end MACs between one detector and its region's replicas, which relays cannot compute.

No tag is 0, which stands for a sender without a key. See journal/bug-stolen-detector-key.md.
"""

from hashlib import blake2s

from gammamesh.model.reading import LogPosition
from gammamesh.protocol.codec.mesh_control import AckProof, SlotAck
from gammamesh.protocol.codec.mesh_uplink import COUNT_TAG_BITS, TAG_BITS, WITNESS_TAG_BITS, Run
from gammamesh.protocol.link.joining import KEY_BYTES


def derive_detector_key(region_key: bytes, slot: int, generation: int) -> bytes:
    """Return the key of `slot` after `generation` replacements of its detector."""
    label = b"%d %d" % (slot, generation)
    return blake2s(label, key=region_key, person=b"gmshslot", digest_size=KEY_BYTES).digest()


class Tagger:
    """Computes the tags of one key. With an empty key, every tag is 0."""

    __slots__ = ("_state",)

    def __init__(self, key: bytes) -> None:
        self._state = blake2s(key=key, person=b"gmshtags", digest_size=8) if key else None

    def compute_count_tag(self, time_s: int, count: int) -> int:
        """It is short, because the first wrong guess reports a link and ends the trust in it."""
        return self._compute_tag(b"count %d %d" % (time_s, count), COUNT_TAG_BITS)

    def compute_run_tag(self, run: Run) -> int:
        return self._compute_tag(_join_fields(b"run", run.first_s, *run.counts))

    def compute_floor_tag(self, floor_s: int) -> int:
        return self._compute_tag(_join_fields(b"floor", floor_s))

    def compute_ack_tag(self, slot_ack: SlotAck, proof: AckProof, nonce: int) -> int:
        """It omits `requests`, which relays merge. A false request only has true counts resent."""
        (position, witness_tag), correction_s, epoch, _ = proof
        answer = (0, -1) if epoch is None else (nonce, epoch)
        fields = *position, witness_tag, correction_s, *answer, slot_ack.head_s
        return self._compute_tag(_join_fields(b"ack", *fields, *(slot_ack.awaited or ())))

    def compute_answer_tag(self, data: bytes) -> int:
        return self._compute_tag(b"answer " + data)

    def compute_witness_tag(self, position: LogPosition) -> int:
        return self._compute_tag(_join_fields(b"witness", *position), WITNESS_TAG_BITS)

    def _compute_tag(self, text: bytes, bit_count: int = TAG_BITS) -> int:
        if self._state is None:
            return 0
        state = self._state.copy()
        state.update(text)
        return int.from_bytes(state.digest()) % ((1 << bit_count) - 1) + 1


def _join_fields(name: bytes, *values: int) -> bytes:
    return name + b" %d" * len(values) % values
