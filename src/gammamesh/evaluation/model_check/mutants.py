"""Nodes with one rule removed. The search must find a violation for each."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from gammamesh.consensus.follower import LogReceiver
from gammamesh.consensus.log import RaftLog
from gammamesh.consensus.messages import Ack, Append, FetchReply, Payload, Reject
from gammamesh.consensus.node import RaftNode
from gammamesh.consensus.recovery import Recovery
from gammamesh.evaluation.model_check.search import Bounds
from gammamesh.model.reading import LOG_START, LogPosition


class RecoveryWithoutFloor(Recovery):
    def admits_log(self, last: LogPosition) -> bool:
        return self.is_voter and last >= self.witness


class RecoveryWithoutTermJump(Recovery):
    def evaluate_poll(self, now: float, has_leader: bool, log: RaftLog) -> int | None:
        return None if super().evaluate_poll(now, has_leader, log) is None else 0


class NodeWithoutWitnesses(RaftNode):
    def observe_witness(self, position: LogPosition, now: float) -> None:
        super().observe_witness(LOG_START, now)


class NodeWithEarlyAcks(RaftNode):
    def _receive_append(self, peer_rank: int, append: Append) -> list[Ack | Reject]:
        self._follow_leader(peer_rank, append.commit_index)
        return self.receiver.receive_append(append, is_voter=True)


class ReceiverWithoutDigest(LogReceiver):
    def _verify_data(self, data: bytes, payload: Payload) -> bool:
        return True


class ReceiverWithEarlyAcks(LogReceiver):
    def receive_append(self, message: Append, is_voter: bool) -> list[Ack | Reject]:
        answers = super().receive_append(message, is_voter)
        return [*answers, *(Ack(message.term, log_index, is_voter) for log_index in self._buffer)]


class ReceiverWithoutTermCheck(LogReceiver):
    def _is_confirmed(self, position: LogPosition, leader_position: LogPosition) -> bool:
        return position.log_index <= leader_position.log_index


class ReceiverWithTrustedFetches(LogReceiver):
    def receive_fetched(self, reply: FetchReply, is_voter: bool) -> list[Ack | Reject]:
        if reply.previous.log_index >= (self._leader_last or LOG_START).log_index:
            return []
        entries = tuple((reply.entry_term, Payload(data)) for data in reply.entries)
        return self.receive_append(Append(self._log.term, reply.previous, 0, entries), is_voter)


class NodeWithReceiver(RaftNode):
    receiver_type: type[LogReceiver]

    def _receive_append(self, peer_rank: int, append: Append) -> list[Ack | Reject]:
        self.receiver.__class__ = self.receiver_type
        return super()._receive_append(peer_rank, append)


def replace_receiver(receiver_type: type[LogReceiver], node: RaftNode) -> None:
    node.__class__ = NodeWithReceiver
    vars(node)["receiver_type"] = receiver_type


def trust_disk(node: RaftNode) -> None:
    node.recovery.is_voter, node.recovery.is_polling = True, False


def remove_floor(node: RaftNode) -> None:
    node.recovery.__class__ = RecoveryWithoutFloor


def remove_term_jump(node: RaftNode) -> None:
    node.recovery.__class__ = RecoveryWithoutTermJump


def ignore_witnesses(node: RaftNode) -> None:
    node.__class__ = NodeWithoutWitnesses


def count_early_acks(node: RaftNode) -> None:
    node.__class__ = NodeWithEarlyAcks


class Mutant(NamedTuple):
    mutate: Callable[[RaftNode], None]
    bounds: Bounds


ONE_ROLLBACK = Bounds(max_term=3, delayed_count=0, restart_count=1, rollback_count=1)
WITNESSED_ROLLBACK = ONE_ROLLBACK._replace(has_witnesses=True)
ONE_REFERENCE = Bounds(2, 0, 0, proposal_count=1, has_references=True)

MUTANTS = {
    "skips the digest": Mutant(partial(replace_receiver, ReceiverWithoutDigest), ONE_REFERENCE),
    "acknowledges a buffered entry": Mutant(
        partial(replace_receiver, ReceiverWithEarlyAcks), ONE_REFERENCE
    ),
    "keeps any entry of an earlier leader": Mutant(
        partial(replace_receiver, ReceiverWithoutTermCheck), Bounds(2, 0, 0, proposal_count=1)
    ),
    "trusts a fetched entry": Mutant(
        partial(replace_receiver, ReceiverWithTrustedFetches),
        Bounds(2, 0, 0, proposal_count=1, has_fetches=True),
    ),
    "trusts its disk, as plain Raft does": Mutant(trust_disk, ONE_ROLLBACK),
    "votes below the polled log positions": Mutant(remove_floor, ONE_ROLLBACK),
    "acknowledges before it has recovered": Mutant(count_early_acks, ONE_ROLLBACK),
    "ignores the witnesses": Mutant(ignore_witnesses, WITNESSED_ROLLBACK),
    "skips no terms in a witness recovery": Mutant(remove_term_jump, WITNESSED_ROLLBACK),
}
