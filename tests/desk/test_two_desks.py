"""Two desks, random evidence, random actions and one deduplicating receiver.

The oracle knows nothing of revisions. It numbers the true episodes of one source (each return,
step up or jump starts one), and notes the newest episode on the screen at each response.
"""

import collections
from xml.etree import ElementTree

import pytest
from hypothesis import settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, invariant, precondition, rule
from msgspec.structs import replace

from gammamesh.desk.incidents.transitions import list_stale_causes
from tests.desk.scripted_desk import build_decision
from tests.desk.virtual_desk import VirtualClock, VirtualDesk, build_estimate

DESKS = st.sampled_from([0, 1])
REGIONS = st.sampled_from([0, 1])
ACTIONS = st.sampled_from([None, "false", "innocent", "resolved", "threat"])
Screen = collections.namedtuple("Screen", "revision episode disposition_ids")


class TwoDesks(RuleBasedStateMachine):
    def __init__(self):
        super().__init__()
        self.patch = pytest.MonkeyPatch()
        self.clock = VirtualClock(self.patch)
        self.desks = [VirtualDesk(self.clock, index) for index in range(2)]
        self.logs = {0: [], 1: []}
        self.receiver = {}
        self.dialogs = {}
        self.screens_by_record = {}
        self.episode, self.region, self.is_present = 1, 0, True
        self.x_m, self.strength_cps = 100.0, 4.0
        self.log_estimate()
        self.catch_up_desk(0)

    def log_decision(self, region, *sources):
        log = self.logs[region]
        decision = build_decision(region, len(log) + 1, *sources, time_s=self.clock.time_s)
        log.append((self.episode if sources else 0, decision))

    def log_estimate(self, after_s=1, error=0.0):
        self.clock.time_s += after_s
        strength_cps, x_m = self.strength_cps * (1 + 0.1 * error), self.x_m + 5 * error
        self.log_decision(
            self.region, build_estimate("a", self.clock.time_s, strength_cps, x_m=x_m)
        )

    def get_episode(self, desk):
        received = (log[: desk.sequences[region]] for region, log in self.logs.items())
        return max((episode for log in received for episode, _ in log), default=0)

    def is_current(self, desk):
        return all(desk.sequences[region] == len(log) for region, log in self.logs.items())

    def read_screen(self, desk):
        disposition_ids = {record.id for record in desk.log.records if record.disposition}
        return Screen(
            desk.projection.find_entry("a").revision, self.get_episode(desk), disposition_ids
        )

    @precondition(lambda self: self.is_present)
    @rule(change=st.sampled_from(["noise", "stronger", "jump", "handover", "loss"]), sign=DESKS)
    def change_source(self, change, sign):
        if change in ("handover", "loss"):
            self.clock.time_s += 1
            self.log_decision(self.region)
            self.is_present = change == "handover"
            self.region = 1 - self.region
        elif change != "noise":
            self.episode += 1
            self.strength_cps *= 3 if change == "stronger" else 1
            self.x_m += 100 if change == "jump" else 0
        if self.is_present:
            self.log_estimate(error=2 * sign - 1)

    @precondition(lambda self: not self.is_present)
    @rule(region=REGIONS, after_s=st.sampled_from([6, 120]))
    def return_source(self, region, after_s):
        self.episode, self.region, self.is_present = self.episode + 1, region, True
        self.log_estimate(after_s)

    @rule(duration_s=st.sampled_from([2, 10, 70]))
    def advance_clock(self, duration_s):
        self.clock.time_s += duration_s

    @rule(index=DESKS, region=REGIONS)
    def receive_decision(self, index, region):
        desk = self.desks[index]
        for _, decision in self.logs[region][desk.sequences[region] :][:1]:
            desk.receive(decision)

    @rule(index=DESKS)
    def catch_up_desk(self, index):
        while not self.is_current(self.desks[index]):
            for region in self.logs:
                self.receive_decision(index, region)

    @rule(index=DESKS)
    def copy_records(self, index):
        self.desks[index].copy_records(self.desks[1 - index])

    @rule(index=DESKS, count=st.sampled_from([1, None]))
    def deliver_notifications(self, index, count):
        self.desks[index].deliver_notifications(self.receiver, count)

    @rule(index=DESKS)
    def open_dialog(self, index):
        if self.desks[index].projection.entries:
            self.dialogs[index] = self.read_screen(self.desks[index])

    @rule(index=DESKS, disposition=ACTIONS)
    def confirm_dialog(self, index, disposition):
        desk = self.desks[index]
        if not desk.projection.entries:
            return
        current, entry = self.read_screen(desk), desk.projection.find_entry("a")
        screen = self.dialogs.pop(index, current)
        is_refused = list_stale_causes(screen.revision, entry.evidence, entry.incident.records)
        if screen == current:
            assert not is_refused
        if screen.disposition_ids != current.disposition_ids:
            assert is_refused
        if screen.episode < current.episode and self.is_current(desk):
            assert is_refused
        if not is_refused:
            record = desk.respond("a", disposition, screen.revision)
            self.screens_by_record[record.id] = screen
            if screen == current:
                assert not desk["a"].needs_attention

    @invariant()
    def check_desks(self):
        for desk in self.desks:
            desk.update()
            if desk.projection.entries and self.is_current(desk):
                self.check_incident(desk, desk["a"])

    def check_incident(self, desk, incident):
        screens = [(record, self.screens_by_record[record.id]) for record in desk.log.records]
        dispositions = [(record, screen) for record, screen in screens if record.disposition]
        replaced_ids = set().union(*(screen.disposition_ids for _, screen in dispositions))
        standing = [(item, screen) for item, screen in dispositions if item.id not in replaced_ids]
        is_threat = any(record.disposition == "threat" for record, _ in standing)
        is_seen = any(screen.episode == self.episode for _, screen in screens)
        assert (incident.disposition == "threat") == is_threat
        assert (incident.state == "active") == self.is_present
        assert incident.needs_attention or is_seen
        if incident.attention in ("explained", "closed"):
            assert any(screen.episode == self.episode for _, screen in standing)
        is_loss_seen = any(
            screen.episode == self.episode and not screen.revision.is_active
            for _, screen in screens
        )
        is_cleared = not is_threat and any(screen.episode == self.episode for _, screen in standing)
        if not (self.is_present or is_loss_seen or is_cleared):
            assert incident.needs_attention
        elif is_seen and not is_threat and not self.logs[1]:
            assert not incident.needs_attention
        if self.is_present:
            assert abs(incident.x_m - self.x_m) <= 5

    def teardown(self):
        try:
            self.check_convergence()
        finally:
            self.patch.undo()

    def check_convergence(self):
        for index in range(2):
            self.catch_up_desk(index)
            self.copy_records(index)
        for _ in range(2):
            self.clock.time_s += 70
            self.check_desks()
        for desk in self.desks:
            desk.deliver_notifications(self.receiver)
        restarted = self.desks[0].build_restarted()
        restarted.update()
        self.clock.time_s += 70
        local_fields = {"opened_at": 0, "updated_at": 0, "attention_at": 0}
        first, *others = (replace(desk["a"], **local_fields) for desk in (*self.desks, restarted))
        assert others == [first, first]
        last = list(self.receiver.values())[-1]
        assert last["incident"]["disposition"] == first.disposition
        assert ("AllClear" in last["cap"]) == (first.attention in ("explained", "closed"))
        assert abs(last["incident"]["x_m"] - first.x_m) <= 25
        assert 0.5 <= last["incident"]["strength_cps"] / first.strength_cps <= 2
        if first.attention not in ("explained", "closed"):
            assert last["incident"]["state"] == first.state
        received_names = set()
        for payload in self.receiver.values():
            find_text = ElementTree.fromstring(payload["cap"]).findtext
            assert set(find_text("{*}references", "").split()) <= received_names
            tags = ("sender", "identifier", "sent")
            received_names.add(",".join(find_text("{*}" + tag) for tag in tags))


TestTwoDesks = TwoDesks.TestCase
TestTwoDesks.settings = settings(max_examples=150, stateful_step_count=60, derandomize=True)
