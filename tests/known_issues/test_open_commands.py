"""Wrong results of `coverage`, `replay`, `export` and `plan`."""

import numpy as np
import pytest

from gammamesh.importers.site_file import write_site
from gammamesh.model.errors import InputError
from gammamesh.simulator.ground_truth.scenario import Scenario
from gammamesh.simulator.ground_truth.world import World
from tests.planning.sites import build_lattice, build_site
from tests.runtime.test_export import FIRST_S, draw_counts, nodes, run_gammamesh  # noqa: F401

SITE = build_site(build_lattice(6, 6))


@pytest.fixture
def directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_site(tmp_path / "site.csv", SITE)
    return tmp_path


@pytest.mark.xfail(raises=AssertionError, reason="the times are taken for a unit of Unix time")
def test_times_in_ticks_since_1601_are_read_or_refused_as_such(directory):
    counts = World(SITE, Scenario()).draw_counts(0, 300)
    ticks = (FIRST_S + 11_644_473_600 + np.arange(len(counts))) * 10**7
    header = ",".join(["timestamp", *SITE.ids])
    rows = np.column_stack([ticks, counts])
    np.savetxt(directory / "counts.csv", rows, "%d", ",", header=header, comments="")
    message = ""
    try:
        run_gammamesh("replay site.csv counts.csv")
    except InputError as error:
        message = str(error)
    assert not message or "1601" in message
