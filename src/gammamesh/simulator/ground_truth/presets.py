"""The named scenarios of `gammamesh generate`."""

from collections.abc import Callable
from typing import get_args

import numpy as np
from msgspec.structs import replace

from gammamesh.simulator.ground_truth import events
from gammamesh.simulator.ground_truth.layouts import Layout
from gammamesh.simulator.ground_truth.scenario import FaultKind, Scenario, Shower, SourceTruth

Preset = Callable[[Scenario, Layout, np.random.Generator], Scenario]

_EVENT_DELAY_S = 150
"""From the end of calibration to the first event: long enough for regions to report clear."""


def _draw_central_source(
    scenario: Scenario, layout: Layout, generator: np.random.Generator, strength_cps: float
) -> SourceTruth:
    west, south, east, north = events.get_site_bounds(layout.site)
    margin_x, margin_y = (east - west) / 5, (north - south) / 5
    bounds_m = (west + margin_x, south + margin_y, east - margin_x, north - margin_y)
    position_m = events.draw_position(generator, layout, bounds_m)
    start_s = scenario.calibration_s + _EVENT_DELAY_S
    return events.draw_source(generator, position_m, strength_cps, start_s)


def _add_source(strength_cps: float) -> Preset:
    def apply(scenario: Scenario, layout: Layout, generator: np.random.Generator) -> Scenario:
        source = _draw_central_source(scenario, layout, generator, strength_cps)
        return replace(scenario, sources=(source,))

    return apply


def _add_shower(scenario: Scenario, layout: Layout, generator: np.random.Generator) -> Scenario:
    """A front from the west whose southern edge crosses the site."""
    west, south, _, north = events.get_site_bounds(layout.site)
    shower = Shower(
        x_m=west,
        y_m=north + 1000,
        start_s=scenario.calibration_s + _EVENT_DELAY_S - 60,
        kind="front",
        width_m=2 * (1000 + generator.uniform(0.5, 0.9) * (north - south)),
    )
    return replace(scenario, showers=(shower,))


def _add_moving_source(
    scenario: Scenario, layout: Layout, generator: np.random.Generator
) -> Scenario:
    """Strength 20, from the western to the eastern border at 4 m/s."""
    west, _, east, _ = events.get_site_bounds(layout.site)
    source = _draw_central_source(scenario, layout, generator, 20.0)
    end_s = source.start_s + round((east - west) / 4)
    source = replace(source, x_m=west, velocity_m_s=(4.0, 0.0), end_s=end_s)
    return replace(scenario, sources=(source,))


def _add_faults(scenario: Scenario, layout: Layout, generator: np.random.Generator) -> Scenario:
    start_s = scenario.calibration_s + _EVENT_DELAY_S
    faults = tuple(
        events.draw_fault(generator, int(generator.integers(len(layout.site.ids))), kind, start_s)
        for kind in get_args(FaultKind)
    )
    return replace(scenario, faults=faults)


PRESETS: dict[str, tuple[Preset, ...]] = {
    "quiet": (),
    "source": (_add_source(3.5),),
    "shower": (_add_shower,),
    "source-in-rain": (_add_shower, _add_source(3.5)),
    "hotspot": (_add_source(2000.0),),
    "moving": (_add_moving_source,),
    "faults": (_add_faults,),
    "everything": (_add_shower, _add_faults, _add_source(3.5)),
}


def apply_preset(name: str, scenario: Scenario, layout: Layout) -> Scenario:
    """Return `scenario` with the events of the preset `name`, drawn from its seed."""
    generator = np.random.default_rng(scenario.seed)
    for add_events in PRESETS[name]:
        scenario = add_events(scenario, layout, generator)
    return scenario
