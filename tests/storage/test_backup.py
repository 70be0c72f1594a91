import shutil
from contextlib import closing

import pytest

from gammamesh.cli import backup, restore
from gammamesh.model.config.storage import StorageConfig
from gammamesh.model.errors import InputError
from gammamesh.storage.backup import read_backup_time
from gammamesh.storage.database import NodeDatabase
from tests.storage.test_database import History, open_database, write_history


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("node.sqlite*")}


@pytest.fixture
def paths(tmp_path):
    """(a backup, its node's data directory)."""
    write_history(tmp_path / "data")
    backup.run_command(tmp_path / "backup", tmp_path / "data")
    return tmp_path / "backup", tmp_path / "data"


@pytest.mark.parametrize("is_disk_lost", [False, True])
def test_running_node_is_restored_as_an_incomplete_log(tmp_path, is_disk_lost):
    data_directory, metrics_path = tmp_path / "data", tmp_path / "node.prom"
    with closing(open_database(data_directory)) as database:
        history = History(database)
        history.append_seconds(5)
        expected = database.get_store(0).load()[0]
        backup.run_command(tmp_path / "backup", data_directory, metrics_path)
        history.append_seconds(5)
        with pytest.raises(InputError, match="stop it before a restore"):
            restore.run_command(tmp_path / "backup", data_directory)
    (line,) = [line for line in metrics_path.read_text().splitlines() if "_seconds{" in line]
    assert float(line.split()[-1]) == pytest.approx(read_backup_time(data_directory), abs=1)
    if is_disk_lost:
        shutil.rmtree(data_directory)
    restore.run_command(tmp_path / "backup", data_directory)
    with closing(open_database(data_directory)) as database:
        stored = database.get_store(0).load()[0]
    assert (stored.entries, stored.is_incomplete) == (expected.entries, True)
    assert not expected.is_incomplete
    assert (data_directory / "node.sqlite.replaced-1").exists() != is_disk_lost


@pytest.mark.parametrize(
    ("damage", "expected_message"),
    [
        (lambda path: (path / "backup.json").unlink(), "expected a result of"),
        (lambda path: (path / "backup.json").write_text("{"), "expected a result of"),
        (lambda path: (path / "node.sqlite").unlink(), "expected the files of one process"),
        (lambda path: (path / "node.sqlite").write_bytes(b"cut"), "differs from its checksum"),
    ],
)
def test_damaged_backup_is_refused_and_changes_nothing(paths, damage, expected_message):
    before = read_files(paths[1])
    damage(paths[0])
    with pytest.raises(InputError, match=expected_message):
        restore.run_command(*paths)
    assert read_files(paths[1]) == before


def test_backup_of_another_process_is_refused(paths, tmp_path):
    NodeDatabase.open(tmp_path / "other", "site/node-9", StorageConfig()).close()
    with pytest.raises(InputError, match="belongs to 'site/node-9'"):
        restore.run_command(paths[0], tmp_path / "other")


def test_corrupt_database_is_replaced_but_never_backed_up(paths, tmp_path):
    (paths[1] / "node.sqlite").write_bytes(b"damaged" * 1000)
    with pytest.raises(InputError, match="not a database"):
        backup.run_command(tmp_path / "second", paths[1])
    assert sorted(path.name for path in tmp_path.iterdir()) == ["backup", "data"]
    restore.run_command(*paths)
    with closing(open_database(paths[1])) as database:
        assert database.list_regions() == [0]


def test_existing_backup_is_never_overwritten(paths):
    with pytest.raises(InputError, match="exists already"):
        backup.run_command(*paths)
