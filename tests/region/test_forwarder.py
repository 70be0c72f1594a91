"""What a follower sends of the readings that its leader's log lacks."""

from types import SimpleNamespace

import numpy as np
import pytest

from gammamesh.model.errors import ProtocolError
from gammamesh.protocol.codec.packed import pack_readings, unpack_readings
from gammamesh.region import messages
from gammamesh.region.ingest.budget import ReadingBudget
from gammamesh.region.ingest.forwarder import Forwarder
from gammamesh.region.ingest.pending import PendingReadings
from gammamesh.region.ingest.recent_codec import RecentBlock, decode_recent, encode_recent
from gammamesh.region.ingest.unlogged_codec import UnloggedDecoder, encode_unlogged
from gammamesh.region.log.received_ranges import ReceivedRangeIndex

START_S, LEADER = 1_800_000_000, 1


def draw_second(generator, time_s):
    counts = generator.poisson(30 + 10 * np.arange(100)).tolist()
    return [(slot, time_s, count) for slot, count in enumerate(counts)]


class Follower:
    """Its leader lacks the first 12 slots of each second, and its radio sends once a second."""

    def __init__(self, busy_s=0.0):
        self.time_s, self.sent, self._queued = START_S, [], []
        self.ledger, self.pending = ReceivedRangeIndex(), PendingReadings()
        self._generator = np.random.default_rng(0)
        radio = SimpleNamespace(
            bytes_per_s=200,
            send=lambda _, payload, priority, *__, **___: self._queued.append((priority, payload)),
            get_busy_until=lambda _: self.time_s + busy_s,
            get_backlog_bytes=self._count_backlog_bytes,
            get_transmitter_backlog_bytes=self._count_backlog_bytes,
        )
        self._forwarder = Forwarder(radio, ReadingBudget(self.pending, 150, 100))
        self.decoder = UnloggedDecoder()

    def run_second(self):
        self.time_s += 1
        readings = draw_second(self._generator, self.time_s)
        self.pending.add_readings(pack_readings(readings), self.ledger, self.time_s)
        self.ledger.append_packed(self.time_s, pack_readings(readings[12:]), [])
        self.decoder.record_ledger(self.ledger)
        self._forwarder.forward_unlogged(LEADER, self.ledger, False, self.time_s + 2, self.time_s)
        self.sent += [payload for _, payload in self._queued]
        self._queued.clear()

    def _count_backlog_bytes(self, _, priority):
        return sum(len(payload) for item, payload in self._queued if item <= priority)


def test_unlogged_readings_take_under_two_thirds_of_a_self_contained_block():
    generator, ledger, decoder = np.random.default_rng(0), ReceivedRangeIndex(), UnloggedDecoder()
    late, sizes = [], []
    for time_s in range(START_S, START_S + 100):
        readings, late = late, []
        for reading in draw_second(generator, time_s):
            (late if reading[0] % 8 == time_s % 8 else readings).append(reading)
        ledger.append_packed(time_s, pack_readings(readings), [])
        decoder.record_ledger(ledger)
        payload = encode_unlogged(ledger, pack_readings(late + late[:1]))
        assert unpack_readings(decoder.decode_readings(payload)) == late
        sizes.append((len(payload), len(encode_recent(RecentBlock(time_s, pack_readings(late))))))
    coded_bytes, block_bytes = np.sum(sizes[20:], axis=0)
    assert coded_bytes < 2 / 3 * block_bytes


def test_readings_that_were_coded_against_another_ledger_are_dropped():
    ledgers, decoder = [ReceivedRangeIndex(), ReceivedRangeIndex()], UnloggedDecoder()
    for count, ledger in zip((30, 60), ledgers, strict=True):
        ledger.append_packed(START_S, pack_readings([(0, START_S - 1, count)]), [])
    decoder.record_ledger(ledgers[0])
    payload = encode_unlogged(ledgers[1], pack_readings([(0, START_S, 61)]))
    assert not decoder.decode_readings(payload).size
    with pytest.raises(ProtocolError):
        decoder.decode_readings(payload[:4] + b"\x82")


def test_a_reading_is_not_repeated_while_its_message_waits_for_the_radio():
    follower = Follower(busy_s=3)
    for _ in range(4):
        follower.run_second()
    blocks = [follower.decoder.decode_readings(payload[1:]) for payload in follower.sent]
    assert [block.shape[1] for block in blocks] == [12] * 4


def test_old_readings_are_forwarded_although_every_entry_lacks_fresh_ones():
    follower, old_reading = Follower(), (50, START_S - 100, 500)
    follower.pending.add_readings(pack_readings([old_reading]), follower.ledger, START_S)
    for _ in range(8):
        follower.run_second()
    (payload,) = (item for item in follower.sent if item.startswith(messages.UNLOGGED))
    assert unpack_readings(decode_recent(payload[1:]).readings) == [old_reading]
