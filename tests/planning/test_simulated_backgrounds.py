"""Real detectors do not keep the backgrounds that an exercise has learned."""

import numpy as np
import pytest

from gammamesh.engine import RegionMonitor, calibrate_region
from gammamesh.importers.site_file import write_site
from gammamesh.model.errors import InputError
from gammamesh.model.reading import NO_READING
from gammamesh.planning.deployment.master import read_master
from tests.engine.synthetic import CONFIG
from tests.planning.invariants import check_processes
from tests.planning.sites import build_lattice, build_site
from tests.planning.test_plan_command import read_processes, run_plan, write_hosts

POINTS = build_lattice(8, 8, 39.0)
SITE = build_site(POINTS)


@pytest.fixture(autouse=True)
def site_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_site(tmp_path / "site.csv", SITE)


def plan_site(directory, real_count, is_exercise=False, options=""):
    """Return the layout, in which the first `real_count` detectors are real."""
    rows = [f"{name},detector,{name}.test,8610\n" for name in SITE.ids[:real_count]]
    write_hosts(directory, "abc", "".join(rows))
    (directory / "config.toml").write_text(f"desk.exercise = {str(is_exercise).lower()}")
    run_plan(f"plan --hosts hosts.csv --config config.toml {options}")
    (layout,) = read_master(directory / "plan").network.layouts
    return layout


@pytest.mark.parametrize("real_count", [0, 64], ids=["simulated", "played"])
@pytest.mark.parametrize("level_cps", [20, 45])
def test_real_levels_raise_no_alarm_and_hide_no_source(tmp_path, real_count, level_cps):
    times_s = [
        item.time_s for item in replay_takeover(tmp_path, real_count, level_cps) if item.sources
    ]
    assert min(times_s, default=0) >= 1600


def test_real_levels_make_no_unverified_item(tmp_path):
    assert not any(item.unverified for item in replay_takeover(tmp_path, 0, 30))


def test_an_exercise_incident_ends_when_real_detectors_take_over(tmp_path):
    generator = np.random.default_rng(3591300)
    layout = plan_site(tmp_path, 0)
    rates_cps = np.full((1300, 64), 30.0)
    rates_cps[1000:] += 20 * 625 / ((SITE.x_m - 140) ** 2 + (SITE.y_m - 130) ** 2 + 16)
    counts = generator.poisson(rates_cps).astype(np.int32)
    monitor = RegionMonitor(layout, CONFIG, calibrate_region(layout, CONFIG, counts[:900]))
    monitor.add_counts(900, counts[900:])
    monitor.advance(1299)
    layout = plan_site(tmp_path, 64, options="--revise")
    monitor = RegionMonitor(layout, CONFIG, monitor.export_state())
    counts = np.full((300, 128), NO_READING, np.int32)
    counts[:, 64:] = generator.poisson(30 * generator.lognormal(0, 0.15, 64), (300, 64))
    monitor.add_counts(1300, counts)
    last = monitor.advance(1599)[-1]
    assert not last.sources
    assert last.unverified


def replay_takeover(tmp_path, real_count, level_cps):
    """Return the decisions of real detectors that follow an exercise. A source comes at 1,600 s."""
    generator = np.random.default_rng(3590000)
    layout = plan_site(tmp_path, real_count, is_exercise=real_count > 0)
    state = calibrate_region(layout, CONFIG, generator.poisson(30, (900, 64)).astype(np.int32))
    layout = plan_site(tmp_path, 64, options="--revise")
    rates_cps = np.tile(level_cps * generator.lognormal(0, 0.15, 64), (1000, 1))
    rates_cps[700:] += 5 * 625 / ((SITE.x_m - 140) ** 2 + (SITE.y_m - 130) ** 2 + 16)
    counts = np.full((1000, len(layout.detectors)), NO_READING, np.int32)
    counts[:, -64:] = generator.poisson(rates_cps)
    monitor = RegionMonitor(layout, CONFIG, state)
    monitor.add_counts(900, counts)
    return monitor.advance(1899)


def test_only_newly_real_detectors_get_new_slots(tmp_path):
    plan_site(tmp_path, 2)
    for _ in range(2):
        layout = plan_site(tmp_path, 5, options="--revise")
        assert tuple(spec.id for spec in layout.detectors[64:]) == SITE.ids[2:5]
    check_processes(read_processes(tmp_path).values())


@pytest.mark.parametrize(("offset_m", "option"), [(0.2, "--force"), (0, "--split 0")])
def test_a_revision_that_would_continue_a_simulated_level_is_refused(tmp_path, offset_m, option):
    plan_site(tmp_path, 0)
    write_site(tmp_path / "site.csv", build_site(np.add(POINTS, offset_m)))
    with pytest.raises(InputError, match="would keep its simulated background"):
        plan_site(tmp_path, 64, options=f"--revise {option}")
