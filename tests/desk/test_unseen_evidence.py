"""Seeded histories of a region's incident logic and two desks: unseen evidence always sounds.

The test controls the tracks and every delivery. A source gets a new episode when it arrives or
grows, and a response sees the episodes of the last decision that its desk has received.
"""

import itertools
import math
from dataclasses import dataclass
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from gammamesh.desk.api.acceptances import build_incident_fields
from gammamesh.desk.types.limits import KnownSourceLimits
from gammamesh.engine.state.codec import decode_state, encode_state
from gammamesh.engine.state.structures import build_empty_state
from gammamesh.engine.tracking.track import TrackState
from gammamesh.model.decision import EndReason, Reason
from gammamesh.protocol.codec.decision_codec import decode_decision, encode_decision
from tests.desk.virtual_desk import VirtualDesk
from tests.engine.builders.lifecycle import GEOMETRY, LAYOUT, add_cited_track
from tests.engine.internals.lifecycle_builders import ScriptedReplica, build_estimate, run_reviews

REGION = LAYOUT.region
POINTS = (100.0, 120.0), (128.0, 120.0)
"""Two sources, each within the summed radii of the other's acceptance."""
RADIUS_M, DUPLICATE_POINT = 14.0, (100.0, 170.0)
LIMITS = KnownSourceLimits(
    name="Clinic", x_m=114, y_m=120, radius_m=40, max_strength_cps=9, expires_at=1e9
)


@dataclass
class Episode:
    number: int
    strength_cps: float


