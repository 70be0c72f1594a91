"""What `plan --revise` keeps of the earlier plan, and what it prints."""

import numpy as np
import pytest

from gammamesh.engine import read_levels
from gammamesh.importers.site_file import write_site
from gammamesh.model.address import get_replica_address, is_detector
from gammamesh.model.errors import InputError
from gammamesh.planning.deployment.master import read_master
from gammamesh.planning.deployment.plan_files import read_calibration
from gammamesh.protocol.link.port import Radio
from tests.planning.invariants import check_processes
from tests.planning.sites import build_lattice, build_site
from tests.planning.test_plan_command import append_detectors, read_processes, run_plan, write_hosts

DETECTOR_COUNT = 20


@pytest.fixture(autouse=True)
def site_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_site(tmp_path / "site.csv", build_site(build_lattice(5, 4)))


def test_a_replaced_nodes_region_key_is_revoked(tmp_path):
    def read_keys():
        processes = read_processes(tmp_path)
        (plan,) = processes["node-1"].replicas
        tag_keys = {detector.tag_key for detector in processes["detectors-0"].detectors}
        return [*plan.earlier_region_keys, plan.region_key], tag_keys

    run_plan("plan --local")
    for name in ("node-0", "node-2"):
        earlier_keys, earlier_tag_keys = read_keys()
        assert "--detector-keys required" in run_plan(f"plan --revise --replace {name}")
        assert "--detector-keys required" in run_plan("plan --revise")
        (*accepted_keys, region_key), tag_keys = read_keys()
        assert accepted_keys == earlier_keys
        assert region_key not in earlier_keys
        assert tag_keys.isdisjoint(earlier_tag_keys)
    output = run_plan("plan --revise --detector-keys required")
    assert "restart (3): node-0 node-1 node-2\n" in output
    assert "--detector-keys" not in output
    assert read_keys() == ([region_key], tag_keys)


def test_the_rerun_of_an_interrupted_replacement_keeps_the_key_in_use(tmp_path, monkeypatch):
    def fail(*_):
        raise MemoryError

    run_plan("plan --local")
    (running,) = read_processes(tmp_path)["node-0"].replicas
    command = "plan --revise --replace node-1 --detector-keys required"
    with monkeypatch.context() as patch, pytest.raises(MemoryError):
        patch.setattr("gammamesh.cli.plan.clear_restarts", fail)
        run_plan(command)
    output = run_plan(command)
    (revised,) = read_processes(tmp_path)["node-0"].replicas
    assert running.region_key in revised.earlier_region_keys
    assert "--detector-keys required" in output


def test_settings_that_a_revision_omits_are_kept(tmp_path):
    (tmp_path / "first.toml").write_text(
        "storage.retention_days = 365\nplanner.halo_m = 99\ndesk.webhook_url = 'https://a.test/k'"
    )
    (tmp_path / "second.toml").write_text("detection.target_strength_cps = 5")
    run_plan("plan --local --config first.toml")
    output = run_plan("plan --revise --config second.toml")
    assert "Changed settings (1): detection.target_strength_cps from 3.5 to 5.0\n" in output
    assert read_master(tmp_path / "plan").network.config.storage.retention_days == 365
    output = run_plan("plan --revise --config second.toml --reset-config")
    assert "(2): storage.retention_days from 365.0 to 30.0; desk.webhook_url\n" in output


def test_a_revision_takes_planner_settings_that_keep_the_planned_links(tmp_path):
    run_plan("plan --local")
    topologies = read_master(tmp_path / "plan").network.topologies
    (tmp_path / "new.toml").write_text("planner.detectors_per_region = 10")
    assert "detectors_per_region from 100 to 10" in run_plan("plan --revise --config new.toml")
    assert read_master(tmp_path / "plan").network.topologies == topologies
    append_detectors(tmp_path, (build_lattice(5, 4) + 2000).tolist())
    assert "Region 2: a new district, 10 detectors" in run_plan("plan --revise")
    for setting in ("replica_count = 5", "radio_range_m = 100"):
        (tmp_path / "new.toml").write_text(f"planner.{setting}")
        with pytest.raises(InputError, match=setting.split()[0]):
            run_plan("plan --revise --config new.toml")


def test_spread_nodes_stay_until_their_region_is_centered(tmp_path):
    def list_head_sets():
        replicas = [plan for item in read_processes(tmp_path).values() for plan in item.replicas]
        return {frozenset(filter(is_detector, plan.link_keys)) for plan in replicas}

    write_site(tmp_path / "site.csv", build_site(build_lattice(10, 10)))
    (tmp_path / "spread.toml").write_text("planner.spread_nodes = true")
    run_plan("plan --local --config spread.toml")
    layouts = read_master(tmp_path / "plan").network.layouts
    assert "restart" not in run_plan("plan --revise")
    assert len(list_head_sets()) == 3
    assert run_plan("plan --revise --center 0").count("with its disk") == 3
    assert len(list_head_sets()) == 1
    assert read_master(tmp_path / "plan").network.layouts == layouts
    check_processes(read_processes(tmp_path).values())
    with pytest.raises(InputError, match="--center 1: regions are 0 to 0"):
        run_plan("plan --revise --center 1")


