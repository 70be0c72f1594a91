import numpy as np
import pytest

from gammamesh.model.config.planner import PlannerConfig
from gammamesh.planning.topology.regions import list_unreachable_ids, plan_regions
from gammamesh.simulator.ground_truth import events
from gammamesh.simulator.ground_truth.layouts import generate_layout


@pytest.mark.parametrize("name", ["grid", "harbor"])
@pytest.mark.parametrize("detector_count", [1, 7, 100, 401, 3000])
def test_layouts_have_39_m_spacing_and_are_connected(name: str, detector_count: int) -> None:
    layout = generate_layout(name, detector_count, seed=5)
    assert len(set(layout.site.ids)) == len(layout.site.x_m) == detector_count
    land = [bounds for kind, bounds in layout.areas if kind != "water"]
    area_m2 = sum((east - west) * (north - south) for west, south, east, north in land)
    assert area_m2 / detector_count == pytest.approx(39**2)
    assert not list_unreachable_ids(layout.site, plan_regions(layout.site, PlannerConfig()))


def test_harbor_detectors_and_sources_are_on_land() -> None:
    layout = generate_layout("harbor", 1000, seed=1)
    assert layout.is_on_land(layout.site.x_m, layout.site.y_m).mean() > 0.99
    generator, bounds_m = np.random.default_rng(0), events.get_site_bounds(layout.site)
    x_m, y_m = np.transpose([events.draw_position(generator, layout, bounds_m) for _ in range(200)])
    assert layout.is_on_land(x_m, y_m).all()
    kinds = {feature["properties"]["kind"] for feature in layout.build_outlines()["features"]}
    assert kinds == {"water", "pier", "yard", "downtown"}
