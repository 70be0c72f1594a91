"""The ground truth of a running demo: planted sources, console clicks and alarm reports."""

import math
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import typer

from gammamesh.model.site import RegionLayout
from gammamesh.runtime.control import write_json
from gammamesh.simulator.cluster import Cluster, DecisionRecord, report_progress
from gammamesh.simulator.ground_truth.events import draw_position, get_site_bounds
from gammamesh.simulator.ground_truth.layouts import Layout
from gammamesh.simulator.ground_truth.scenario import Scenario, Shower, SourceTruth

SOURCE_DELAY_S = 15
CLICK_DELAY_S = 2
"""Detector hosts draw a second's counts before it ends, so a change starts slightly later."""
NODE_OUTAGE_S = 60
MATCH_DISTANCE_M = 100.0
MAX_DETECTOR_DISTANCE_M = 18.0
MIN_SOURCE_SEPARATION_M = 500.0
INTERIOR_MARGIN_FRACTION = 0.15
PLACEMENT_ATTEMPT_COUNT = 200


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
    """Keeps the scenario file, which detector hosts follow, and compares alarms with it."""

    def __init__(
        self, cluster: Cluster, scenario: Scenario, scenario_path: Path, click_path: Path
    ) -> None:
        self._cluster = cluster
        self._scenario = scenario
        self._scenario_path = scenario_path
        self._click_path = click_path
        self._click_offset = 0
        self._restart_times_s: dict[str, float] = {}
        self._incidents: dict[str, dict[str, Any]] = {}
        self._merged_incidents: set[str] = set()
        self._verdicts: dict[int, str] = {}
        click_path.write_bytes(b"")
        write_json(scenario_path, scenario)

    def plant_source(self, x_m: float, y_m: float, strength_cps: float, start_s: int) -> None:
        source = SourceTruth(x_m=x_m, y_m=y_m, strength_cps=strength_cps, start_s=start_s)
        self._update_scenario(sources=(*self._scenario.sources, source))
        typer.echo(
            f"Planted a source of strength {strength_cps:g} cps at ({x_m:.0f}, {y_m:.0f}) m, "
            f"{start_s - self._cluster.start_s} s after the start."
        )

    def apply_clicks(self) -> None:
        """Carry out the console's new exercise actions, and restart nodes whose outage is over."""
        time_s = self._cluster.clock.read_site_time()
        with self._click_path.open("rb") as file:
            file.seek(self._click_offset)
            lines = [line for line in file if line.endswith(b"\n")]
        self._click_offset += sum(map(len, lines))
        for line in lines:
            self._apply_click(msgspec.json.decode(line), math.ceil(time_s) + CLICK_DELAY_S)
        for name, restart_s in list(self._restart_times_s.items()):
            if time_s >= restart_s:
                del self._restart_times_s[name]
                self._cluster.restart_process(name)
                report_progress(f"Restarted {name}.")

    def report_decision(self, record: DecisionRecord) -> None:
        self._verdicts[record["region"]] = record["verdict"]
        for source in record["sources"]:
            incident, survivor = source["incident"], source.get("merged_into")
            if incident not in self._incidents and not survivor:
                typer.echo(f"ALARM {self._describe_source(source, record['received_s'])}")
            self._incidents[incident] = source
            if survivor and incident not in self._merged_incidents:
                self._merged_incidents.add(incident)
                typer.echo(f"Incident {incident} is the same source as {survivor}; merged.")

    def report_summary(self) -> None:
        verdicts = list(self._verdicts.values())
        counts = [f"{verdicts.count(verdict)} {verdict}" for verdict in sorted(set(verdicts))]
        typer.echo(f"Regions at the end: {', '.join(counts) or 'no decision yet'}.")
        for incident, source in self._incidents.items():
            if incident not in self._merged_incidents:
                typer.echo(f"Final estimate of {self._describe_source(source, None)}")

    def _describe_source(self, source: dict[str, Any], received_s: float | None) -> str:
        position_m = (source["x_m"], source["y_m"])
        text = (
            f"incident {source['incident']}: ({position_m[0]:.0f}, {position_m[1]:.0f}) m "
            f"+- {source['radius_m']:.0f} m, strength {source['strength_cps']:.1f} cps; "
        )
        errors_m = {
            math.dist(position_m, truth.get_position(source["last_s"])): truth
            for truth in self._scenario.sources
        }
        error_m = min(errors_m, default=math.inf)
        if error_m > MATCH_DISTANCE_M:
            return text + f"no planted source is within {MATCH_DISTANCE_M:.0f} m."
        text += f"error {error_m:.1f} m"
        if received_s is not None:
            text += f", {received_s - errors_m[error_m].start_s:.1f} s after the source appeared"
        return text + "."

    def _apply_click(self, click: dict[str, Any], start_s: int) -> None:
        if click["action"] == "plant_source":
            self.plant_source(click["x_m"], click["y_m"], click["strength_cps"], start_s)
        elif click["action"] == "start_shower":
            shower = Shower(x_m=click["x_m"], y_m=click["y_m"], start_s=start_s, earliest_s=start_s)
            self._update_scenario(showers=(*self._scenario.showers, shower))
        elif click["action"] == "kill_node" and self._cluster.processes.kill_process(click["name"]):
            self._restart_times_s[click["name"]] = start_s + NODE_OUTAGE_S
            report_progress(f"Killed {click['name']}; it restarts in {NODE_OUTAGE_S} s.")

    def _update_scenario(self, **changes: object) -> None:
        self._scenario = msgspec.structs.replace(self._scenario, **changes)
        write_json(self._scenario_path, self._scenario)
