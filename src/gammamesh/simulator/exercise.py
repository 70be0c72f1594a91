"""The ground truth of a running demo: planted sources, console actions and alarm reports."""

import heapq
import math
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import typer

from gammamesh.desk.exercise import ExerciseState, PlantedSource, SourceKind, get_state_path
from gammamesh.model.site import RegionLayout, Site
from gammamesh.runtime.files import write_json
from gammamesh.simulator.cluster import Cluster, DecisionRecord
from gammamesh.simulator.ground_truth.events import draw_position, get_site_bounds
from gammamesh.simulator.ground_truth.layouts import Layout
from gammamesh.simulator.ground_truth.scenario import (
    Nuclide,
    Scenario,
    ShieldName,
    Shower,
    SourceTruth,
)
from gammamesh.simulator.ground_truth.weather import ShowerFootprint

SOURCE_DELAY_S = 15
ACTION_DELAY_S = 2
"""Detector hosts draw a second's counts before it ends, so a change starts slightly later."""
NODE_OUTAGE_S = 60
MATCH_DISTANCE_M = 100.0
LOCATED_DISTANCE_M = 25.0
MAX_DETECTOR_DISTANCE_M = 18.0
MIN_SOURCE_SEPARATION_M = 500.0
INTERIOR_MARGIN_FRACTION = 0.15
PLACEMENT_ATTEMPT_COUNT = 200
SOURCE_KINDS: dict[SourceKind, tuple[Nuclide, ShieldName]] = {
    "caesium": ("Cs-137", "none"),
    "shielded_caesium": ("Cs-137", "steel"),
    "patient": ("Tc-99m", "patient"),
    "fertilizer": ("K-40", "cargo"),
    "plutonium": ("Pu-239", "none"),
}


def choose_positions(
    layout: Layout, regions: tuple[RegionLayout, ...], source_count: int, seed: int
) -> list[tuple[float, float]]:
    """Return positions in the site's interior. The second is the most central region corner.

    The others have a detector within 18 m, as about two thirds of all positions do, so that the
    demo does not wait on a slow cell. `gammamesh evaluate` measures all placements.
    """
    generator, site = np.random.default_rng(seed), layout.site
    west, south, east, north = get_site_bounds(site)
    margin_m = INTERIOR_MARGIN_FRACTION * min(east - west, north - south)
    interior = (west + margin_m, south + margin_m, east - margin_m, north - margin_m)
    center = ((west + east) / 2, (south + north) / 2)
    corners = [(region.bounds_m[0], region.bounds_m[1]) for region in regions]
    positions = [min(corners, key=lambda corner: math.dist(corner, center))] * (source_count > 1)
    while len(positions) < source_count:
        for _ in range(PLACEMENT_ATTEMPT_COUNT):
            x_m, y_m = draw_position(generator, layout, interior)
            if np.hypot(site.x_m - x_m, site.y_m - y_m).min() <= MAX_DETECTOR_DISTANCE_M and all(
                math.dist((x_m, y_m), other) >= MIN_SOURCE_SEPARATION_M for other in positions
            ):
                break
        positions.insert(len(positions) if len(positions) > 1 else 0, (x_m, y_m))
    return positions


