import multiprocessing
import os
import re
import shutil
import signal
import sqlite3
import subprocess
import sys
from contextlib import closing, suppress
from pathlib import Path
from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st

import gammamesh
from gammamesh.consensus.types import Entry, Snapshot, Write
from gammamesh.model.config.storage import StorageConfig
from gammamesh.model.errors import InputError
from gammamesh.model.reading import LogPosition
from gammamesh.region.log.archive import read_archived_readings
from gammamesh.region.log.store import Checkpoint, Keyframe, RegionWrite, decode_segment
from gammamesh.storage.backup import COPY_STATEMENT
from gammamesh.storage.database import FILE_FORMAT, FILE_NAME, NodeDatabase
from gammamesh.storage.errors import CorruptStorageError, DiskFullError, StorageError
from gammamesh.storage.node_directories import NodeDirectories
from gammamesh.storage.sqlite_file import compute_checksum
from tests.storage.history import History

CONFIG = StorageConfig()


def open_database(directory, identity="site/node-0"):
    return NodeDatabase.open(directory, identity, CONFIG)


def write_history(directory, second_count=40):
    with closing(open_database(directory)) as database:
        history = History(database)
        history.append_seconds(second_count)
        history.append_decision()
    return history


def execute_statement(directory, statement, *parameters):
    with closing(sqlite3.connect(directory / FILE_NAME, isolation_level=None)) as connection:
        connection.execute(statement, parameters)


def count_rows(database, table):
    return database.file.reader.execute(f"SELECT count(*) FROM {table}").fetchone()[0]


OPERATIONS = st.tuples(
    st.integers(0, 2),
    st.sampled_from(["append", "append", "truncate", "checkpoint", "snapshot"]),
    st.integers(1, 4),
)


def build_write(region, operation, amount, logs, bases, term):
    """Apply `operation` to the model (`logs`, `bases`), and return it as a write."""
    log, write = logs[region], RegionWrite(region)
    if operation == "checkpoint" and len(log) > bases[region]:
        index = bases[region] = min(bases[region] + amount, len(log))
        write.checkpoint = Checkpoint(LogPosition(term, index), b"", b"", None)
        write.keyframes.append(Keyframe(index, index, b"", None))
        return write
    snapshot = None
    if operation == "snapshot":
        log += [None] * amount
        bases[region] = len(log)
        snapshot = Snapshot(LogPosition(term, len(log)), b"")
        write.checkpoint = Checkpoint(snapshot.position, b"", b"", None)
    elif operation == "truncate":
        del log[max(bases[region], len(log) - amount - 1) :]
    entries = [
        Entry(len(log) + 1 + offset, term, bytes([term, offset])) for offset in range(amount)
    ]
    log += entries
    write.raft = Write(term, snapshot, entries)
    return write


@given(st.lists(st.lists(OPERATIONS, min_size=1, max_size=4), max_size=12))
def test_reopened_database_matches_a_model_of_the_logs(groups):
    database = NodeDatabase.open_in_memory(CONFIG)
    logs, bases, terms = [[], [], []], [0, 0, 0], [0, 0, 0]
    for term, group in enumerate(groups, start=1):
        writes = [build_write(*operation, logs, bases, term) for operation in group]
        database.commit(writes)
        for write in writes:
            terms[write.region] = term if write.raft else terms[write.region]
        if term % 2:
            database = NodeDatabase.open_in_memory(CONFIG, database.export_image())
        for region, log in enumerate(logs):
            store = database.get_store(region)
            state, _ = store.load()
            assert (state.term, state.entries) == (terms[region], log[bases[region] :])
            assert state.snapshot_position.log_index == bases[region]
            for segment in store.read_segments(0, 1000):
                archived = log[segment.first_index - 1 : segment.last_index]
                assert decode_segment(segment.data)[1] == [entry.data for entry in archived]


def test_a_stalled_region_keeps_its_log_and_does_not_hold_back_the_journal():
    database = NodeDatabase.open_in_memory(CONFIG)
    History(database, region=1).append_seconds(5)
    History(database, slot_count=1).append_seconds(1100)
    assert count_rows(database, "journal") < 32
    reopened = NodeDatabase.open_in_memory(CONFIG, database.export_image())
    assert len(reopened.get_store(1).load()[0].entries) == 5


def commit_forever(directory, pipe):
    history = History(open_database(directory))
    while True:
        history.append_seconds(1)
        pipe.send(history.log_index)


