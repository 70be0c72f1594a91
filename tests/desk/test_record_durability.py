"""A confirmed operator record survives a full disk and a restart."""

import errno
import os

import pytest

from gammamesh.desk.store.database import FILE_NAME, DeskStore
from gammamesh.desk.store.reserve import RESERVE_BYTES, ReserveFile
from tests.desk.scripted_desk import build_decision, build_source, wait_until
from tests.desk.test_store import fill_disk

RESERVE_NAME = f"{FILE_NAME}-reserve"


def sign_handover(desk, key):
    body = {"operator": "Operator 1", "text": "a" * 4000}
    return desk.http.post("/api/handover", json=body, headers={"Idempotency-Key": key}).status_code


def list_record_ids(desk):
    return [record["id"] for record in desk.get_json("/api/records")["records"]]


def test_confirmed_records_survive_restarts_on_a_full_disk(desk, monkeypatch):
    fill_disk(desk).__enter__()  # The limit ends with the connection, which the restart closes.
    assert sign_handover(desk, "request-1") == 202
    with monkeypatch.context() as patch:
        patch.setattr(DeskStore, "_try_commit", lambda *_: "database or disk is full")
        desk.restart()
        assert list_record_ids(desk) == ["request-1"]
        assert [sign_handover(desk, key) for key in ("request-1", "request-2")] == [202, 202]
        desk.stop()
    for _ in range(2):
        assert list_record_ids(desk.start()) == ["request-1", "request-2"]
        desk.stop()
        assert (desk.directory / RESERVE_NAME).read_bytes() == bytes(RESERVE_BYTES)


def test_a_record_that_no_disk_has_is_in_force_but_not_confirmed(desk, monkeypatch):
    def raise_disk_full(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    monkeypatch.setattr(ReserveFile, "_write_bytes", raise_disk_full)
    with fill_disk(desk):
        assert [sign_handover(desk, "request-1") for _ in range(2)] == [503, 503]
        assert list_record_ids(desk) == ["request-1"]
    wait_until(lambda: sign_handover(desk, "request-1") == 202)
    desk.restart()
    assert list_record_ids(desk) == ["request-1"]


@pytest.mark.parametrize("written_bytes", range(12))
def test_an_interrupted_write_to_the_reserve_loses_no_other_row(tmp_path, written_bytes):
    def open_reserve():
        reserve = ReserveFile(path)
        reserve.load_rows()
        return reserve

    path = tmp_path / RESERVE_NAME
    open_reserve().append_rows([b"first", b"damaged"])
    data = path.read_bytes()
    end_offset = data.index(b"first") + len(b"first") + written_bytes
    path.write_bytes(data[:end_offset].ljust(RESERVE_BYTES, b"\0"))
    open_reserve().append_rows([b"last"])
    rows = open_reserve().rows
    assert (rows[0], rows[-1]) == (b"first", b"last")


def test_later_records_do_not_hide_that_a_record_has_no_copy(desk):
    desk.publish(build_decision(0, 1, build_source("0-1")))
    ids = [desk.post_action("/api/incidents/0-1/disposition", disposition="threat")["id"]]
    ids += [desk.post_action("/api/handover", name)["id"] for name in "AB"]
    build_record = desk.desk.log.build_record
    desk.merge_records([build_record("note", "", "system", None) for _ in range(250)])
    assert desk.get_json("/api/overview")["unreplicated_record_ids"] == ids
