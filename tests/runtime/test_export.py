"""`gammamesh export` on node databases that hold known readings."""

import dataclasses
import json
import math
import shlex
import shutil
import sqlite3
from contextlib import ExitStack, closing
from dataclasses import replace

import numpy as np
import pytest
from typer.testing import CliRunner

from gammamesh.cli.main import build_application
from gammamesh.consensus.limits import LOG_GAP_TERM_JUMP
from gammamesh.consensus.types import Entry, Write
from gammamesh.importers.site_file import read_site, write_site
from gammamesh.model.decision import Verdict
from gammamesh.model.errors import InputError
from gammamesh.planning.deployment.master import read_master
from gammamesh.region.log.store import RegionWrite
from gammamesh.replay.network import OfflineNetwork, calibrate_regions
from gammamesh.simulator.ground_truth.scenario import Scenario, SourceTruth
from gammamesh.simulator.ground_truth.world import World
from gammamesh.storage.archive_writer import ArchiveWriter
from gammamesh.storage.database import FILE_NAME, NodeDatabase
from tests.planning.sites import build_lattice, build_site, edit_site
from tests.storage.history import History, create_decision

FIRST_S = 1_800_000_000
SITE = build_site(build_lattice(12, 4))


def run_gammamesh(command):
    arguments = shlex.split(command)
    return CliRunner().invoke(build_application(arguments[0]), arguments, catch_exceptions=False)


class Nodes:
    """Writes to the databases of the local plan's three nodes, as their replicas would."""

    def __init__(self, directory, resources):
        self._directory = directory
        network = self.read_network()
        self.databases = {
            name: resources.enter_context(
                closing(
                    NodeDatabase.open(
                        directory / name,
                        f"{network.derive_deployment_id()}/{name}",
                        network.config.storage,
                    )
                )
            )
            for name in ("node-0", "node-1", "node-2")
        }
        self.histories = {}

    def read_network(self):
        return read_master(self._directory / "plan").network

    def append_counts(self, first_s, counts, site=SITE):
        columns = {detector_id: column for column, detector_id in enumerate(site.ids)}
        for layout in self.read_network().layouts:
            history = History(
                *self.databases.values(), region=layout.region, segment_entry_count=64
            )
            history = self.histories.setdefault(layout.region, history)
            slots = {
                slot: columns[spec.id]
                for slot, spec in enumerate(layout.detectors)
                if spec.region == layout.region and not spec.retired
            }
            for time_s, row in enumerate(counts.tolist(), first_s):
                readings = [(slot, time_s, row[column]) for slot, column in slots.items()]
                history.append_entry(readings, time_s)


