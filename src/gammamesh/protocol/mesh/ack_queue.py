"""The entries that a replica or a relay holds for its children's next ACK."""

from collections.abc import Collection, Sequence

from gammamesh.protocol.codec.mesh_control import Ack, SlotAck, encode_ack
from gammamesh.protocol.mesh.queues import encode_prefix
from gammamesh.protocol.mesh.router import ACK_PERIOD_S

ENTRY_LIFETIME_S = 3 * ACK_PERIOD_S
"""An older entry may outlive its log."""
RESEND_AGE_S = 2.5
"""A child that misses an ACK says so within this time."""


def _rank_proof(slot_ack: SlotAck) -> tuple[bool, bool]:
    """A nonce's answer outranks another proof, and that an entry without one."""
    return (
        slot_ack.proof is not None,
        slot_ack.proof is not None and slot_ack.proof.epoch is not None,
    )


class AckQueue:
    """Holds one entry for each slot. They are valid in one term, so clear it when that changes."""

    __slots__ = ("_sent", "entries")

    def __init__(self) -> None:
        self.entries: dict[int, tuple[SlotAck, float]] = {}
        """Each slot's entry and when it expires, in the order of their arrival."""
        self._sent: dict[int, tuple[SlotAck, float, float]] = {}

    def clear_entries(self) -> None:
        self.entries.clear()
        self._sent.clear()

    def add_entry(self, slot_ack: SlotAck, now: float) -> None:
        """A held request, proof or nonce answer survives an entry that has none."""
        kept, expiry = self.entries.get(slot_ack.slot, (slot_ack, now))
        requests = slot_ack.requests or (kept.requests if now < expiry else ())
        if now >= expiry or _rank_proof(slot_ack) >= _rank_proof(kept):
            kept, expiry = slot_ack, now + ENTRY_LIFETIME_S
        if requests is not kept.requests:
            kept = kept._replace(requests=requests)
        self.entries[slot_ack.slot] = kept, expiry

    def list_proven_slots(self) -> list[int]:
        return [slot for slot, (slot_ack, _) in self.entries.items() if slot_ack.proof]

    def list_requested_slots(self) -> list[int]:
        return [slot for slot, (slot_ack, _) in self.entries.items() if slot_ack.requests]

    def restore_entries(self, slots: Collection[int], now: float) -> None:
        """Hold the entries of `slots` again that have just been sent, since their ACK was lost."""
        for slot in self._sent.keys() & slots:
            slot_ack, expiry, sent_at = self._sent.pop(slot)
            if now < sent_at + RESEND_AGE_S:
                self.entries.setdefault(slot, (slot_ack, expiry))

    def take_ack(self, header: Ack, slots: Collection[int], max_size: float, now: float) -> bytes:
        """Return `header` with the oldest entries of `slots` that fit in `max_size` bytes.

        Return b"" if not even the first fits.
        """
        self.entries = {slot: item for slot, item in self.entries.items() if now < item[1]}
        held = [slot_ack for slot, (slot_ack, _) in self.entries.items() if slot in slots]

        def encode_part(slot_acks: Sequence[SlotAck]) -> bytes:
            return encode_ack(header._replace(slot_acks=sorted(slot_acks)))

        count, message = encode_prefix(held, encode_part, max_size)
        if len(message) > max_size or count < min(len(held), 1):
            return b""
        for slot_ack in held[:count]:
            self._sent[slot_ack.slot] = *self.entries.pop(slot_ack.slot), now
        return message
