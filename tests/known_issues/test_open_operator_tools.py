"""Open bugs of the operator's tools."""

import pytest

from gammamesh.planning.files.site_file import write_site
from tests.planning.sites import build_lattice, build_site
from tests.planning.test_plan_command import read_processes, run_plan

SITE = build_site(build_lattice(8, 8, 35.0))


@pytest.fixture(autouse=True)
def site_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_site(tmp_path / "site.csv", SITE)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-region-key-not-revoked.md"
)
def test_a_replaced_nodes_region_key_is_revoked(tmp_path):
    run_plan("plan --local")
    revoked_key = read_processes(tmp_path)["node-0"].replicas[0].region_key
    run_plan("plan --revise --replace node-0")
    assert read_processes(tmp_path)["node-1"].replicas[0].region_key != revoked_key
