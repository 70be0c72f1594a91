import csv
import io
import re
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from gammamesh.cli.main import build_application
from gammamesh.importers.hosts_file import read_hosts
from gammamesh.importers.site_file import write_site
from gammamesh.model.errors import InputError
from gammamesh.planning.deployment.master import MASTER_FILE_NAME, read_master
from gammamesh.planning.deployment.plan_files import (
    read_calibration,
    read_process_plan,
    write_record,
)
from gammamesh.simulator.ground_truth.layouts import generate_site
from tests.planning.invariants import check_processes, list_link_keys
from tests.planning.sites import build_lattice, build_site

HEADER = "name,role,host,udp_port,failure_domain,region\n"
OTHER_ROWS = "desk,desk,192.0.2.200,8610\nsimulator,detectors,192.0.2.201,8610\n"


@pytest.fixture(autouse=True)
def site_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_site(tmp_path / "site.csv", generate_site("grid", 200, 1))


def run_plan(options: str) -> str:
    arguments = ["plan", "site.csv", *options.split()]
    return CliRunner().invoke(build_application("plan"), arguments, catch_exceptions=False).stdout


def write_hosts(tmp_path, domains, extra_rows=""):
    """Write a hosts file with the node `n<index>` in each of `domains`; "-" omits that node."""
    rows = [
        f"n{index},node,192.0.2.{index + 1},8610,{domain}\n"
        for index, domain in enumerate(domains)
        if domain != "-"
    ]
    (tmp_path / "hosts.csv").write_text(HEADER + "".join(rows) + OTHER_ROWS + extra_rows)


def read_processes(tmp_path):
    directory = tmp_path / "plan"
    return {path.stem: read_process_plan(directory, path.stem) for path in directory.glob("*.plan")}


def fill_template(tmp_path, template):
    rows = list(csv.DictReader(io.StringIO(template)))
    with (tmp_path / "hosts.csv").open("w") as file:
        writer = csv.DictWriter(file, rows[0])
        writer.writeheader()
        for row in rows:
            blanks = {"host": f"{row['name']}.test", "failure_domain": row["name"]}
            writer.writerow(row if row["host"] else row | blanks)
    return rows


def append_detectors(tmp_path, points):
    with (tmp_path / "site.csv").open("a") as file:
        file.writelines(f"new{row},{x_m},{y_m},4\n" for row, (x_m, y_m) in enumerate(points))


def test_filled_template_gives_one_process_per_device(tmp_path):
    rows = fill_template(tmp_path, run_plan("--template"))
    run_plan("plan --hosts hosts.csv")
    processes = read_processes(tmp_path)
    assert len(processes) == 208
    check_processes(processes.values())
    for row in rows[2:8]:
        (replica,) = processes[row["name"]].replicas
        assert replica.position_m == pytest.approx((float(row["x_m"]), float(row["y_m"])), abs=0.01)
    assert {path.name for path in (tmp_path / "plan/systemd").iterdir()} == {
        f"gammamesh-{role}@.service" for role in ("node", "desk", "detector")
    }


@pytest.mark.parametrize(
    ("domains", "replica_count"), [("abc", 3), ("aabbcc", 3), ("bcdeaa", 3), ("aabbc", 5)]
)
def test_no_failure_domain_holds_a_majority(tmp_path, domains, replica_count):
    write_hosts(tmp_path, domains)
    (tmp_path / "config.toml").write_text(f"planner.replica_count = {replica_count}")
    run_plan("plan --hosts hosts.csv --config config.toml")
    processes = read_processes(tmp_path)
    assert len(processes) == len(domains) + 2
    for names in processes["desk"].desk.node_names:
        assert len(set(names)) == replica_count
        assert max(Counter(domains[int(name[1])] for name in names).values()) < replica_count / 2


