"""Compiles, or loads from Numba's disk cache, every kernel that a replica runs."""

import numpy as np

from gammamesh import engine
from gammamesh.protocol.codec import count_requests
from gammamesh.protocol.codec.count_requests import CountReply, CountRequest
from gammamesh.protocol.codec.packed import drop_duplicates, extend_span, map_slots, pack_readings
from gammamesh.protocol.codec.reading_codec import decode_block, encode_block
from gammamesh.region.ingest.recent_codec import (
    RecentBlock,
    decode_recent,
    encode_recent,
)
from gammamesh.region.ingest.silence import record_newest_times
from gammamesh.region.log.received_ranges import ReceivedRangeIndex


def compile_kernels() -> None:
    """Call before serving: compiling a kernel at its first use would stall the event loop."""
    compile_engine_kernels()
    compile_log_kernels()


def compile_engine_kernels() -> None:
    engine.compile_kernels()


def compile_log_kernels() -> None:
    """These share no kernel with the engine, so another process can compile them meanwhile."""
    readings = decode_block(encode_block(pack_readings([(0, 0, 30)])))
    decode_recent(encode_recent(RecentBlock(0, readings)))
    count_requests.decode_request(count_requests.encode_request(CountRequest(0, readings[0])))
    count_requests.decode_reply(count_requests.encode_reply(CountReply(0, 0, readings[1])))
    ledger = ReceivedRangeIndex()
    ledger.apply_packed(ReceivedRangeIndex().append_packed(0, ledger.select_awaited(readings), []))
    ReceivedRangeIndex().apply_packed(b"\x78")  # An empty entry, as releases to 0.5.0 coded it.
    extend_span(map_slots(drop_duplicates(readings), np.arange(1), 0), 0, 0)
    record_newest_times(np.arange(1), readings)
