"""The server-sent event stream."""

import asyncio
import time
from collections.abc import AsyncIterator, Iterator

import msgspec
import numpy as np
from numpy.typing import NDArray

from gammamesh.desk.mirror.decision_mirror import PAGE_SIZE, Mirror
from gammamesh.desk.mirror.statuses import (
    RegionStatusCache,
    StatusSnapshot,
    build_lagging_status,
    encode_state,
)
from gammamesh.desk.types.cursor import Cursor, encode_cursor

HEARTBEAT_INTERVAL_S = 2.0
STATUS_INTERVAL_S = 0.5
MAX_TURN_S = 0.05
"""All streams together encode pages for about this long in one turn of the event loop."""


async def stream_events(
    mirror: Mirror, cursor: Cursor, statuses: RegionStatusCache | None
) -> AsyncIterator[bytes]:
    """Yield every decision after `cursor`, and status changes if `statuses` is given.

    The stream has no queue: a slow reader only holds its cursor. A region in which this desk is
    behind `cursor` yields no decision, and is undecided, until the desk has caught up. So is a
    previewed one, whose status must not overtake the stream's decisions. Where
    `cursor` has passed decisions that a resume lost, the log's own come first, as `replacement`
    events.
    """
    sent_codes = np.full(len(cursor.sequences), -1)
    yield b"retry: 1000\nid: %s\n\n" % encode_cursor(cursor).encode()
    interval_s = HEARTBEAT_INTERVAL_S if statuses is None else STATUS_INTERVAL_S
    heartbeat_at = time.monotonic() + interval_s
    mirror.stream_cursors[id(cursor)] = cursor.sequences
    resumed_at = time.monotonic()
    while True:
        revision = mirror.changed.revision
        if (regions := np.flatnonzero(mirror.position.epochs > cursor.epochs)).size:
            async for page in _encode_replacements(mirror, cursor, int(regions[0])):
                yield page
            continue
        if page := await _encode_next_page(mirror, cursor):
            yield page
            # Pages from memory never suspend, and must not starve the radio.
            if time.monotonic() > resumed_at + MAX_TURN_S / len(mirror.stream_cursors):
                await asyncio.sleep(0)
                resumed_at = time.monotonic()
            continue
        if statuses is not None:
            snapshot = await statuses.read_snapshot()
            lagging_regions = {*cursor.find_regions_after(mirror.position), *mirror.previews}
            if changes := b"".join(_format_changes(snapshot, cursor, lagging_regions, sent_codes)):
                yield changes
        await mirror.changed.wait_for_change(revision, heartbeat_at - time.monotonic())
        resumed_at = time.monotonic()
        if mirror.changed.revision == revision or time.monotonic() >= heartbeat_at:
            yield b": heartbeat\n\n"
            heartbeat_at = time.monotonic() + interval_s


async def _encode_next_page(mirror: Mirror, cursor: Cursor) -> bytes:
    """Return the events that follow `cursor`, and advance it."""
    events = []
    for received in await mirror.read_page_after(cursor):
        cursor.sequences[received.decision.region] = received.decision.sequence
        event_id, data = encode_cursor(cursor).encode(), mirror.encode_received_decision(received)
        events.append(b"id: %s\nevent: decision\ndata: %s\n\n" % (event_id, data))
    return b"".join(events)


async def _encode_replacements(mirror: Mirror, cursor: Cursor, region: int) -> AsyncIterator[bytes]:
    """Move `cursor` to the mirror's epoch of `region`.

    The id follows the last event, so a reader that is cut off before it gets them all again.
    """
    epoch = mirror.position.epochs[region]
    last = int(min(cursor.sequences[region], mirror.sequences[region]))
    first = await mirror.find_first_replacement(region, int(cursor.epochs[region]))
    for start in range(first, last + 1, PAGE_SIZE):
        received_decisions = await mirror.read_decisions(
            [(region, start, min(last, start + PAGE_SIZE - 1))]
        )
        yield b"".join(
            b"event: replacement\ndata: %s\n\n" % mirror.encode_received_decision(item)
            for item in received_decisions
        )
    cursor.sequences[region], cursor.epochs[region] = last, epoch
    yield b"id: %s\n\n" % encode_cursor(cursor).encode()


def _format_changes(
    snapshot: StatusSnapshot,
    cursor: Cursor,
    lagging_regions: set[int],
    sent_codes: NDArray[np.int64],
) -> Iterator[bytes]:
    """Status events do not move the cursor, so they carry no id."""
    codes, is_current = snapshot.state_codes.copy(), snapshot.sequences == cursor.sequences
    lagging = {
        region: build_lagging_status(snapshot.statuses[region], int(cursor.sequences[region]))
        for region in lagging_regions
    }
    for region, status in lagging.items():
        codes[region], is_current[region] = encode_state(status), True
    is_due = is_current & (codes != sent_codes)
    sent_codes[is_due] = codes[is_due]
    for region in np.flatnonzero(is_due).tolist():
        status = lagging.get(region, snapshot.statuses[region])
        yield b"event: status\ndata: %s\n\n" % msgspec.json.encode(status)
