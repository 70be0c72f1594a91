"""Site, hosts and count files that the operator's tools misread."""

import csv
import io
from dataclasses import replace

import numpy as np
import pytest
from typer.testing import CliRunner

from gammamesh.cli.main import build_application
from gammamesh.importers.count_file import read_counts
from gammamesh.importers.site_file import read_site, write_site
from gammamesh.model.errors import InputError
from gammamesh.planning.deployment.master import read_master
from gammamesh.planning.topology.network import list_active_specs
from tests.planning.sites import build_lattice, build_site
from tests.planning.test_coverage_command import run_coverage
from tests.planning.test_plan_command import fill_template, run_plan

SITE = build_site(build_lattice(8, 8, 35.0))


@pytest.fixture(autouse=True)
def site_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_site(tmp_path / "site.csv", SITE)


def read_node_positions(text):
    rows = csv.DictReader(io.StringIO(text))
    return {row["name"]: (row["x_m"], row["y_m"]) for row in rows if row["name"].startswith("node")}


def measure_covered_fraction(counts):
    np.save("counts.npy", counts)
    return run_coverage("--counts counts.npy")["fractions"]["covered"]


def test_a_row_number_that_is_another_detectors_id_is_refused(tmp_path):
    path = tmp_path / "site.csv"
    path.write_text("id,detector_id,x_m,y_m\n1,3,0,0\n2,1,40,0\n3,2,80,0\n")
    assert read_site(path, columns={"id": "detector_id"}).ids == ("3", "1", "2")
    with pytest.raises(InputError, match="--column id="):
        read_site(path)


@pytest.mark.parametrize("marker", ["NULL", "N/A", "-", "none"])
def test_a_missing_value_marker_is_no_mast(tmp_path, marker):
    path = tmp_path / "site.csv"
    path.write_text(f"id,x_m,y_m,mast\na,0,0,{marker}\nb,400,0,{marker}\nc,80,0,M1\n")
    assert read_site(path).masts == ("", "", "M1")


@pytest.mark.parametrize(
    ("cells", "count"),
    [(np.s_[:, :24], 30), (np.s_[100:, :24], 0), (np.s_[100:400], 0), (np.s_[100], 65_535)],
    ids=["stuck", "zeros", "outage", "corrupt"],
)
def test_coverage_takes_misreported_counts_as_missing(cells, count):
    counts = np.random.default_rng(0).poisson(30, (600, len(SITE.ids)))
    counts[cells] = -1
    expected_fraction = measure_covered_fraction(counts)
    counts[cells] = count
    assert measure_covered_fraction(counts) == pytest.approx(expected_fraction, abs=0.02)


def test_a_revision_without_the_height_column_keeps_the_heights(tmp_path):
    path, heights_m = tmp_path / "site.csv", [30.0] * 5 + [4.0] * 59
    write_site(path, replace(SITE, height_m=np.array(heights_m)))
    run_plan("plan --local")
    path.write_text("\n".join(line.rpartition(",")[0] for line in path.read_text().splitlines()))
    run_plan("plan --revise")
    specs = list_active_specs(read_master(tmp_path / "plan").network.layouts[0])
    assert [spec.height_m for spec in specs] == heights_m


def test_nodes_keep_their_positions_in_a_sorted_hosts_file(tmp_path):
    fill_template(tmp_path, template := run_plan("--template"))
    header, *rows = (tmp_path / "hosts.csv").read_text().splitlines()
    (tmp_path / "hosts.csv").write_text("\n".join([header, *sorted(rows, reverse=True)]))
    run_plan("plan --hosts hosts.csv")
    survey = (tmp_path / "plan/survey/nodes.csv").read_text()
    assert read_node_positions(survey) == read_node_positions(template)


def test_a_revisions_template_has_the_planned_node_positions(tmp_path):
    fill_template(tmp_path, run_plan("--template"))
    run_plan("plan --hosts hosts.csv")
    lines = (tmp_path / "hosts.csv").read_text().splitlines()
    lines = [line for line in lines if not line.startswith("node-0")]
    (tmp_path / "hosts.csv").write_text("\n".join([*lines, "node-9,node,spare.test,8610,spare,0"]))
    run_plan("plan --revise --hosts hosts.csv")
    survey = (tmp_path / "plan/survey/nodes.csv").read_text()
    assert read_node_positions(run_plan("plan --revise --template")) == read_node_positions(survey)


def test_a_dated_file_name_may_start_with_an_eight_digit_serial_number(tmp_path):
    site = replace(build_site(build_lattice(2, 1)), ids=("SN-24100000", "SN-24100001"))
    path = tmp_path / "SN-24100001_2026-03-01.csv"
    path.write_text("time_s,count\n0,31\n1,29\n")
    assert read_counts(path, site)[1].tolist() == [[-1, 31], [-1, 29]]


@pytest.mark.parametrize(
    "values", ["1,2,3,4", "11,12,13,14", "1,1,2,2"], ids=["equal", "disjoint", "shared"]
)
def test_an_unambiguous_second_id_column_is_ignored(tmp_path, values):
    path = tmp_path / "site.csv"
    rows = [f"{row},{value},{40 * row},0\n" for row, value in enumerate(values.split(","), 1)]
    path.write_text("id,device_id,x_m,y_m\n" + "".join(rows))
    assert read_site(path).ids == ("1", "2", "3", "4")


