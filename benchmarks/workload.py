"""The main job's workload, and the check of a run's decisions against its truth."""

import functools
import math
from collections import defaultdict
from itertools import pairwise

import msgspec
import numpy as np
from scipy.stats import binomtest

from gammamesh.evaluation.matching import compute_match_distance, find_nearest_source
from gammamesh.evaluation.traffic import Traffic, draw_traffic
from gammamesh.simulator.ground_truth.events import draw_position, draw_source, get_site_bounds
from gammamesh.simulator.ground_truth.layouts import generate_layout
from gammamesh.simulator.ground_truth.scenario import Obstruction, Scenario, Shower, SourceTruth

WARM_UP_S = 30
DETECTION_TIME_S = 150
"""The last source appears this long before the end."""
TRAFFIC_LEAD_S = 300
"""On a working port, the first threat appears this long after the traffic has begun."""
SOURCES_PER_DISTRICT = 10
DISTRICT_HALF_WIDTH_M = 400.0
MIN_SEPARATION_M = 150.0
PLACEMENT_ATTEMPT_COUNT = 200
SOURCE_FREE_DISTANCE_M = 300.0
LOCATION_LIMIT_M = 25.0
DEADLINE_S = 90.0
TRAFFIC_REACH_M = 1000.0
NO_TRAFFIC = Traffic()


class Load(msgspec.Struct, frozen=True):
    """The sources of `scenario` are the threats."""

    scenario: Scenario
    traffic: Traffic

    def build_truth(self) -> Scenario:
        return self.traffic.extend_scenario(self.scenario)


def build_scenario(
    base: Scenario, source_count: int, strength_cps: float, *, has_storm: bool
) -> Scenario:
    """Add sources in districts of about four regions each. They appear at random times."""
    generator = np.random.default_rng([base.seed, 1])
    layout = generate_layout(base.layout, base.detector_count, base.seed)
    bounds_m = get_site_bounds(layout.site)
    first_s = base.calibration_s + WARM_UP_S
    last_s = max(base.duration_s - DETECTION_TIME_S, first_s)
    sources: list[SourceTruth] = []
    for _ in range(source_count):
        center_m = np.array(draw_position(generator, layout, bounds_m))
        district = (
            *np.maximum(center_m - DISTRICT_HALF_WIDTH_M, bounds_m[:2]),
            *np.minimum(center_m + DISTRICT_HALF_WIDTH_M, bounds_m[2:]),
        )
        limit = min(len(sources) + SOURCES_PER_DISTRICT, source_count)
        for _ in range(PLACEMENT_ATTEMPT_COUNT):
            if len(sources) == limit:
                break
            position_m = draw_position(generator, layout, district)
            if all(math.dist(position_m, (s.x_m, s.y_m)) >= MIN_SEPARATION_M for s in sources):
                start_s = int(generator.integers(first_s, last_s + 1))
                sources.append(draw_source(generator, position_m, strength_cps, start_s))
    storm = Shower(
        x_m=bounds_m[0],
        y_m=(bounds_m[1] + bounds_m[3]) / 2,
        start_s=first_s,
        kind="front",
        speed_m_s=20.0,
        width_m=1e6,
        peak_fraction=0.6,
    )
    return msgspec.structs.replace(base, sources=tuple(sources), showers=(storm,) * has_storm)


def build_working_port(
    base: Scenario, source_count: int, strength_cps: float
) -> tuple[Scenario, Traffic]:
    """Return `base` with only the threats as its sources, and the traffic around them."""
    generator = np.random.default_rng([base.seed, 1])
    site = generate_layout(base.layout, base.detector_count, base.seed).site
    traffic, positions_m = draw_traffic(
        site, base.seed, base.calibration_s, base.duration_s, source_count
    )
    last_s = max(base.duration_s - DETECTION_TIME_S, base.calibration_s + WARM_UP_S)
    first_s = min(base.calibration_s + TRAFFIC_LEAD_S, last_s)
    sources = tuple(
        draw_source(
            generator, position_m, strength_cps, int(generator.integers(first_s, last_s + 1))
        )
        for position_m in positions_m
    )
    return msgspec.structs.replace(base, sources=sources), traffic


