"""A replica's end of the desk protocol. docs/storage.md describes the exchanges."""

import math
from collections import deque
from dataclasses import dataclass, field
from functools import partial
from typing import Protocol

from msgspec.structs import replace

from gammamesh.consensus.types import LogGap
from gammamesh.model.address import get_desk_address, get_replica_address, is_desk
from gammamesh.model.decision import Acceptance, Cause, Decision, Reason, Source, Verdict
from gammamesh.model.errors import ProtocolError
from gammamesh.model.intervals import count_members
from gammamesh.model.plan import ReplicaPlan
from gammamesh.model.reading import LogPosition, Reading
from gammamesh.model.status import EngineHealth, RegionHealth
from gammamesh.protocol.codec.decision_codec import (
    CAUSES,
    REASONS,
    VERDICTS,
    decode_acceptance,
    decode_sources,
)
from gammamesh.protocol.codec.decision_differences import (
    compute_decision_digest,
    decode_successor,
    encode_successor,
)
from gammamesh.protocol.codec.desk_messages import (
    DESK_DECODER,
    MAX_OVERHEARD_COUNT,
    MAX_PAGE_READING_COUNT,
    AcceptanceReply,
    AcceptanceRequest,
    Commit,
    DecisionPush,
    DecisionRequest,
    DetectorQuery,
    Excerpt,
    HealthUpdate,
    LogGapNotice,
    LostSources,
    Message,
    Poll,
    PollAnswer,
    ReadingReply,
    ReadingRequest,
    RepairUpdate,
    Report,
    ResumeRequest,
    Witness,
    WitnessedCommits,
    encode_message,
    encode_push,
    encode_report,
)
from gammamesh.protocol.codec.health_codec import encode_health
from gammamesh.protocol.codec.msgpack import decode_message
from gammamesh.protocol.codec.numbers import encode_limit
from gammamesh.protocol.codec.reading_codec import encode_readings
from gammamesh.protocol.link.port import MAX_MESSAGE_BYTES, Priority, Radio
from gammamesh.region.clock.log_clock import DeskTime
from gammamesh.region.clock.timeline import TimeMapping
from gammamesh.region.log.archive import has_expired_since, is_archived_since
from gammamesh.region.log.entries import opens_incident
from gammamesh.region.log.store import RegionStore
from gammamesh.region.reports.commit_tags import CommitTagger
from gammamesh.region.reports.decision_replies import DecisionReplier
from gammamesh.region.reports.follower_reads import FollowerReads
from gammamesh.region.reports.queries import QueryRelay

WITNESS_RETRY_S = 1.0
UPDATE_INTERVAL_S = 4.0
MIN_REPORT_INTERVAL_S, REPORT_RETRY_S = 1.8, 0.35
"""One report serves all desks.

A desk gets at most one confirmation in the interval, unless a reader waits for it. Any other report
follows the last one after the interval, unless the replica's role has changed.
"""
GAUGE_INTERVAL_S, SATURATED_HEALTH_INTERVAL_S = 30.0, 15.0
"""Health is sent when a state changes, and otherwise every `GAUGE_INTERVAL_S`.

On a saturated radio, a change that is not of a replica's state waits for the second interval.
"""
UPDATE_DELAY_S = 1.0
"""An update waits this long for a frame that leaves anyway."""

MAX_LAGGING_AGE_S = 20.0
"""While scoring lags, `clear` never stands, and another decision until its evidence is this old."""

ALARM_COMMIT_S = 2.0
"""Bulk data waits this long after the entry of a new incident, so its push follows at once."""
PUSH_LEAD_S = 0.05
STANDBY_DELAY_S = 1.2
"""Lengthens the interval of the reports that only show a desk which followers answer."""
STALLED_ROUND_S = 3.0
PAGE_WAIT_S = 2.0
MAX_PENDING_POLL_COUNT = 16
MAX_PUSH_BACKLOG_BYTES = 1500
MAX_PUSH_BYTES, MAX_REDUNDANT_PUSH_BYTES = MAX_MESSAGE_BYTES // 2, 200


