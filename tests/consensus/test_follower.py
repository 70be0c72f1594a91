from gammamesh.consensus.follower import LogReceiver
from gammamesh.consensus.log import RaftLog
from gammamesh.consensus.messages import Ack, Append, Payload, Reject, ShortAck
from gammamesh.consensus.node import refuse_reference
from gammamesh.consensus.peers import Outbox
from gammamesh.consensus.types import Entry, StoredState
from gammamesh.model.reading import LOG_START, LogPosition


def create_log():
    return RaftLog(StoredState(1, LOG_START, [Entry(1, 1, b"")]))


def build_append(term, previous, entry_terms):
    entries = tuple((entry_term, Payload(b"entry")) for entry_term in entry_terms)
    return Append(term, LogPosition(*previous), 1, entries)


def start_next_term():
    """Return a log and its receiver in term 2, which has had entries 3 to 6 of term 1."""
    log = create_log()
    earlier = LogReceiver(log, refuse_reference)
    earlier.receive_append(build_append(1, (1, 2), [1] * 4), True)
    log.term = 2
    return log, LogReceiver(log, refuse_reference, earlier)


def test_a_new_leader_sends_only_the_gap_before_an_earlier_leaders_entries():
    log, receiver = start_next_term()
    answers = receiver.receive_append(build_append(2, (1, 5), [2]), True)
    assert answers == [Reject(2, LogPosition(1, 1), 2, False, received_index=6)]
    assert receiver.receive_append(build_append(2, (1, 1), [1]), True) == [Ack(2, 6, True)]
    assert [entry.term for entry in log.read_entries(1, 1000)] == [1, 1, 1, 1, 1, 2]


def test_the_vote_request_confirms_entries_once_its_sender_leads():
    log, receiver = start_next_term()
    receiver.candidate_last = LogPosition(1, 5)
    receiver.receive_append(build_append(2, (2, 6), [2]), True)
    receiver.receive_append(build_append(2, (1, 1), [1]), True)
    assert log.last == LogPosition(1, 5)


def test_an_earlier_leaders_entries_are_not_appended_beyond_the_new_leaders():
    log, receiver = start_next_term()
    receiver.receive_append(build_append(2, (2, 7), []), True)
    receiver.receive_append(build_append(2, (1, 1), [1]), True)
    assert log.last == LogPosition(1, 2)


def test_a_gap_is_reported_while_an_earlier_reference_awaits_its_counts():
    receiver = LogReceiver(create_log(), lambda *_: None)
    receiver.receive_append(Append(1, LogPosition(1, 1), 1, ((1, Payload(b"keys", 7)),)), True)
    receiver.receive_append(build_append(1, (1, 3), [1]), True)
    answers = receiver.receive_append(build_append(1, (1, 6), [1]), True)
    assert answers == [Ack(1, 1, True, 1), Reject(1, LogPosition(1, 2), 3, False, False, (5, 6), 7)]


def test_a_replica_that_has_not_recovered_reports_no_received_entry():
    receiver = LogReceiver(create_log(), refuse_reference)
    reject = receiver.receive_append(build_append(1, (1, 3), [1]), False)[-1]
    assert reject.received_index == 0


def test_an_acknowledgement_replaces_the_answers_that_wait():
    outbox = Outbox(create_log())
    for answer in (Ack(1, 1, True), Reject(1, LogPosition(1, 1), 2, False), ShortAck(1, 3)):
        outbox.send_now(0, answer)
    assert outbox.take([0]) == [((0,), ShortAck(1, 3))]