class History:
    def __init__(self, clock, seed):
        self.clock, self.random, self.numbers = clock, Random(seed), itertools.count()
        self.replica = ScriptedReplica(build_empty_state(GEOMETRY.slot_count, clock.time_s))
        self.desks = [VirtualDesk(clock, index) for index in range(2)]
        self.log, self.episodes, self.receiver = [], {}, {}
        self.evidence_times_s, self.outage_s = [0, 0], None
        self.seen_numbers, self.accepted_numbers = set(), {}
        self.excluded_numbers, self.answered_sequences, self.cleared_ids = {}, {}, set()
        self.append_decision(self.replica.publish(Reason.GATHERING_EVIDENCE))

    # The region

    def append_decision(self, decision):
        decision = decode_decision(encode_decision(decision), REGION)
        numbers = {
            source.incident: episode.number
            for source in decision.sources
            for point, episode in self.episodes.items()
            if (source.x_m, source.y_m, source.strength_cps) == (*point, episode.strength_cps)
        }
        self.log.append((decision, numbers))

    def advance_region(self, duration_s=10):
        if self.outage_s is None:
            for decision in run_reviews(self.replica, duration_s):
                self.append_decision(decision)
        else:
            self.replica.state.time_s += duration_s
        self.clock.time_s = self.replica.state.time_s

    def find_track(self, point):
        tracks = (item for item in self.replica.state.tracks if item.state is TrackState.STANDING)
        return next((item for item in tracks if item.estimate.point == point), None)

    def add_track(self, point, strength_cps, onset_s):
        estimate = build_estimate(point)._replace(radius_m=RADIUS_M, strength_cps=strength_cps)
        return add_cited_track(self.replica, estimate, onset_s)

    def change_source(self):
        """This ends an outage. The engine may date the change from that outage's start."""
        point, time_s = self.random.choice(POINTS), self.replica.state.time_s
        onset_s, self.outage_s = self.outage_s or time_s + 1, None
        self.replica.state.time_s += 2
        if (track := self.find_track(point)) is None:
            self.episodes[point] = Episode(next(self.numbers), self.random.choice([4.0, 12.0]))
            self.add_track(point, self.episodes[point].strength_cps, onset_s)
        elif track.estimate.strength_cps > 100 or self.random.random() < 0.3:
            track.state, track.ended_s = TrackState.ENDED, time_s
            del self.episodes[point]
        else:
            strength_cps = 3 * track.estimate.strength_cps
            self.episodes[point] = Episode(next(self.numbers), strength_cps)
            track.estimate = track.estimate._replace(strength_cps=strength_cps)
            track.changed_s = onset_s
        self.advance_region()

    def merge_duplicate(self):
        """Open a second id for the first source, with a weaker estimate, and merge it."""
        if self.outage_s is None and (track := self.find_track(POINTS[0])):
            if POINTS[0] not in [(item.x_m, item.y_m) for item in self.log[-1][0].sources]:
                return
            duplicate = self.add_track(DUPLICATE_POINT, 1.0, track.first_s)
            self.advance_region(4)
            duplicate.estimate = duplicate.estimate._replace(point=(100.0, 125.0))
            self.advance_region(4)

    def start_outage(self):
        self.outage_s = self.outage_s or self.replica.state.time_s
        self.advance_region(60)

    def restart_region(self):
        self.replica = ScriptedReplica(decode_state(encode_state(self.replica.state)))
        self.replica.apply_decision(self.log[-1][0])

    def send_requests(self, index):
        """Other regions list nothing, and log at once."""
        desk, logged = self.desks[index], self.replica.state.acceptances
        for region, acceptance in list(desk.supervisor.acceptances.requests):
            known = logged.get(acceptance.key)
            if region != REGION:
                desk.publish(region, acceptance=acceptance)
            elif known is None or known.is_revoked < acceptance.is_revoked:
                logged[acceptance.key] = acceptance
                decision = self.replica.publish(Reason.BACKGROUND_ACCEPTED)
                self.append_decision(replace(decision, acceptance=acceptance))

    # The desks

    def receive_decisions(self, index):
        desk = self.desks[index]
        for decision, _ in self.log[desk.sequences[REGION] :]:
            desk.receive(decision)
        self.evidence_times_s[index] = self.outage_s or self.replica.state.time_s

    def copy_records(self, index):
        self.desks[index].copy_records(self.desks[1 - index])

    def deliver_notifications(self, index):
        self.desks[index].deliver_notifications(self.receiver)

    def restart_desk(self, index):
        self.desks[index] = self.desks[index].build_restarted()

    def record_action(self, index):
        desk = self.desks[index]
        actions = [self.accept_incident] * 4 + [self.respond, self.revoke, self.register]
        clock_error_s = self.random.choice([0, 0, -600, 600])
        self.clock.time_s += clock_error_s
        self.random.choice(actions)(desk)
        self.clock.time_s -= clock_error_s

    def choose_entry(self, desk):
        """Return an open incident and the episodes that its revision shows, or None."""
        if not desk.projection.open_incidents:
            return None
        entry = desk.projection.entries[self.random.choice(sorted(desk.projection.open_incidents))]
        numbers = self.log[desk.sequences[REGION] - 1][1]
        ids = entry.incident.incident, *entry.incident.merged_incidents
        return entry, {numbers[item] for item in ids if item in numbers}

    def accept_incident(self, desk):
        entry, numbers = self.choose_entry(desk) or (None, None)
        if entry is None or not entry.incident.can_accept:
            return
        decision = self.log[desk.sequences[REGION] - 1][0]
        offset_s = self.evidence_times_s[desk.index] - decision.time_s
        status = SimpleNamespace(sequence=decision.sequence, evidence_offset_s=offset_s)
        mirror = SimpleNamespace(get_current_decision=lambda _: decision)
        author = SimpleNamespace(
            idempotency_key=str(next(self.numbers)),
            desk=SimpleNamespace(mirror=mirror, get_link_status=lambda _: status),
        )
        subject = entry.incident.incident
        fields = build_incident_fields(author, subject, entry, entry.revision)
        desk.append_record("acceptance", subject, **fields)
        self.seen_numbers |= numbers
        self.accepted_numbers[f"acceptance-{fields['acceptance'].key}"] = numbers

    def respond(self, desk):
        if choice := self.choose_entry(desk):
            disposition = self.random.choice(
                [None, None, "false", "innocent", "resolved", "threat"]
            )
            incident_id = choice[0].incident.incident
            desk.respond(incident_id, disposition)
            sequence = max(desk.sequences[REGION], self.answered_sequences.get(incident_id, 0))
            self.answered_sequences[incident_id] = sequence
            if disposition not in (None, "threat"):
                self.cleared_ids.add(incident_id)
            self.seen_numbers |= choice[1]

    def revoke(self, desk):
        subjects = [item.id for item in desk.supervisor.acceptances.list_current()]
        subjects += [item.id for item in desk.log.by_kind["known_source"]]
        if subjects:
            subject = self.random.choice(subjects)
            desk.append_record("revocation", subject, sequences=dict(desk.sequences))
            self.excluded_numbers.pop(subject, None)

    def register(self, desk):
        """It must explain no episode that its desk holds, except that of the incident it names."""
        fields = {"covers": (), "sequences": dict(desk.sequences)}
        held = {n for _, numbers in self.log[: desk.sequences[REGION]] for n in numbers.values()}
        entry, numbers = self.choose_entry(desk) or (None, None)
        is_within = entry and entry.incident.strength_cps <= LIMITS.max_strength_cps
        if is_within and entry.incident.disposition != "threat" and self.random.random() < 0.5:
            ids = tuple({item.source.incident: None for item in entry.evidence.histories})
            fields |= {"seen": entry.revision, "covers": ids}
            held -= numbers
        record = desk.append_record("known_source", limits=LIMITS, **fields)
        self.excluded_numbers[record.id] = held

    # The history

    def run_step(self):
        index = self.random.randrange(2)
        region_steps = [self.change_source] * 3 + [self.merge_duplicate, self.start_outage]
        region_steps += [self.restart_region, self.advance_region]
        desk_steps = [self.receive_decisions, self.record_action] * 4 + [self.send_requests] * 2
        desk_steps += [self.copy_records, self.deliver_notifications, self.restart_desk]
        if self.random.random() < 0.3:
            self.random.choice(region_steps)()
        else:
            self.random.choice(desk_steps)(index)
            self.desks[index].update()

    def heal_all(self):
        self.outage_s = None
        for _ in range(4):
            self.advance_region(60)
            for index, desk in enumerate(self.desks):
                self.receive_decisions(index)
                self.copy_records(index)
                desk.update()
                self.send_requests(index)
                self.deliver_notifications(index)

    def is_accepted(self, desk, episode):
        return episode.number in set().union(
            *(self.accepted_numbers[item.id] for item in desk.supervisor.acceptances.list_current())
        )

    def check_source(self, desk, point, episode):
        incidents = [
            item
            for item in desk.projection.open_incidents.values()
            if item.state == "active" and math.dist(point, (item.x_m, item.y_m)) < 1
        ]
        assert incidents or self.is_accepted(desk, episode)
        is_known = episode.strength_cps <= LIMITS.max_strength_cps
        is_known &= any(episode.number not in item for item in self.excluded_numbers.values())
        if episode.number not in self.seen_numbers and not is_known:
            (incident,) = incidents
            self.check_alarm(incident)

    def check_lost_sources(self, desk):
        """A loss sounds until a response sees it, unless its last episode may be explained."""
        losses, last_episodes = {}, {}
        for decision, numbers in self.log:
            for source in decision.sources:
                losses.pop(source.incident, None)
                if source.incident in numbers:
                    episode = Episode(numbers[source.incident], source.strength_cps)
                    last_episodes[source.incident] = episode
            for item in decision.ended:
                if item.reason is EndReason.SIGNAL_LOST and item.incident in last_episodes:
                    losses[item.incident] = decision.sequence
        for incident_id, sequence in losses.items():
            episode, ids = (
                last_episodes[incident_id],
                desk.projection.index.list_members(incident_id),
            )
            is_answered = any(self.answered_sequences.get(key, 0) >= sequence for key in ids)
            is_cleared = episode.number in self.seen_numbers and self.cleared_ids & set(ids)
            is_cleared = is_cleared or self.is_accepted(desk, episode)
            is_faint = episode.strength_cps <= LIMITS.max_strength_cps
            if not (is_answered or is_cleared or (is_faint and desk.log.by_kind["known_source"])):
                self.check_alarm(desk.projection.find_entry(incident_id).incident)

    def check_alarm(self, incident):
        assert incident.needs_attention
        payloads = self.receiver.values()
        *_, last = (p for p in payloads if p["incident"]["incident"] == incident.incident)
        assert "AllClear" not in last["cap"]
        assert last["incident"]["needs_attention"]

    def check_agreement(self):
        first, second = (
            {
                key: (item.state, item.needs_attention, item.disposition, item.acceptance)
                for key, item in desk.projection.open_incidents.items()
            }
            for desk in self.desks
        )
        assert first == second


@pytest.mark.parametrize("seed", range(60))
def test_evidence_that_no_author_saw_sounds_on_both_desks_and_at_the_webhook(clock, seed):
    history = History(clock, seed)
    for _ in range(3):
        for _ in range(40):
            history.run_step()
        history.heal_all()
        for desk, item in itertools.product(history.desks, history.episodes.items()):
            history.check_source(desk, *item)
        for desk in history.desks:
            history.check_lost_sources(desk)
        history.check_agreement()
