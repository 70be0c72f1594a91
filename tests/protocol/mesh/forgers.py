"""Detectors that misuse the keys of their own plan. Each is honest while `target_slot` is None."""

from gammamesh.model.reading import LogPosition
from gammamesh.protocol.codec import mesh_uplink as uplink
from gammamesh.protocol.codec.mesh_control import TICKS_PER_S
from gammamesh.protocol.mesh.detector import DetectorStation
from tests.protocol.mesh.region import LOSSLESS, Region, plan_region

FORGED_COUNT = 999
FALSE_COMMIT = LogPosition(2**30, 2**30)


def start_region(forger_class):
    """Return (region, relay, child). Its observer asserts that the log holds each acked reading."""

    class ForgingRegion(Region):
        detector_class, has_forger = forger_class, True

    region = ForgingRegion(plan_region(), LOSSLESS)
    region.run_for(20)
    relay = region.list_relays()[0]
    child = next(key for key, item in region.detectors.items() if item.router.parent == relay)
    return region, relay, child


class Forger(DetectorStation):
    target_slot = None


class CountForgingRelay(Forger):
    """Replaces each count of `target_slot` that it forwards with `FORGED_COUNT`."""

    def forge_count(self, tagged_count):
        return uplink.join_tagged_count(FORGED_COUNT, uplink.split_tagged_count(tagged_count)[1])

    def _receive_round(self, peer, sequence, block, now):
        time_code, slots, counts = block
        counts = [
            self.forge_count(count) if slot == self.target_slot else count
            for slot, count in zip(slots, counts, strict=True)
        ]
        super()._receive_round(peer, sequence, (time_code, slots, counts), now)


class TagStrippingRelay(CountForgingRelay):
    def forge_count(self, tagged_count):
        return FORGED_COUNT


class CountInjector(Forger):
    """Adds a count of `target_slot` to each of its rounds, and sends it with each of `tags`."""

    tags = (1,)

    def record_count(self, count, now, age_s=0.0):
        super().record_count(count, now, age_s)
        merger = self._merger
        if self.target_slot is not None and merger.readings:
            first, *others = (uplink.join_tagged_count(FORGED_COUNT, tag) for tag in self.tags)
            merger.readings[self.target_slot] = first
            for other in others:
                self._transmitter.late.add_second(merger.time_code + 2, {self.target_slot: other})


class DiscardingRelay(Forger):
    """Discards the odd seconds of `target_slot`, and the requests for them."""

    def _receive_round(self, peer, sequence, block, now):
        time_code, slots, counts = block
        if self.target_slot in slots and time_code % 2:
            readings = dict(zip(slots, counts, strict=True))
            del readings[self.target_slot]
            block = time_code, list(readings), list(readings.values())
        super()._receive_round(peer, sequence, block, now)

    def _receive_ack(self, peer, ack, now):
        slot_acks = [
            self.alter_entry(item._replace(requests=())) if item.slot == self.target_slot else item
            for item in ack.slot_acks
        ]
        super()._receive_ack(peer, ack._replace(slot_acks=slot_acks), now)

    def alter_entry(self, slot_ack):
        return slot_ack


class AckForgingRelay(DiscardingRelay):
    """Acknowledges the discarded seconds as committed."""

    def alter_entry(self, slot_ack):
        return slot_ack._replace(awaited=None)


class ProofStrippingRelay(DiscardingRelay):
    """Acknowledges the next hour, without a proof."""

    def alter_entry(self, slot_ack):
        return slot_ack._replace(head_s=slot_ack.head_s + 3600, proof=None)


class LossForgingRelay(DiscardingRelay):
    """Declares the discarded seconds lost, by a floor and by a run without counts."""

    def record_count(self, count, now, age_s=0.0):
        super().record_count(count, now, age_s)
        if self.target_slot is not None:
            time_s, tagger = self.recorder.last_s, self._tagger
            status = uplink.Status(
                self.target_slot, False, time_s, tagger.compute_floor_tag(time_s)
            )
            run = uplink.Run(self.target_slot, time_s - 3, [-1] * 3)
            records = uplink.encode_run_records(run, tagger.compute_run_tag)
            self._transmitter.urgent.add_records([uplink.encode_status_record(status), *records])


class TimeForgingRelay(Forger):
    """Adds `shift_s` to its beacons, and claims a time correction."""

    shift_s = 0

    def poll(self, now):
        if self.target_slot is None:
            return super().poll(now)
        downlink, router = self._downlink, self.router
        epoch, offset_s = router.epoch, downlink.beacon_offset_s
        router.epoch += self.shift_s * TICKS_PER_S
        downlink.beacon_offset_s += self.shift_s
        downlink.time_correction_s = abs(self.shift_s)
        deadline = super().poll(now)
        router.epoch, downlink.beacon_offset_s = epoch, offset_s
        return deadline


class CommitForger(Forger):
    """Reports `FALSE_COMMIT` to its parent, its children and the peers that it solicits."""

    def record_count(self, count, now, age_s=0.0):
        super().record_count(count, now, age_s)
        if self.target_slot is not None:
            tag = self._tagger.compute_witness_tag(FALSE_COMMIT)
            self._observe_witness(uplink.Witness(FALSE_COMMIT, tag), is_verified=True)
