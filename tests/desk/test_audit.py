"""`gammamesh audit` on an alarm of the real engine, on a border between regions."""

import json
import sqlite3
from contextlib import closing
from random import Random
from types import SimpleNamespace

import pytest
from msgspec import structs
from msgspec.structs import replace
from typer.testing import CliRunner

from gammamesh.cli.main import build_application
from gammamesh.model.config import Config
from gammamesh.model.config.planner import PlannerConfig
from gammamesh.model.errors import InputError
from gammamesh.model.reading import NO_READING
from gammamesh.planning.deployment.plan_files import write_calibration, write_deployment
from gammamesh.planning.deployment.planner import plan_deployment
from gammamesh.region.log.store import RegionWrite
from gammamesh.replay.network import OfflineNetwork, calibrate_regions
from gammamesh.simulator.ground_truth.layouts import generate_site
from gammamesh.simulator.ground_truth.scenario import Scenario, SourceTruth
from gammamesh.simulator.ground_truth.world import World
from gammamesh.storage.database import FILE_NAME, NodeDatabase
from tests.desk.scripted_desk import CREDENTIALS
from tests.storage.history import History

CALIBRATION_S, ONSET_S, END_S = 900, 1100, 1160


@pytest.fixture(scope="module")
def run():
    site = generate_site("grid", 64, 1)
    config = Config(planner=PlannerConfig(detectors_per_region=16))
    deployment = plan_deployment(
        site,
        config,
        detector_host_count=1,
        assign_endpoint=lambda name, _: (name, 0),
        nonce_source=Random(0).randbytes,
    )
    layouts = deployment.layouts
    x_m, y_m = layouts[0].bounds_m[2:]
    source = SourceTruth(x_m=x_m - 10, y_m=y_m - 30, strength_cps=10.0, start_s=ONSET_S)
    counts = World(site, Scenario(seed=1, sources=(source,))).draw_counts(0, END_S)
    states = calibrate_regions(layouts, config.detection, counts[:CALIBRATION_S])
    network = OfflineNetwork(layouts, config.detection, states)
    decisions = network.process_counts(CALIBRATION_S, counts[CALIBRATION_S:])
    alarm = next(decision for decision in decisions if decision.sources)
    specs = layouts[alarm.region].detectors
    halo_batch = next(b for b in alarm.batches if specs[b.slot].region != alarm.region)
    return SimpleNamespace(
        deployment=deployment,
        desk_plan=next(process for process in deployment.processes if process.desk),
        counts=counts,
        states=states,
        decisions=[item for item in decisions if item.region == alarm.region],
        alarm=alarm,
        cited_cell=(halo_batch.last_s, specs[halo_batch.slot].index),
    )


def write_nodes(directory, run, counts, rank=0, alarm=None, first_s=CALIBRATION_S):
    """Write the plan, and the data directory of one replica of each region."""
    write_deployment(directory / "plan", run.deployment)
    for layout in run.deployment.layouts:
        name = run.desk_plan.desk.node_names[layout.region][rank]
        identity = f"{run.desk_plan.deployment_id}/{name}"
        with closing(NodeDatabase.open(directory / name, identity, Config().storage)) as database:
            database.file.writer.execute("PRAGMA synchronous = OFF")
            history = History(database, region=layout.region, segment_entry_count=72)
            slots = layout.list_owned_slots(layout.region)
            for time_s in range(first_s, END_S):
                row = counts[time_s].tolist()
                readings = [(slot, time_s, row[layout.detectors[slot].index]) for slot in slots]
                history.append_entry(readings, time_s)
            if layout.region == run.alarm.region:
                decisions = [*run.decisions, alarm or run.alarm]
                database.commit([RegionWrite(layout.region, decisions=decisions)])


def invoke_audit(region, sequence, *options):
    arguments = ["audit", str(region), str(sequence), *map(str, options)]
    return CliRunner().invoke(build_application("audit"), arguments, catch_exceptions=False)


def audit_alarm(run, *options):
    result = invoke_audit(run.alarm.region, run.alarm.sequence, "--json", *options)
    report = json.loads(result.stdout)
    assert result.exit_code == bool(report["mismatches"])
    return report


def test_an_intact_alarm_is_confirmed_and_no_file_changes(tmp_path, run):
    write_nodes(tmp_path, run, run.counts)
    contents = {path: path.read_bytes() for path in tmp_path.glob("node-*/*")}
    report = audit_alarm(run, "--nodes", tmp_path)
    assert report["mismatches"] == []
    logged, recomputed = report["sources"][0].values()
    assert recomputed["x_m"] == pytest.approx(logged["x_m"], abs=5)
    assert recomputed["strength_cps"] == pytest.approx(logged["strength_cps"], rel=0.25)
    text = invoke_audit(run.alarm.region, run.alarm.sequence, "--nodes", tmp_path).stdout
    assert "recomputed" in text and text.endswith("No mismatch.\n")
    assert contents == {path: path.read_bytes() for path in tmp_path.glob("node-*/*")}


def test_a_source_soon_after_the_start_needs_the_calibration(tmp_path, run):
    write_nodes(tmp_path, run, run.counts, first_s=ONSET_S - 8)
    assert audit_alarm(run, "--nodes", tmp_path)["sources"][0]["recomputed"] is None
    write_calibration(tmp_path / "plan", run.alarm.region, run.states[run.alarm.region])
    report = audit_alarm(run, "--nodes", tmp_path)
    assert report["sources"][0]["recomputed"] and not report["mismatches"]


