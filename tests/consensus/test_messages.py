"""The wire form of consensus messages, and a node's handling of malformed ones."""

import contextlib

import pytest
from hypothesis import given
from hypothesis import strategies as st

from gammamesh.consensus import messages
from gammamesh.consensus.node import RaftNode
from gammamesh.consensus.types import Snapshot, create_empty_state
from gammamesh.model.errors import ProtocolError
from gammamesh.model.reading import LOG_START, LogPosition
from gammamesh.protocol.codec.bit_struct import MAX_INTEGER

integers = st.integers(0, MAX_INTEGER)
positions = st.builds(LogPosition, integers, integers)
flags = st.booleans()
term_tags = integers.map(messages.get_term_tag)
index_tags = integers.map(messages.get_index_tag)
payloads = st.builds(messages.Payload, st.binary(), st.none() | integers)
entries = st.lists(st.tuples(integers, payloads)).map(tuple)
any_message = st.one_of(
    st.builds(messages.Probe, integers, positions),
    st.builds(messages.Status, integers, integers, positions, flags, flags, flags),
    st.builds(messages.VoteRequest, integers, positions),
    st.builds(messages.Vote, integers, positions, flags),
    st.builds(messages.Append, integers, positions, integers, entries),
    st.builds(messages.Ack, integers, integers, flags),
    st.builds(messages.Reject, integers, positions, integers, flags),
    st.builds(messages.SnapshotChunk, integers, integers, positions, *[integers] * 3, st.binary()),
    st.builds(messages.SnapshotAck, integers, integers, integers, flags),
    st.builds(
        messages.ShortAppend,
        term_tags,
        index_tags,
        st.integers(-5000, 5000),
        st.lists(payloads).map(tuple),
    ),
    st.builds(messages.SnapshotRequest, integers, integers),
    st.builds(messages.FetchRequest, st.lists(st.tuples(integers, integers)).map(tuple)),
    st.builds(messages.FetchReply, positions, integers, st.lists(st.binary()).map(tuple)),
    st.builds(messages.ShortAck, term_tags, index_tags),
)


def create_node() -> RaftNode:
    return RaftNode(0, 3, create_empty_state(), 0.0, lambda: Snapshot(LOG_START, b""))


@given(any_message)
def test_messages_survive_a_round_trip(message):
    assert messages.decode_message(messages.encode_message(message)) == message


@given(st.lists(integers, max_size=7).map(tuple), any_message.map(messages.encode_message))
def test_generations_survive_a_round_trip(generations, payload):
    prefixed = messages.prefix_generations(generations, payload)
    assert messages.split_generations(prefixed) == (generations, payload)


@given(integers, st.integers(-2000, 2000))
def test_index_tag_expands_near_its_reference(log_index, distance):
    tag = messages.get_index_tag(log_index)
    assert messages.expand_index_tag(tag, log_index + distance) == log_index


@given(st.lists(st.binary(max_size=40) | any_message.map(messages.encode_message), max_size=8))
def test_arbitrary_payloads_raise_only_protocol_errors(payloads):
    node = create_node()
    for payload in payloads:
        with contextlib.suppress(ProtocolError):
            node.receive(1, payload, 1.0)
        node.tick(1.0, lambda _: 1.0)
        node.take_messages(1.0, lambda *_: 0)
    assert node.commit_position.log_index <= node.last_position.log_index


@pytest.mark.parametrize(
    ("message", "cause"),
    [
        (messages.VoteRequest(5, LOG_START), "does not belong to rank 1"),
        (messages.Append(4, LOG_START, 0, ((7, messages.Payload(b"x")),)), "decrease"),
    ],
)
def test_impossible_terms_are_refused_without_effect(message, cause):
    node = create_node()
    with pytest.raises(ProtocolError, match=cause):
        node.receive(1, messages.encode_message(message), 1.0)
    assert node.take_write() is None


@given(integers, positions, integers, entries)
def test_an_append_holds_the_data_of_each_entry_unchanged(term, previous, commit_index, items):
    """A desk finds a decision in the message that it has overheard by its offset in bytes."""
    encoded = messages.encode_message(messages.Append(term, previous, commit_index, items))
    assert encoded.endswith(b"".join(payload.data for _, payload in items))