class ReplicaView(Protocol):
    """`is_leader` holds once the leader has applied an entry of its own term."""

    queries: QueryRelay

    @property
    def is_leader(self) -> bool: ...
    @property
    def leader_rank(self) -> int | None: ...
    @property
    def is_caught_up(self) -> bool: ...
    @property
    def applied_position(self) -> LogPosition: ...
    @property
    def last_decision(self) -> Decision | None: ...
    @property
    def evidence_time_s(self) -> int: ...
    @property
    def is_scoring_behind(self) -> bool: ...
    @property
    def is_half_silent(self) -> bool | None: ...
    @property
    def confirmed_round(self) -> int: ...
    @property
    def log_gap(self) -> LogGap | None: ...
    @property
    def has_outdated_plan(self) -> bool: ...
    def is_halo_sender(self, now: float) -> bool: ...
    def list_forging_slots(self, now: float) -> tuple[int, ...]: ...
    def observe_lost_sources(self, sources: tuple[Source, ...]) -> None: ...
    def accept_log_gap(self, gap_term: int, now: float) -> None: ...
    def get_log_time(self, now: float) -> float | None: ...
    def get_health(self, now: float) -> RegionHealth: ...
    def read_readings(
        self, first_s: int, last_s: int, time_mapping: TimeMapping
    ) -> list[Reading]: ...
    def request_confirmation(self, now: float) -> int: ...
    def observe_witness(self, position: LogPosition, now: float) -> None: ...
    def observe_untagged_witness(self, position: LogPosition) -> None: ...
    def is_acceptance_logged(self, acceptance: Acceptance) -> bool: ...
    def request_acceptance(self, acceptance: Acceptance, now: float) -> None: ...


@dataclass(slots=True)
class DeskSession:
    """`pending_polls` holds (round, poll_id, arrival time). A new session starts afresh."""

    is_open: bool = False
    last_poll_id: int = 0
    last_poll_at: float = 0.0
    confirmed_poll_id: int = 0
    reported_poll_id: int = 0
    confirmed_at: float = -math.inf
    """The last confirmation that was sent, and when."""
    is_urgent: bool = False
    lacks_confirmation: bool = False
    """Whether the desk may not have received `confirmed_poll_id`."""
    pending_polls: deque[tuple[int, int, float]] = field(default_factory=deque)
    sent_health: RegionHealth | None = None
    health_sent_at: float = -math.inf
    sent_repair: RepairUpdate | None = None


@dataclass(slots=True)
class _Proposal:
    """A decision, its entry, and that `offset` in the message that the desks have overheard."""

    decision: Decision
    data: bytes
    offset: int = -1


def summarize_health(health: RegionHealth) -> RegionHealth:
    """Return `health` without the measurements that drift all the time."""
    engine = replace(
        health.engine,
        calibration_fraction=round(health.engine.calibration_fraction, 1),
        covered_fraction=round(health.engine.covered_fraction, 1),
        slow_fraction=0.0,
        blind_fraction=round(health.engine.blind_fraction, 1),
        background_cps=0.0,
        rain_fraction=round(health.engine.rain_fraction * 20),
        excluded_strength_cps=None,
    )
    return replace(
        health,
        engine=engine,
        busiest_link_bytes_per_s=0,
        rejected_frame_counts=(),
        pending_reading_count=0,
        longest_turn_ms=0,
    )


def _is_health_due(
    session: DeskSession, health: RegionHealth, is_saturated: bool, now: float
) -> bool:
    sent, age_s = session.sent_health, now - session.health_sent_at
    if sent is None or age_s >= GAUGE_INTERVAL_S or health.replica_states != sent.replica_states:
        return True
    can_wait = is_saturated and age_s < SATURATED_HEALTH_INTERVAL_S
    return not can_wait and summarize_health(health) != summarize_health(sent)