@pytest.mark.parametrize(("is_missing", "message"), [(False, "have changed"), (True, "missing")])
def test_one_changed_or_missing_reading_of_a_neighbor_is_a_mismatch(
    tmp_path, run, is_missing, message
):
    counts = run.counts.copy()
    counts[run.cited_cell] = NO_READING if is_missing else counts[run.cited_cell] + 1
    write_nodes(tmp_path, run, counts)
    (mismatch,) = audit_alarm(run, "--nodes", tmp_path)["mismatches"]
    assert message in mismatch


def test_a_changed_or_damaged_copy_is_a_mismatch_even_if_the_others_are_intact(tmp_path, run):
    counts = run.counts.copy()
    counts[run.cited_cell] += 1
    for rank, rank_counts in enumerate((run.counts, run.counts, counts)):
        write_nodes(tmp_path, run, rank_counts, rank)
    name = run.desk_plan.desk.node_names[run.alarm.region][0]
    with closing(sqlite3.connect(tmp_path / name / FILE_NAME, isolation_level=None)) as connection:
        connection.execute("UPDATE segments SET data = x'00'")
    disagreement, damage = audit_alarm(run, "--nodes", tmp_path)["mismatches"]
    assert "disagree on 1 readings" in disagreement and "fails its checksum" in damage


def test_an_estimate_that_the_readings_do_not_support_is_a_mismatch(tmp_path, run):
    source = run.alarm.sources[0]
    wrong = replace(
        source, x_m=source.x_m - 35, radius_m=10.0, strength_low_cps=90.0, statistic=1000.0
    )
    write_nodes(tmp_path, run, run.counts, alarm=replace(run.alarm, sources=(wrong,)))
    mismatches = audit_alarm(run, "--nodes", tmp_path)["mismatches"]
    assert [text.split()[3] for text in mismatches] == ["location", "strength", "statistic"]


def test_a_statistic_below_the_recomputed_one_is_no_mismatch(tmp_path, run):
    cautious = replace(run.alarm.sources[0], statistic=run.alarm.sources[0].statistic / 20)
    write_nodes(tmp_path, run, run.counts, alarm=replace(run.alarm, sources=(cautious,)))
    report = audit_alarm(run, "--nodes", tmp_path)
    (source,) = report["sources"]
    assert source["recomputed"]["statistic"] > 3 * source["logged"]["statistic"]
    assert report["mismatches"] == []


def test_bad_arguments_name_their_cause(tmp_path, run):
    write_nodes(tmp_path, run, run.counts, first_s=END_S - 1)
    for region, sequence, message in [
        (99, 1, "no region 99"),
        (run.alarm.region, 999, "holds decision 999"),
        (run.alarm.region, 1, "not an alarm"),
    ]:
        with pytest.raises(InputError, match=message):
            invoke_audit(region, sequence, "--nodes", tmp_path)


def test_an_audit_through_the_desk_fetches_the_readings(create_desk, run):
    desk = create_desk(plan=run.desk_plan.desk).start()
    specs, counts = run.deployment.layouts[run.alarm.region].detectors, run.counts.copy()

    def request_readings(region, slots, first_s, last_s, now, callback, correction_s):
        seconds = range(first_s, last_s + 1)
        callback([(slot, s, int(counts[s, specs[slot].index])) for slot in slots for s in seconds])

    desk.link.request_readings = request_readings
    desk.publish(*run.decisions)
    options = "--url", desk.url, "--token", CREDENTIALS.viewer_token
    report = audit_alarm(run, *options)
    assert report["sources"][0]["recomputed"] and not report["mismatches"]
    counts[run.cited_cell] += 1
    assert audit_alarm(run, "--no-recompute", *options)["mismatches"]


@pytest.mark.parametrize("has_backup", [False, True])
def test_an_audit_without_a_current_copy_of_a_cited_neighbor_is_bad_input(
    tmp_path, monkeypatch, run, has_backup
):
    write_nodes(tmp_path, run, run.counts)
    own_directory = tmp_path / run.desk_plan.desk.node_names[run.alarm.region][0]
    options = ["--plan", tmp_path / "plan", "--nodes", own_directory]
    if has_backup:
        monkeypatch.setattr("tests.desk.test_audit.END_S", CALIBRATION_S + 100)
        write_nodes(tmp_path / "backup", run, run.counts)
        options += ["--nodes", tmp_path / "backup"]
    with pytest.raises(InputError, match="--nodes"):
        invoke_audit(run.alarm.region, run.alarm.sequence, *options)


def test_an_audit_refuses_a_plan_that_lacks_a_cited_slot(tmp_path, run):
    slot_count = len(run.deployment.layouts[run.alarm.region].detectors)
    batches = (*run.alarm.batches, structs.replace(run.alarm.batches[0], slot=slot_count))
    write_nodes(
        tmp_path,
        run,
        run.counts,
        alarm=structs.replace(run.alarm, batches=batches, citations=(), evidence_checksum=0),
    )
    with pytest.raises(InputError, match="--plan"):
        invoke_audit(run.alarm.region, run.alarm.sequence, "--nodes", tmp_path)


def test_an_audit_of_copies_that_are_still_repaired_is_bad_input(tmp_path, run):
    write_nodes(tmp_path, run, run.counts)
    for path in tmp_path.glob(f"node-*/{FILE_NAME}"):
        with closing(sqlite3.connect(path)) as connection, connection:
            connection.execute("DELETE FROM segments")
    with pytest.raises(InputError, match="gap in its archive"):
        invoke_audit(run.alarm.region, run.alarm.sequence, "--nodes", tmp_path)