@pytest.mark.parametrize("counted_count", [1, 15])
def test_counts_of_some_detectors_keep_the_calibration_of_the_others(tmp_path, counted_count):
    generator = np.random.default_rng(1)
    np.save(tmp_path / "counts.npy", generator.poisson(30, (600, DETECTOR_COUNT)))
    run_plan("plan --local --counts counts.npy")
    append_detectors(tmp_path, [(50, 50)])
    specs = read_master(tmp_path / "plan").network.layouts[0].detectors[: counted_count - 1]
    header = ",".join(["time_s", "new0", *(spec.id for spec in specs)])
    table = np.column_stack([np.arange(600), generator.poisson(40, (600, counted_count))])
    np.savetxt(tmp_path / "some.csv", table, "%d", ",", header=header, comments="")
    run_plan("plan --revise --counts some.csv")
    levels_cps = read_levels(read_calibration(tmp_path / "plan", 0))
    expected_cps = [40] * (counted_count - 1) + [30] * (DETECTOR_COUNT + 1 - counted_count) + [40]
    assert levels_cps == pytest.approx(expected_cps, rel=0.05)


@pytest.mark.parametrize(
    "function", ["cli.plan.write_calibrations", "planning.deployment.master.write_plans"]
)
def test_the_rerun_of_an_interrupted_revision_lists_its_restarts(tmp_path, monkeypatch, function):
    def fail(*_):
        raise MemoryError

    run_plan("plan --local")
    append_detectors(tmp_path, [(50, 50)])
    np.save(tmp_path / "counts.npy", np.full((60, DETECTOR_COUNT + 1), 30))
    with monkeypatch.context() as patch, pytest.raises(MemoryError):
        patch.setattr(f"gammamesh.{function}", fail)
        run_plan("plan --revise --counts counts.npy")
    output = run_plan("plan --revise --counts counts.npy")
    assert "node-0 node-1 node-2 detectors-1\nOf these, new (1): detectors-1\n" in output
    assert "restart" not in run_plan("plan --revise")


@pytest.mark.parametrize("function", ["cli.plan.clear_restarts", "cli.plan.write_plan_directory"])
def test_the_rerun_of_an_interrupted_split_divides_once(tmp_path, monkeypatch, function):
    def fail(*_):
        raise MemoryError

    monkeypatch.setattr("gammamesh.cli.plan.inherit_states", lambda _, network, *__: network)
    write_hosts(tmp_path, "abc")
    run_plan("plan --hosts hosts.csv")
    with monkeypatch.context() as patch, pytest.raises(MemoryError):
        patch.setattr(f"gammamesh.{function}", fail)
        run_plan("plan --revise --split 0")
    run_plan("plan --revise --split 0")
    assert len(read_master(tmp_path / "plan").network.layouts) == 2


def test_removing_a_desk_leaves_the_other_its_index_and_keys(tmp_path):
    write_hosts(tmp_path, "abc", "second,desk,192.0.2.202,8610\n")
    run_plan("plan --hosts hosts.csv")
    expected_plan, path = read_processes(tmp_path)["second"], tmp_path / "hosts.csv"
    path.write_text(path.read_text().replace("desk,desk,192.0.2.200,8610\n", ""))
    assert "Stop (1): desk\n" in run_plan("plan --revise --hosts hosts.csv")
    processes = read_processes(tmp_path)
    assert processes["second"] == expected_plan
    check_processes(processes.values())


def test_nodes_keep_their_links_to_moved_detectors_until_those_are_replaced(tmp_path):
    run_plan("plan --local")
    before = read_processes(tmp_path)
    write_site(tmp_path / "site.csv", build_site(build_lattice(5, 4) + 0.2))
    run_plan("plan --revise --force")
    assert "restart" not in run_plan("plan --revise")
    for name in ("node-0", "node-1", "node-2"):
        old, new = before[name], read_processes(tmp_path)[name]
        assert old.replicas[0].link_keys.items() < new.replicas[0].link_keys.items()
        assert old.routes.items() < new.routes.items()
        (replica,) = new.replicas
        assert len(replica.retired_addresses) == sum(map(is_detector, old.replicas[0].link_keys))
        address = get_replica_address(0, replica.rank)
        Radio(address, replica.link_keys, new.config.radio, bytes, replica.retired_addresses)
    run_plan("plan --revise --replace detectors-0")
    check_processes(read_processes(tmp_path).values())


def test_a_new_unit_of_strength_needs_force(tmp_path):
    (tmp_path / "unit.toml").write_text("detection.reference_distance_m = 50")
    run_plan("plan --local")
    with pytest.raises(InputError, match="reference_distance_m from 25 to 50"):
        run_plan("plan --revise --config unit.toml")
    assert "Wrote revision 1" in run_plan("plan --revise --config unit.toml --force")
