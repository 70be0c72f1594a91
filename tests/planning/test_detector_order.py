"""No detector loses its route during a rollout, since a restart discards its buffered counts."""

import random

import pytest

from gammamesh.importers.site_file import write_site
from gammamesh.model.address import get_replica_address
from gammamesh.protocol.link.joining import JoinFilter
from tests.planning.sites import build_lattice, build_site
from tests.planning.test_plan_command import read_processes, run_plan, write_hosts


def list_unrouted_names(processes):
    """Return the detectors that reach no node over links whose ends have the same key."""
    keys = {
        get_replica_address(replica.layout.region, replica.rank): replica.link_keys.get
        for process in processes.values()
        for replica in process.replicas
    }
    unrouted = {name: plan.detectors[0] for name, plan in processes.items() if plan.detectors}
    while reached := [
        name
        for name, plan in unrouted.items()
        if any(
            keys[peer](plan.address) == plan.link_keys[peer] for peer in keys.keys() & plan.parents
        )
    ]:
        for plan in map(unrouted.pop, reached):
            keys[plan.address] = lambda peer, plan=plan: (
                plan.link_keys.get(peer)
                or JoinFilter(plan.address, plan.join_key, plan.revoked_addresses).admit_candidate(
                    peer, 0
                )
            )
    return set(unrouted)


def write_files(directory, points, domains="abc"):
    site = build_site(points)
    write_site(directory / "site.csv", site)
    rows = [f"{name},detector,198.51.100.1,{9000 + i}\n" for i, name in enumerate(site.ids)]
    write_hosts(directory, domains, "".join(rows))


@pytest.fixture(autouse=True)
def use_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("gammamesh.cli.plan.inherit_states", lambda _, network, *__: network)


def roll_out(directory, options):
    """Return the detectors that have no route at some step of the listed restarts."""
    running = read_processes(directory)
    output = run_plan(f"plan --revise --hosts hosts.csv {options}")
    revised = read_processes(directory)
    (line,) = (line for line in output.splitlines() if line.startswith("Copy the plan and restart"))
    names = line.split(": ")[1].split()
    running = {name: plan for name, plan in running.items() if name in revised}
    cut_off = set()
    for name in names:
        running[name] = revised[name]
        cut_off |= list_unrouted_names(running)
    return cut_off


@pytest.mark.parametrize("shape", [(6, 6), (12, 3), (10, 10)])
def test_a_split_cuts_off_no_detector(tmp_path, shape):
    write_files(tmp_path, build_lattice(*shape))
    run_plan("plan --hosts hosts.csv")
    write_files(tmp_path, build_lattice(*shape), "abcabc")
    assert not roll_out(tmp_path, "--split 0")


@pytest.mark.parametrize("seed", range(6))
def test_moves_and_retirements_cut_off_no_detector(tmp_path, seed):
    generator, points = random.Random(seed), build_lattice(10, 10)
    write_files(tmp_path, points)
    run_plan("plan --hosts hosts.csv")
    points[generator.sample(range(len(points)), 6)] += 5
    write_files(tmp_path, points[: len(points) - seed % 3])
    assert not roll_out(tmp_path, "")
