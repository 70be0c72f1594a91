"""Where the main job's time goes: Markdown tables from the results of `benchmarks.multi_machine`.

    python -m benchmarks.time_table RESULTS

It checks every decision against the truth. The exit status is 1 if an answer was wrong.
"""

import json
import lzma
import math
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import typer
from msgspec.structs import replace

from benchmarks.multi_machine import read_json
from benchmarks.traces import ACTIVITIES, Traces
from benchmarks.workload import DEADLINE_S, Load, match_sources, score_decisions
from gammamesh.evaluation.detection.city import City
from gammamesh.evaluation.detection.methods.oracle import LocalOracle
from gammamesh.model.config import Config
from gammamesh.simulator.ground_truth.scenario import SourceTruth
from gammamesh.simulator.ground_truth.world import World

BYTES_PER_S = Config().radio.bytes_per_s
LEAST_FRAME_BYTES = {"mesh": (18, 18, 18), "commit": (86, 18), "report": (18,)}
"""Three hops of a header and one count. Then a decision of 70 B, which the desk overhears, a
follower's acknowledgement, and the notice of the commit. Computing and the disk take no time."""
PROPAGATION_S = 0.035
LEAST_PHASE_S = {
    phase: sum(size / BYTES_PER_S + PROPAGATION_S for size in sizes)
    for phase, sizes in LEAST_FRAME_BYTES.items()
}
LEAST_TRANSPORT_S = sum(LEAST_PHASE_S.values())
PHASES = ("mesh", "scoring", "commit", "report", "desk")
LEVELS = (0.5, 0.9, 0.99, 1.0)
LEVEL_NAMES = ("p50", "p90", "p99", "Last")
LISTED_COUNT = 12
MIN_DRAIN_S = 15


class Alarm(NamedTuple):
    """`phases_s` starts with the counting. A missed source has no `decision` and infinite times."""

    truth: SourceTruth
    region: int
    decision: dict | None
    phases_s: list[float]
    oracle_s: float
    is_disturbed: bool

    @property
    def total_s(self) -> float:
        return sum(self.phases_s)


def format_number(value: float) -> str:
    if not math.isfinite(value):
        return "never"
    return f"{value:.2f}" if abs(value) < 10 else f"{value:.0f}"


def format_levels(values: Iterable[float], scale: float = 1.0) -> list[str]:
    ordered = np.sort(np.nan_to_num(np.fromiter(values, float), nan=np.inf, posinf=np.inf))
    indexes = [math.ceil(level * len(ordered)) - 1 for level in LEVELS]
    return [format_number(scale * ordered[index]) if len(ordered) else "" for index in indexes]


def print_table(title: str, header: Iterable[str], rows: Iterable[Iterable[object]]) -> None:
    header = list(header)
    print(f"\n{title}\n")
    for row in (header, ["---"] * len(header), *rows):
        print("| " + " | ".join(map(str, row)) + " |")


def measure_phases(traces: Traces, decision: dict) -> list[float]:
    """Return the `PHASES` of `decision`, from the end of the last second that it counts.

    A follower may report a commit before the leader has logged it, so no mark exceeds a later one.
    """
    region, time_s, log_index = decision["region"], decision["time_s"], decision["log_index"] + 1
    times_s = [
        time_s + 1,
        traces.find_times(region, "appended_s", time_s),
        traces.find_times(region, "appended_index", log_index),
        traces.find_times(region, "committed_index", log_index),
        decision["received_s"],
        decision["delivered_s"],
    ]
    return np.diff(np.minimum.accumulate(times_s[::-1])[::-1]).tolist()


def measure_oracle_delay(city: City, load: Load, source: SourceTruth) -> float:
    """The oracle knows every background rate, and sees the same noise without other sources."""
    scenario = replace(load.build_truth(), sources=(source,))
    oracle = LocalOracle(city, Config().detection, scenario)
    delays = oracle.measure_delays(scenario, scenario.duration_s - source.start_s)
    return delays.corroborated_s or math.inf


