"""Scenarios on one region, each of which isolates one way in which two events can meet.

Each `add_` function adds the events of one variant, which begin at `first_s`.
"""

import math
from collections.abc import Callable, Mapping
from functools import partial
from itertools import product

import numpy as np

from gammamesh.simulator.composed.composer import FOREVER_S, Composer
from gammamesh.simulator.composed.events import (
    CALIBRATION_S,
    TARGET_STRENGTH_CPS,
    CounterFault,
    Emitter,
    FaultKind,
    Gap,
    Point,
    Scenario,
)
from gammamesh.simulator.composed.scenarios import DELAY_WATCH_S
from gammamesh.simulator.composed.traffic import DRIVING, WALKING, Gait, draw_traveler
from gammamesh.simulator.composed.working_port import THREAT

Variants = Mapping[str, Callable[[Composer, int], None]]

MARGIN_M = 50.0
"""Sources stand this far inside the outermost detectors, as a halo would surround them."""
SEPARATION_M = 60.0
MAX_SHOWER_S = 1800
NULL_WATCH_S = 2400
MOVER_LEAD_S, MOVER_WATCH_S = 80, 140
MOVER_MARGIN_M = 150.0


def _add_threat(composer: Composer, position_m: Point, max_cps: float, first_s: int) -> None:
    strength_cps = composer.draw_log_uniform(TARGET_STRENGTH_CPS, max_cps)
    composer.add_emitter(THREAT, position_m, strength_cps, first_s)


def _add_neighbor(
    composer: Composer, position_m: Point, strength_cps: float, first_s: int, end_s: int
) -> None:
    composer.add_emitter("neighbor", position_m, strength_cps, first_s, end_s, is_neighbor=True)


def add_strong_source(composer: Composer, first_s: int, is_neighbor: bool = False) -> Point:
    position_m = composer.draw_position()
    composer.add_emitter(
        "hotspot",
        position_m,
        composer.draw_log_uniform(100, 5000),
        first_s,
        is_neighbor=is_neighbor,
        is_uneven=composer.draw_boolean(0.5),
    )
    return position_m


def add_beside_strong(composer: Composer, first_s: int, is_staggered: bool) -> None:
    """A threat 40 to 215 m from a strong source, in the same second or 10 to 300 s apart."""
    lag_s = composer.draw_duration(10, 300) * composer.draw_item([-1, 1]) * is_staggered
    center_m = add_strong_source(composer, first_s + max(-lag_s, 0), is_neighbor=True)
    _add_threat(
        composer, composer.draw_position_near(center_m, 40, 215), 20, first_s + max(lag_s, 0)
    )


def add_uneven_pair(composer: Composer, first_s: int) -> None:
    center_m = composer.draw_position()
    second = composer.draw_position_near(center_m, 50, 90), first_s + composer.draw_integer(0, 300)
    for position_m, time_s in ((center_m, first_s), second):
        strength_cps = composer.draw_log_uniform(7, 100)
        composer.add_emitter(THREAT, position_m, strength_cps, time_s, is_uneven=True)


def add_many(composer: Composer, first_s: int) -> None:
    spread_s = composer.draw_item([0, 60])
    for position_m in composer.draw_spaced_positions(composer.draw_integer(2, 8), SEPARATION_M):
        _add_threat(composer, position_m, 100, first_s + composer.draw_integer(0, spread_s))


def add_in_gap(composer: Composer, first_s: int) -> None:
    """1 to 3 threats arrive while the site, or the 40 detectors around the first, is unread."""
    positions_m = composer.draw_spaced_positions(composer.draw_integer(1, 3), SEPARATION_M)
    end_s = first_s + composer.draw_duration(60, 900)
    columns = composer.measure_distances(positions_m[0]).argsort()[: composer.draw_item([40, None])]
    composer.events.append(Gap(first_s=first_s, end_s=end_s, columns=tuple(columns.tolist())))
    for position_m, max_cps in zip(positions_m, (35, 500, 35), strict=False):
        _add_threat(composer, position_m, max_cps, composer.draw_integer(first_s, end_s - 1))