@pytest.fixture
def nodes(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("gammamesh.runtime.archive_reader.MAX_BLOCK_S", 50)
    monkeypatch.setattr("gammamesh.storage.sqlite_file.PRAGMAS", "PRAGMA synchronous = OFF;")
    write_site(tmp_path / "site.csv", SITE)
    (tmp_path / "config.toml").write_text("planner.detectors_per_region = 16")
    run_gammamesh("plan site.csv plan --local --config config.toml")
    with ExitStack() as resources:
        yield Nodes(tmp_path, resources)


def draw_counts(second_count, site=SITE):
    return np.random.default_rng(second_count).integers(-1, 60, (second_count, len(site.ids)))


def read_export(directory):
    """Return the site, the times and the counts."""
    site = read_site(directory / "site.csv")
    path = directory / "counts.csv"
    assert path.read_text().partition("\n")[0] == ",".join(["time_s", *site.ids])
    table = np.genfromtxt(path, int, delimiter=",", skip_header=1, filling_values=-1)
    return site, table[:, 0], table[:, 1:]


@pytest.mark.parametrize(
    ("options", "rows"),
    [
        ("", range(200)),
        (f"--from {FIRST_S + 70} --to {FIRST_S + 196}", range(70, 196)),
        ("--from 2027-01-15T09:01:00+01:00 --to 2027-01-15T08:02", range(60, 120)),
    ],
)
def test_period_is_exported_exactly(nodes, tmp_path, options, rows):
    counts = draw_counts(200)
    counts[:, 5] = -1
    nodes.append_counts(FIRST_S, counts)
    output = run_gammamesh(f"export night --nodes . {options}").stdout
    site, times_s, exported = read_export(tmp_path / "night")
    assert (site.ids, site.x_m.tolist()) == (SITE.ids, SITE.x_m.tolist())
    assert times_s.tolist() == [FIRST_S + row for row in rows]
    assert np.array_equal(exported, counts[rows])
    assert f"Wrote {(counts[rows] >= 0).sum():,} readings of 48 detectors" in output


def test_region_includes_its_halo(nodes, tmp_path):
    counts = draw_counts(70)
    nodes.append_counts(FIRST_S, counts)
    run_gammamesh("export night --plan plan --nodes node-1 --region 0")
    site, _, exported = read_export(tmp_path / "night")
    columns = sorted(spec.index for spec in nodes.read_network().layouts[0].detectors)
    assert 16 < len(columns) < 48
    assert site.ids == tuple(SITE.ids[column] for column in columns)
    assert np.array_equal(exported, counts[:, columns])


def test_damaged_copies_complete_each_other(nodes, tmp_path):
    counts = draw_counts(200)
    nodes.append_counts(FIRST_S, counts)
    for name, last_index in (("node-0", 64), ("node-1", 128), ("node-2", 192)):
        with closing(sqlite3.connect(tmp_path / name / FILE_NAME)) as connection, connection:
            connection.execute(
                "UPDATE segments SET checksum = 0 WHERE last_index = ?", [last_index]
            )
    assert "fails its checksum" in run_gammamesh("export all --nodes .").stderr
    assert np.array_equal(read_export(tmp_path / "all")[2], counts)
    errors = run_gammamesh("export one --plan plan --nodes node-1").stderr
    assert "gap in every archive found; add another of their nodes (3): 0 1 2" in errors
    assert np.array_equal(read_export(tmp_path / "one")[2], np.delete(counts, range(64, 128), 0))


def test_history_spans_a_split_and_a_move(nodes, tmp_path, monkeypatch):
    before = draw_counts(70)
    nodes.append_counts(FIRST_S, before)
    site = edit_site(SITE, d0=(5, 5), gate=(20, 20))
    write_site(tmp_path / "site.csv", site)
    monkeypatch.setattr(
        "gammamesh.runtime.split_state_transfer.transfer_state", lambda state, *_: state
    )
    run_gammamesh("plan site.csv plan --revise --split 1 --nodes .")
    after = draw_counts(30, site)
    nodes.append_counts(FIRST_S + 70, after, site)

    run_gammamesh(f"export before --nodes . --to {FIRST_S + 70}")
    exported_site, _, exported = read_export(tmp_path / "before")
    assert (exported_site.ids, exported_site.x_m[0]) == (SITE.ids, 0)
    assert np.array_equal(exported, before)
    run_gammamesh("export both --nodes .")
    exported_site, _, exported = read_export(tmp_path / "both")
    assert exported_site.ids == ("d0@0", *SITE.ids[1:], "d0", "gate")
    assert np.array_equal(exported[:70, :48], before)
    assert np.array_equal(exported[70:, [48, *range(1, 48), 49]], after)


@pytest.mark.parametrize("options", ["", "--region 1"])
def test_replay_of_an_export_gives_the_logged_incident(nodes, tmp_path, options):
    source = SourceTruth(x_m=200, y_m=50, strength_cps=8.0, start_s=1000)
    counts = World(SITE, Scenario(seed=1, sources=(source,))).draw_counts(0, 1100)
    network = nodes.read_network()
    detection = network.config.detection
    states = calibrate_regions(network.layouts, detection, counts[:600], FIRST_S)
    engine = OfflineNetwork(network.layouts, detection, states)
    nodes.append_counts(FIRST_S + 600, counts[600:])
    for decision in engine.process_counts(FIRST_S + 600, counts[600:]):
        nodes.databases["node-0"].commit([RegionWrite(decision.region, decisions=[decision])])

    output = run_gammamesh(f"export night --nodes . {options}").stdout
    replayed = run_gammamesh(output.partition("Replay: gammamesh ")[2]).stdout

    def list_final_sources(lines):
        sources = [item for line in lines.splitlines() for item in json.loads(line)["sources"]]
        return list({item["incident"]: item for item in sources}.values())

    (logged,) = list_final_sources((tmp_path / "night/decisions.jsonl").read_text())
    (found,) = list_final_sources(replayed)
    assert f"Logged incidents: {logged['incident']}\n" in output
    distance_m = math.dist((found["x_m"], found["y_m"]), (logged["x_m"], logged["y_m"]))
    assert distance_m <= logged["radius_m"]
    assert logged["strength_low_cps"] <= found["strength_cps"] <= logged["strength_high_cps"]


def test_each_period_between_long_gaps_has_a_replay(nodes, tmp_path):
    counts = np.random.default_rng(1).poisson(30, (100, len(SITE.ids)))
    for day in (0, 1, 5):
        nodes.append_counts(FIRST_S + day * 86_400, counts)
    output = run_gammamesh("export night --nodes .").stdout
    assert len(read_export(tmp_path / "night")[1]) == 300
    commands = [
        line.partition("gammamesh ")[2] for line in output.splitlines() if "Replay:" in line
    ]
    paths = [tmp_path / shlex.split(command)[2] for command in commands]
    assert [len(path.read_text().splitlines()) - 1 for path in paths] == [200, 100]
    assert run_gammamesh(commands[1]).stdout


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        ("night --nodes . --from yesterday", "--from 'yesterday' is neither"),
        ("night --nodes . --from 9 --to 9", "--to 9 is not after"),
        ("night --nodes . --from 20270110", "--from 20270110 may be a date or seconds"),
        ("night --nodes . --to 20270110120000", "may be a date or seconds"),
        ("night --nodes . --to 020270110", "no reading of that period"),
        ("night --nodes . --to 9", "no reading of that period"),
        ("night --nodes . --region 3", "regions are 0 to 2"),
        ("night --nodes plan --plan plan", "no node.sqlite there holds any region"),
        ("night --nodes node-0", "holds no desk's .plan file"),
        ("night --nodes . --plan other", "belongs to another deployment"),
        ("plan --nodes .", "is not empty"),
        ("site.csv --nodes .", "site.csv: File exists"),
    ],
)
def test_bad_input_is_refused(nodes, tmp_path, options, expected_message):
    nodes.append_counts(FIRST_S, draw_counts(2))
    run_gammamesh("plan site.csv other --local")
    with pytest.raises(InputError, match=expected_message):
        run_gammamesh(f"export {options}")
    assert not list(tmp_path.glob("night/*"))