def list_alarms(city: City, load: Load, traces: Traces, decisions: list[dict]) -> list[Alarm]:
    sources, alarms = load.scenario.sources, []
    for truth, pairs in zip(
        sources, match_sources(decisions, sources, load.traffic)[0], strict=True
    ):
        decision, phases_s = None, [math.inf] * (1 + len(PHASES))
        region = city.find_region((truth.x_m, truth.y_m)).region
        if pairs:
            decision, region = pairs[0][0], pairs[0][0]["region"]
            phases_s = [decision["time_s"] + 1 - truth.start_s, *measure_phases(traces, decision)]
        oracle_s = measure_oracle_delay(city, load, truth)
        is_disturbed = load.traffic.is_near(truth, set(), truth.start_s + DEADLINE_S)
        alarms.append(Alarm(truth, region, decision, phases_s, oracle_s, is_disturbed))
    return alarms


def print_alarm_times(alarms: list[Alarm]) -> None:
    found = [alarm for alarm in alarms if alarm.decision]
    limits_s = [alarm.oracle_s + LEAST_TRANSPORT_S for alarm in alarms]
    ratios = {False: [], True: []}
    for alarm, limit_s in zip(alarms, limits_s, strict=True):
        if limit_s < math.inf:
            ratios[alarm.is_disturbed].append(alarm.total_s / limit_s)
    rows = [
        ["**Appearance to the desk's client**", *format_levels(a.total_s for a in alarms), ""],
        ["**Limit**: oracle and least transport", *format_levels(limits_s), ""],
        [f"Ratio to its limit: {len(ratios[False])} alone", *format_levels(ratios[False]), ""],
        [f"The same: {len(ratios[True])} beside traffic", *format_levels(ratios[True]), ""],
        ["counting, of the found", *format_levels(a.phases_s[0] for a in found), ""],
        ["the oracle's, of the same", *format_levels(a.oracle_s for a in found), ""],
        *list_phase_rows(np.reshape([alarm.phases_s[1:] for alarm in found], (-1, len(PHASES)))),
    ]
    title = f"Time to alarm in seconds: {len(alarms)} sources, of which {len(found)} were found."
    print_table(title, ["", *LEVEL_NAMES, "Least"], rows)


def list_phase_rows(phases_s: np.ndarray) -> list[list[str]]:
    rows = [
        [phase, *format_levels(values), format_number(LEAST_PHASE_S.get(phase, 0))]
        for phase, values in zip(PHASES, phases_s.T, strict=True)
    ]
    total = ["**Transport**, these five", *format_levels(phases_s.sum(axis=1))]
    return [*rows, [*total, format_number(LEAST_TRANSPORT_S)]]


def print_second_times(traces: Traces, first_s: int, end_s: int) -> np.ndarray:
    """Return each region's mean time until a second is committed and scored, or the run ends."""
    seconds = np.arange(first_s, end_s)
    delays_s = {
        name: np.array([traces.find_times(r, f"{name}_s", seconds) for r in traces.regions])
        - (seconds + 1)
        for name in ("appended", "scored", "committed")
    }
    delays_s["finished"] = np.maximum(delays_s["scored"], delays_s["committed"])
    rows = [
        [
            name,
            *format_levels(np.median(np.sort(values, axis=0), axis=1)),
            *format_levels(values.flat),
        ]
        for name, values in delays_s.items()
    ]
    header = ["", "Half", "90%", "99%", "Last", *(f"All: {name}" for name in LEVEL_NAMES)]
    title = (
        "Seconds from the end of a second until that share of the regions had passed a stage, "
        "as the median over the seconds; then over all region-seconds."
    )
    print_table(title, header, rows)
    return np.minimum(delays_s["finished"], end_s + MIN_DRAIN_S - seconds).mean(axis=1)


def measure_shares(steps: np.recarray, core_share: float) -> dict[str, float]:
    """Return the busy fraction of each resource. They work in parallel."""
    duration_s = steps.duration_s.sum() or math.nan
    return {
        "engine": steps.engine_cpu_s.sum() / core_share / duration_s,
        "other CPU": (steps.cpu_s - steps.engine_cpu_s).sum() / core_share / duration_s,
        "all CPU": steps.cpu_s.sum() / core_share / duration_s,
        "radio": steps.sent_bytes.sum() / BYTES_PER_S / duration_s,
        "disk": steps.disk_s.sum() / duration_s,
    }


def select_leading(steps: np.recarray) -> np.ndarray:
    return steps.following < steps.duration_s / 2


