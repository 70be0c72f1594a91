"""What `plan` and `replay` do with calibration counts that are long, or hold a source."""

import re

import numpy as np
import pytest

from gammamesh.engine import offline, read_levels
from gammamesh.importers.site_file import write_site
from gammamesh.model.errors import InputError
from gammamesh.planning.deployment.plan_files import read_calibration
from gammamesh.simulator.ground_truth.scenario import Scenario, SourceTruth
from gammamesh.simulator.ground_truth.world import World
from tests.planning.sites import build_lattice, build_site
from tests.runtime.test_export import run_gammamesh

SITE = build_site(build_lattice(6, 6))


@pytest.fixture
def directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_site(tmp_path / "site.csv", SITE)
    return tmp_path


def test_a_calibration_that_exhausts_the_memory_leaves_no_plan(directory, monkeypatch):
    def exhaust_memory(*_):
        raise MemoryError

    monkeypatch.setattr("gammamesh.runtime.preparation.calibrate_region", exhaust_memory)
    np.save(directory / "counts.npy", World(SITE, Scenario()).draw_counts(0, 600))
    with pytest.raises((MemoryError, InputError)):
        run_gammamesh("plan site.csv plan --local --counts counts.npy")
    assert not (directory / "plan/node-0.plan").exists()


def test_plan_calibrates_on_the_newest_counts_that_fit_the_memory(directory, monkeypatch):
    monkeypatch.setattr(offline, "MAX_REGION_COUNT_TOTAL", 1200 * len(SITE.ids))
    source = SourceTruth(x_m=100, y_m=130, strength_cps=30, start_s=4600, end_s=4700)
    counts = World(SITE, Scenario(sources=(source,))).draw_counts(0, 5200)
    counts[:4000] = np.random.default_rng(0).poisson(90, counts[:4000].shape)
    np.save(directory / "counts.npy", counts)
    result = run_gammamesh("plan site.csv plan --local --counts counts.npy")
    assert "newest 1,200 of 5,200 s" in result.stderr
    assert int(re.search(r"arrives at second (\d+)", result.stdout)[1]) == pytest.approx(
        4600, abs=30
    )
    levels_cps = read_levels(read_calibration(directory / "plan", 0))
    assert levels_cps.mean() == pytest.approx(counts[4700:].mean(), rel=0.1)


def test_replay_names_a_source_that_came_and_left_in_the_calibration(directory):
    source = SourceTruth(x_m=100, y_m=130, strength_cps=30, start_s=600, end_s=1200)
    np.save(directory / "counts.npy", World(SITE, Scenario(sources=(source,))).draw_counts(0, 1900))
    summary = run_gammamesh("replay site.csv counts.npy --calibration-s 1800").stderr
    assert "A source arrives at second" in summary and "reads high" not in summary


def test_replay_lists_a_counter_that_read_high_alone_in_the_calibration(directory):
    counts = World(SITE, Scenario()).draw_counts(0, 1900)
    counts[600:1200, 14] = np.random.default_rng(0).poisson(4 * counts[:, 14].mean(), 600)
    np.save(directory / "counts.npy", counts)
    summary = run_gammamesh("replay site.csv counts.npy --calibration-s 1800").stderr
    assert "A source arrives" not in summary and "reads high" in summary