def test_backup_of_a_node_is_exported(nodes, tmp_path):
    counts = draw_counts(70)
    nodes.append_counts(FIRST_S, counts)
    (tmp_path / "backup").mkdir()
    with closing(sqlite3.connect(tmp_path / "node-0" / FILE_NAME)) as connection:
        connection.execute("VACUUM INTO ?", [str(tmp_path / "backup" / FILE_NAME)])
    run_gammamesh("export night --plan plan --nodes backup")
    assert np.array_equal(read_export(tmp_path / "night")[2], counts)


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


@pytest.mark.parametrize("suffixes", [[""], ["", "-wal"], ["", "-wal", "-shm"]])
def test_a_read_only_copy_is_exported_whole_and_no_file_is_created(nodes, tmp_path, suffixes):
    """The copies are those of a stopped node, and of a killed one without and with its index."""
    database, counts = nodes.databases["node-0"], draw_counts(70)
    database.file.writer.execute("PRAGMA journal_mode = WAL")
    nodes.append_counts(FIRST_S, counts)
    if "-wal" not in suffixes:
        database.close()
    copy_directory = tmp_path / "copy"
    copy_directory.mkdir()
    for suffix in suffixes:
        shutil.copy(tmp_path / "node-0" / f"{FILE_NAME}{suffix}", copy_directory)
    for path in (*copy_directory.iterdir(), copy_directory):
        path.chmod(0o555)
    expected_files = read_files(copy_directory)
    assert not run_gammamesh("export night --plan plan --nodes copy").stderr
    assert np.array_equal(read_export(tmp_path / "night")[2], counts)
    assert read_files(copy_directory) == expected_files
    copy_directory.chmod(0o755)


def test_export_keeps_the_coordinate_system(nodes, tmp_path):
    crs = "EPSG:32631"
    site = dataclasses.replace(SITE, x_m=SITE.x_m + 580_000, y_m=SITE.y_m + 5_750_000)
    write_site(tmp_path / "site.csv", site)
    run_gammamesh(f"plan site.csv located/plan --local --crs {crs}")
    with ExitStack() as resources:
        Nodes(tmp_path / "located", resources).append_counts(FIRST_S, draw_counts(5))
    run_gammamesh("export night --nodes located")
    exported_site = read_export(tmp_path / "night")[0]
    assert (exported_site.crs, exported_site.x_m.tolist()) == (crs, site.x_m.tolist())