@pytest.mark.parametrize(
    ("domains", "extra_rows", "expected_message"),
    [
        ("aaa", "", "region 0 needs 3 nodes with at most 1 in one failure domain"),
        ("aAb", "", "region 0 needs 3 nodes"),
        (("a b", "a  b", "a\u00a0b"), "", "region 0 needs 3 nodes"),
        ("abc", "p,node,p.test,1,d,1\nq,node,q.test,1,d,1\n", "line 8: p and q of region 1 share"),
        ("abc", "p,node,192.0.2.1,1,d\n", "line 7: .*one machine is one failure domain"),
        ("abc", "p,node,p.test,1,\n", "line 7: node p has no failure_domain"),
        ("abc", "p,node,p.test,1,d,2\n", "line 7: no region 2"),
        ("abc", "../p,desk,p.test,1\n", "line 7: name '../p'"),
        ("abc", "N0,desk,p.test,1\n", "line 7: duplicate name n0, first at hosts.csv, line 2"),
        ("abc", "p,desk,192.0.2.1,8610\n", "line 7: duplicate address"),
        ("abc", "p,desk,p.test,70000\n", "line 7: udp_port '70000'"),
        ("abc", "p,desk,192.0.2.300,1\n", "line 7: host '192.0.2.300'"),
        ("abc", "p,desk,127.0.0.1,1\n", "line 7: .*cannot reach each other"),
        ("abc", "p,relay,p.test,1\n", "line 7: role 'relay'"),
        ("abc", "p,detector,p.test,1\n", "line 7: the site file has no detector 'p'"),
    ],
)
def test_invalid_hosts_are_refused_and_nothing_is_written(
    tmp_path, domains, extra_rows, expected_message
):
    write_hosts(tmp_path, domains, extra_rows)
    with pytest.raises(InputError, match=expected_message):
        run_plan("plan --hosts hosts.csv")
    assert not (tmp_path / "plan").exists()


def test_keys_are_never_overwritten(tmp_path):
    run_plan("plan --local")
    before = read_processes(tmp_path)
    with pytest.raises(InputError, match="already holds a plan"):
        run_plan("plan --local")
    assert "restart" not in run_plan("plan --revise")
    run_plan("plan --revise --replace node-0 --dry-run")
    assert read_processes(tmp_path) == before
    run_plan("other --local")
    other = read_process_plan(tmp_path / "other", "node-0")
    assert other.deployment_id != before["node-0"].deployment_id
    assert other.replicas[0].link_keys != before["node-0"].replicas[0].link_keys


def test_calibration_counts_are_matched_by_id_in_a_revision(tmp_path, monkeypatch):
    monkeypatch.setattr("gammamesh.cli.plan.time.time", lambda: 1_800_000_000)
    np.save(tmp_path / "counts.npy", np.random.default_rng(1).poisson(30, (120, 200)))
    with pytest.raises(InputError, match="has 120 s, less than --calibration-s"):
        run_plan("plan --local --counts counts.npy --calibration-s 121")
    run_plan("plan --local --counts counts.npy")
    expected = read_calibration(tmp_path / "plan", 1)
    assert expected
    (tmp_path / "plan/region-1.calibration").unlink()
    header, *rows = (tmp_path / "site.csv").read_text().splitlines(keepends=True)
    (tmp_path / "site.csv").write_text(header + "".join(reversed(rows)))
    np.save(tmp_path / "reversed.npy", np.load(tmp_path / "counts.npy")[:, ::-1])
    run_plan("plan --revise --counts reversed.npy")
    assert read_calibration(tmp_path / "plan", 1) == expected


@pytest.mark.parametrize("strength_cps", [0, 5, 60])
def test_a_source_that_arrives_during_the_counts_is_reported_once(tmp_path, strength_cps):
    site = generate_site("grid", 200, 1)
    x_m, y_m = site.x_m.mean(), site.y_m.mean()
    rates_cps = np.full((600, 200), 30.0)
    rates_cps[300:] += strength_cps * 25**2 / ((site.x_m - x_m) ** 2 + (site.y_m - y_m) ** 2 + 9)
    np.save(tmp_path / "counts.npy", np.random.default_rng(1).poisson(rates_cps))
    output = run_plan("plan --local --counts counts.npy")
    arrivals = re.findall(r"arrives at second (\d+) .* of x (\S+) m, y (\S+) m", output)
    expected = [300, x_m, y_m] if strength_cps else []
    assert np.array(arrivals, float).ravel().tolist() == pytest.approx(expected, abs=20)


def test_a_source_in_the_calibration_counts_is_reported_once(tmp_path):
    site = generate_site("grid", 200, 1)
    x_m, y_m = site.x_m.mean(), site.y_m.mean()
    rates_cps = 30 + 100 * 25**2 / ((site.x_m - x_m) ** 2 + (site.y_m - y_m) ** 2 + 9)
    np.save(tmp_path / "counts.npy", np.random.default_rng(1).poisson(rates_cps, (200, 200)))
    output = run_plan("plan --local --counts counts.npy")
    (position_m,) = re.findall(r"Possible source .* of x (\S+) m, y (\S+) m", output)
    assert np.array(position_m, float) == pytest.approx((x_m, y_m), abs=15)
    np.save(tmp_path / "counts.npy", np.random.default_rng(1).poisson(30, (200, 200)))
    assert "Possible source" not in run_plan("other --local --counts counts.npy")