def print_shares(steps: np.recarray, is_in_tail: np.ndarray, core_share: float) -> None:
    is_leading, rows = select_leading(steps), []
    for role, role_steps in (("Leaders", steps[is_leading]), ("Followers", steps[~is_leading])):
        parts = np.split(role_steps, np.flatnonzero(np.diff(role_steps.node)) + 1)
        shares = [measure_shares(part, core_share) for part in parts if len(part) > 1]
        for name, mean in measure_shares(role_steps, core_share).items():
            levels = format_levels((item[name] for item in shares), 100)
            rows.append([f"{role}: {name}", format_number(100 * mean), *levels])
    title = (
        f"Percent of the time in which a node's resources were busy. It has {core_share:g} cores."
    )
    print_table(title, ["", "Mean", *LEVEL_NAMES], rows)
    names, rows = [name for name in ACTIVITIES if name != "following"], []
    for label, is_selected in (("The fastest 90%", ~is_in_tail), ("The others", is_in_tail)):
        totals_s = np.array([steps[name][is_selected].sum() for name in names])
        rows.append([label, *map(format_number, 100 * totals_s / (totals_s.sum() or math.nan))])
    title = "Percent of the leaders' time, by what their oldest unfinished second waited for."
    print_table(title, ["Regions", *names], rows)


class Run(NamedTuple):
    city: City
    load: Load
    traces: Traces
    machines: dict[str, dict]
    core_share: float

    def describe_region(self, region: int, first_s: float, last_s: float) -> list[str]:
        """Return the columns of `REGION_HEADER` for that interval."""
        steps = self.traces.select_steps(region, first_s, last_s)
        is_leading = select_leading(steps)
        shares = measure_shares(steps[is_leading], self.core_share)
        busiest = max(
            (measure_shares(steps[steps.node == node], 1)["radio"] for node in set(steps.node)),
            default=math.nan,
        )
        leaders = {f"node-{node:.0f}" for node in steps.node[is_leading]}
        loops_ms = [m["loop_ms"] for m in self.machines.values() if leaders & set(m["nodes"])]
        typical_ms = np.median([machine["loop_ms"] for machine in self.machines.values()])
        owned_count = len(self.city.regions[region].list_owned_slots(region))
        logged_s = steps.logged_count[is_leading] / owned_count
        backlogs_s = steps.time_s[is_leading] - self.load.scenario.calibration_s - logged_s
        return [
            *(f"{100 * share:.0f}" for share in (shares["engine"], shares["all CPU"])),
            *(f"{100 * share:.0f}" for share in (shares["radio"], busiest)),
            f"{backlogs_s.max(initial=0):.0f}",
            str(len(leaders)),
            f"{max(loops_ms, default=math.nan) / typical_ms:.2f}",
            f"{self.measure_traffic_cps(region, first_s, last_s):.0f}",
        ]

    def measure_traffic_cps(self, region: int, first_s: float, last_s: float) -> float:
        """Return the strength of the strongest harmless source in the region or its halo."""
        bounds_m = np.reshape(self.city.regions[region].bounds_m, (2, 2)) + np.c_[[-100, 100]]
        return max(
            (
                leg.strength_cps
                for leg in self.load.traffic.legs
                if leg.start_s <= last_s and first_s <= (leg.end_s or last_s)
                if np.array_equal(np.clip((leg.x_m, leg.y_m), *bounds_m), (leg.x_m, leg.y_m))
            ),
            default=0,
        )


REGION_HEADER = (
    "Leader's engine, %",
    "Its CPU, %",
    "Its radio, %",
    "Busiest radio, %",
    "Unlogged, s",
    "Leaders",
    "Host's slowness",
    "Strongest traffic, cps",
)


def print_last_alarms(run: Run, title: str, alarms: list[Alarm]) -> None:
    rows, end_s = [], run.load.scenario.duration_s
    for alarm in alarms[:LISTED_COUNT]:
        truth, (counting_s, *transport_s) = alarm.truth, alarm.phases_s
        last_s = min(truth.start_s + alarm.total_s, end_s)
        phase = PHASES[np.argmax(transport_s)] if alarm.decision else ""
        rows.append(
            [
                f"{alarm.region}: ({truth.x_m:.0f}, {truth.y_m:.0f}) from {truth.start_s}",
                *map(format_number, (alarm.oracle_s, counting_s, sum(transport_s))),
                phase,
                "yes" if alarm.is_disturbed else "no",
                *run.describe_region(alarm.region, truth.start_s, last_s),
            ]
        )
    header = ["Region: source", "Oracle", "Counting", "Transport", "Longest phase", "Disturbed"]
    print_table(title, [*header, *REGION_HEADER], rows)


