"""What the report's figures draw."""

import numpy as np
import pytest
from matplotlib.colors import to_hex
from msgspec.structs import replace

from gammamesh.desk.site_map import Outline
from gammamesh.engine import CellClass, compute_coverage
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.decision import Verdict
from gammamesh.replay import figures
from tests.replay.test_summary import DETECTORS, LAYOUTS, SOURCE, build_decision, create_summary


@pytest.fixture(autouse=True)
def keep_figures(monkeypatch):
    monkeypatch.setattr(figures, "_encode_figure", lambda figure: figure)


@pytest.mark.parametrize("end_s", range(600, 608))
@pytest.mark.parametrize("is_gap", [False, True])
def test_one_high_second_at_the_end_or_beside_a_gap_is_no_spike(end_s, is_gap):
    def read_counts(first_s, end_s, columns):
        return counts[first_s:end_s, columns]

    counts = np.full((end_s, 4), 30, np.int32)
    counts[[400, -1]] = 46
    if is_gap:
        counts[380:400], counts[401:420] = -1, -1
    summary = create_summary(LAYOUTS, 0, end_s)
    summary.add_decision(build_decision(100, Verdict.ALARM))
    incident = summary.incidents[SOURCE.incident]
    figure = figures.draw_incident(incident, DETECTORS[:4], read_counts, (0, end_s), None)
    rates_cps = np.array([line.get_ydata() for line in figure.axes[1].lines])
    assert 30 < np.nanmax(rates_cps) <= 30 + 16 / 7 + 1e-9


def test_the_map_shows_outlines_cells_possible_sources_and_tracks():
    summary = create_summary(LAYOUTS, 0, 300)
    summary.add_decision(replace(build_decision(0, Verdict.UNDECIDED, 1), suspect_m=(550, 5)))
    summary.add_decision(build_decision(10, Verdict.ALARM))
    summary.add_decision(build_decision(70, Verdict.ALARM, source=replace(SOURCE, x_m=400.0)))
    summary.finish()
    coverage = compute_coverage(LAYOUTS[0], DetectionConfig(), 30.0)
    coverage.classes[:] = np.where(coverage.x_m < 300, CellClass.BLIND, CellClass.SLOW)
    quay = Outline("pier", "Quay", False, [[(0, 2), (600, 2)]])
    (axes,) = figures.draw_site_map(summary, [coverage] * 2, [quay]).axes
    assert axes.collections[0].get_segments()[0].tolist() == [[0, 2], [600, 2]]
    points_m = [line.get_xydata().tolist() for line in axes.lines]
    assert [[550, 5]] in points_m and [[30, 8], [400, 8]] in points_m
    (image,) = axes.images
    colors = image.to_rgba(image.get_array()[800, [0, -1]])
    assert [*map(to_hex, colors)] == [
        figures.CELL_COLORS[c] for c in (CellClass.BLIND, CellClass.SLOW)
    ]