def test_revision_restores_a_lost_plan_file(tmp_path):
    run_plan("plan --local")
    before = read_processes(tmp_path)
    (tmp_path / "plan/node-1.plan").unlink()
    assert "restart (1): node-1" in run_plan("plan --revise")
    assert read_processes(tmp_path) == before


@pytest.mark.parametrize(("domains", "options"), [("abc", "--replace n1"), ("a-cb", "")])
def test_replaced_node_alone_gets_new_keys(tmp_path, domains, options):
    write_hosts(tmp_path, "abc")
    run_plan("plan --hosts hosts.csv")
    before = read_processes(tmp_path)
    write_hosts(tmp_path, domains)
    run_plan(f"plan --revise --hosts hosts.csv {options}")
    after = read_processes(tmp_path)
    check_processes(after.values())
    assert ("n1" in after) == ("-" not in domains)
    assert after["n0"].deployment_id == before["n0"].deployment_id
    replaced = list_link_keys([before["n1"]]).keys()
    new_keys = list_link_keys(after.values())
    for address, keys in list_link_keys(before.values()).items():
        for peer, key in keys.items():
            assert (new_keys[address][peer] != key) == (address in replaced or peer in replaced)


def test_unsafe_revisions_are_refused(tmp_path):
    write_hosts(tmp_path, "abc")
    run_plan("plan --hosts hosts.csv")
    (tmp_path / "config.toml").write_text("planner.replica_count = 5")
    write_hosts(tmp_path, "abb")
    for options, expected_message in [
        ("--replace n0 --replace n1", "could lose acknowledged readings"),
        ("--replace n9", "no such process"),
        ("--config config.toml", r"\[planner\] replica_count cannot change"),
        ("--hosts hosts.csv", "share the failure domain 'b'"),
    ]:
        with pytest.raises(InputError, match=expected_message):
            run_plan(f"plan --revise {options}")
    header, *rows = (tmp_path / "site.csv").read_text().splitlines(keepends=True)
    (tmp_path / "site.csv").write_text(header + "".join(rows[::2]))
    with pytest.raises(InputError, match="would retire 100"):
        run_plan("plan --revise")
    assert "Retired (100)" in run_plan("plan --revise --force")


def test_dry_run_needs_no_directory_or_hosts(tmp_path):
    assert "Detectors: 200; regions: 2; fusion nodes: 6; desks: 2" in run_plan("--dry-run")
    assert "fusion nodes: 3" in run_plan("--dry-run --local")
    assert [path.name for path in tmp_path.iterdir()] == ["site.csv"]
    with pytest.raises(InputError, match="missing DIR"):
        run_plan("--dry-run --revise")


def test_distant_fusion_nodes_are_reported(tmp_path):
    assert "apart" not in run_plan("--dry-run")
    quays = [build_lattice(1, 24, origin_m=(x_m, 39)) for x_m in (0, 1014)]
    write_site(tmp_path / "site.csv", build_site(build_lattice(27, 1), *quays))
    (tmp_path / "config.toml").write_text("planner.max_hop_count = 20\nplanner.spread_nodes = true")
    output = run_plan("plan --local --config config.toml")
    assert re.search(r"over 500 m apart.*water.*: region 0 \(10\d\d m\)", output)
    arguments = ["plan", "site.csv", "plan", "--revise", "--template"]
    result = CliRunner().invoke(build_application("plan"), arguments)
    assert "over 500 m apart" in result.stderr
    assert "apart" not in result.stdout


def test_the_long_routes_of_an_earlier_plan_are_reported_until_a_split(tmp_path):
    write_site(tmp_path / "site.csv", build_site(build_lattice(100, 1)))
    assert "Routes so long" not in run_plan("--dry-run")
    (tmp_path / "old.toml").write_text("planner.max_hop_count = 99\nplanner.spread_nodes = true")
    assert "--split, regions (1): 0\n" in run_plan("plan --local --config old.toml")
    (tmp_path / "new.toml").write_text("planner.max_hop_count = 8")
    assert "Routes so long" not in run_plan("plan --revise --split 0 --config new.toml --dry-run")


