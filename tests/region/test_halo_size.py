"""The size of halo messages, which a subscriber drops if they take too long."""

from types import SimpleNamespace

from gammamesh.model.address import get_replica_address
from gammamesh.protocol.codec.halo_messages import HALO_DECODER, Subscription
from gammamesh.protocol.codec.packed import pack_readings, unpack_readings
from gammamesh.protocol.codec.reading_codec import decode_block
from gammamesh.region import halo_publisher
from gammamesh.region.timeline import Timeline
from tests.region.test_region_time import TWO_REGIONS, start_cluster

ENTRY_READING_COUNT = 64


def test_a_long_history_arrives_whole_in_bounded_messages():
    node, payloads = start_cluster(TWO_REGIONS).nodes[0][0], []
    radio = SimpleNamespace(
        get_backlog_bytes=lambda _: 0, send=lambda _, data, *__, **___: payloads.append(data)
    )
    scorer = SimpleNamespace(build_context=lambda: None)
    publisher = halo_publisher.HaloPublisher(node.plan, radio, scorer, node.database.get_store(0))
    slot, entry_count = node.plan.halo_exports[1][0], halo_publisher.HISTORY_ENTRY_COUNT
    times_s = list(range(entry_count * ENTRY_READING_COUNT))
    for index in range(entry_count):
        readings = [(slot, time_s, 30) for time_s in times_s[index::entry_count]]
        publisher.record_entry(index + 1, pack_readings(readings))
    publisher.subscribe(get_replica_address(1, 0), Subscription(10, 0), 0.0)
    for now in range(10):
        publisher.publish(None, 0, len(times_s) + now, Timeline(), now)
    blocks = [unpack_readings(decode_block(HALO_DECODER.decode(p[1:]).block)) for p in payloads]
    assert max(map(len, blocks)) < 600 + ENTRY_READING_COUNT
    assert sorted(time_s for block in blocks for _, time_s, _ in block) == times_s
