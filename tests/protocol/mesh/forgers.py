"""Detectors that misuse the keys of their own plan. Each is honest while `target_slot` is None."""

from gammamesh.model.reading import LogPosition
from gammamesh.protocol.codec import mesh_uplink as uplink
from gammamesh.protocol.codec.mesh_control import TICKS_PER_S, decode_ack, encode_ack
from gammamesh.protocol.mesh.detector import DetectorStation
from gammamesh.protocol.mesh.downlink import Downlink
from tests.protocol.mesh.region import LOSSLESS, Region, plan_region

FORGED_COUNT = 999
FALSE_COMMIT = LogPosition(2**30, 2**30)


def start_region(forger_class, *, is_spread=False):
    """Return (region, relay, child). Its observer asserts that the log holds each acked reading."""

    class ForgingRegion(Region):
        detector_class, has_forger = forger_class, True

    region = ForgingRegion(plan_region(is_spread=is_spread), LOSSLESS)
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

    def _receive_batch(self, peer, batch, records, now):
        readings = [
            (slot, time_code, self.forge_count(count) if slot == self.target_slot else count)
            for slot, time_code, count in batch.readings
        ]
        super()._receive_batch(peer, batch._replace(readings=readings), records, now)


class TagStrippingRelay(CountForgingRelay):
    def forge_count(self, tagged_count):
        return FORGED_COUNT


class CountInjector(Forger):
    """Adds a count of `target_slot` to each of its rounds, and sends it with each of `tags`."""

    tags = (1,)

    def record_count(self, count, now, age_s=0.0):
        super().record_count(count, now, age_s)
        if self.target_slot is not None:
            time_code = self._merger.time_code
            self._transmitter.readings.add_readings(
                (
                    self.target_slot,
                    time_code + 2 * bool(index),
                    uplink.join_tagged_count(FORGED_COUNT, tag),
                )
                for index, tag in enumerate(self.tags)
            )


class StatusInjector(CountInjector):
    """Also claims each second that `target_slot` is starting, and will send its counts unasked."""

    def record_count(self, count, now, age_s=0.0):
        super().record_count(count, now, age_s)
        if self.target_slot is not None:
            status = uplink.Status(self.target_slot, False, None)
            self._transmitter.urgent.add_records([uplink.encode_status_record(status)])


class DiscardingRelay(Forger):
    """Discards the odd seconds of `target_slot`, and the requests for them."""

    def _receive_batch(self, peer, batch, records, now):
        readings = [
            item for item in batch.readings if item[0] != self.target_slot or not item[1] % 2
        ]
        super()._receive_batch(peer, batch._replace(readings=readings), records, now)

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

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        downlink = self._downlink
        downlink.__class__ = type(
            "Forging", (type(downlink),), {"__slots__": (), "take_ack": self.take_ack}
        )

    def take_ack(self, max_size, now):
        message = Downlink.take_ack(self._downlink, max_size, now)
        if self.target_slot is None or not message:
            return message
        ack, ticks = decode_ack(message), self.shift_s * TICKS_PER_S
        return encode_ack(
            ack._replace(
                beacon=ack.beacon + ticks,
                epoch=ack.epoch + ticks,
                time_correction_s=abs(self.shift_s),
            )
        )


class CommitForger(Forger):
    """Reports `FALSE_COMMIT` to its parent, its children and the peers that it solicits."""

    def record_count(self, count, now, age_s=0.0):
        super().record_count(count, now, age_s)
        if self.target_slot is not None:
            tag = self._tagger.compute_witness_tag(FALSE_COMMIT)
            self._observe_witness(uplink.Witness(FALSE_COMMIT, tag), is_verified=True)