def test_confirmed_writes_survive_sigkill(tmp_path):
    context = multiprocessing.get_context("spawn")
    receiver, sender = context.Pipe(duplex=False)
    process = context.Process(target=commit_forever, args=(tmp_path, sender))
    process.start()
    sender.close()
    while (confirmed_index := receiver.recv()) < 50:
        pass
    os.kill(process.pid, signal.SIGKILL)
    process.join()
    with closing(open_database(tmp_path)) as database:
        assert database.file.writer.execute("PRAGMA synchronous").fetchone() == (2,)
        state, _ = database.get_store(0).load()
        assert state.snapshot_position.log_index + len(state.entries) >= confirmed_index
        assert len(read_archived_readings(database.get_store(0), 1, 48)) == 3 * 48


def test_a_second_process_is_refused_but_may_read(tmp_path):
    history = write_history(tmp_path)
    with closing(open_database(tmp_path)):
        with pytest.raises(InputError, match="another process"):
            open_database(tmp_path)
        with closing(NodeDatabase.open_read_only(tmp_path)) as reader:
            assert reader.get_store(0).read_decisions(0, 5) == history.decisions


def test_a_file_of_another_deployment_or_a_newer_format_is_refused_and_unchanged(tmp_path):
    write_history(tmp_path)
    with pytest.raises(InputError, match="belongs to 'site/node-0'"):
        open_database(tmp_path, "other/node-0")
    version = FILE_FORMAT.version + 1
    checksum = compute_checksum(version, "site/node-0")
    execute_statement(tmp_path, "UPDATE format SET version = ?, checksum = ?", version, checksum)
    content = (tmp_path / FILE_NAME).read_bytes()
    with pytest.raises(InputError, match=f"format version {version}"):
        open_database(tmp_path)
    assert (tmp_path / FILE_NAME).read_bytes() == content


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE journal SET data = x'90' WHERE id = 35",
        "DELETE FROM journal WHERE id = 35",
        "DELETE FROM regions",
        "UPDATE regions SET data = 'text'",
        "UPDATE format SET version = 9",
        "DROP TABLE journal",
        "DROP TABLE format",
        "ALTER TABLE regions RENAME COLUMN checksum TO checksun",
    ],
)
def test_a_corrupt_log_is_set_aside_and_the_node_starts_empty(tmp_path, statement):
    for number in (1, 2):
        write_history(tmp_path)
        execute_statement(tmp_path, statement)
        content = (tmp_path / FILE_NAME).read_bytes()
        with closing(open_database(tmp_path)) as database:
            assert database.list_regions() == []
        assert (tmp_path / f"{FILE_NAME}.corrupt-{number}").read_bytes() == content


def check_damaged_file(directory, history):
    with closing(open_database(directory)) as database:
        store = database.get_store(0)
        assert set(read_archived_readings(store, 0, 100)) <= set(history.readings)
        assert store.read_decisions(0, 5) in ([], history.decisions)
        assert len(store.load()[0].entries) <= 8
        store.get_gaps()
        store.list_pins(0, 100)
        store.find_segment((1, 100), cited_only=True)
        database.commit([RegionWrite(0, Write(5, None, []), pins=[(1, 2)])])


def test_random_damage_gives_no_wrong_data_and_only_typed_errors(tmp_path):
    history = write_history(tmp_path / "intact")
    content = (tmp_path / "intact" / FILE_NAME).read_bytes()
    generator = Random(0)
    offsets = [offset for offset, value in enumerate(content) if value]
    for trial in range(120):
        damaged, offset = bytearray(content), generator.choice(offsets)
        size = generator.choice([1, 1, 1, 8, 512])
        damaged[offset : offset + size] = generator.randbytes(size)
        directory = tmp_path / str(trial)
        directory.mkdir()
        (directory / FILE_NAME).write_bytes(damaged[: offset if trial % 10 == 0 else None])
        try:
            check_damaged_file(directory, history)
        except CorruptStorageError:
            with closing(open_database(directory)) as database:
                assert database.list_regions() == []


