"""Draws the faults and sources of a run from its seed.

A run is a sequence of rounds. In each, every group of regions that shares node processes gets one
fault, so that faults overlap across the site but never within a region.
"""

import math
from collections.abc import Iterator, Sequence
from itertools import product
from random import Random
from typing import NamedTuple

from gammamesh.evaluation.chaos.episodes import EPISODES
from gammamesh.model.site import Bounds
from gammamesh.simulator.ground_truth.scenario import SourceTruth

DESK_FAULTS = ("desk-kill", "desk-pause")
FAULT_NAMES = (*EPISODES, *DESK_FAULTS, "site-kill")

CALIBRATION_S = 1800
WARM_UP_S = 90
MIN_RECOVERY_S = 65
MAX_JITTER_S = 10
DESK_FAULT_DELAY_S = 20
SETTLE_S = 60
STRONG_CPS = 10.0
HOTSPOT_CPS = 100_000.0
GROUPS_PER_HOTSPOT = 25
SOURCE_PROBABILITY = 0.3
STANDING_FRACTIONS = (0.1, 0.9, 0.5)
STANDING_INTERVAL_S = 9
OUTAGE_SOURCES = {
    "detector-outage": (STRONG_CPS, math.inf),
    "outage-restart": (20.0, 60),
    "backfill-restart": (20.0, math.inf),
}
"""(strength in cps, longest duration in seconds) of a source inside an outage."""
SOURCE_FAULTS = (
    "leader-kill",
    "leader-pause",
    "slow-node",
    "gap-failover",
    "hotspot",
    *OUTAGE_SOURCES,
)
SOURCE_SEPARATION_M = 250.0
HOTSPOT_RADIUS_M = 1500.0
HOTSPOT_LEAD_S = 120
"""A source near a hotspot must appear this long before it, or it would be masked."""


class Episode(NamedTuple):
    """`region` is None for a fault of the whole site."""

    name: str
    start_s: float
    region: int | None


class Schedule(NamedTuple):
    episodes: list[Episode]
    sources: list[SourceTruth]
    end_s: int


def draw_schedule(
    seed: int,
    names: Sequence[str],
    round_count: int,
    fault_s: int,
    bounds_m: Sequence[Bounds],
    node_names: Sequence[Sequence[str]],
    target_strength_cps: float,
    standing_source_count: int = 0,
) -> Schedule:
    """Hotspots come in the last round. `site-kill` takes a round of its own after that."""
    random = Random(seed)
    groups: dict[frozenset[str], list[int]] = {}
    for region, nodes in enumerate(node_names):
        groups.setdefault(frozenset(nodes), []).append(region)
    deck = _deal_names([name for name in names if name in EPISODES and name != "hotspot"], random)
    desk_deck = _deal_names([name for name in names if name in DESK_FAULTS], random)
    episodes, sources = [], _list_standing_sources(bounds_m[0])[:standing_source_count]
    round_s = fault_s + max(fault_s, MIN_RECOVERY_S)
    start_s = CALIBRATION_S + WARM_UP_S
    for round_index in range(round_count):
        for index, regions in enumerate(random.sample(list(groups.values()), len(groups))):
            is_last = round_index == round_count - 1
            is_hotspot = "hotspot" in names and is_last and index < len(groups) / GROUPS_PER_HOTSPOT
            if name := "hotspot" if is_hotspot else next(deck, ""):
                time_s = start_s + random.uniform(0, MAX_JITTER_S)
                episodes.append(Episode(name, time_s, region := random.choice(regions)))
                if name in SOURCE_FAULTS or random.random() < SOURCE_PROBABILITY:
                    strength_cps = random.choice([target_strength_cps] * 2 + [STRONG_CPS])
                    source = _draw_source(
                        episodes[-1], bounds_m[region], strength_cps, fault_s, random
                    )
                    sources += [source] * all(_is_apart(source, other) for other in sources)
        if name := next(desk_deck, ""):
            episodes.append(Episode(name, start_s + fault_s + DESK_FAULT_DELAY_S, None))
        start_s += round_s
    if "site-kill" in names:
        episodes.append(Episode("site-kill", start_s + SETTLE_S // 2, None))
        start_s += round_s + SETTLE_S // 2
    return Schedule(sorted(episodes, key=lambda item: item.start_s), sources, start_s + SETTLE_S)


def _list_standing_sources(bounds_m: Bounds) -> list[SourceTruth]:
    """Return sources on a grid over `bounds_m`, which arrive one by one during the warm-up."""
    min_x_m, min_y_m, max_x_m, max_y_m = bounds_m
    return [
        SourceTruth(
            x_m=min_x_m + (max_x_m - min_x_m) * x_fraction,
            y_m=min_y_m + (max_y_m - min_y_m) * y_fraction,
            strength_cps=STRONG_CPS,
            start_s=CALIBRATION_S + STANDING_INTERVAL_S * (index + 1),
        )
        for index, (x_fraction, y_fraction) in enumerate(product(STANDING_FRACTIONS, repeat=2))
    ]


def _deal_names(names: list[str], random: Random) -> Iterator[str]:
    """Yield every name once before any repeats."""
    while names:
        yield from random.sample(names, len(names))


def _draw_source(
    episode: Episode, bounds_m: Bounds, strength_cps: float, fault_s: int, random: Random
) -> SourceTruth:
    """The source appears with its fault. In a detector outage it also leaves before the end."""
    start_s, end_s = round(episode.start_s), None
    if episode.name in OUTAGE_SOURCES:
        strength_cps, max_duration_s = OUTAGE_SOURCES[episode.name]
        start_s, end_s = start_s + fault_s // 10, start_s + fault_s * 9 // 10
        end_s = int(min(end_s, start_s + max_duration_s))
    elif episode.name == "gap-failover":
        start_s += fault_s // 10
    return SourceTruth(
        x_m=random.uniform(bounds_m[0], bounds_m[2]),
        y_m=random.uniform(bounds_m[1], bounds_m[3]),
        strength_cps=HOTSPOT_CPS if episode.name == "hotspot" else strength_cps,
        start_s=start_s,
        end_s=end_s,
    )


def _is_apart(first: SourceTruth, second: SourceTruth) -> bool:
    distance_m = math.dist((first.x_m, first.y_m), (second.x_m, second.y_m))
    weak, strong = sorted([first, second], key=lambda source: source.strength_cps)
    is_masked = (
        strong.strength_cps == HOTSPOT_CPS and weak.start_s > strong.start_s - HOTSPOT_LEAD_S
    )
    return distance_m > (HOTSPOT_RADIUS_M if is_masked else SOURCE_SEPARATION_M)