def test_a_longer_log_that_a_resume_lost_is_left_out(nodes, tmp_path):
    counts = draw_counts(30)
    nodes.append_counts(FIRST_S, counts[:10])
    for history in nodes.histories.values():
        entry = Entry(history.log_index + 1, LOG_GAP_TERM_JUMP, b"")
        write = RegionWrite(history.region, Write(entry.term, None, [entry]))
        history.databases = [nodes.databases["node-0"]]
        nodes.databases["node-1"].commit([write])
    nodes.append_counts(FIRST_S + 10, counts[10:])
    errors = run_gammamesh("export all --nodes .").stderr
    assert "node-0: left out for region 2, which was resumed without it" in errors
    assert np.array_equal(read_export(tmp_path / "all")[2], counts[:10])
    run_gammamesh("export lost --plan plan --nodes node-0")
    assert np.array_equal(read_export(tmp_path / "lost")[2], counts)


def test_an_export_names_counts_that_every_copy_has_expired(nodes):
    nodes.append_counts(FIRST_S, draw_counts(400))
    for index, database in enumerate(nodes.databases.values()):
        assert "expire" not in run_gammamesh(f"export {index} --nodes . --from {FIRST_S}").output
        for region in nodes.histories:
            ArchiveWriter(database.file.writer, region).expire_segments(130, math.inf)
    assert "expired counts" in run_gammamesh(f"export all --nodes . --from {FIRST_S}").output
    assert "expire" not in run_gammamesh(f"export late --nodes . --from {FIRST_S + 350}").output


def test_an_older_copy_supplies_what_the_newest_has_expired(nodes, tmp_path):
    counts = draw_counts(200)
    nodes.append_counts(FIRST_S, counts[:150])
    for history in nodes.histories.values():
        history.databases = [nodes.databases["node-0"]]
    nodes.append_counts(FIRST_S + 150, counts[150:])
    for region in nodes.histories:
        ArchiveWriter(nodes.databases["node-0"].file.writer, region).expire_segments(130, math.inf)
    run_gammamesh("export all --nodes .")
    assert np.array_equal(read_export(tmp_path / "all")[2], counts)


def test_an_export_refuses_a_plan_that_lacks_an_archived_slot(nodes, tmp_path):
    shutil.copytree(tmp_path / "plan", tmp_path / "earlier-plan")
    site = edit_site(SITE, d0=(5, 5), gate=(20, 20))
    write_site(tmp_path / "site.csv", site)
    run_gammamesh("plan site.csv plan --revise")
    nodes.append_counts(FIRST_S, draw_counts(30, site), site)
    with pytest.raises(InputError, match="--plan"):
        run_gammamesh("export output --nodes . --plan earlier-plan")


def test_the_export_of_a_confirmed_mast_can_be_replayed(nodes, tmp_path):
    write_site(tmp_path / "site.csv", replace(SITE, masts=("feeder-1",) * 30 + ("",) * 18))
    run_gammamesh("plan site.csv plan --revise --column mast=mast")
    nodes.append_counts(FIRST_S, np.random.default_rng(0).poisson(30, (100, 48)))
    output = run_gammamesh("export output --nodes .").stdout
    assert run_gammamesh(output.partition("Replay: gammamesh ")[2]).exit_code == 0


def test_an_export_refuses_a_plan_that_lacks_an_archived_region(nodes, tmp_path):
    shutil.copytree(tmp_path / "plan", tmp_path / "earlier-plan")
    site = build_site(np.vstack([build_lattice(12, 4), np.add(build_lattice(4, 4), (3000, 0))]))
    write_site(tmp_path / "site.csv", site)
    run_gammamesh("plan site.csv plan --revise")
    nodes.append_counts(FIRST_S, draw_counts(30, site), site)
    with pytest.raises(InputError, match="--plan"):
        run_gammamesh("export output --nodes . --plan earlier-plan")


def test_an_export_refuses_a_plan_that_predates_a_split(nodes):
    nodes.append_counts(FIRST_S, draw_counts(30))
    decision = create_decision(1, Verdict.CLEAR, 0, split_count=1)
    for database in nodes.databases.values():
        database.commit([RegionWrite(0, decisions=[decision])])
    with pytest.raises(InputError, match="--plan predates a split of region 0"):
        run_gammamesh("export output --nodes .")