class DeskReporter:
    def __init__(
        self, plan: ReplicaPlan, radio: Radio, store: RegionStore, view: ReplicaView
    ) -> None:
        self.follower_reads = FollowerReads(radio, self._start_follower_round)
        self.desk_sequence = 0
        """The newest decision that any desk has reported."""
        self.tagger = CommitTagger(plan)
        self._desk_times: dict[int, DeskTime] = {}
        self._region = plan.layout.region
        self._rank = plan.rank
        self._radio = radio
        self._store = store
        self._view = view
        self._sessions = {peer: DeskSession() for peer in plan.link_keys if is_desk(peer)}
        self._unpolled_desks = set(self._sessions)
        self._replier = DecisionReplier(radio, store, list(self._sessions), self._create_commit)
        self._page_requests: dict[int, tuple[ReadingRequest, float]] = {}
        self._is_elected = False
        self._proposed_sequence = 0
        self._proposals: deque[_Proposal] = deque(maxlen=MAX_OVERHEARD_COUNT)
        self._published: Decision | None = None
        self._health: RegionHealth | None = None
        self._next_round: float = math.inf
        self._witness_deadline = self._update_deadline = self._reported_at = -math.inf
        self._report_deadline, self._reports_allowed_at = math.inf, -math.inf
        self._due_peers: set[int] = set()
        """The desks for which a report is due."""

    @property
    def has_polled_witnesses(self) -> bool:
        """Whether every desk has reported its highest position since this start."""
        return not self._unpolled_desks

    def are_unpolled_desks_refused(self, now: float) -> bool:
        """Return whether each desk that has not reported runs another protocol version."""
        return all(self._radio.is_refused(peer, now) for peer in self._unpolled_desks)

    @property
    def desk_time(self) -> DeskTime | None:
        """That of the desk which has kept the latest log time, or else has the latest clock."""
        times = self._desk_times.values()
        return max(times, key=lambda item: (item.log_offset_s, item.wall_offset_s), default=None)

    @property
    def has_all_desk_times(self) -> bool:
        return len(self._desk_times) == len(self._sessions)

    def handle_session(self, peer: int, now: float) -> None:
        self._sessions[peer] = DeskSession(is_open=True)
        self._page_requests.pop(peer, None)
        self._replier.handle_session(peer)
        self._update_deadline = now

    def receive(self, peer: int, payload: bytes, now: float) -> None:
        message = decode_message(DESK_DECODER, payload)
        match message:
            case Poll():
                self._observe_claims(message.witness, message.sequence, now)
                self._receive_poll(peer, message, now)
                if message.wall_time_s:
                    log_time_s = message.log_time_s or -math.inf
                    self._desk_times[peer] = DeskTime(message.wall_time_s - now, log_time_s - now)
                if (log_gap := self._view.log_gap) is not None:
                    notice = encode_message(LogGapNotice(*log_gap))
                    self._radio.send(peer, notice, Priority.CONTROL, now)
            case ResumeRequest(gap_term):
                self._view.accept_log_gap(gap_term, now)
            case LostSources(data):
                self._view.observe_lost_sources(decode_sources(data))
            case DetectorQuery():
                self._view.queries.receive_query(peer, message, now)
            case Witness():
                self._observe_claims(message.commits, 0, now)
                self._unpolled_desks.discard(peer)
            case DecisionRequest():
                self._replier.receive_request(peer, message, now)
            case AcceptanceRequest():
                acceptance = decode_acceptance(message.data)
                if self._view.is_acceptance_logged(acceptance):
                    commit = self._create_commit()
                    answer = AcceptanceReply(acceptance.key, acceptance.is_revoked, commit)
                    self._radio.send(peer, encode_message(answer), Priority.FRESH, now)
                else:
                    self._view.request_acceptance(acceptance, now)
            case ReadingRequest():
                if len(message.slots) * message.second_count > MAX_PAGE_READING_COUNT:
                    raise ProtocolError(f"the request exceeds {MAX_PAGE_READING_COUNT} readings")
                self._page_requests[peer] = message, now + PAGE_WAIT_S

    def observe_proposal(self, decision: Decision, data: bytes, now: float) -> None:
        """Note the decision of an entry that this leader has appended, and that entry's `data`.

        A new incident gets an idle radio.
        """
        self._proposed_sequence = decision.sequence
        self._proposals.append(_Proposal(decision, data))
        if self._sessions and opens_incident(decision, self._view.last_decision):
            self._radio.pause_bulk(next(iter(self._sessions)), now + ALARM_COMMIT_S)

    def select_listeners(self, message: bytes) -> list[int]:
        """Return the desks that should overhear the leader's `message`, for a decision in it."""
        proposals = [item for item in self._proposals if item.offset < 0 and item.data in message]
        if not proposals:
            return []
        peers = list(filter(self._radio.has_session, self._list_push_peers()))
        for proposal in proposals:
            proposal.offset = message.index(proposal.data)
        return peers

    def publish(self, decision: Decision, now: float) -> None:
        """Push a decision as it is applied.

        Followers push a new incident or verdict too, because they lose frames independently of the
        leader. The one whose transmitter carries the halo does not.
        """
        view, previous, self._published = self._view, self._published, decision
        is_elected = view.leader_rank == self._rank
        is_urgent = (
            previous is None
            or decision.verdict is not previous.verdict
            or opens_incident(decision, previous)
        )
        if view.is_leader or (
            view.is_caught_up and (is_elected or (is_urgent and not view.is_halo_sender(now)))
        ):
            self._update_deadline = now  # the desks' copy of the coverage is now out of date
            payload = encode_push(self._build_push(decision, previous))
            peers = self._list_push_peers()
            self._radio.multicast(peers, payload, Priority.CONTROL, now, reliable=True)
            if is_urgent and peers:
                # A message arrives only with the end of its frame, so no other joins this one.
                self._radio.request_frame(
                    peers[0], lambda frame, _: frame.close(), Priority.CONTROL, now
                )
                self._reports_allowed_at = now + PUSH_LEAD_S

    def poll(self, now: float) -> float:
        """Call after the replica has applied its committed entries."""
        self._track_role(now)
        if now >= self._update_deadline or self._view.is_leader != (self._health is not None):
            self._update_deadline = now + UPDATE_INTERVAL_S
            self._send_updates(now)
        if self._view.confirmed_round >= self._next_round and self._view.is_leader:
            self._answer_polls(now)
        self.follower_reads.poll(self._view.applied_position, now)
        if self._page_requests:
            self._answer_page_requests(now)
        if self._unpolled_desks and now >= self._witness_deadline:
            self._witness_deadline = now + WITNESS_RETRY_S
            for peer in self._unpolled_desks:
                if not self._radio.get_backlog_bytes(peer, Priority.CONTROL):
                    self._request_report(peer, now, self._reported_at)
        self._report_deadline = max(self._report_deadline, self._reports_allowed_at)
        if now >= self._report_deadline:
            self._send_reports(now)
        witness_deadline = self._witness_deadline if self._unpolled_desks else math.inf
        reply_deadline = self._replier.poll(self._is_elected, now)
        return min(self._update_deadline, witness_deadline, self._report_deadline, reply_deadline)

    def _create_commit(self) -> Commit:
        decision = self._view.last_decision
        sequence = decision.sequence if decision else 0
        return self.tagger.create_commit(self._view.applied_position, sequence)

    def _observe_claims(self, witness: WitnessedCommits, sequence: int, now: float) -> None:
        """Take a desk's `witness` and newest `sequence`, as far as a replica's tags prove them.

        A desk may have stored them before there were tags, or under a revoked key. So they count
        without tags where the region has stopped anyway: at a log gap, and before a first start.
        """
        is_stopped = self._view.log_gap is not None
        for commit in witness.list_commits():
            if is_stopped or self.tagger.verify_commit(commit):
                self._view.observe_witness(commit.position, now)
                proven_sequence = sequence if is_stopped else min(sequence, commit.sequence)
                self.desk_sequence = max(self.desk_sequence, proven_sequence)
            else:
                self._view.observe_untagged_witness(commit.position)

    def _receive_poll(self, peer: int, poll: Poll, now: float) -> None:
        self._track_role(now)
        session = self._sessions[peer]
        if poll.poll_id <= session.last_poll_id:
            return
        session.last_poll_id, session.last_poll_at = poll.poll_id, now
        if poll.is_for_leader and not self._is_elected:
            if poll.is_expired:
                self._request_report(peer, now, self._reported_at + STANDBY_DELAY_S)
            return
        pending, session.is_urgent = session.pending_polls, poll.is_urgent
        session.lacks_confirmation = poll.confirmed_poll_id < session.confirmed_poll_id
        is_stalled = bool(pending) and now - pending[0][2] > STALLED_ROUND_S
        # While the desk's confirmation is valid, a follower's report is of use only with a new one.
        is_unconfirmed = poll.is_expired and not self._is_elected
        if session.lacks_confirmation or is_stalled or is_unconfirmed:
            self._request_report(peer, now, self._reported_at)
        if self._is_elected:
            self._start_round(session, now)
        elif self._view.is_caught_up and self._view.leader_rank is not None:
            self._confirm_through_leader(self._view.leader_rank, now)

    def _confirm_through_leader(self, leader_rank: int, now: float) -> None:
        polls = [(peer, session, session.last_poll_id) for peer, session in self._sessions.items()]

        def answer_polls(confirmed_at: float) -> None:
            for peer, session, poll_id in polls:
                if session is self._sessions[peer] and poll_id > session.confirmed_poll_id:
                    self._confirm_poll(peer, poll_id, confirmed_at)

        leader = get_replica_address(self._region, leader_rank)
        self.follower_reads.request_confirmation(leader, answer_polls, now)

    def _start_follower_round(self, now: float) -> LogPosition | None:
        if not self._view.is_leader:
            return None
        return LogPosition(self._view.applied_position.term, self._view.request_confirmation(now))

    def _start_round(self, session: DeskSession, now: float) -> None:
        if len(session.pending_polls) == MAX_PENDING_POLL_COUNT:
            session.pending_polls.popleft()
        round_index = self._view.request_confirmation(now)
        session.pending_polls.append((round_index, session.last_poll_id, now))
        self._next_round = min(self._next_round, round_index)

    def _track_role(self, now: float) -> None:
        """A new leader starts its rounds at once, so that its first commit confirms them."""
        if (self._view.leader_rank == self._rank) == self._is_elected:
            return
        self._is_elected, self._proposed_sequence = not self._is_elected, 0
        self._next_round, self._update_deadline = math.inf, now
        for peer, session in self._sessions.items():
            session.pending_polls.clear()
            session.sent_health, session.confirmed_at = None, -math.inf
            self._request_report(peer, now, -math.inf)
            if self._is_elected and session.last_poll_id:
                self._start_round(session, now)

    def _answer_polls(self, now: float) -> None:
        self._next_round = math.inf
        for peer, session in self._sessions.items():
            pending, poll_id = session.pending_polls, 0
            while pending and pending[0][0] <= self._view.confirmed_round:
                poll_id = pending.popleft()[1]
            if poll_id:
                self._confirm_poll(peer, poll_id, now)
            if pending:
                self._next_round = min(self._next_round, pending[0][0])

    def _confirm_poll(self, peer: int, poll_id: int, now: float) -> None:
        session = self._sessions[peer]
        session.confirmed_poll_id, session.lacks_confirmation = poll_id, True
        self._request_report(peer, now, -math.inf if session.is_urgent else session.confirmed_at)

    def _request_report(self, peer: int, now: float, last_at: float) -> None:
        """The report is due `MIN_REPORT_INTERVAL_S` after `last_at`."""
        due_at = max(last_at + MIN_REPORT_INTERVAL_S, now)
        self._due_peers.add(peer)
        self._report_deadline = min(self._report_deadline, due_at)

    def _send_reports(self, now: float) -> None:
        radio, due_peers = self._radio, self._due_peers
        if all(radio.get_backlog_bytes(peer, Priority.CONTROL) for peer in due_peers):
            self._report_deadline = now + REPORT_RETRY_S  # The last one may still wait.
            return
        sessions = self._sessions.items()
        peers = [peer for peer, item in sessions if peer in due_peers or item.lacks_confirmation]
        answers = [self._take_answer(peer, now) for peer in peers]
        payload = encode_report(self._build_report(now), answers)
        self._due_peers, self._reported_at, self._report_deadline = set(), now, math.inf
        radio.multicast(peers, payload, Priority.CONTROL, now)

    def _take_answer(self, peer: int, now: float) -> PollAnswer:
        session = self._sessions[peer]
        is_confirmed = session.lacks_confirmation and self._view.is_caught_up
        if is_confirmed and session.reported_poll_id < session.confirmed_poll_id:
            session.reported_poll_id, session.confirmed_at = session.confirmed_poll_id, now
        return PollAnswer(
            peer - get_desk_address(0),
            session.last_poll_id,
            session.last_poll_id - session.confirmed_poll_id if is_confirmed else None,
            int(10 * (now - session.last_poll_at)) if session.last_poll_id else 0,
            peer in self._unpolled_desks,
        )

    def _build_report(self, now: float) -> Report:
        view = self._view
        decision, log_time = view.last_decision, view.get_log_time(now)
        evidence_age_ds = None
        if log_time is not None and view.evidence_time_s >= 0:
            evidence_age_ds = max(0, math.ceil(10 * (log_time - view.evidence_time_s - 1)))
        evidence_offset_s = 0
        if decision is not None and view.evidence_time_s >= 0:
            evidence_offset_s = view.evidence_time_s - decision.time_s - decision.time_correction_s
        engine = self._health.engine if self._health and view.is_leader else EngineHealth()
        verdict = decision.verdict if decision else Verdict.UNDECIDED
        reason = decision.reason if decision else Reason.GATHERING_EVIDENCE
        if view.is_scoring_behind:
            engine = replace(engine, excluded_strength_cps=None)
            is_outdated = evidence_age_ds is None or evidence_age_ds > 10 * MAX_LAGGING_AGE_S
            if verdict is Verdict.CLEAR or (is_outdated and reason is not Reason.SCORING_FAULT):
                verdict, reason = Verdict.UNDECIDED, Reason.SCORING_LAG
                engine = replace(engine, cause=Cause.OUTAGE)
        return Report(
            0,
            view.leader_rank,
            self._create_commit(),
            VERDICTS.index(verdict),
            REASONS.index(reason),
            evidence_age_ds,
            False,
            encode_limit(engine.excluded_strength_cps),
            CAUSES.index(engine.cause),
            evidence_offset_s=evidence_offset_s,
            is_half_silent=view.is_half_silent,
            forging_slots=view.list_forging_slots(now),
        )

    def _send_updates(self, now: float) -> None:
        """Send the repair backlog and, on the leader, the health, where a desk's copy is due."""
        gaps = self._store.get_gaps()
        repair = RepairUpdate(
            count_members(gaps.sequences),
            count_members(gaps.log_indexes),
            self._view.has_outdated_plan,
        )
        self._health = health = self._view.get_health(now) if self._view.is_leader else None
        sessions = {peer: session for peer, session in self._sessions.items() if session.is_open}
        outdated = [peer for peer, session in sessions.items() if repair != session.sent_repair]
        if outdated and self._send_reliably(outdated, repair, Priority.FRESH, now, UPDATE_DELAY_S):
            for peer in outdated:
                sessions[peer].sent_repair = repair
        if health is None or self._is_ending_clear():
            return
        # A desk with a backlog gets the health that is current when that has gone.
        radio, is_saturated = self._radio, self._radio.is_saturated(now)
        peers = [peer for peer in sessions if not radio.get_backlog_bytes(peer, Priority.FRESH)]
        if len(peers) < len(sessions):
            self._update_deadline = now + UPDATE_DELAY_S
        if any(
            _is_health_due(sessions[peer], health, is_saturated, now) for peer in peers
        ) and self._send_reliably(
            peers, HealthUpdate(encode_health(health)), Priority.FRESH, now, UPDATE_DELAY_S
        ):
            for peer in peers:
                sessions[peer].sent_health, sessions[peer].health_sent_at = health, now

    def _is_ending_clear(self) -> bool:
        """Until the decision after a `clear` commits, its health would show under `clear`."""
        last = self._view.last_decision
        if last is None or last.verdict is not Verdict.CLEAR:
            return False
        return self._proposed_sequence > last.sequence

    def _answer_page_requests(self, now: float) -> None:
        """A follower applies a confirmed position about a second after the leader, so it waits."""
        for peer, (request, deadline) in list(self._page_requests.items()):
            position = request.position
            is_current = position is not None and self._view.applied_position >= position
            if is_current or position is None or now >= deadline:
                del self._page_requests[peer]
                blocks = self._encode_page(request)
                reply = ReadingReply(
                    request.request_id,
                    is_current and is_archived_since(self._store, request.first_s),
                    blocks,
                    has_expired_since(self._store, request.first_s),
                )
                # Only a follower gives it a share of a full radio, since that delays an entry.
                priority = Priority.REPAIR if self._is_elected else Priority.BACKFILL
                self._send_reliably([peer], reply, priority, now)

    def _encode_page(self, request: ReadingRequest) -> tuple[bytes, ...]:
        slots, last_s = set(request.slots), request.first_s + request.second_count - 1
        blocks: list[bytes] = []
        while True:
            time_mapping = TimeMapping(len(blocks), request.correction_s, request.is_original)
            readings = self._view.read_readings(request.first_s, last_s, time_mapping)
            readings = [reading for reading in readings if reading[0] in slots]
            if blocks and not readings:
                return tuple(blocks)
            blocks.append(encode_readings(readings))

    def _build_push(self, decision: Decision, previous: Decision | None) -> DecisionPush:
        """A follower only names a long decision."""
        commit = self._create_commit()
        for proposal in self._proposals:
            if proposal.decision == decision and proposal.offset >= 0:
                excerpt = Excerpt(proposal.offset, len(proposal.data))
                return DecisionPush(commit, compute_decision_digest(decision), excerpt)
        base = previous if previous and previous.sequence == decision.sequence - 1 else None
        data = encode_successor(decision, base)
        is_redundant = self._view.leader_rank != self._rank
        if len(data) > (MAX_REDUNDANT_PUSH_BYTES if is_redundant else MAX_PUSH_BYTES):
            return DecisionPush(commit)
        digest = compute_decision_digest(decode_successor(data, self._region, base))
        return DecisionPush(commit, digest, data=data)

    def _list_push_peers(self) -> list[int]:
        """A desk whose queue is full fetches the decision later."""
        get_backlog_bytes = partial(self._radio.get_backlog_bytes, priority=Priority.CONTROL)
        return [peer for peer in self._sessions if get_backlog_bytes(peer) < MAX_PUSH_BACKLOG_BYTES]

    def _send_reliably(
        self,
        peers: list[int],
        message: Message,
        priority: Priority,
        now: float,
        delay_s: float = 0.0,
    ) -> bool:
        payload = encode_message(message)
        return len(payload) <= MAX_MESSAGE_BYTES and self._radio.multicast(
            peers, payload, priority, now, reliable=True, delay_s=delay_s
        )
