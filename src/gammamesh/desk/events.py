"""The server-sent event stream."""

from collections.abc import AsyncIterator, Iterator, Sequence

import msgspec

from gammamesh.desk.cursor import Cursor, encode_cursor
from gammamesh.desk.mirror import Mirror
from gammamesh.desk.schema import RegionStatusRecord
from gammamesh.desk.statuses import StatusBoard

HEARTBEAT_INTERVAL_S = 2.0
STATUS_INTERVAL_S = 0.5


async def stream_events(
    mirror: Mirror, cursor: Cursor, statuses: StatusBoard | None
) -> AsyncIterator[bytes]:
    """Yield every decision after `cursor`, and status changes if `statuses` is given.

    The stream has no queue: a slow reader only holds its cursor. A region in which this desk is
    behind `cursor` yields nothing until the desk has caught up.
    """
    sent_statuses: dict[int, object] = {}
    yield b"retry: 1000\nid: %s\n\n" % encode_cursor(cursor).encode()
    while True:
        revision = mirror.changed.revision
        events = []
        for receipt in await mirror.read_page_after(cursor):
            cursor[receipt.decision.region] = receipt.decision.sequence
            events.append(_format_event(b"decision", cursor, mirror.encode_receipt(receipt)))
        if events:
            yield b"".join(events)
            continue
        if statuses is not None:
            snapshot = await statuses.read_snapshot()
            if changes := b"".join(_format_changes(snapshot.statuses, cursor, sent_statuses)):
                yield changes
        timeout_s = HEARTBEAT_INTERVAL_S if statuses is None else STATUS_INTERVAL_S
        await mirror.changed.wait_for_change(revision, timeout_s)
        if mirror.changed.revision == revision:
            yield b": heartbeat\n\n"


def _format_changes(
    statuses: Sequence[RegionStatusRecord], cursor: Cursor, sent_statuses: dict[int, object]
) -> Iterator[bytes]:
    """Status events do not move the cursor, so they carry no id."""
    for status, sequence in zip(statuses, cursor.tolist(), strict=True):
        state = (status.verdict, status.reason)
        if status.sequence == sequence and sent_statuses.get(status.region) != state:
            sent_statuses[status.region] = state
            yield b"event: status\ndata: %s\n\n" % msgspec.json.encode(status)


def _format_event(name: bytes, cursor: Cursor, data: bytes) -> bytes:
    return b"id: %s\nevent: %s\ndata: %s\n\n" % (encode_cursor(cursor).encode(), name, data)
