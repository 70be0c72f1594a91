"""A source that came and went while its detectors were cut off."""

import numpy as np
import pytest

from gammamesh.engine import RegionMonitor, calibrate_region
from gammamesh.model.config import Config
from gammamesh.model.decision import Reason, Verdict
from gammamesh.planning.topology.regions import plan_regions
from gammamesh.simulator.ground_truth.layouts import generate_site
from gammamesh.simulator.ground_truth.scenario import Scenario, SourceTruth
from gammamesh.simulator.ground_truth.world import World

CONFIG = Config()
START_S, CUT_S, SOURCE_S, HEALED_S, END_S = 1800, 1900, (1930, 1990), 2130, 2900
SLOT_PERIOD_S = 2
"""The backfill of one more detector arrives this often."""


class LateRegion:
    def __init__(self, seed, end_s=SOURCE_S[1]):
        site = generate_site("grid", 100, seed)
        (self.layout,) = plan_regions(site, CONFIG.planner)
        x_m, y_m = np.random.default_rng(seed).uniform(100, 280, 2) + self.layout.bounds_m[:2]
        self.source = SourceTruth(
            x_m=float(x_m), y_m=float(y_m), strength_cps=8.0, start_s=SOURCE_S[0], end_s=end_s
        )
        counts = World(site, Scenario(seed=seed, sources=(self.source,))).draw_counts(0, END_S)
        self.counts = counts[:, [spec.index for spec in self.layout.detectors]]
        self.state = calibrate_region(self.layout, CONFIG.detection, self.counts[:START_S])
        self.backfill_order = np.random.default_rng(seed).permutation(100)

    def create_monitor(self):
        return RegionMonitor(self.layout, CONFIG.detection, self.state)

    def deliver_second(self, monitor, time_s):
        if not CUT_S <= time_s < HEALED_S:
            monitor.add_readings(np.arange(100), np.full(100, time_s), self.counts[time_s])
        index, remainder = divmod(time_s - HEALED_S, SLOT_PERIOD_S)
        if 0 <= index < 100 and not remainder:
            slot, times_s = self.backfill_order[index], np.arange(CUT_S, HEALED_S)
            monitor.add_readings(np.full(len(times_s), slot), times_s, self.counts[times_s, slot])


def check_decisions(region, decisions):
    alarms = [decision for decision in decisions if decision.sources]
    assert alarms[0].reason is Reason.PAST_SOURCE
    sources = [source for alarm in alarms for source in alarm.sources]
    assert len({source.incident for source in sources}) == 1
    assert max(source.last_s for source in sources) < HEALED_S + 60
    assert abs(sources[0].x_m - region.source.x_m) < 40
    assert decisions[-1].verdict is not Verdict.ALARM


@pytest.mark.parametrize("seed", [5, 10, 27, 1019])
@pytest.mark.parametrize("has_failover", [False, True])
def test_a_past_source_raises_one_alarm_that_ends(seed, has_failover):
    """With a failover, a follower that has not found the source itself adopts the alarm."""
    region, decisions = LateRegion(seed), []
    monitor = region.create_monitor()
    for time_s in range(START_S, END_S):
        region.deliver_second(monitor, time_s)
        decisions += monitor.advance(time_s)
        if has_failover and decisions[-1].sources:
            has_failover, monitor = False, region.create_monitor()
            for past_s in range(START_S, time_s + 1):
                if past_s < HEALED_S:
                    region.deliver_second(monitor, past_s)
                else:
                    monitor.add_readings(
                        np.arange(100), np.full(100, past_s), region.counts[past_s]
                    )
            monitor.advance_as_follower(time_s)
            for past_s in range(HEALED_S, time_s + 1):
                region.deliver_second(monitor, past_s)
            monitor.apply_decision(decisions[-1])
    check_decisions(region, decisions)


@pytest.mark.parametrize("seed", [1, 2])
def test_a_source_that_is_still_there_does_not_wait_for_the_backfill(seed):
    region, decisions = LateRegion(seed, end_s=None), []
    monitor = region.create_monitor()
    for time_s in range(START_S, HEALED_S + 400):
        region.deliver_second(monitor, time_s)
        decisions += monitor.advance(time_s)
    alarms = [decision for decision in decisions if decision.sources]
    assert alarms[0].time_s < HEALED_S + 80
    assert decisions[-len(alarms) :] == alarms
    assert len({source.incident for alarm in alarms for source in alarm.sources}) == 1
