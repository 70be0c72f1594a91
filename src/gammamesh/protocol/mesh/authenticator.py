"""A replica's use of the end-to-end tags: it checks what detectors send, and tags its answers."""

from gammamesh.model.plan import ReplicaPlan
from gammamesh.model.reading import LogPosition
from gammamesh.protocol.codec.mesh_control import Ack, AckProof, SlotAck
from gammamesh.protocol.codec.mesh_uplink import Run, Witness
from gammamesh.protocol.link.port import Radio
from gammamesh.protocol.mesh.tags import Tagger, derive_detector_key


class RegionAuthenticator:
    """Every slot passed to it must be the region's own. Wrong tags count as rejected frames."""

    def __init__(self, plan: ReplicaPlan, radio: Radio) -> None:
        self._plan = plan
        self._radio = radio
        self._region_tagger = Tagger(plan.region_key)
        slots = plan.layout.list_owned_slots(plan.layout.region)
        self._taggers = {slot: self._create_tagger(slot) for slot in slots}

    def verify_run(self, run: Run) -> bool:
        return self._verify_tag(run.tag, self._taggers[run.slot].compute_run_tag(run))

    def verify_floor(self, slot: int, floor_s: int, tag: int) -> bool:
        return self._verify_tag(tag, self._taggers[slot].compute_floor_tag(floor_s))

    def verify_witness(self, witness: Witness) -> bool:
        return self._verify_tag(witness.tag, self.compute_witness_tag(witness.position))

    def compute_witness_tag(self, position: LogPosition) -> int:
        return self._region_tagger.compute_witness_tag(position)

    def add_proof(self, slot_ack: SlotAck, ack: Ack, nonce: int) -> SlotAck:
        """Return `slot_ack` as a tagged entry of `ack`, which answers `nonce` unless that is 0."""
        witness = Witness(ack.witness, ack.witness_tag)
        proof = AckProof(witness, ack.time_correction_s, ack.epoch if nonce else None)
        tag = self._taggers[slot_ack.slot].compute_ack_tag(slot_ack, proof, nonce)
        return slot_ack._replace(proof=proof._replace(tag=tag)) if tag else slot_ack

    def _verify_tag(self, tag: int, expected_tag: int) -> bool:
        is_valid = tag == expected_tag or not self._plan.requires_tags
        self._radio.rejected_frame_count += not is_valid
        return is_valid

    def _create_tagger(self, slot: int) -> Tagger:
        key, generation = self._plan.region_key, self._plan.slot_generations.get(slot, 0)
        return Tagger(key and derive_detector_key(key, slot, generation))
