from gammamesh.consensus.limits import DEFAULT_SIZE_LIMITS
from gammamesh.consensus.log import RaftLog
from gammamesh.consensus.messages import Ack, Reject
from gammamesh.consensus.stream import FollowerStream
from gammamesh.consensus.types import Entry, StoredState
from gammamesh.model.reading import LOG_START, LogPosition


def test_an_acknowledged_entry_that_a_snapshot_has_dropped_is_sent_again():
    entries = [Entry(index, 1 if index <= 5 else 4, b"entry") for index in range(1, 9)]
    log = RaftLog(StoredState(4, LOG_START, entries))
    stream = FollowerStream(log, DEFAULT_SIZE_LIMITS, lambda: None, 0.0)
    stream.receive_ack(Ack(4, 5, True))
    stream.receive_reject(Reject(4, LogPosition(1, 4), 5, False), 1.0)
    assert stream.has_unsent_data
    append = stream.build_message({})
    assert (append.previous, len(append.entries)) == (LogPosition(1, 4), 1)
