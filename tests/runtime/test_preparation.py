import dataclasses
import shutil
import signal
import time
from contextlib import closing

import numpy as np
import pytest

from gammamesh.importers.site_file import read_site, write_site
from gammamesh.model.config import Config
from gammamesh.model.config.desk import DeskConfig
from gammamesh.model.config.storage import StorageConfig
from gammamesh.model.errors import InputError
from gammamesh.planning.deployment.plan_files import read_calibration
from gammamesh.planning.topology.regions import plan_regions
from gammamesh.runtime import preparation
from gammamesh.runtime.clock import SiteClock
from gammamesh.simulator.cluster import Cluster, LaunchOptions
from gammamesh.simulator.ground_truth.layouts import generate_site
from gammamesh.storage.database import NodeDatabase
from tests.storage.history import History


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
    with closing(
        NodeDatabase.open(tmp_path / "node-0", "site/node-0", StorageConfig())
    ) as database:
        history = History(database, region=0, segment_entry_count=16)
        for time_s in range(600, 640):
            history.append_entry([(0, time_s, 30)] * (time_s < 630), time_s)
    shutil.copytree(tmp_path / "node-0", tmp_path / "copy", copy_function=shutil.copy)
    (tmp_path / "node-0/backup.sqlite").write_bytes(b"page")
    (tmp_path / "corrupt").mkdir()
    (tmp_path / "corrupt/node.sqlite").write_bytes(b"page")
    clock = SiteClock(speed=4, site_origin_s=600, unix_origin_s=1000)
    for name in ("node-0", "copy"):
        directories = [tmp_path / item for item in (name, "absent", "corrupt")]
        assert preparation.find_resume_time(directories, clock) == 640 + preparation.RESUME_MARGIN_S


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


def test_a_cluster_whose_masts_are_missing_value_markers_resumes_without_them(tmp_path):
    site = dataclasses.replace(generate_site("grid", 9, 1), masts=("NULL",) * 7 + ("m", "m"))
    write_site(tmp_path / "site.csv", site)
    released = preparation.SiteInputs(
        site=site, config=Config(), first_s=0, start_s=0, read_calibration_counts=None
    )
    directory = tmp_path / "plan"
    plans = preparation.plan_cluster(directory, released, 3, 1.0)
    preparation.write_manifest(directory, released, plans, 7)
    inputs = dataclasses.replace(released, site=read_site(tmp_path / "site.csv"))
    options = LaunchOptions(
        directory=tmp_path,
        node_count=3,
        speed=1.0,
        port=None,
        duration_s=None,
        record_history=False,
        detector_arguments=[],
    )
    for _ in range(2):
        assert Cluster(inputs, options).start_s == 7
    plans, _ = preparation.read_earlier_plans(directory, inputs, 3)
    layouts = [replica.layout for plan in plans for replica in plan.replicas]
    layouts += [layout for plan in plans if plan.desk for layout in plan.desk.layouts]
    assert {spec.mast for layout in layouts for spec in layout.detectors} == {"", "m"}