def test_a_full_disk_raises_a_typed_error_and_keeps_confirmed_data(tmp_path):
    with closing(open_database(tmp_path)) as database:
        history = History(database, slot_count=40)
        history.append_seconds(20)
        database.file.writer.execute("PRAGMA max_page_count = 1")
        with pytest.raises(DiskFullError):
            history.append_seconds(200)
        with pytest.raises(DiskFullError):
            history.append_seconds(1)
    with closing(open_database(tmp_path)) as database:
        state, _ = database.get_store(0).load()
        assert state.snapshot_position.log_index + len(state.entries) == history.log_index - 2


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT 1 FROM a_table_of_a_later_sqlite",
        "DELETE FROM pins SYNTAX OF A LATER SQLITE",
        "INSERT INTO regions SELECT * FROM regions",
    ],
)
def test_a_rejected_statement_leaves_an_intact_file_in_place(tmp_path, statement):
    history = write_history(tmp_path)
    with (
        closing(open_database(tmp_path)) as database,
        pytest.raises(StorageError, match=re.escape(sqlite3.sqlite_version)) as error,
        database.file.convert_errors(),
    ):
        database.file.writer.execute(statement)
    assert not isinstance(error.value, CorruptStorageError)
    assert not list(tmp_path.glob("*corrupt*"))
    with closing(open_database(tmp_path)) as database:
        assert database.get_store(0).read_decisions(0, 5) == history.decisions


def test_no_statement_needs_a_newer_sqlite_than_3_30():
    newer_syntax = re.compile(r'".*(RETURNING|sqlite_schema|STRICT|DROP COLUMN|->>).*"(?<!""")')
    sources = [path.read_text() for path in Path(gammamesh.__file__).parent.rglob("*.py")]
    sql_sources = [source for source in sources if ".execute" in source]
    assert len(sql_sources) >= 4
    assert [match for source in sql_sources for match in newer_syntax.findall(source)] == []


def test_a_backup_is_whole_under_writes_and_restores_as_incomplete(tmp_path):
    restored_directory = tmp_path / "restored"
    restored_directory.mkdir()
    with closing(open_database(tmp_path)) as database:
        history = History(database)
        history.append_seconds(40)
        with closing(sqlite3.connect(tmp_path / FILE_NAME, isolation_level=None)) as connection:
            connection.set_progress_handler(lambda: history.append_seconds(1) and 0, 10)
            connection.execute(COPY_STATEMENT, (str(restored_directory / FILE_NAME),))
        assert history.log_index > 45
    for _ in range(2):
        with closing(open_database(restored_directory)) as database:
            store = database.get_store(0)
            state = store.load()[0]
            assert state.snapshot_position.log_index + len(state.entries) >= 40
            assert len(read_archived_readings(store, 1, 32)) == 3 * 32
            assert state.is_incomplete
    with closing(open_database(tmp_path)) as database:
        assert not database.get_store(0).load()[0].is_incomplete


def test_an_empty_disk_stays_incomplete_across_restarts_until_a_write_clears_that():
    database = NodeDatabase.open_in_memory(CONFIG)
    assert database.get_store(0).load()[0].is_incomplete
    for index, is_incomplete in enumerate([True, True, False, False], start=1):
        write = Write(1, None, [Entry(index, 1, b"")], 0, is_incomplete)
        database.commit([RegionWrite(0, write)])
        database = NodeDatabase.open_in_memory(CONFIG, database.export_image())
        state = database.get_store(0).load()[0]
        assert (len(state.entries), state.is_incomplete) == (index, is_incomplete)


def test_a_node_that_starts_during_a_read_of_its_file_is_reported(tmp_path):
    with closing(NodeDatabase.open(tmp_path, "site/node", StorageConfig())) as database:
        History(database).append_seconds(3)
    os.utime(tmp_path / FILE_NAME, (0, 0))
    with closing(NodeDirectories("site", [()], [tmp_path])) as nodes:
        assert nodes.open_stores(0) and not nodes.list_errors()
        with closing(NodeDatabase.open(tmp_path, "site/node", StorageConfig())) as database:
            History(database, region=1).append_seconds(3)
        assert "started during the read" in nodes.list_errors()[0]


def test_a_damaged_key_is_not_taken_for_the_last_decision(tmp_path):
    with closing(open_database(tmp_path)) as database:
        history = History(database)
        decisions = [history.append_decision() for _ in range(4)]
    execute_statement(tmp_path, "DELETE FROM decisions WHERE sequence = 4")
    execute_statement(tmp_path, "UPDATE decisions SET sequence = 55 WHERE sequence = 3")
    with closing(open_database(tmp_path)) as database:
        assert database.get_store(0).get_gaps().sequences == ()
        database.commit([RegionWrite(0, decisions=decisions[3:])])
        assert database.get_store(0).get_gaps().sequences == ((3, 3),)


