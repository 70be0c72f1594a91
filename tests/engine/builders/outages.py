"""The scorers of a row of regions under random outages, backfills, failovers and CPU shortages."""

import contextvars
import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gammamesh.engine import BACKLOG_READER, LATE_S, calibrate_region
from gammamesh.evaluation.composed.network import RegionLog
from gammamesh.protocol.codec.packed import TIME_BITS, sort_readings
from gammamesh.region.scoring.engine_checkpoint import EngineCheckpoint
from gammamesh.region.scoring.scorer import Scorer
from tests.engine.builders.backfill import RUN_S
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite, build_layout

CHECKPOINT_INTERVAL_S, HALO_DELAY_S, SETTLING_S = 128, 3, 420
REGION_WIDTH_M, HALO_M, MATCH_RADIUS_M = 156.0, 80.0, 40


class Visit(NamedTuple):
    point: tuple[float, float]
    strength_cps: float
    first_s: int
    end_s: int
    velocity_m_s: tuple[float, float] = (0.0, 0.0)

    def get_point(self, time_s):
        elapsed_s = min(max(time_s, self.first_s), self.end_s) - self.first_s
        return np.add(self.point, np.multiply(self.velocity_m_s, elapsed_s))

    def measure_separation(self, other):
        times_s = range(min(self.first_s, other.first_s), max(self.end_s, other.end_s))
        return min(math.dist(self.get_point(s), other.get_point(s)) for s in times_s)

    def is_match(self, source):
        times_s = np.linspace(source.first_s, source.last_s, 8)
        distance_m = min(math.dist((source.x_m, source.y_m), self.get_point(s)) for s in times_s)
        is_concurrent = source.first_s < self.end_s and self.first_s <= source.last_s
        return is_concurrent and distance_m < MATCH_RADIUS_M


class Schedule(NamedTuple):
    """`outages`, `lags` and `stalls` hold (region, range), and `failovers` (region, second).

    In a lag a leader only catches up. In a stall it has no time for reruns.
    """

    seed: int
    end_s: int
    visits: list[Visit]
    size_m: tuple[float, float] = 312.0, 312.0
    outages: Sequence[tuple[int, range]] = ()
    failovers: Sequence[tuple[int, int]] = ()
    lags: Sequence[tuple[int, range]] = ()
    stalls: Sequence[tuple[int, range]] = ()
    runs_per_s: int = 1


