import dataclasses
import os
import signal
import time

import numpy as np
import pytest

from gammamesh.model.config import Config
from gammamesh.model.config.desk import DeskConfig
from gammamesh.model.errors import InputError
from gammamesh.planning.deployment.plan_files import read_calibration
from gammamesh.planning.topology.regions import plan_regions
from gammamesh.runtime import preparation
from gammamesh.runtime.clock import SiteClock
from gammamesh.simulator.ground_truth.layouts import generate_site


@pytest.mark.parametrize("detector_count", [30, 300])
def test_calibration_ends_although_workers_start_slowly(tmp_path, monkeypatch, detector_count):
    start_worker = preparation._start_worker
    monkeypatch.setattr(
        preparation, "_start_worker", lambda job: (time.sleep(0.3), start_worker(job))
    )
    site = generate_site("grid", detector_count, 1)
    counts = np.random.default_rng(1).poisson(30, (100, detector_count)).astype(np.int32)
    inputs = preparation.SiteInputs(
        site=site,
        config=Config(),
        first_s=0,
        start_s=100,
        read_calibration_counts=lambda rows: counts.take(rows, axis=1),
    )
    layouts = plan_regions(site, inputs.config.planner)
    previous_handler = signal.signal(signal.SIGTERM, lambda *_: None)
    try:
        preparation.calibrate_cluster(tmp_path, inputs, layouts)
    finally:
        signal.signal(signal.SIGTERM, previous_handler)
    assert all(read_calibration(tmp_path, layout.region) for layout in layouts)


def test_resume_time_follows_the_last_write(tmp_path):
    (tmp_path / "node.sqlite").write_bytes(b"page")
    os.utime(tmp_path / "node.sqlite", (1010, 1010))
    clock = SiteClock(speed=4, site_origin_s=600, unix_origin_s=1000)
    resume_s = preparation.find_resume_time([tmp_path, tmp_path / "absent"], clock)
    assert resume_s == 640 + preparation.RESUME_MARGIN_S


def test_resuming_with_another_configuration_is_refused(tmp_path):
    inputs = preparation.SiteInputs(
        site=generate_site("grid", 9, 1),
        config=Config(),
        first_s=0,
        start_s=0,
        read_calibration_counts=None,
    )
    plans = preparation.plan_cluster(tmp_path, inputs, 3, 1.0)
    preparation.write_manifest(tmp_path, inputs, plans, 7)
    assert preparation.read_earlier_plans(tmp_path, inputs, 3) == (plans, 7)
    changed = dataclasses.replace(inputs, config=Config(desk=DeskConfig(escalation_s=5)))
    with pytest.raises(InputError, match="another site, --config"):
        preparation.read_earlier_plans(tmp_path, changed, 3)
