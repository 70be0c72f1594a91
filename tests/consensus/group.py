"""A Raft group on a virtual clock, with lossy links of limited rate and slow disks."""

import heapq
import itertools
import math
import random
from collections.abc import Callable
from dataclasses import dataclass, field

from gammamesh.consensus.limits import DEFAULT_SIZE_LIMITS, SizeLimits
from gammamesh.consensus.node import RaftNode
from gammamesh.consensus.types import Snapshot, StoredState, Write, create_empty_state
from gammamesh.model.reading import LOG_START, LogPosition

LINK_BYTES_PER_S = 200
FRAME_BYTES = 255
FRAME_OVERHEAD_BYTES = 22


@dataclass
class Disk:
    stored: StoredState = field(default_factory=create_empty_state)

    def apply(self, write: Write) -> None:
        term, position, entries, *_ = self.stored
        if write.snapshot is not None:
            position, entries = write.snapshot.position, []
        if write.entries:
            entries = entries[: write.entries[0].log_index - position.log_index - 1] + write.entries
        term = term if write.term is None else write.term
        self.stored = StoredState(term, position, entries, write.commit_index)


class Group:
    """Asserts after every event that no two replicas apply different entries at one index."""

    def __init__(
        self, replica_count: int = 3, seed: int = 0, size_limits: SizeLimits = DEFAULT_SIZE_LIMITS
    ) -> None:
        self.now = 0.0
        self.random = random.Random(seed)
        self.size_limits = size_limits
        self.loss_probability = 0.0
        self.max_extra_delay_s = 0.0
        self.fsync_s = 0.01
        self.entry_bytes: int | None = 70
        self.snapshot_bytes = 8000
        self.has_witnesses = True
        self.cut_links: set[tuple[int, int]] = set()
        self.ranks = range(replica_count)
        self.disks = [Disk() for _ in self.ranks]
        self.nodes: dict[int, RaftNode] = {}
        self.applied = [LOG_START] * replica_count
        self.committed: dict[int, tuple[int, bytes]] = {}
        self.witness = LOG_START
        self.snapshot_count = 0
        self.sent: list[tuple[int, int, bytes]] = []
        self.transmitted: list[tuple[int, bytes]] = []
        self.rebuild_probabilities: tuple[float, float, float] | None = None
        """Of right data, wrong data and none yet. With None, no entry goes by reference."""
        self._events: list[tuple[float, int, Callable[[], None]]] = []
        self._referenced_data: list[bytes] = []
        self._sequence = itertools.count()
        self._deadlines = [math.inf] * replica_count
        self._disk_times = [0.0] * replica_count
        self._sessions: dict[tuple[int, int], RaftNode] = {}
        self._link_times: dict[tuple[int, int], float] = {}
        self._heard_times: dict[tuple[int, int], float] = {}
        for rank in self.ranks:
            self.start(rank)
        self._schedule(1.0, self._propose_periodically)

    def get_leader(self) -> RaftNode | None:
        leaders = [node for node in self.nodes.values() if node.is_leader]
        return max(leaders, key=lambda node: node.term, default=None)

    def start(self, rank: int, stored: StoredState | None = None) -> None:
        """Start or restart a replica, on the disk contents `stored` if given."""
        if stored is not None:
            self.disks[rank].stored = stored
        stored = self.disks[rank].stored
        self.applied[rank] = stored.snapshot_position
        self.nodes[rank] = RaftNode(
            rank,
            len(self.ranks),
            stored,
            self.now,
            lambda: Snapshot(self.applied[rank], self._build_state(self.applied[rank])),
            self.size_limits,
            rebuild_entry=self._rebuild_entry,
        )
        self.poll(rank)

    def kill(self, rank: int) -> None:
        self.nodes.pop(rank, None)

    def isolate(self, rank: int) -> None:
        self.cut_links |= {link for peer in self.ranks for link in ((rank, peer), (peer, rank))}

    def run_for(self, duration_s: float) -> None:
        self.run_until(lambda: False, duration_s)

    def run_until(self, condition: Callable[[], object], timeout_s: float) -> bool:
        end = self.now + timeout_s
        while not condition():
            if self._events[0][0] > end:
                self.now = end
                return False
            self.now, _, action = heapq.heappop(self._events)
            action()
        return True

    def run_until_commit(self, timeout_s: float) -> bool:
        """Run until an entry that does not exist yet is committed."""
        last = max((node.last_position for node in self.nodes.values()), default=LOG_START)
        return self.run_until(lambda: self.witness > last, timeout_s)

    def poll(self, rank: int) -> None:
        node = self.nodes[rank]
        if self.has_witnesses and node.recovery.is_polling:
            node.observe_witness(self.witness, self.now)
            node.mark_witnesses_polled(self.now)
        node.retry_references()
        deadline = node.tick(self.now, lambda peer: self._heard_times.get((peer, rank), -math.inf))
        assert deadline > self.now
        if (write := node.take_write()) is not None:
            self._disk_times[rank] = max(self._disk_times[rank], self.now + self.fsync_s)
            self._schedule(self._disk_times[rank], lambda: self._confirm_write(node, write))
        outgoing = node.take_messages(self.now, lambda peer, _: self._get_backlog(rank, peer))
        for peers, payload, _ in outgoing:
            self.transmitted.append((rank, payload))
            for peer in peers:
                self._transmit(node, peer, payload)
        self._apply_committed(node)
        if not self.now < self._deadlines[rank] <= deadline:
            self._deadlines[rank] = deadline
            self._schedule(deadline, lambda: self._handle_deadline(rank, deadline))

    def _build_state(self, position: LogPosition) -> bytes:
        return random.Random(position.log_index).randbytes(self.snapshot_bytes)

    def _rebuild_entry(self, log_index: int, reference: bytes) -> bytes | None:
        results = [self._referenced_data[int.from_bytes(reference)], b"wrong", None]
        return self.random.choices(results, self.rebuild_probabilities)[0]

    def _schedule(self, time: float, action: Callable[[], None]) -> None:
        heapq.heappush(self._events, (time, next(self._sequence), action))

    def _handle_deadline(self, rank: int, deadline: float) -> None:
        if rank in self.nodes and self._deadlines[rank] == deadline:
            self.poll(rank)

    def _propose_periodically(self) -> None:
        self._schedule(self.now + 1, self._propose_periodically)
        for rank, node in self.nodes.items():
            if node.is_leader and self.entry_bytes is not None:
                data = self.random.randbytes(self.entry_bytes)
                reference = None
                if self.rebuild_probabilities is not None:
                    reference = len(self._referenced_data).to_bytes(2)
                    self._referenced_data.append(data)
                node.propose(data, self.now, reference)
                self.poll(rank)

    def _confirm_write(self, node: RaftNode, write: Write) -> None:
        if self.nodes.get(node.rank) is node:
            self.disks[node.rank].apply(write)
            node.confirm_write(self.now)
            self.poll(node.rank)

    def _apply_committed(self, node: RaftNode) -> None:
        if (snapshot := node.take_snapshot()) is not None:
            assert snapshot.data == self._build_state(snapshot.position)
            assert self.committed[snapshot.position.log_index][0] == snapshot.position.term
            self.applied[node.rank] = snapshot.position
            self.snapshot_count += 1
        for log_index, term, data in node.take_committed():
            assert log_index == self.applied[node.rank].log_index + 1
            assert self.committed.setdefault(log_index, (term, data)) == (term, data)
            self.applied[node.rank] = LogPosition(term, log_index)
            self.witness = max(self.witness, self.applied[node.rank])
            if log_index % 16 == 0:
                node.compact(log_index)

    def _get_backlog(self, rank: int, peer: int) -> int:
        return max(0, round((self._link_times.get((rank, peer), 0) - self.now) * LINK_BYTES_PER_S))

    def _transmit(self, node: RaftNode, peer: int, payload: bytes) -> None:
        """Deliver the frames of `payload` one by one. The last of them carries the message."""
        link = (node.rank, peer)
        self.sent.append((node.rank, peer, payload))
        receiver = self.nodes.get(peer)
        time = max(self.now, self._link_times.get(link, 0))
        starts = range(0, len(payload), FRAME_BYTES - FRAME_OVERHEAD_BYTES)
        for start in starts:
            time += min(FRAME_BYTES, len(payload) - start + FRAME_OVERHEAD_BYTES) / LINK_BYTES_PER_S
            message = payload if start == starts[-1] else None
            copy_count = 1 + (self.random.random() < self.loss_probability)
            for _ in range(copy_count):
                if receiver and self.random.random() >= self.loss_probability:
                    delay_s = 0.03 + self.max_extra_delay_s * self.random.random() ** 4
                    self._schedule(
                        time + delay_s, lambda m=message: self._deliver(node, receiver, m)
                    )
        self._link_times[link] = time

    def _deliver(self, sender: RaftNode, receiver: RaftNode, payload: bytes | None) -> None:
        """Like the radio, deliver nothing from a restarted sender once its successor is known."""
        link = (sender.rank, receiver.rank)
        if self.nodes.get(receiver.rank) is not receiver or link in self.cut_links:
            return
        if self._sessions.get(link) is not sender:
            if self.nodes.get(sender.rank) is not sender:
                return
            self._sessions[link] = sender
            receiver.handle_session(sender.rank, self.now)
        self._heard_times[link] = self.now
        if payload is not None:
            receiver.receive(sender.rank, payload, self.now)
        if link[::-1] not in self.cut_links:  # The radio acknowledges each frame.
            self._heard_times[link[::-1]] = self.now
        self.poll(receiver.rank)