def build_load(
    base: Scenario,
    source_count: int,
    strength_cps: float,
    *,
    has_storm: bool,
    is_working_port: bool,
) -> Load:
    scenario = build_scenario(base, source_count, strength_cps, has_storm=has_storm)
    if is_working_port:
        return Load(*build_working_port(scenario, source_count, strength_cps))
    return Load(scenario, NO_TRAFFIC)


def summarize_values(values: list[float]) -> dict:
    """Return order statistics. An infinite value, such as a missed source's delay, is null."""
    ordered = sorted(values)
    summary = {"count": len(ordered)}
    for name, fraction in (("p50", 0.5), ("p95", 0.95), ("p99", 0.99), ("max", 1.0)):
        value = ordered[math.ceil(fraction * len(ordered)) - 1] if ordered else math.inf
        summary[name] = round(value, 2) if math.isfinite(value) else None
    return summary


def summarize_ages(statuses: list[dict]) -> dict:
    ages_s = [status["evidence_age_s"] for status in statuses]
    return summarize_values([np.inf if age_s is None else age_s for age_s in ages_s])


def summarize_share(successes: list[bool]) -> dict:
    """Return a count of successes with its exact 95% interval."""
    if not successes:
        return {"count": 0, "of": 0}
    interval = binomtest(sum(successes), len(successes)).proportion_ci()
    return {"count": sum(successes), "of": len(successes), "ci95": np.round(interval, 3).tolist()}


def select_traffic(traffic: Traffic, bounds_m: tuple[float, ...]) -> Traffic:
    """Leave out the legs and stacks that cannot come within `TRAFFIC_REACH_M` of `bounds_m`."""
    center_m = (bounds_m[0] + bounds_m[2]) / 2, (bounds_m[1] + bounds_m[3]) / 2
    reach_m = math.dist(center_m, bounds_m[:2]) + TRAFFIC_REACH_M

    def is_near(item: SourceTruth | Obstruction, length_m: float = 0.0) -> bool:
        return math.dist(center_m, (item.x_m, item.y_m)) <= reach_m + length_m

    legs = tuple(
        leg
        for leg in traffic.legs
        if is_near(leg, math.hypot(*leg.velocity_m_s) * ((leg.end_s or 2**40) - leg.start_s))
    )
    return Traffic(legs, tuple(filter(is_near, traffic.stacks)), traffic.gaps)


def match_sources(
    decisions: list[dict], sources: tuple[SourceTruth, ...], traffic: Traffic
) -> tuple[list, set[str], set[str]]:
    """Return each source's (decision, report) pairs, the traffic's ids, and the other ids."""
    matches, beside_traffic, unexplained = [[] for _ in sources], set(), set()
    select_local = functools.cache(functools.partial(select_traffic, traffic))
    for decision in decisions:
        local = select_local(tuple(decision["bounds_m"]))
        for reported in decision["sources"]:
            position_m, time_s = (reported["x_m"], reported["y_m"]), decision["time_s"]
            index, error_m = find_nearest_source(position_m, time_s, sources)
            limit_m = compute_match_distance(reported["radius_m"])
            if error_m <= min(limit_m, local.measure_distance(position_m, time_s)):
                matches[index].append((decision, reported))
            elif local.measure_distance(position_m, reported["last_s"]) <= limit_m:
                beside_traffic.add(reported["incident"])
            else:
                unexplained.add(reported["incident"])
    return matches, beside_traffic, unexplained


def measure_error(reported: dict, truth: SourceTruth) -> float:
    return math.dist((reported["x_m"], reported["y_m"]), (truth.x_m, truth.y_m))