class Exercise:
    """Keeps the scenario file, which detector hosts follow, and compares alarms with it.

    A change is reported, on stdout and to the consoles, once site time has reached it.
    """

    def __init__(
        self,
        cluster: Cluster,
        site: Site,
        scenario: Scenario,
        scenario_path: Path,
        action_path: Path,
    ) -> None:
        self._cluster = cluster
        self._site = site
        self._scenario = scenario
        self._scenario_path = scenario_path
        self._action_path = action_path
        self._action_offset = 0
        self._pending_events: list[tuple[float, str]] = []
        self._state = ExerciseState()
        self._rain_end_s = -math.inf
        self._restart_times_s: dict[str, float] = {}
        self._estimates: dict[str, dict[int, dict[str, Any]]] = {}
        self._merged_incidents: set[str] = set()
        self._last_records: dict[int, DecisionRecord] = {}
        self._located_indexes: set[int] = set()
        action_path.write_bytes(b"")
        write_json(scenario_path, scenario)

    def plant_source(
        self,
        x_m: float,
        y_m: float,
        strength_cps: float,
        start_s: int,
        kind: SourceKind = "caesium",
    ) -> None:
        nuclide, shield = SOURCE_KINDS[kind]
        source = SourceTruth(
            x_m=x_m,
            y_m=y_m,
            strength_cps=strength_cps,
            start_s=start_s,
            nuclide=nuclide,
            shield=shield,
        )
        self._update_scenario(sources=(*self._scenario.sources, source))
        elapsed_s = start_s - self._cluster.start_s
        text = f"Planted a {_describe_truth(source)}, {elapsed_s} s after the start."
        self._schedule_event(start_s, text)

    def apply_actions(self) -> None:
        """Carry out the consoles' new actions and due restarts, and report what has happened."""
        time_s = self._cluster.clock.read_site_time()
        with self._action_path.open("rb") as file:
            file.seek(self._action_offset)
            lines = [line for line in file if line.endswith(b"\n")]
        self._action_offset += sum(map(len, lines))
        for line in lines:
            self._apply_action(msgspec.json.decode(line), time_s)
        for name, restart_s in list(self._restart_times_s.items()):
            if time_s >= restart_s:
                del self._restart_times_s[name]
                self._cluster.restart_process(name)
                self._schedule_event(time_s, f"Restarted {name}.")
        self._report_events(time_s)

    def report_decision(self, record: DecisionRecord) -> None:
        """Print an alarm for each incident that no region had open, a returning one included."""
        open_incidents = {
            source["incident"] for last in self._last_records.values() for source in last["sources"]
        }
        self._last_records[record["region"]] = record
        for source in record["sources"]:
            incident, survivor = source["incident"], source.get("merged_into")
            if incident not in open_incidents and not survivor:
                typer.echo(f"ALARM {self._describe_source(source, record['received_s'])}")
            self._estimates.setdefault(incident, {})[record["region"]] = source
            self._located_indexes.update(self._list_matches(source, LOCATED_DISTANCE_M))
            if survivor and incident not in self._merged_incidents:
                self._merged_incidents.add(incident)
                typer.echo(f"Incident {incident} is the same source as {survivor}; merged.")

    def report_summary(self) -> None:
        verdicts = [record["verdict"] for record in self._last_records.values()]
        counts = [f"{verdicts.count(verdict)} {verdict}" for verdict in sorted(set(verdicts))]
        typer.echo(f"Last decisions of the regions: {', '.join(counts) or 'none yet'}.")
        open_sources = [item for last in self._last_records.values() for item in last["sources"]]
        for incident, estimates in self._estimates.items():
            if incident not in self._merged_incidents:
                # At a border, the newest estimate may be a neighbor's from one second of counts.
                source = max(
                    estimates.values(), key=lambda item: (item in open_sources, item["statistic"])
                )
                typer.echo(f"Final estimate of {self._describe_source(source, None)}")
        end_s = min(self._cluster.clock.read_site_time(), self._cluster.end_s)
        for index, truth in enumerate(self._scenario.sources):
            if truth.start_s < end_s and index not in self._located_indexes:
                duration_s = min(truth.end_s or end_s, end_s) - truth.start_s
                typer.echo(
                    f"No alarm within {LOCATED_DISTANCE_M:.0f} m of the {_describe_truth(truth)} "
                    f"in its {duration_s:.0f} s."
                )

    def _list_matches(self, source: dict[str, Any], max_distance_m: float) -> list[int]:
        """Return the indexes of the nearby planted sources that were present during the evidence.

        Those still present at its end come first, and then the nearest.
        """
        ranks = {
            index: ((truth.end_s or math.inf) <= source["last_s"], distance_m)
            for index, truth in enumerate(self._scenario.sources)
            if truth.start_s <= source["last_s"]
            and (truth.end_s or math.inf) > source["first_s"]
            and (distance_m := _compute_distance(truth, source)) <= max_distance_m
        }
        return sorted(ranks, key=ranks.__getitem__)

    def _describe_source(self, source: dict[str, Any], received_s: float | None) -> str:
        text = (
            f"incident {source['incident']}: ({source['x_m']:.0f}, {source['y_m']:.0f}) m "
            f"+- {source['radius_m']:.0f} m, strength {source['strength_cps']:.1f} cps; "
        )
        if not (indexes := self._list_matches(source, MATCH_DISTANCE_M)):
            return text + f"no planted source was within {MATCH_DISTANCE_M:.0f} m."
        truth = self._scenario.sources[indexes[0]]
        text += f"error {_compute_distance(truth, source):.1f} m"
        if received_s is not None:
            text += f", {received_s - truth.start_s:.1f} s after the source appeared"
        return text + "."

    def _apply_action(self, action: dict[str, Any], time_s: float) -> None:
        start_s = math.ceil(time_s) + ACTION_DELAY_S
        match action["action"]:
            case "plant_source":
                x_m, y_m, kind = action["x_m"], action["y_m"], action.get("kind", "caesium")
                self.plant_source(x_m, y_m, action["strength_cps"], start_s, kind)
            case "remove_source":
                self._remove_source(action, start_s)
            case "start_shower":
                self._start_shower(action["x_m"], action["y_m"], start_s)
            case "stop_shower":
                self._stop_showers(start_s)
            case "kill_node":
                self._kill_node(action["name"], time_s)

    def _remove_source(self, position: dict[str, Any], end_s: int) -> None:
        sources = list(self._scenario.sources)
        present = [truth for truth in sources if truth.start_s < end_s and truth.end_s is None]
        if not present:
            self._schedule_event(end_s, "There is no planted source to remove.")
            return
        nearest = min(present, key=lambda truth: _compute_distance(truth, position))
        sources[sources.index(nearest)] = msgspec.structs.replace(nearest, end_s=end_s)
        self._update_scenario(sources=tuple(sources))
        self._schedule_event(end_s, f"Removed the {_describe_truth(nearest)}.")

    def _start_shower(self, x_m: float, y_m: float, start_s: int) -> None:
        shower = Shower(x_m=x_m, y_m=y_m, start_s=start_s, earliest_s=start_s)
        end_s = ShowerFootprint(shower, self._site.x_m, self._site.y_m).last_s
        if end_s == -math.inf:
            self._schedule_event(start_s, "No shower: one at that position would miss the site.")
            return
        self._rain_end_s = max(self._rain_end_s, end_s)
        self._update_scenario(showers=(*self._scenario.showers, shower))
        self._schedule_event(start_s, f"Started a shower at ({x_m:.0f}, {y_m:.0f}) m, moving east.")

    def _stop_showers(self, end_s: int) -> None:
        if self._rain_end_s <= end_s:
            self._schedule_event(end_s, "There is no shower to stop.")
            return
        self._rain_end_s = end_s
        showers = tuple(
            msgspec.structs.replace(shower, latest_s=shower.latest_s or end_s)
            for shower in self._scenario.showers
        )
        self._update_scenario(showers=showers)
        self._schedule_event(end_s, "Stopped the rain. The raised background fades over an hour.")

    def _kill_node(self, name: str, time_s: float) -> None:
        if name in self._restart_times_s or not self._cluster.processes.kill_process(name):
            self._schedule_event(time_s, f"{name} is already down.")
            return
        self._restart_times_s[name] = time_s + NODE_OUTAGE_S
        self._schedule_event(time_s, f"Killed {name}; it restarts in {NODE_OUTAGE_S} s.")

    def _schedule_event(self, time_s: float, text: str) -> None:
        heapq.heappush(self._pending_events, (time_s, text))

    def _report_events(self, time_s: float) -> None:
        event_count, last_event = self._state.event_count, self._state.last_event
        while self._pending_events and self._pending_events[0][0] <= time_s:
            event_count, last_event = event_count + 1, heapq.heappop(self._pending_events)[1]
            typer.echo(last_event)
        state = ExerciseState(
            sources=tuple(
                PlantedSource(truth.x_m, truth.y_m, truth.strength_cps)
                for truth in self._scenario.sources
                if truth.start_s <= time_s < (truth.end_s or math.inf)
            ),
            is_raining=time_s < self._rain_end_s,
            event_count=event_count,
            last_event=last_event,
        )
        if state != self._state:
            self._state = state
            write_json(get_state_path(self._action_path), state)

    def _update_scenario(self, **changes: object) -> None:
        self._scenario = msgspec.structs.replace(self._scenario, **changes)
        write_json(self._scenario_path, self._scenario)


def _compute_distance(truth: SourceTruth, position: dict[str, Any]) -> float:
    return math.dist((truth.x_m, truth.y_m), (position["x_m"], position["y_m"]))


def _describe_truth(truth: SourceTruth) -> str:
    return f"source of strength {truth.strength_cps:g} cps at ({truth.x_m:.0f}, {truth.y_m:.0f}) m"
