"""A relay that holds only its own link keys alters the messages of the detectors behind it."""

import pytest

from gammamesh.protocol.mesh.detector import DetectorStation
from tests.protocol.mesh.region import LOSSLESS, Region, plan_region

FORGED_COUNT = 999


class CountForgingRelay(DetectorStation):
    """Replaces each count of `target_slot` that it forwards with `FORGED_COUNT`."""

    target_slot = None

    def _receive_round(self, peer, sequence, block, now):
        time_code, slots, counts = block
        counts = [
            FORGED_COUNT if slot == self.target_slot else count
            for slot, count in zip(slots, counts, strict=True)
        ]
        super()._receive_round(peer, sequence, (time_code, slots, counts), now)


class AckForgingRelay(DetectorStation):
    """Discards the odd seconds of `target_slot`, and acknowledges them as committed."""

    target_slot = None

    def _receive_round(self, peer, sequence, block, now):
        time_code, slots, counts = block
        if self.target_slot in slots and time_code % 2:
            readings = dict(zip(slots, counts, strict=True))
            del readings[self.target_slot]
            block = time_code, list(readings), list(readings.values())
        super()._receive_round(peer, sequence, block, now)

    def _receive_ack(self, peer, ack, size, now):
        slot_acks = [
            item._replace(awaited=None, requests=()) if item.slot == self.target_slot else item
            for item in ack.slot_acks
        ]
        super()._receive_ack(peer, ack._replace(slot_acks=slot_acks), size, now)


def start_region(relay_class, is_forging):
    """The region's observer asserts that the log holds each reading that is acknowledged."""

    class ForgingRegion(Region):
        detector_class = relay_class

    region = ForgingRegion(plan_region(), LOSSLESS)
    region.run_for(20)
    relay = region.list_relays()[0]
    child = next(key for key, item in region.detectors.items() if item.router.parent == relay)
    if is_forging:
        region.detectors[relay].target_slot = child
    return region


def parametrize_forgery(reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.mark.parametrize("is_forging", [False, pytest.param(True, marks=mark)])


@parametrize_forgery("counts are authenticated hop by hop only")
def test_a_relay_cannot_commit_a_count_for_its_child(is_forging):
    region = start_region(CountForgingRelay, is_forging)
    region.run_for(3)
    assert FORGED_COUNT not in region.ledger.counts.values()


@parametrize_forgery("acknowledgements are authenticated hop by hop only")
def test_a_relay_cannot_make_its_child_drop_an_uncommitted_reading(is_forging):
    region = start_region(AckForgingRelay, is_forging)
    region.run_for(15)
    region.drain()
    assert region.list_lost_readings() == []
