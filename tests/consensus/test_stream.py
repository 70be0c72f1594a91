from gammamesh.consensus.limits import DEFAULT_SIZE_LIMITS, REPAIR_TIMEOUT_S
from gammamesh.consensus.log import RaftLog
from gammamesh.consensus.messages import Ack, Reject
from gammamesh.consensus.stream import FollowerStream
from gammamesh.consensus.transfer import SnapshotSource
from gammamesh.consensus.types import Entry, StoredState
from gammamesh.model.reading import LOG_START, LogPosition


def test_an_acknowledged_entry_that_a_snapshot_has_dropped_is_sent_again():
    entries = [Entry(index, 1 if index <= 5 else 4, b"entry") for index in range(1, 9)]
    log = RaftLog(StoredState(4, LOG_START, entries))
    stream = FollowerStream(log, DEFAULT_SIZE_LIMITS, SnapshotSource(log, lambda: None), 0.0)
    stream.receive_ack(Ack(4, 5, True))
    stream.receive_reject(Reject(4, LogPosition(1, 4), 5, False), 1.0)
    assert stream.has_unsent_data
    append = stream.build_message({}, 1.0)
    assert (append.previous, len(append.entries)) == (LogPosition(1, 4), 1)


def test_both_reported_gaps_are_sent_and_not_the_entries_between_them():
    log = RaftLog(StoredState(1, LOG_START, [Entry(index, 1, b"entry") for index in range(1, 10)]))
    stream = FollowerStream(log, DEFAULT_SIZE_LIMITS, SnapshotSource(log, lambda: None), 0.0)
    reject = Reject(1, LogPosition(1, 1), 2, False, next_gap=(6, 7))
    spans = []
    for _ in range(3):
        stream.receive_reject(reject, 1.0)
        if stream.has_unsent_data:
            append = stream.build_message({}, 1.0)
            spans.append((append.previous.log_index + 1, len(append.entries)))
    assert spans == [(2, 1), (6, 2)]


def create_stream():
    log = RaftLog(StoredState(1, LOG_START, [Entry(index, 1, b"entry") for index in range(1, 10)]))
    return FollowerStream(log, DEFAULT_SIZE_LIMITS, SnapshotSource(log, lambda: None), 0.0)


def test_entries_that_the_follower_holds_as_references_are_not_sent():
    stream = create_stream()
    stream.fill_gap(LogPosition(1, 2), 9, 0.0)
    stream.receive_ack(Ack(1, 2, True, held_count=4))
    assert stream.build_message({}, 1.0).previous == LogPosition(1, 6)


def test_a_reliable_broadcast_is_repaired_only_after_the_timeout():
    stream, reject = create_stream(), Reject(1, LogPosition(1, 1), 2, False)
    stream.record_reliable_entries(range(2, 3))
    stream.receive_reject(reject, 1.0)
    assert stream.build_message({}, 1.0) is None
    stream.receive_reject(reject, 2.0 + REPAIR_TIMEOUT_S)
    assert stream.build_message({}, 1.0).previous == LogPosition(1, 1)


def test_only_a_voters_answer_shows_a_received_entry():
    stream = create_stream()
    stream.receive_ack(Ack(1, 2, False, held_count=4))
    assert stream.received_index == 0
    stream.receive_ack(Ack(1, 2, True, held_count=4))
    assert stream.received_index == 6
