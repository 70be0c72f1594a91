"""A replica's use of the end-to-end tags: it checks what detectors send, and tags its answers."""

import math
from collections import Counter
from collections.abc import Callable
from operator import methodcaller

from gammamesh.model.plan import ReplicaPlan
from gammamesh.model.reading import LogPosition, Reading
from gammamesh.protocol.codec.mesh_control import Ack, AckProof, Query, SlotAck
from gammamesh.protocol.codec.mesh_uplink import Run, Status, Witness, split_tagged_count
from gammamesh.protocol.link.port import Radio
from gammamesh.protocol.mesh.tags import Tagger, derive_detector_key

FORGERY_TIMEOUT_S = 180.0
"""A link is reported, and its short tags are not trusted, for this long after a wrong tag."""

MAX_EARLIER_KEY_COUNT = 3
"""Revoked keys of a slot that cause no report. Each also excuses 1 in 4,095 wrong guesses."""


class RegionAuthenticator:
    """Every slot passed to it must be the region's own. `peer` is the link that a message took.

    Each missing or wrong tag counts as a rejected frame. During a key rotation, every region key
    of the plan is valid, and each list of taggers has one per key, oldest first.
    """

    def __init__(self, plan: ReplicaPlan, radio: Radio) -> None:
        self._plan = plan
        self._radio = radio
        self._region_keys = (*plan.earlier_region_keys, plan.region_key)
        self._region_taggers = [Tagger(key) for key in self._region_keys]
        self._witness_key_index = 0
        """The newest key that a detector has used. Nodes restart first, so all can verify it."""
        self._matched_key_indexes: dict[int, list[int]] = {}
        """The keys that match each slot's last tag, until its next proof."""
        self._proof_counts: Counter[int] = Counter()
        slots = plan.layout.list_owned_slots(plan.layout.region)
        self._taggers = {slot: self._create_taggers(slot) for slot in slots}
        self._revoked_taggers = {
            slot: [
                tagger
                for step in range(-min(generation, MAX_EARLIER_KEY_COUNT), 0)
                for tagger in self._create_taggers(slot, step)
            ]
            for slot, generation in plan.slot_generations.items()
        }
        self._sole_taggers = {
            slot: taggers[0].compute_count_tag
            for slot, taggers in self._taggers.items()
            if len(taggers) == 1 and slot not in self._revoked_taggers
        }
        """The slots that have had only one key, so that a right tag needs no further check."""
        self._ambiguous_times_s: dict[tuple[int, int], int] = {}
        self._slots = {plan.layout.detectors[slot].index: slot for slot in slots}
        self._forgery_timeouts: dict[int, float] = {}

    def is_forging(self, peer: int, now: float) -> bool:
        return now < self._forgery_timeouts.get(peer, -math.inf)

    def get_untrusted_time_s(self, peer: int, slot: int, time_s: int, now: float) -> int:
        """Return the last second through `time_s` whose count only a run can deliver, or -1."""
        if self.is_forging(peer, now):
            return time_s
        return min(self._ambiguous_times_s.get((peer, slot), -1), time_s)

    def list_forging_slots(self, now: float) -> list[int]:
        """Return the slots of the linked detectors through which forgeries have lately arrived."""
        peers = self._forgery_timeouts
        return sorted(self._slots[peer] for peer in peers if self.is_forging(peer, now))

    def select_readings(self, peer: int, readings: list[Reading], now: float) -> list[Reading]:
        """Return the authentic `readings` without their tags. A forging link may have guessed any.

        A tag that is also a revoked key's proves nothing: its holder can try without a report.
        """
        selected, sole_taggers = [], self._sole_taggers
        for slot, time_s, tagged_count in readings:
            count, tag = split_tagged_count(tagged_count)
            compute_tag = sole_taggers.get(slot)
            if (compute_tag and tag == compute_tag(time_s, count)) or self._verify_count(
                peer, (slot, time_s, count), tag, now
            ):
                selected.append((slot, time_s, count))
        return [] if self.is_forging(peer, now) else selected

    def verify_answer(self, peer: int, answer: Query, now: float) -> bool:
        compute_tag = methodcaller("compute_answer_tag", answer.data)
        return self._verify_tag(peer, answer.slot, answer.tag, compute_tag, now)

    def verify_run(self, peer: int, run: Run, now: float) -> bool:
        return self._verify_tag(peer, run.slot, run.tag, methodcaller("compute_run_tag", run), now)

    def verify_floor(self, peer: int, status: Status, now: float) -> bool:
        compute_tag = methodcaller("compute_floor_tag", status.floor_s)
        return self._verify_tag(peer, status.slot, status.tag, compute_tag, now)

    def verify_witness(self, witness: Witness) -> bool:
        """A false witness names no link, since detectors pass witnesses on across subtrees."""
        tags = [tagger.compute_witness_tag(witness.position) for tagger in self._region_taggers]
        if witness.tag in tags:
            return True
        self._radio.rejected_frame_count += 1
        return False

    def compute_witness_tag(self, position: LogPosition) -> int:
        return self._region_taggers[self._witness_key_index].compute_witness_tag(position)

    def add_proof(self, slot_ack: SlotAck, ack: Ack, nonce: int) -> SlotAck:
        """Return `slot_ack` as a tagged entry of `ack`, which answers `nonce` unless that is 0."""
        witness = Witness(ack.witness, ack.witness_tag)
        proof = AckProof(witness, ack.time_correction_s, ack.epoch if nonce else None)
        tag = self._select_ack_tagger(slot_ack.slot).compute_ack_tag(slot_ack, proof, nonce)
        return SlotAck(*slot_ack[:-1], AckProof(*proof[:-1], tag)) if tag else slot_ack

    def _verify_count(self, peer: int, reading: Reading, tag: int, now: float) -> bool:
        slot, time_s, count = reading
        compute_tag = methodcaller("compute_count_tag", time_s, count)
        if not self._verify_tag(peer, slot, tag, compute_tag, now):
            return False
        if is_ambiguous := tag in map(compute_tag, self._revoked_taggers.get(slot, ())):
            self._ambiguous_times_s[peer, slot] = time_s
        return not is_ambiguous

    def _select_ack_tagger(self, slot: int) -> Tagger:
        """Return each possible key in turn: a detector sends no tag before its first proof."""
        key_indexes = self._matched_key_indexes.pop(slot, range(len(self._region_keys)))
        self._proof_counts[slot] += 1
        return self._taggers[slot][key_indexes[self._proof_counts[slot] % len(key_indexes)]]

    def _verify_tag(
        self, peer: int, slot: int, tag: int, compute_tag: Callable[[Tagger], int], now: float
    ) -> bool:
        """A detector without a key, or with that of a nearby generation, is not forging."""
        valid_tags = map(compute_tag, self._taggers[slot])
        if key_indexes := [index for index, valid_tag in enumerate(valid_tags) if tag == valid_tag]:
            self._matched_key_indexes[slot] = key_indexes
            self._witness_key_index = max(self._witness_key_index, key_indexes[0])
            return True
        self._radio.rejected_frame_count += 1
        taggers = [*self._revoked_taggers.get(slot, ()), *self._create_taggers(slot, 1)]
        if tag and tag not in map(compute_tag, taggers):
            self._forgery_timeouts[peer] = now + FORGERY_TIMEOUT_S
        return False

    def _create_taggers(self, slot: int, generation_step: int = 0) -> list[Tagger]:
        generation = self._plan.slot_generations.get(slot, 0) + generation_step
        return [
            Tagger(key and derive_detector_key(key, slot, generation)) for key in self._region_keys
        ]