def test_adding_a_detector_restarts_no_other_detector(tmp_path):
    fill_template(tmp_path, run_plan("--template"))
    run_plan("plan --hosts hosts.csv")
    append_detectors(tmp_path, [(30, 30)])
    rows = fill_template(tmp_path, run_plan("plan --revise --template"))
    assert [row["name"] for row in rows if not row["host"]] == ["detector-200"]
    output = run_plan("plan --revise --hosts hosts.csv")
    assert "restart (6): desk-0 desk-1 node-0 node-1 node-2 detector-200\n" in output
    assert "new (1): detector-200\n" in output
    check_processes(read_processes(tmp_path).values())


def test_local_trial_gets_a_process_for_added_detectors(tmp_path):
    run_plan("plan --local")
    append_detectors(tmp_path, [(30, 30)])
    assert "node-2 detectors-1\n" in run_plan("plan --revise")
    assert [plan.id for plan in read_processes(tmp_path)["detectors-1"].detectors] == ["new0"]


def test_template_of_a_district_adds_its_nodes_and_keeps_other_calibrations(tmp_path):
    np.save(tmp_path / "counts.npy", np.full((200, 200), 30))
    fill_template(tmp_path, run_plan("--template"))
    run_plan("plan --hosts hosts.csv --counts counts.npy")
    expected_calibration = read_calibration(tmp_path / "plan", 0)
    append_detectors(tmp_path, build_lattice(5, 5, origin_m=(-250, 0)))
    with pytest.raises(InputError, match="region 2 needs 3 nodes"):
        run_plan("plan --revise")
    rows = fill_template(tmp_path, run_plan("plan --revise --template"))
    assert Counter(row["role"] for row in rows if not row["host"]) == {"node": 3, "detector": 25}
    np.save(tmp_path / "counts.npy", np.tile([-1] * 200 + [30] * 25, (200, 1)))
    output = run_plan("plan --revise --hosts hosts.csv --counts counts.npy")
    assert "Region 2: a new district, 25 detectors" in output
    check_processes(read_processes(tmp_path).values())
    assert read_calibration(tmp_path / "plan", 2)
    assert read_calibration(tmp_path / "plan", 0) == expected_calibration


def test_split_without_a_node_disk_is_refused(tmp_path):
    run_plan("plan --local")
    before = read_processes(tmp_path)
    assert "Region 2: split from region 1" in run_plan("plan --revise --split 1 --dry-run")
    with pytest.raises(InputError, match="pass --nodes with the data directory of node-"):
        run_plan("plan --revise --split 1")
    assert read_processes(tmp_path) == before


def test_a_replacing_node_starts_before_its_peers_and_they_get_its_generation(tmp_path):
    write_hosts(tmp_path, "abc")
    run_plan("plan --hosts hosts.csv")
    output = run_plan("plan --revise --replace n2")
    assert re.search(r"Copy the plan.*: desk n2 n[01] n[01] simulator\n", output)
    processes = read_processes(tmp_path)
    for successor in processes["n2"].replicas:
        expected = tuple(int(rank == successor.rank) for rank in range(3))
        for name in ("n0", "n1", "n2"):
            assert processes[name].replicas[successor.layout.region].generations == expected


def test_a_replacement_by_an_earlier_release_is_no_generation(tmp_path):
    write_hosts(tmp_path, "abc")
    run_plan("plan --hosts hosts.csv")
    run_plan("plan --revise --replace n0")
    master = read_master(tmp_path / "plan")
    released = replace(master, network=replace(master.network, fenced_generations={}))
    write_record(tmp_path / "plan" / MASTER_FILE_NAME, released)
    run_plan("plan --revise --replace n2")
    for successor in read_processes(tmp_path)["n2"].replicas:
        assert successor.generations == tuple(int(rank == successor.rank) for rank in range(3))


def test_hosts_file_may_be_as_large_as_that_of_a_million_detectors(tmp_path):
    """Their filled template has 77 MB. Long notes give a few rows that size."""
    rows = [
        f"host-{index},{'node' if index else 'desk'},10.0.0.1,{index + 1},a,{'x' * 100_000}"
        for index in range(800)
    ]
    path = tmp_path / "hosts.csv"
    path.write_text("\n".join(["name,role,host,udp_port,failure_domain,note", *rows]))
    assert len(read_hosts(path)[0]) == 800