def print_machines(machines: dict[str, dict]) -> None:
    rows = [
        [
            index,
            machine["loop_ms"],
            machine["busy_percent"],
            machine["stolen_percent"],
            ", ".join(f"{role} {cores:.2f}" for role, cores in machine["cores"].items()),
            ", ".join(f"{role} {item['rss']:.0f}" for role, item in machine["memory_mb"].items()),
        ]
        for index, machine in enumerate(machines.values())
    ]
    header = [
        "Machine",
        "Reference loop, ms",
        "Busy, %",
        "Stolen, %",
        "Cores",
        "Largest process, MB",
    ]
    print_table("The machines that hosted the processes.", header, rows)


def read_decisions(directory: Path) -> list[dict]:
    lines = lzma.decompress((directory / "decisions.jsonl.xz").read_bytes())
    return msgspec.json.Decoder().decode_lines(lines)


def print_report(directory: Path) -> None:
    load = read_json(directory / "load.json", Load)
    scenario, traces = load.scenario, Traces(directory)
    city = City(scenario.layout, scenario.detector_count, scenario.seed, Config().planner)
    machines = {p.stem: json.loads(p.read_text()) for p in sorted(directory.glob("machine-*.json"))}
    core_share = max(machine["core_share"] or 1.0 for machine in machines.values())
    run = Run(city, load, traces, machines, core_share)
    decisions = read_decisions(directory)
    first_s, end_s = min(source.start_s for source in scenario.sources), scenario.duration_s
    alarms = list_alarms(city, load, traces, decisions)
    print_alarm_times(alarms)
    phases_s = [measure_phases(traces, item) for item in decisions if item["time_s"] >= first_s]
    title = f"Transport of all {len(phases_s):,} decisions, in seconds."
    print_table(title, ["", *LEVEL_NAMES, "Least"], list_phase_rows(np.array(phases_s)))
    delays_s = print_second_times(traces, first_s, end_s)
    order = np.argsort(-delays_s, kind="stable")
    tail_regions = np.take(traces.regions, order[: math.ceil(len(order) / 10)])
    steps = traces.steps[(traces.steps.time_s > first_s) & (traces.steps.time_s < end_s)]
    print_shares(steps, np.isin(steps.region, tail_regions), core_share)
    found = [alarm for alarm in alarms if alarm.decision]
    print_last_alarms(run, "The last alarms.", sorted(alarms, key=lambda a: -a.total_s))
    found.sort(key=lambda alarm: -sum(alarm.phases_s[1:]))
    print_last_alarms(run, "The alarms with the longest transport.", found)
    rows = [
        [region, format_number(delay_s), *run.describe_region(region, first_s, end_s)]
        for region, delay_s in zip(tail_regions[:LISTED_COUNT], delays_s[order], strict=False)
    ]
    print_table("The last regions.", ["Region", "Mean delay, s", *REGION_HEADER], rows)
    print_machines(machines)
    counts = np.zeros((end_s, scenario.detector_count), np.int32)
    # The check needs only which readings exist, and the traffic would take minutes to draw.
    world = World(city.site, replace(scenario, sources=(), faults=load.traffic.gaps))
    start_s = scenario.calibration_s
    counts[start_s:] = world.draw_counts(start_s, end_s - start_s)
    result = score_decisions(decisions, scenario, counts, load.traffic)
    for machine in machines.values():
        if "screen_delay_ms" in machine:
            result["screen_delay_ms"] = machine["screen_delay_ms"]
        result["errors"] += machine["exceptions"]
        result["errors"] += [f"{name} has ended" for name in machine["exit_statuses"]]
        if not machine.get("capture", {}).get("is_within_budget", True):
            result["errors"].append("a transmitter exceeded its budget")
    reading_count = np.count_nonzero(counts[first_s:] >= 0)
    result["readings_per_node_cpu_s"] = round(reading_count / steps.cpu_s.sum())
    print(f"\n{json.dumps({'seed': scenario.seed, **result})}")
    raise typer.Exit(1 if result["errors"] else 0)


if __name__ == "__main__":
    typer.run(print_report)
