"""Compare ways to shortlist positions for `gammamesh coverage --add`.

python experiments/coverage_suggestions.py
"""

import time
from unittest.mock import patch

import numpy as np

from gammamesh.detection.coverage import CellClass
from gammamesh.ground_truth.layouts import generate_layout
from gammamesh.model.config import Config
from gammamesh.site import coverage_survey
from gammamesh.site.regions import plan_regions

ADDED_COUNT = 20
OPTIONS = {
    "worst cell, unverified": {"TYPICAL_SCALE": 0.0, "SHORTLIST_SIZE": 1},
    "6 worst cells, verified": {"TYPICAL_SCALE": 0.0},
    "likeliest gain, unverified": {"SHORTLIST_SIZE": 1},
    "6 likeliest gains, verified (default)": {"SHORTLIST_SIZE": 6},
    "every separate cell, verified": {"SHORTLIST_SIZE": 10_000},
}


def measure_option(layout_name: str, seed: int) -> tuple[float, float]:
    """Return the covered area gained in percentage points, and the CPU seconds."""
    layout, config = generate_layout(layout_name, 1000, seed), Config()
    regions = plan_regions(layout.site, config.planner)
    survey = coverage_survey.CoverageSurvey(regions, config, np.full(1000, 30.0), 0.0)
    before = survey.measure_fractions()[CellClass.COVERED]
    start_s = time.process_time()
    survey.add_detectors(ADDED_COUNT, lambda points: layout.is_on_land(*points.T))
    gain = survey.measure_fractions()[CellClass.COVERED] - before
    return 100 * gain, time.process_time() - start_s


def main() -> None:
    for layout_name in ("grid", "harbor"):
        for label, constants in OPTIONS.items():
            with patch.multiple(coverage_survey, **constants):
                gain, cpu_s = np.mean(
                    [measure_option(layout_name, seed) for seed in (1, 2)], axis=0
                )
            print(f"{layout_name:8}{label:40}{gain:6.2f} points {cpu_s:6.2f} s")


if __name__ == "__main__":
    main()