def draw_schedule(seed):
    """Each outage has up to three sources, which lie within it or span one of its ends."""
    generator, time_s = np.random.default_rng(seed), START_S + 70
    size_m, region_count = [((312.0, 312.0), 2), ((468.0, 156.0), 3)][seed % 2]
    visits, outages, failovers, lags, stalls = [], [], [], [], []

    def draw_range(first_s, delays_s, durations_s):
        first_s += int(generator.integers(*delays_s))
        return range(first_s, first_s + int(generator.integers(*durations_s)))

    for _ in range(generator.integers(1, 3)):
        outage = draw_range(time_s, (0, 32), (50, 150))
        regions = range(region_count) if generator.random() < 0.7 else [seed // 2 % region_count]
        for region in regions:
            outages.append((region, outage))
            if generator.random() < 0.3:
                failovers.append((region, outage.stop + int(generator.integers(10, 300))))
            if generator.random() < 0.25:
                lags.append((region, draw_range(outage.stop, (5, 40), (20, 70))))
            if generator.random() < 0.5:
                stalls.append((region, draw_range(outage.stop, (0, 40), (30, 200))))
        concurrent = []
        for _ in range(3):
            visit = _draw_visit(generator, outage, size_m)
            if all(visit.measure_separation(other) > 100 for other in concurrent):
                concurrent.append(visit)
        visits += concurrent
        time_s = outage.stop + int(generator.integers(150, 200))
    end_s, runs_per_s = outage.stop + SETTLING_S, int(generator.integers(1, 4))
    return Schedule(seed, end_s, visits, size_m, outages, failovers, lags, stalls, runs_per_s)


def _draw_visit(generator, outage, size_m):
    x_m, y_m = generator.uniform(30, np.subtract(size_m, 30)).tolist()
    strength_cps, kind = math.exp(generator.uniform(math.log(8), math.log(80))), generator.random()
    first_s = int(generator.integers(outage.start + 2, outage.stop - 30))
    end_s = int(generator.integers(first_s + 15, outage.stop))
    if kind < 0.15:
        speed_m_s = generator.uniform(1.2, 4) * generator.choice([-1, 1])
        end_s = first_s + int(min(size_m[0] / abs(speed_m_s), outage.stop + 50 - first_s))
        x_m = size_m[0] * (speed_m_s < 0)
        return Visit((x_m, y_m), strength_cps, first_s, end_s, (speed_m_s, 0))
    if kind < 0.3:
        end_s = outage.stop + int(generator.integers(5, 60))
    elif kind < 0.4:
        first_s = outage.start - int(generator.integers(5, 50))
    return Visit((x_m, y_m), strength_cps, first_s, end_s)


def _build_layouts(size_m):
    """Return the layout of the site, and that of each region."""
    layout, count = build_layout(12), round(size_m[0] / REGION_WIDTH_M)
    specs = [s for s in layout.detectors if s.x_m < size_m[0] and s.y_m < size_m[1]]
    specs = [replace(s, index=i, region=int(s.x_m // REGION_WIDTH_M)) for i, s in enumerate(specs)]
    layouts = []
    for region in range(count):
        left_m, right_m = region * REGION_WIDTH_M, (region + 1) * REGION_WIDTH_M
        detectors = tuple(spec for spec in specs if left_m - HALO_M < spec.x_m < right_m + HALO_M)
        neighbors = tuple(other for other in range(count) if abs(other - region) == 1)
        fields = {"region": region, "neighbors": neighbors, "detectors": detectors}
        layouts.append(replace(layout, bounds_m=(left_m, 0.0, right_m, size_m[1]), **fields))
    return replace(layout, detectors=tuple(specs)), layouts


def _compute_arrival_times(schedule, site):
    """Return when its own region logs each reading [seconds, detectors]."""
    arrivals_s = np.arange(schedule.end_s)[:, None].repeat(len(site.points), axis=1)
    for region, outage in schedule.outages:
        order = site.generator.permutation(site.layout.list_owned_slots(region))
        runs = [(start_s, column) for start_s in outage[::RUN_S] for column in order]
        for index, (start_s, column) in enumerate(runs):
            rows = slice(start_s, min(start_s + RUN_S, outage.stop))
            arrivals_s[rows, column] = outage.stop + 6 + index // schedule.runs_per_s
    return arrivals_s


def _raise_fault(fault, error):
    raise error


class Region:
    """A leader and, while a failover is to come, a follower. An outage restarts both."""

    def __init__(self, schedule, layout, counts, arrivals_s):
        columns = [spec.index for spec in layout.detectors]
        self.layout, self.log, self._counts = layout, RegionLog(), counts[:, columns]
        self._outages, self._failovers, self._lags, self._stalls = (
            [item for region, item in items if region == layout.region]
            for items in (schedule.outages, schedule.failovers, schedule.lags, schedule.stalls)
        )
        self._is_halo = np.array([spec.region != layout.region for spec in layout.detectors])
        self._arrivals_s = arrivals_s[:, columns] + HALO_DELAY_S * self._is_halo
        for outage in self._outages:
            is_lost = (outage.start <= self._arrivals_s) & (self._arrivals_s < outage.stop)
            self._arrivals_s[is_lost & self._is_halo] = schedule.end_s
        self._arrivals_s[:START_S] = -1
        self.log.time_s = START_S - 1
        state = calibrate_region(self.layout, CONFIG, self._counts[:START_S])
        self._checkpoint = EngineCheckpoint(
            state=state, log_index=0, time_s=START_S - 1, sequence=0, decisions=()
        )
        self._halo_blocks, self.scorers = [], []
        self._restart_scorers()

    def is_down(self, time_s):
        return any(time_s in outage for outage in self._outages)

    def process_second(self, time_s):
        log = self.log
        for outage in self._outages:
            if time_s == outage.stop:
                self._restart_scorers()
                self._commit_decisions([self.scorers[0].declare_gap(outage.start, time_s - 1)])
        if time_s in self._failovers:
            self.scorers.reverse()
            self.scorers[0].take_over([], log.time_s)
        own, halo = self._list_readings(time_s)
        log.entries.append(own)
        log.time_s = time_s
        self._halo_blocks.append(halo)
        for scorer in self.scorers:
            scorer.add_halo_readings(halo)
        lag = next((item for item in self._lags if time_s in item), None)
        is_stalled = any(time_s in stall for stall in self._stalls)
        BACKLOG_READER.set(lambda: float(time_s - lag.start) if lag else 3.0 * is_stalled)
        for follower in self.scorers[1:]:
            follower.follow_readings(own, time_s)
        if lag:
            self.scorers[0].catch_up(own, time_s)
            for scorer in self.scorers if time_s == lag[-1] else ():
                scorer.mark_late_seconds(lag.start, time_s - LATE_S)
            return
        self._commit_decisions(self.scorers[0].score([own], time_s))
        if time_s % CHECKPOINT_INTERVAL_S == 0:
            sequence, self._halo_blocks = len(log.decisions), []
            self._checkpoint = self.scorers[0].export_checkpoint(len(log.entries), time_s, sequence)

    def _list_readings(self, time_s):
        times_s, slots = np.nonzero(self._arrivals_s == time_s)
        readings = np.stack([slots << TIME_BITS | times_s, self._counts[times_s, slots]])
        is_halo = self._is_halo[slots]
        return sort_readings(readings[:, ~is_halo]), sort_readings(readings[:, is_halo])

    def _commit_decisions(self, decisions):
        for decision in map(self.log.append_decision, decisions):
            for follower in self.scorers[1:]:
                follower.follow_decision(decision)

    def _restart_scorers(self):
        log, reports = self.log, self.scorers[0].reports if self.scorers else []
        has_follower = any(time_s > log.time_s for time_s in self._failovers)
        self.scorers = [Scorer(self.layout, CONFIG, _raise_fault) for _ in range(1 + has_follower)]
        for scorer in self.scorers:
            scorer.load(self._checkpoint, log)
            for decision in log.decisions[self._checkpoint.sequence :]:
                scorer.follow_decision(decision)
            for block in self._halo_blocks:
                scorer.add_halo_readings(block)
            scorer.reports = list(reports)
            scorer.restore(len(log.decisions), log.time_s)
        self.scorers[0].take_over([], log.time_s)


def run_schedule(schedule):
    """Return the decisions of all regions, in the order of their times."""
    site_layout, layouts = _build_layouts(schedule.size_m)
    site = SyntheticSite(schedule.end_s - START_S, schedule.seed, site_layout)
    for visit in schedule.visits:
        for time_s in range(visit.first_s, min(visit.end_s, schedule.end_s)):
            site.add_source(visit.get_point(time_s), visit.strength_cps, time_s, time_s + 1)
    counts, arrivals_s = site.draw_counts(), _compute_arrival_times(schedule, site)
    regions, reports = [Region(schedule, item, counts, arrivals_s) for item in layouts], {}
    for time_s in range(START_S, schedule.end_s):
        live = {r.layout.region: r for r in regions if not r.is_down(time_s)}
        for region in live.values():
            contextvars.copy_context().run(region.process_second, time_s)
        for number, region in live.items():
            sources, context = region.log.decisions[-1].sources, region.scorers[0].build_context()
            for neighbor in live.keys() & region.layout.neighbors:
                for scorer in live[neighbor].scorers:
                    if sources != reports.get((number, neighbor), ()):
                        scorer.observe_neighbor(number, sources)
                    scorer.observe_context(number, context)
                reports[number, neighbor] = sources
    return sorted((d for r in regions for d in r.log.decisions), key=lambda d: d.time_s)


def list_errors(schedule, decisions):
    """Return {kind of error: the ids, or the indexes of the visits, that have it}."""
    matches, openings, merged = defaultdict(set), {}, set()
    for decision in decisions:
        for source in decision.sources:
            openings.setdefault(source.incident, decision)
            matches[source.incident] |= {
                visit for visit in schedule.visits if visit.is_match(source)
            }
            merged |= {source.incident} if source.merged_into else set()
    ids = [[key for key in matches if visit in matches[key]] for visit in schedule.visits]
    last_decisions = {decision.region: decision for decision in decisions}.values()
    errors = {
        "missed": [index for index, keys in enumerate(ids) if not keys],
        "shared": [key for key, visits in matches.items() if len(visits) > 1],
        "false": [key for key, visits in matches.items() if not visits and key not in merged],
        "repeated": [key for keys in ids for key in [k for k in keys if k not in merged][1:]],
        "merged": sorted(merged),
        "not_past": [
            key
            for key, decision in openings.items()
            if decision.reason.value == "threshold_crossed" and matches[key]
            if decision.time_s > max(visit.end_s for visit in matches[key]) + 45
        ],
        "stale": [source.incident for decision in last_decisions for source in decision.sources],
    }
    return {kind: items for kind, items in errors.items() if items}
