"""A relay that holds only its own link keys makes false claims of a commit, a floor or the time."""

from gammamesh.model.reading import LogPosition
from gammamesh.protocol.codec.mesh_uplink import Status, encode_status_record
from gammamesh.protocol.mesh.detector import DetectorStation
from tests.protocol.mesh.region import SITE_ORIGIN_S
from tests.protocol.mesh.test_open_keys import parametrize_forgery, start_region


class CommitForgingRelay(DetectorStation):
    target_slot = None

    def record_count(self, count, now):
        super().record_count(count, now)
        if self.target_slot is not None:
            self._observe_witness(LogPosition(2**30, 2**30))


class FloorForgingRelay(DetectorStation):
    """Declares the present second of `target_slot` lost."""

    target_slot = None

    def record_count(self, count, now):
        super().record_count(count, now)
        if self.target_slot is not None:
            status = Status(self.target_slot, False, self.recorder.last_s + 2)
            self._transmitter.urgent.add_records([encode_status_record(status)])


class TimeForgingRelay(DetectorStation):
    """Sends beacons that are 30 s ahead."""

    target_slot = None

    def poll(self, now):
        if self.target_slot is not None:
            self._downlink.beacon_offset_s = SITE_ORIGIN_S + 30
        return super().poll(now)


@parametrize_forgery("witnesses are not authenticated")
def test_a_replica_believes_no_commit_that_a_detector_invents(is_forging):
    region = start_region(CommitForgingRelay, is_forging)
    region.run_for(5)
    assert all(item.gateway.witness <= region.ledger.position for item in region.replicas.values())


@parametrize_forgery("floors are authenticated hop by hop only")
def test_a_relay_cannot_declare_the_readings_of_its_child_lost(is_forging):
    region = start_region(FloorForgingRelay, is_forging)
    region.run_for(10)
    region.drain()
    assert region.list_lost_readings() == []


@parametrize_forgery("beacons are authenticated hop by hop only")
def test_a_relay_cannot_change_the_time_of_its_child(is_forging):
    region = start_region(TimeForgingRelay, is_forging)
    region.run_for(20)
    assert max(time_s for _, time_s in region.stamped) < region.get_log_time()