def test_a_restored_backup_stays_incomplete_if_its_first_start_fails(tmp_path, monkeypatch):
    write_history(tmp_path / "original")
    execute_statement(tmp_path / "original", "VACUUM INTO ?", str(tmp_path / FILE_NAME))

    def fail_to_save(*_):
        raise DiskFullError("no space left")

    with monkeypatch.context() as patch:
        patch.setattr(NodeDatabase, "_save_log", fail_to_save)
        with pytest.raises(DiskFullError):
            open_database(tmp_path)
    with closing(open_database(tmp_path)) as database:
        assert database.get_store(0).load()[0].is_incomplete
        database.commit([RegionWrite(0, Write(2, None, []))])
    with closing(open_database(tmp_path)) as database:
        assert not database.get_store(0).load()[0].is_incomplete


def test_a_read_only_error_keeps_the_lock_that_protects_the_wal(tmp_path):
    read_script = (
        "import sqlite3, sys; connection = sqlite3.connect(sys.argv[1]); "
        "connection.execute('SELECT * FROM format').fetchall(); connection.close()"
    )
    with closing(open_database(tmp_path)) as database:
        History(database).append_seconds(5)
        database.file.writer.execute("PRAGMA query_only = ON")
        with pytest.raises(StorageError, match="readonly"):
            database.commit([RegionWrite(0, Write(2, None, []))])
        subprocess.run([sys.executable, "-c", read_script, tmp_path / FILE_NAME], check=True)
        assert (tmp_path / f"{FILE_NAME}-wal").exists()
    assert not list(tmp_path.glob("*corrupt*"))


@pytest.mark.parametrize(
    ("free_bytes", "expected_error"), [(2**30, CorruptStorageError), (4096, DiskFullError)]
)
def test_damage_that_is_reported_as_a_full_disk_is_set_aside_if_space_is_free(
    tmp_path, monkeypatch, free_bytes, expected_error
):
    usage = shutil.disk_usage(tmp_path)._replace(free=free_bytes)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    with closing(open_database(tmp_path)) as database:
        history = History(database, slot_count=40)
        database.file.writer.executescript(
            "CREATE TABLE orphan (value); PRAGMA writable_schema = ON; "
            "DELETE FROM sqlite_master WHERE name = 'orphan'; PRAGMA max_page_count = 1"
        )
        with pytest.raises(expected_error, match="full"):
            history.append_seconds(200)
    is_set_aside = (tmp_path / f"{FILE_NAME}.corrupt-1").exists()
    assert is_set_aside == (expected_error is CorruptStorageError)


def test_a_file_with_a_damaged_write_version_is_set_aside(tmp_path):
    write_history(tmp_path)
    with (tmp_path / FILE_NAME).open("r+b") as file:
        file.seek(18)
        file.write(b"\x55")
    for _ in range(2):
        with suppress(StorageError), closing(open_database(tmp_path)) as database:
            database.commit([RegionWrite(0, Write(2, None, []))])
    assert (tmp_path / f"{FILE_NAME}.corrupt-1").exists()
    with closing(open_database(tmp_path)) as database:
        assert database.get_store(0).load()[0].term == 2


@pytest.mark.parametrize(
    ("statement", "has_log"),
    [
        ("DROP TABLE halo", True),
        ("UPDATE halo SET data = x'00'", True),
        ("ALTER TABLE halo RENAME COLUMN checksum TO damaged", False),
    ],
)
def test_an_absent_or_damaged_halo_table_does_not_stop_a_node(tmp_path, statement, has_log):
    write_history(tmp_path)
    with closing(open_database(tmp_path)) as database:
        database.commit([RegionWrite(0, halo_block=b"old")])
    execute_statement(tmp_path, statement)
    with closing(open_database(tmp_path)) as database:
        assert database.get_store(0).read_halo_blocks() == []
    with closing(open_database(tmp_path)) as database:
        database.commit([RegionWrite(0, halo_block=b"new"), RegionWrite(1, halo_block=b"other")])
        assert database.get_store(0).read_halo_blocks() == [b"new"]
        assert bool(database.get_store(0).read_decisions(0, 1)) == has_log
