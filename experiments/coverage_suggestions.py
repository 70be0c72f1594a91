"""Compare ways to rank positions for `gammamesh coverage --add`.

python experiments/coverage_suggestions.py
"""

import time
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np

from gammamesh.engine import CellClass
from gammamesh.model.config import Config
from gammamesh.planning.topology import coverage_survey
from gammamesh.planning.topology.regions import plan_regions
from gammamesh.simulator.ground_truth.layouts import generate_layout

ADDED_COUNT = 20


class MeasuringSurvey(coverage_survey.CoverageSurvey):
    """Ranks the regions' best cells by the deficit that each removes, not by their scores."""

    def _rank_positions(self, layout):
        if not (positions := super()._rank_positions(layout)):
            return []
        suggestion = positions[0]
        added = self._compute_map(coverage_survey.append_detector(layout, suggestion))
        gains = self._compute_deficits(self.maps[layout.region]) - self._compute_deficits(added)
        return [suggestion._replace(score=gains.sum()), *positions[1:]]


OPTIONS = {
    "worst area": (coverage_survey.CoverageSurvey, 0.0),
    "worst area, measured": (MeasuringSurvey, 0.0),
    "likely gain": (coverage_survey.CoverageSurvey, coverage_survey.TYPICAL_SCALE),
    "likely gain, measured": (MeasuringSurvey, coverage_survey.TYPICAL_SCALE),
}


def measure_option(survey_type: type, layout_name: str, seed: int) -> tuple[float, float]:
    """Return the covered area gained in percentage points, and the CPU seconds."""
    layout, config = generate_layout(layout_name, 1000, seed), Config()
    regions = plan_regions(layout.site, config.planner)
    land = SimpleNamespace(find_land=lambda points: layout.is_on_land(*points.T))
    survey = survey_type(regions, config, np.full(1000, 30.0), 0.0, land)
    before = survey.measure_areas()
    start_s = time.process_time()
    survey.add_detectors(ADDED_COUNT)
    gain_m2 = survey.measure_areas()[CellClass.COVERED] - before[CellClass.COVERED]
    gain = gain_m2 / sum(before.values())
    return 100 * gain, time.process_time() - start_s


def main() -> None:
    for layout_name in ("grid", "harbor"):
        for label, (survey_type, scale) in OPTIONS.items():
            with patch.multiple(coverage_survey, TYPICAL_SCALE=scale):
                gain, cpu_s = np.mean(
                    [measure_option(survey_type, layout_name, seed) for seed in (1, 2)], axis=0
                )
            print(f"{layout_name:8}{label:40}{gain:6.2f} points {cpu_s:6.2f} s")


if __name__ == "__main__":
    main()
