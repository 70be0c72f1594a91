"""A damaged page of the desk's file loses only the operator records on that page."""

import asyncio
import random
import shutil

import pytest

from gammamesh.desk.store.database import FILE_NAME, _salvage_records, open_store
from gammamesh.desk.types.records import Record
from gammamesh.storage.salvage import PAGE_SIZE

RECORDS = [
    Record(
        id=f"record-{index:04}",
        kind="note",
        subject="0-1",
        operator="Operator 1",
        created_at=float(index),
        desk=0,
        text=f"<{index:04}>" * random.Random(index).choice([1, 5, 150, 300]),
    )
    for index in range(200)
]


def open_filled_store(directory):
    store = open_store(directory, "test", 1)
    asyncio.run(store.append_records(RECORDS))
    return store


def list_intact_records(page):
    return [
        record
        for record in RECORDS
        if record.id.encode() not in page and record.text[:6].encode() not in page
    ]


def test_any_bad_page_leaves_the_records_of_all_others(tmp_path):
    open_filled_store(tmp_path).close()
    data = (tmp_path / FILE_NAME).read_bytes()
    for offset in range(0, len(data), PAGE_SIZE):
        filler = random.Random(offset).randbytes(PAGE_SIZE) if offset % 3 else bytes(PAGE_SIZE)
        damaged = data[:offset] + filler + data[offset + PAGE_SIZE :]
        (tmp_path / f"{FILE_NAME}.corrupt-1").write_bytes(damaged)
        salvaged = _salvage_records(tmp_path / FILE_NAME, "test")
        expected = list_intact_records(data[offset : offset + PAGE_SIZE])
        assert set(expected) <= set(salvaged) <= set(RECORDS), offset


@pytest.mark.parametrize("has_wal", [False, True])
def test_a_desk_keeps_its_records_after_it_loses_the_schema_page(tmp_path, has_wal):
    store = open_filled_store(tmp_path / "running")
    if not has_wal:
        store.close()
    shutil.copytree(tmp_path / "running", tmp_path / "damaged")
    store.close()
    for path in (tmp_path / "damaged").glob(f"{FILE_NAME}*"):
        path.rename(str(path).replace(FILE_NAME, f"{FILE_NAME}.corrupt-1"))
    with (tmp_path / "damaged" / f"{FILE_NAME}.corrupt-1").open("r+b") as file:
        file.write(bytes(PAGE_SIZE))
    store = open_store(tmp_path / "damaged", "test", 1)
    store.close()
    assert store.initial.records == RECORDS
