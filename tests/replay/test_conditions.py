"""`replay` lists each detector's faults, and no others."""

import numpy as np
import pytest

from tests.importers.test_import_commands import run_gammamesh


def list_detector_lines(directory, sums, interval_s):
    """Replay `sums` [rows, detectors] of a square grid, and return the lines on detectors."""
    side_count = round(sums.shape[1] ** 0.5)
    ids = [f"d{index}" for index in range(side_count**2)]
    rows = [f"{id},{i // side_count * 39},{i % side_count * 39}" for i, id in enumerate(ids)]
    (directory / "site.csv").write_text("\n".join(["id,x_m,y_m", *rows]))
    table = np.column_stack([interval_s * np.arange(len(sums)), sums])
    header = ",".join(["timestamp", *ids])
    np.savetxt(directory / "counts.csv", table, "%d", ",", header=header, comments="")
    options = ["--workers", 1, "--calibration-s", 1800]
    result = run_gammamesh(directory, "replay", "site.csv", "counts.csv", *options)
    return [line for line in result.stderr.splitlines() if "(seen " in line]


def test_rows_that_are_left_out_are_no_silence(tmp_path):
    sums = np.random.default_rng(0).poisson(1800, (90, 25))
    sums[50:53, 3] = 1800
    sums[50:53, 12] = -1
    assert list_detector_lines(tmp_path, sums, 60) == [
        "Detector d12 sends no readings (seen from 3,000 s to 3,179 s)."
    ]


@pytest.mark.parametrize("offset_s", [30, 440])
def test_a_brief_fault_is_listed(tmp_path, offset_s):
    """A replay of 128 * 512 s samples the health every 512 s. `offset_s` follows a sample."""
    rates_cps = np.full((1800 + 128 * 512, 25), 30.0)
    first_s = 1800 + 2 * 512 + offset_s
    rates_cps[first_s : first_s + 120, 12] *= 0.2
    (line,) = list_detector_lines(tmp_path, np.random.default_rng(0).poisson(rates_cps), 1)
    assert line.startswith("Detector d12 reads far below")
