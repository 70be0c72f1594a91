"""Files that another site has left in the data directory, or that are damaged."""

import asyncio
import contextlib

import pytest

from gammamesh.desk.store import position_file
from gammamesh.desk.store.database import FILE_NAME, DeskStore, open_store
from gammamesh.model.errors import InputError
from tests.desk.test_salvage import RECORDS, open_filled_store


@pytest.fixture
def position_path(tmp_path):
    """The position file of the site "test", which has published the sequences 7 and 9."""
    with contextlib.closing(open_store(tmp_path, "test", 2)) as store:
        asyncio.run(store.published.raise_positions([(0, 7, 0), (1, 9, 0)], should_sync=False))
    return tmp_path / position_file.FILE_NAME


def read_published_sequences(path, identity="test", region_count=2):
    path.with_name(FILE_NAME).unlink()
    with contextlib.closing(open_store(path.parent, identity, region_count)) as store:
        return store.published.initial.sequences.tolist()


def test_positions_of_another_site_are_ignored(position_path):
    assert read_published_sequences(position_path, region_count=3) == [7, 9, 0]
    assert read_published_sequences(position_path, "other") == [0, 0]


def test_positions_of_another_region_are_ignored(position_path):
    data = position_path.read_bytes()
    position_path.write_bytes(data[len(data) // 2 :] + data[: len(data) // 2])
    assert read_published_sequences(position_path) == [0, 0]


def test_a_damaged_position_is_ignored_and_the_others_are_kept(position_path):
    data = position_path.read_bytes()
    for offset in range(len(data) // 2):
        position_path.write_bytes(data[:offset] + bytes([data[offset] ^ 16]) + data[offset + 1 :])
        assert read_published_sequences(position_path) == [0, 9]


@pytest.mark.parametrize(("identity", "expected"), [("test", RECORDS), ("other", [])])
def test_only_a_corrupt_file_of_the_same_site_is_salvaged(tmp_path, identity, expected):
    open_filled_store(tmp_path).close()
    (tmp_path / FILE_NAME).rename(tmp_path / f"{FILE_NAME}.corrupt-1")
    with contextlib.closing(open_store(tmp_path, identity, 1)) as store:
        assert store.initial.records == expected


def test_reserved_records_of_another_site_are_refused_and_kept(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(DeskStore, "_try_commit", lambda *_: "database or disk is full")
        open_filled_store(tmp_path).close()
    (tmp_path / FILE_NAME).unlink()
    with pytest.raises(InputError, match="belongs to 'test'"):
        open_store(tmp_path, "other", 1)
    (tmp_path / FILE_NAME).unlink()
    with contextlib.closing(open_store(tmp_path, "test", 1)) as store:
        assert store.initial.records == RECORDS
