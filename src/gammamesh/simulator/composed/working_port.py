"""A working night: threats among cargo, patients, stacks, hotspots, gaps and showers."""

import math
from collections.abc import Iterator

import numpy as np

from gammamesh.simulator.composed.composer import FOREVER_S, MAX_ATTEMPT_COUNT, Composer
from gammamesh.simulator.composed.events import CALIBRATION_S, Gap, Point, Scenario
from gammamesh.simulator.composed.traffic import DRIVING, WALKING, draw_traveler

THREAT = "threat"
DETECTORS_PER_DISTRICT = 100
DISTRICT_RADIUS_M = 130.0
DISTRICT_ACTIVITY_SD = 1.5
"""The log spread of the districts' activity: the busiest tenth has about 60% of it."""
UNIFORM_FRACTION = 0.2
"""This fraction of the traffic belongs to no district."""
EVENTS_PER_DISTRICT_HOUR = {"cargo": 2.5, "patient": 2.5, "stack": 5.0, "hotspot": 0.1, "gap": 0.5}
SHOWER_PROBABILITY = 0.2
THREAT_COUNT = 8
THREAT_SEPARATION_M = 150.0
THREAT_STAY_RANGE_S = (400, 900)
FIRST_THREAT_S, LAST_THREAT_S, END_S = (CALIBRATION_S + offset_s for offset_s in (300, 800, 1200))


class Port:
    """Adds the harmless events of a site of any size, most of them in its busiest districts."""

    def __init__(self, composer: Composer) -> None:
        self._composer = composer
        district_count = max(round(len(composer.site.ids) / DETECTORS_PER_DISTRICT), 1)
        self._centers_m = [composer.draw_position() for _ in range(district_count)]
        activities = composer.generator.lognormal(0, DISTRICT_ACTIVITY_SD, district_count)
        self._shares = activities / activities.sum()

    def draw_position(self) -> Point:
        """Return a position with the distribution of the traffic."""
        composer = self._composer
        if composer.draw_boolean(UNIFORM_FRACTION):
            return composer.draw_position()
        center_m = self._centers_m[composer.generator.choice(len(self._shares), p=self._shares)]
        radius_m = DISTRICT_RADIUS_M * math.sqrt(composer.generator.random())
        return composer.draw_position_near(center_m, radius_m / 2, 1.5 * radius_m)

    def add_traffic(self, first_s: int, end_s: int) -> None:
        """Add the cargo, patients, stacks and hotspots that begin from `first_s` until `end_s`."""
        composer = self._composer
        for position_m, time_s in self._draw_events("cargo", first_s, end_s):
            durations_s = [composer.draw_integer(30, 90), composer.draw_duration(120, 1800)]
            self._add_traveler(position_m, time_s, [*durations_s, composer.draw_integer(30, 90)])
        for position_m, time_s in self._draw_events("patient", first_s, end_s):
            durations_s = [composer.draw_integer(60, 300), 0, composer.draw_integer(60, 300)]
            self._add_traveler(position_m, time_s, durations_s)
        for position_m, time_s in self._draw_events("stack", first_s, end_s):
            # A quarter of the moves are departures of stacks that stood in the calibration.
            if composer.draw_boolean(0.25):
                composer.add_stack(position_m, -FOREVER_S, time_s)
            else:
                composer.add_stack(position_m, time_s, time_s + composer.draw_duration(600, 7200))
        for position_m, time_s in self._draw_events("hotspot", first_s, end_s):
            composer.add_emitter(
                "hotspot",
                position_m,
                composer.draw_log_uniform(300, 5000),
                time_s,
                time_s + composer.draw_duration(300, 3600),
                is_neighbor=True,
                is_uneven=composer.draw_boolean(0.5),
            )

    def add_gaps(self, first_s: int, end_s: int) -> None:
        """Add gaps of 20 s to 5 minutes at the detectors within 60 to 200 m of a position."""
        composer = self._composer
        for position_m, time_s in self._draw_events("gap", first_s, end_s):
            columns = composer.list_columns(position_m, composer.generator.uniform(60, 200))
            gap_end_s = time_s + composer.draw_duration(20, 300)
            composer.events.append(Gap(first_s=time_s, end_s=gap_end_s, columns=columns))

    def draw_threat_positions(self, count: int) -> list[Point]:
        """Return up to `count` separate positions. Half of the draws follow the traffic."""
        positions_m: list[Point] = []
        for _ in range(MAX_ATTEMPT_COUNT):
            if len(positions_m) == count:
                break
            is_in_traffic = self._composer.draw_boolean(0.5)
            candidate_m = self.draw_position() if is_in_traffic else self._composer.draw_position()
            if all(math.dist(candidate_m, other) > THREAT_SEPARATION_M for other in positions_m):
                positions_m.append(candidate_m)
        return positions_m

    def _draw_events(self, name: str, first_s: int, end_s: int) -> Iterator[tuple[Point, int]]:
        district_hours = len(self._shares) * (end_s - first_s) / 3600
        event_count = self._composer.generator.poisson(
            EVENTS_PER_DISTRICT_HOUR[name] * district_hours
        )
        for _ in range(event_count):
            yield self.draw_position(), self._composer.draw_integer(first_s, end_s - 1)

    def _add_traveler(self, position_m: Point, first_s: int, durations_s: list[int]) -> None:
        """`durations_s` are those of the approach, the stay and the departure. Only cargo stays."""
        composer = self._composer
        gait, max_cps = (DRIVING, 60) if durations_s[1] else (WALKING, 200)
        arrival_s, departure_s, end_s = (first_s + np.cumsum(durations_s)).tolist()
        times_s = first_s, arrival_s, departure_s, end_s
        strength_cps = composer.draw_log_uniform(4, max_cps)
        composer.events.append(
            draw_traveler(composer, gait, strength_cps, position_m, times_s, composer.is_on_site)
        )


def compose_working_port(composer: Composer, index: int) -> Scenario:
    """20 minutes of traffic, with up to `THREAT_COUNT` threats that stay 7 to 15 minutes."""
    port = Port(composer)
    port.add_traffic(CALIBRATION_S, END_S)
    port.add_gaps(CALIBRATION_S, END_S)
    if composer.draw_boolean(SHOWER_PROBABILITY):
        composer.add_shower(composer.draw_integer(CALIBRATION_S, LAST_THREAT_S))
    for position_m in port.draw_threat_positions(THREAT_COUNT):
        first_s = composer.draw_integer(FIRST_THREAT_S, LAST_THREAT_S)
        end_s = first_s + composer.draw_integer(*THREAT_STAY_RANGE_S)
        composer.add_emitter(THREAT, position_m, composer.draw_strength(), first_s, end_s)
    return composer.build_scenario(END_S)