def list_log_errors(decisions: list[dict], counts: np.ndarray) -> list[str]:
    """Return each violation of the decision format's rules. Generated ids are `d<column>`."""
    errors, logs = [], defaultdict(list)
    for decision in decisions:
        logs[decision["region"]].append(decision)
        name = f"decision {decision['region']}/{decision['sequence']}"
        is_alarm = decision["verdict"] == "alarm"
        if bool(decision["sources"]) != is_alarm or (is_alarm and not decision["batches"]):
            errors.append(f"{name}: sources or batches do not match the verdict")
        for batch in decision["batches"]:
            cited = counts[batch["first_s"] : batch["last_s"] + 1, int(batch["detector"][1:])]
            if len(cited) != batch["last_s"] + 1 - batch["first_s"] or cited.min() < 0:
                errors.append(f"{name}: cites readings that do not exist: {batch}")
    for region, log in logs.items():
        if [decision["sequence"] for decision in log] != list(range(1, len(log) + 1)):
            errors.append(f"region {region}: sequences are not consecutive")
        for field in ("log_index", "reading_total"):
            if any(earlier[field] > later[field] for earlier, later in pairwise(log)):
                errors.append(f"region {region}: {field} decreases")
    return errors


def is_source_free(bounds_m: list[float], sources: tuple[SourceTruth, ...]) -> bool:
    positions_m = np.array([(source.x_m, source.y_m) for source in sources]).reshape(-1, 2)
    offsets_m = positions_m - np.clip(positions_m, bounds_m[:2], bounds_m[2:])
    return bool((np.hypot(*offsets_m.T) > SOURCE_FREE_DISTANCE_M).all())


def score_decisions(
    decisions: list[dict], scenario: Scenario, counts: np.ndarray, traffic: Traffic = NO_TRAFFIC
) -> dict:
    """Return delays and accuracy, and in `errors` every wrong answer.

    An incident on a route of `traffic` describes a true source, so it is only counted.
    """
    matches, beside_traffic, unexplained = match_sources(decisions, scenario.sources, traffic)
    errors = list_log_errors(decisions, counts)
    merged = {s["incident"] for d in decisions for s in d["sources"] if s.get("merged_into")}
    explained = {reported["incident"] for pairs in matches for _, reported in pairs}
    for incident in sorted(unexplained - explained - beside_traffic):
        errors.append(f"incident {incident} matches no source")
    delays_s, transport_s, errors_m = [], [], []
    for truth, pairs in zip(scenario.sources, matches, strict=True):
        incidents = {reported["incident"] for _, reported in pairs} - merged
        if len(incidents) > 1 and not traffic.is_near(truth, set(), scenario.duration_s):
            errors.append(f"({truth.x_m:.0f}, {truth.y_m:.0f}) has incidents {sorted(incidents)}")
        if not pairs:
            delays_s.append(math.inf)
            continue
        decision, reported = pairs[0]
        delays_s.append(decision["received_s"] - truth.start_s)
        transport_s.append(decision["received_s"] - decision["time_s"] - 1)
        errors_m.append(measure_error(reported, truth))
    final = {decision["region"]: decision for decision in decisions}.values()
    return {
        "time_to_alarm_s": summarize_values(delays_s),
        "transport_s": summarize_values(transport_s),
        "transport_of_all_decisions_s": summarize_values(
            [
                decision["received_s"] - decision["time_s"] - 1
                for decision in decisions
                if decision["time_s"] >= scenario.calibration_s + WARM_UP_S
            ]
        ),
        "first_location_error_m": summarize_values(errors_m),
        "found": summarize_share([math.isfinite(delay_s) for delay_s in delays_s]),
        "within_90_s": summarize_share([delay_s <= DEADLINE_S for delay_s in delays_s]),
        "within_25_m": summarize_share([error_m <= LOCATION_LIMIT_M for error_m in errors_m]),
        "within_90_s_and_25_m": summarize_share(
            [
                any(
                    decision["received_s"] - truth.start_s <= DEADLINE_S
                    and measure_error(reported, truth) <= LOCATION_LIMIT_M
                    for decision, reported in pairs
                )
                for truth, pairs in zip(scenario.sources, matches, strict=True)
            ]
        ),
        "traffic_incident_count": len(beside_traffic),
        "source_free_regions_clear": summarize_share(
            [
                decision["verdict"] == "clear"
                for decision in final
                if is_source_free(decision["bounds_m"], scenario.sources + traffic.legs)
            ]
        ),
        "decision_count": len(decisions),
        "errors": errors,
    }
