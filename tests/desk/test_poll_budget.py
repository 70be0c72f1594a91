"""A desk's link on a simulated processor, which each poll and each report keeps busy."""

from collections import deque
from types import SimpleNamespace

from gammamesh.desk.link.station import DeskLink
from gammamesh.model.address import split_replica_address
from gammamesh.model.plan import DeskPlan
from gammamesh.model.site import RegionLayout
from gammamesh.protocol.codec.desk_messages import (
    DESK_DECODER,
    Commit,
    PollAnswer,
    Report,
    encode_report,
)

REGION_COUNT = 600
REPORT_CPU_S = 0.0025
"""The regular polls of all regions then take 54% of the processor."""
ROUND_TRIP_S, TICK_S = 1.0, 0.02


class BusyDesk:
    def __init__(self):
        self.now, self.poll_count, self.reports, self.silent_ranks = 0.0, 0, deque(), set()
        regions = range(REGION_COUNT)
        layouts = tuple(RegionLayout(item, (0, 0, 1, 1), (), (), 39.0, 1.0) for item in regions)
        names = (("",) * 3,) * REGION_COUNT
        plan = DeskPlan(desk_index=0, layouts=layouts, node_names=names, link_keys={})
        radio = SimpleNamespace(send=self._answer_poll)
        radio.get_backlog_bytes = radio.get_transmitter_backlog_bytes = lambda peer, priority: 0
        listener = SimpleNamespace(handle_witness=lambda region, witness: None)
        self.link = DeskLink(plan, radio, {}, {}, listener, float, 0.0)

    def _answer_poll(self, peer, payload, priority, now):
        self.poll_count += 1
        if split_replica_address(peer)[1] not in self.silent_ranks:
            poll_id = DESK_DECODER.decode(payload).poll_id
            report = Report(0, int(0 in self.silent_ranks), Commit(1, 0), 2, 6, 20, False)
            data = encode_report(report, [PollAnswer(0, poll_id, 0)])
            self.reports.append((now + ROUND_TRIP_S, peer, data))

    def run_for(self, duration_s, report_cpu_s=REPORT_CPU_S):
        """Return the polls a second for each region."""
        deadline, first_count = self.now + duration_s, self.poll_count
        while self.now < deadline:
            turn_time = self.now
            while self.reports and self.reports[0][0] <= turn_time:
                self.now += report_cpu_s
                self.link.receive(*self.reports.popleft()[1:], self.now)
            self.link.poll(self.now)
            self.now = max(self.now, turn_time + TICK_S)
        return (self.poll_count - first_count) / duration_s / REGION_COUNT

    def count_regions(self, leader_rank):
        statuses = (self.link.get_status(region, self.now) for region in range(REGION_COUNT))
        return sum(status.leader_rank == leader_rank for status in statuses)


def start_desk():
    desk = BusyDesk()
    desk.run_for(10, report_cpu_s=0)
    assert desk.count_regions(leader_rank=0) == REGION_COUNT
    return desk


def test_a_desk_recovers_from_a_shortage_of_cpu_time():
    desk = start_desk()
    desk.run_for(20, report_cpu_s=3 * REPORT_CPU_S)
    desk.run_for(30)
    assert desk.run_for(10) < 0.45
    assert desk.count_regions(leader_rank=0) == REGION_COUNT


def test_an_overloaded_desk_finds_new_leaders():
    desk = start_desk()
    desk.silent_ranks = {0}
    desk.now += 1
    desk.run_for(30)
    assert desk.count_regions(leader_rank=1) == REGION_COUNT


def test_a_desk_that_is_on_time_repeats_every_unanswered_poll():
    desk = start_desk()
    desk.silent_ranks = {0, 1, 2}
    assert desk.run_for(20) > 1.4