def test_a_third_id_column_is_checked_too(tmp_path):
    path = tmp_path / "site.csv"
    path.write_text("id,detector,name,x_m,y_m\n1,NaI,3,0,0\n2,NaI,1,40,0\n3,NaI,2,80,0\n")
    assert read_site(path, columns={"id": "id"}).ids == ("1", "2", "3")
    with pytest.raises(InputError, match="line 2: '3' is this detector in column 'name'"):
        read_site(path)


def test_process_names_in_the_survey_are_not_ids(tmp_path):
    ids = tuple(f"detector-{row + 1}" for row in range(len(SITE.ids)))
    write_site(tmp_path / "site.csv", replace(SITE, ids=ids))
    fill_template(tmp_path, run_plan("--template"))
    run_plan("plan --hosts hosts.csv")
    assert read_site(tmp_path / "plan/survey/detectors.csv").ids == ids


@pytest.mark.parametrize("mast", ["0", "yes", "lamp post"])
def test_a_mast_that_spans_the_site_needs_confirmation(tmp_path, mast):
    path, masts = tmp_path / "site.csv", ("M1",) * 2 + (mast,) * 62
    write_site(path, replace(SITE, masts=masts))
    with pytest.raises(InputError, match=r"line 4: 62 detectors .* --column mast="):
        read_site(path)
    assert read_site(path, columns={"mast": ""}).masts is None
    assert read_site(path, columns={"mast": "mast"}).masts == masts


@pytest.mark.parametrize(("group_size", "is_reported"), [(2, False), (16, True)])
def test_a_mast_that_spans_a_district_is_reported(tmp_path, group_size, is_reported):
    path, notes = tmp_path / "site.csv", []
    masts = tuple(f"M{row // group_size}" for row in range(len(SITE.ids)))
    write_site(path, replace(SITE, masts=masts))
    assert read_site(path, report_note=notes.append).masts == masts
    assert any("share the mast" in note for note in notes) == is_reported


def test_a_node_that_states_an_unplanned_position_is_reported(tmp_path):
    rows = fill_template(tmp_path, run_plan("--template"))
    path, position = tmp_path / "hosts.csv", ",0,,{x_m},{y_m}\n"
    moved = rows[2] | {"x_m": float(rows[2]["x_m"]) + 10}
    text = path.read_text().replace(position.format(**rows[2]), position.format(**moved))
    path.write_text(text.replace(position.format(**rows[3]), ",0,,NaN,\n"))
    arguments = ["plan", "site.csv", "plan", "--hosts", "hosts.csv"]
    result = CliRunner().invoke(build_application("plan"), arguments, catch_exceptions=False)
    assert result.stderr.splitlines()[-1].endswith("survey/nodes.csv (1): node-0")


def test_a_dated_file_name_belongs_to_the_longest_id(tmp_path):
    site = replace(build_site(build_lattice(2, 1)), ids=("SN", "SN-24100001"))
    path = tmp_path / "SN-24100001_2026-03-01.csv"
    path.write_text("time_s,count\n0,31\n1,29\n")
    assert read_counts(path, site)[1].tolist() == [[-1, 31], [-1, 29]]


def test_efficiencies_near_100_need_a_unit_or_confirmation(tmp_path):
    path, rows = tmp_path / "site.csv", "a,0,0,100\nb,40,0,100\nc,80,0,50\n"
    path.write_text("id,x_m,y_m,Efficiency (%)\n" + rows)
    assert read_site(path).efficiency.tolist() == [1, 1, 0.5]
    path.write_text("id,x_m,y_m,Efficiency\n" + rows)
    assert read_site(path, columns={"efficiency": "Efficiency"}).efficiency[0] == 100
    with pytest.raises(InputError, match="--column efficiency="):
        read_site(path)


@pytest.mark.parametrize(
    ("options", "old_text", "new_text", "is_deferred"),
    [
        ("--replace node-2", "", "", True),
        ("", "node-2,", "spare,", True),
        ("", "node-2.test,8610", "node-2.test,8611", True),
        ("--replace desk-0", "", "", False),
    ],
    ids=["keys", "name", "address", "desk"],
)
def test_a_revision_defers_the_wait_while_peers_cannot_reach_a_node(
    tmp_path, options, old_text, new_text, is_deferred
):
    fill_template(tmp_path, run_plan("--template"))
    run_plan("plan --hosts hosts.csv")
    path = tmp_path / "hosts.csv"
    path.write_text(path.read_text().replace(old_text, new_text, 1))
    output = run_plan(f"plan --revise --hosts hosts.csv {options}")
    assert ("--wait-s only after the last node of regions (1): 0" in output) == is_deferred


def test_a_revision_says_that_counts_do_not_recalibrate_a_running_region():
    run_plan("plan --local")
    np.save("counts.npy", np.random.default_rng(0).poisson(30, (600, len(SITE.ids))))
    assert "keep their backgrounds" in run_plan("plan --revise --counts counts.npy")