def add_weakened(composer: Composer, first_s: int) -> None:
    """A source falls to 3.5 to 10 cps. Half have a stronger neighbor."""
    position_m, change_s = composer.draw_position(), first_s + composer.draw_integer(200, 500)
    strength_cps = composer.draw_log_uniform(30, 200)
    _add_neighbor(composer, position_m, strength_cps, first_s, change_s)
    _add_threat(composer, position_m, 10, change_s)
    if composer.draw_boolean(0.5):
        neighbor_m = composer.draw_position_near(position_m, 70, 150)
        strength_cps *= composer.draw_log_uniform(2, 10)
        arrival_s = first_s + composer.draw_integer(-100, 150)
        _add_neighbor(composer, neighbor_m, strength_cps, arrival_s, FOREVER_S)


def add_moved(composer: Composer, first_s: int) -> None:
    """A source moves 50 to 150 m in one step. Half stood during the calibration."""
    position_m, strength_cps = composer.draw_position(), composer.draw_log_uniform(5, 200)
    change_s = first_s + composer.draw_integer(200, 500)
    _add_neighbor(composer, position_m, strength_cps, composer.draw_item([0, first_s]), change_s)
    position_m = composer.draw_position_near(position_m, 50, 150)
    composer.add_emitter(THREAT, position_m, strength_cps, change_s)


def add_after_removal(composer: Composer, first_s: int) -> None:
    """A source of the calibration leaves. A threat arrives within 40 m, 10 to 600 s later."""
    position_m = composer.draw_position()
    _add_neighbor(composer, position_m, composer.draw_log_uniform(5, 100), 0, first_s)
    position_m = composer.draw_position_near(position_m, 0, 40)
    _add_threat(composer, position_m, 10, first_s + composer.draw_duration(10, 600))


def add_in_container(composer: Composer, first_s: int) -> None:
    position_m = composer.draw_position()
    _add_threat(composer, position_m, 7, first_s)
    composer.add_container(position_m, first_s)


def add_beside_stack(composer: Composer, first_s: int) -> None:
    position_m = composer.draw_position()
    _add_threat(composer, position_m, 7, first_s + 200)
    stack_m = composer.draw_position_near(position_m, 5, 40)
    composer.add_stack(stack_m, first_s + composer.draw_integer(-100, 320), FOREVER_S, 0)


def add_single(composer: Composer, first_s: int) -> None:
    composer.add_emitter(THREAT, composer.draw_position(), TARGET_STRENGTH_CPS, first_s)


def add_strong_alone(composer: Composer, first_s: int) -> None:
    add_strong_source(composer, first_s)


def add_in_rain(composer: Composer, first_s: int) -> None:
    shower = composer.add_shower(first_s, MAX_SHOWER_S)
    add_single(composer, composer.draw_integer(first_s, shower.end_s))


def add_driven(composer: Composer, first_s: int) -> None:
    """A source drives 100 to 300 m at 1 to 8 m/s, and parks."""
    position_m = composer.draw_position()
    origin_m = composer.draw_position_near(position_m, 100, 300)
    composer.events.append(
        Emitter(
            first_s=first_s,
            end_s=FOREVER_S,
            kind=THREAT,
            position_m=position_m,
            strength_cps=composer.draw_log_uniform(5, 50),
            origin_m=origin_m,
            travel_s=round(math.dist(origin_m, position_m) / composer.draw_log_uniform(1, 8)),
        )
    )


def add_nothing(composer: Composer, first_s: int) -> None:
    """The region stays quiet."""


def add_seen_stacks(composer: Composer, first_s: int) -> None:
    for position_m in composer.draw_spaced_positions(4, 30):
        time_s = first_s + composer.draw_integer(0, 400)
        composer.add_stack(position_m, time_s, time_s + composer.draw_integer(600, 900), 0)


def add_unseen_stack(composer: Composer, first_s: int) -> None:
    composer.add_stack(composer.draw_position(), -FOREVER_S, first_s, 0)


def add_counter_steps(composer: Composer, first_s: int) -> None:
    for position_m in composer.draw_spaced_positions(3, SEPARATION_M):
        time_s = first_s + composer.draw_integer(0, 300)
        composer.add_fault(FaultKind.STEP_UP, position_m, time_s, FOREVER_S)


