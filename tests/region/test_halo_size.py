"""The size of halo messages, which a subscriber drops if they take too long."""

from types import SimpleNamespace

from gammamesh.model.address import get_replica_address
from gammamesh.protocol.codec.halo_messages import HALO_HEADER, HaloRequest
from gammamesh.protocol.codec.packed import pack_readings, unpack_readings
from gammamesh.region.halo import publisher as halo_publisher
from gammamesh.region.ingest.recent_codec import decode_recent
from gammamesh.region.log.received_ranges import ReceivedRangeIndex
from tests.region.test_region_time import TWO_REGIONS, start_cluster

ENTRY_READING_COUNT = 64


def test_a_long_history_arrives_whole_in_bounded_messages():
    node, payloads = start_cluster(TWO_REGIONS).nodes[0][0], []
    radio = SimpleNamespace(
        get_transmitter_backlog_bytes=lambda *_: 0,
        is_saturated=lambda _: False,
        append_tags=lambda _, data: data,
        send=lambda _, data, *__, **___: payloads.append(data),
    )
    scorer = SimpleNamespace(build_context=lambda: None)
    state, store = (
        SimpleNamespace(last_decision=None, ledger=ReceivedRangeIndex()),
        node.database.get_store(0),
    )
    publisher = halo_publisher.HaloPublisher(node.plan, radio, scorer, store, state, 0.0)
    slot, entry_count = node.plan.halo_exports[1][0], halo_publisher.HISTORY_ENTRY_COUNT
    times_s = list(range(entry_count * ENTRY_READING_COUNT))
    for index in range(entry_count):
        readings = [(slot, time_s, 30) for time_s in times_s[index::entry_count]]
        publisher.record_readings(pack_readings(readings), 0.0)
    request = HaloRequest(is_direct=True, missing_s=(0, len(times_s)))
    publisher.answer_request(get_replica_address(1, 0), request, len(times_s), 0.0)
    blocks = [
        unpack_readings(decode_recent(payload[1 + HALO_HEADER.size :]).readings)
        for payload in payloads[1:]
    ]
    assert max(map(len, blocks)) < 600 + ENTRY_READING_COUNT
    assert sorted(time_s for block in blocks for _, time_s, _ in block) == times_s