def add_group_step(composer: Composer, first_s: int) -> None:
    """3 to 7 adjacent counters step up together by 12 to 60%."""
    order = composer.measure_distances(composer.draw_position()).argsort().tolist()
    composer.events.append(
        CounterFault(
            first_s=first_s,
            end_s=FOREVER_S,
            kind=FaultKind.STEP_UP,
            columns=tuple(order[: composer.draw_integer(3, 7)]),
            severity=math.log(composer.draw_log_uniform(1.2, 6), 30),
        )
    )


def add_shower(composer: Composer, first_s: int) -> None:
    composer.add_shower(first_s, MAX_SHOWER_S)


INTERACTING_VARIANTS: Variants = {
    "strong_same_second": partial(add_beside_strong, is_staggered=False),
    "strong_staggered": partial(add_beside_strong, is_staggered=True),
    "uneven_pair": add_uneven_pair,
    "many": add_many,
    "gap": add_in_gap,
    "weakened": add_weakened,
    "moved": add_moved,
    "after_removal": add_after_removal,
    "container": add_in_container,
    "beside_stack": add_beside_stack,
}
LONE_VARIANTS: Variants = {
    "single": add_single,
    "strong_alone": add_strong_alone,
    "in_rain": add_in_rain,
    "driven": add_driven,
}
NULL_VARIANTS: Variants = {
    "quiet": add_nothing,
    "seen_stacks": add_seen_stacks,
    "unseen_stack": add_unseen_stack,
    "counter_steps": add_counter_steps,
    "group_step": add_group_step,
    "shower": add_shower,
}
MOVER_CASES = tuple(product((WALKING, DRIVING), (4, 20, 60, 200), (40, 70, 110)))
"""Each (gait, strength in cps, closest distance to the threat in meters)."""


def compose_variant(variants: Variants, composer: Composer, index: int) -> Scenario:
    """Watch for `DELAY_WATCH_S` after the last threat is at rest and the last gap has ended."""
    variant = list(variants)[index % len(variants)]
    first_s = CALIBRATION_S + composer.draw_integer(200, 400)
    variants[variant](composer, first_s)
    times_s = [e.rest_s for e in composer.events if isinstance(e, Emitter)]
    times_s += [e.end_s for e in composer.events if isinstance(e, Gap)]
    end_s = max(times_s) + DELAY_WATCH_S if times_s else first_s + NULL_WATCH_S
    return composer.build_scenario(end_s, variant)


def compose_beside_mover(composer: Composer, index: int) -> Scenario:
    """A target source arrives while a patient walks past it, or while cargo parks beside it."""
    gait, strength_cps, distance_m = MOVER_CASES[index % len(MOVER_CASES)]
    onset_s = CALIBRATION_S + MOVER_LEAD_S + 40
    threat_m = composer.draw_position()
    composer.add_emitter(THREAT, threat_m, TARGET_STRENGTH_CPS, onset_s)
    _add_mover(composer, gait, strength_cps, threat_m, distance_m, onset_s)
    return composer.build_scenario(onset_s + MOVER_WATCH_S, f"{gait.kind} {strength_cps:3} cps")


def _add_mover(
    composer: Composer,
    gait: Gait,
    strength_cps: float,
    threat_m: Point,
    distance_m: float,
    onset_s: int,
) -> None:
    """Add a traveler that is closest to `threat_m`, at `distance_m`, up to 60 s after `onset_s`."""
    first_s, end_s = onset_s - MOVER_LEAD_S, onset_s + MOVER_WATCH_S
    while True:
        closest_s = onset_s + composer.draw_integer(-30 if gait is DRIVING else 0, 60)
        times_s = first_s, closest_s, end_s if gait is DRIVING else closest_s, end_s
        closest_m = composer.draw_offset(threat_m, distance_m)
        mover = draw_traveler(composer, gait, strength_cps, closest_m, times_s, lambda _: True)
        offsets_m = mover.compute_positions(np.arange(first_s, end_s)) - threat_m
        if np.linalg.norm(offsets_m, axis=1).min() > distance_m - 2:
            composer.events.append(mover)
            return
