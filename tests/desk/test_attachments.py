"""Attached files: their limits, how they are served, and the loss of a disk."""

import hashlib
import random
import shutil

import pytest

from gammamesh.desk.api.attachments import clean_file_name
from tests.desk.scripted_desk import CREDENTIALS, build_decision, build_source, wait_until

ALARM = build_decision(0, 1, build_source("0-1"))
CONTENT = random.Random(1).randbytes(3_000_000)
SHA256 = hashlib.sha256(CONTENT).hexdigest()
PATH = f"/api/attachments/{SHA256}"
SPECTRUM = "\n".join(
    [
        *("$MEAS_TIM:", "60 61", "$DATA:", "0 1023"),
        *("5000" if channel == 220 else "10" for channel in range(1024)),
        *("$ENER_FIT:", "0 2.9", ""),
    ]
).encode()


def attach_file(desk, content=CONTENT, name="photo.bin", incident="0-1", **headers):
    parameters = {"name": name, "operator": "Operator 1"}
    path = f"/api/incidents/{incident}/attachments"
    return desk.http.post(path, params=parameters, content=content, headers=headers)


def list_attachments(desk):
    return [item["attachment"] for item in desk.get_json("/api/incidents/0-1")["records"]]


@pytest.fixture
def alarm_pair(desk_pair):
    for desk in desk_pair:
        desk.publish(ALARM)
    return desk_pair


@pytest.mark.parametrize("lost_index", [0, 1])
@pytest.mark.usefixtures("long_replication_timeout")
def test_a_confirmed_file_survives_the_loss_of_either_disk(alarm_pair, lost_index):
    assert attach_file(alarm_pair[0]).status_code == 200
    lost, kept = alarm_pair[lost_index], alarm_pair[1 - lost_index]
    lost.stop()
    shutil.rmtree(lost.directory)
    assert kept.http.get(PATH).content == CONTENT
    lost.start()
    wait_until((lost.directory / "attachments" / SHA256).exists)
    kept.stop()
    assert lost.http.get(PATH).content == CONTENT


def test_a_file_is_marked_until_the_other_desk_has_its_content(alarm_pair, monkeypatch):
    first, second = alarm_pair
    monkeypatch.setattr("gammamesh.desk.api.attachments.COPY_TIMEOUT_S", 0.3)
    (second.directory / "attachments").touch()
    response = attach_file(first)
    wait_until(lambda: "could not be copied" in str(second.get_json("/api/health")["problems"]))
    assert (response.status_code, second.http.get(PATH).status_code) == (202, 503)
    assert first.get_json("/api/overview")["unreplicated_record_ids"] == [response.json()["id"]]
    (second.directory / "attachments").unlink()
    wait_until(lambda: not first.get_json("/api/overview")["unreplicated_record_ids"])
    assert second.http.get(PATH).content == CONTENT


def test_an_upload_repeated_at_the_other_desk_survives_the_first_disk(alarm_pair, monkeypatch):
    first, second = alarm_pair
    key = {"Idempotency-Key": "repeated-upload"}
    monkeypatch.setattr("gammamesh.desk.api.attachments.COPY_TIMEOUT_S", 0.3)
    (second.directory / "attachments").touch()
    assert attach_file(first, **key).status_code == 202
    wait_until(lambda: list_attachments(second))
    first.stop()
    assert attach_file(second, **key).status_code == 503
    (second.directory / "attachments").unlink()
    assert attach_file(second, **key).status_code == 200
    shutil.rmtree(first.directory)
    assert second.http.get(PATH).content == CONTENT


def test_a_damaged_file_is_never_served_and_is_copied_again(alarm_pair):
    desk = alarm_pair[0]
    attach_file(desk).raise_for_status()
    (desk.directory / "attachments" / SHA256).write_bytes(CONTENT[:-1])
    assert "no intact copy of photo.bin" in desk.http.get(PATH).json()["detail"]
    wait_until(lambda: desk.http.get(PATH).content == CONTENT)


def test_a_file_that_both_desks_lost_is_counted_and_can_be_attached_again(alarm_pair):
    attach_file(alarm_pair[0]).raise_for_status()
    for desk in alarm_pair:
        (desk.directory / "attachments" / SHA256).unlink()
    for desk in alarm_pair:
        assert desk.http.get(PATH).status_code == 503
        assert "gammamesh_missing_attachments 1.0" in desk.http.get("/metrics").text
        assert desk.get_json("/api/health")["problems"] == []
    attach_file(alarm_pair[0]).raise_for_status()
    wait_until(lambda: alarm_pair[1].http.get(PATH).content == CONTENT)


def test_a_page_is_served_only_as_a_download(desk):
    desk.publish(ALARM)
    content = b'<svg xmlns="http://www.w3.org/2000/svg"><script>alert(1)</script></svg>'
    attachment = attach_file(desk, content, 'a";\r\né.svg').json()["attachment"]
    path = f"/api/attachments/{attachment['sha256']}"
    headers = desk.http.get(path).headers
    assert attachment["image_type"] is None
    assert headers["Content-Type"] == "application/octet-stream"
    assert headers["Content-Disposition"] == "attachment; filename*=UTF-8''a_%3B__%C3%A9.svg"
    assert headers["X-Content-Type-Options"] == "nosniff"
    assert headers["Content-Security-Policy"].startswith("sandbox;")
    assert desk.http.get(path, headers={"Authorization": ""}).status_code == 401


@pytest.mark.parametrize(
    ("name", "expected_name"),
    [("../../a.n42", "a.n42"), (r"C:\x\a b.jpg", "a b.jpg"), ("..", "file"), ("a\u202eb", "a_b")],
)
def test_a_name_is_never_a_path(name, expected_name):
    assert clean_file_name(name) == expected_name


def test_a_refused_file_is_named_and_leaves_nothing(desk, monkeypatch):
    desk.publish(ALARM)
    viewer = f"Bearer {CREDENTIALS.viewer_token}"
    cases = [
        (attach_file(desk, b""), 422, "photo.bin is empty"),
        (attach_file(desk, bytes(20_000_001)), 413, "photo.bin exceeds the limit of 20 MB"),
        (attach_file(desk, iter([CONTENT] * 7)), 413, "photo.bin exceeds the limit of 20 MB"),
        (attach_file(desk, Authorization=viewer), 403, "needs the operator token"),
    ]
    monkeypatch.setattr("gammamesh.desk.store.attachment_files.MIN_FREE_BYTES", 1e18)
    cases.append((attach_file(desk), 503, "would be left on its disk"))
    monkeypatch.setattr("gammamesh.desk.api.attachments.MAX_INCIDENT_SIZE", 2e6)
    cases.append((attach_file(desk), 413, "would exceed the limit of 2 MB"))
    for response, status_code, cause in cases:
        assert (response.status_code, cause in response.json()["detail"]) == (status_code, True)
    assert (list_attachments(desk), list(desk.directory.glob("attachments/*"))) == ([], [])


def test_a_repeated_upload_is_stored_once(desk):
    desk.publish(ALARM)
    key = {"Idempotency-Key": "one-upload"}
    assert attach_file(desk, **key).json() == attach_file(desk, **key).json()
    assert attach_file(desk, b"other", **key).status_code == 409
    assert [item["size"] for item in list_attachments(desk)] == [len(CONTENT)]


def test_a_spectrum_is_plotted_and_a_bad_one_is_kept_with_a_warning(desk):
    desk.publish(ALARM)
    receipt = attach_file(desk, SPECTRUM, "van.spe").json()
    (plot,) = desk.get_json(f"/api/attachments/{receipt['attachment']['sha256']}/spectra")[
        "spectra"
    ]
    peak_kev = plot["counts"].index(max(plot["counts"])) * plot["max_energy_kev"] / 300
    assert (receipt.get("warning"), plot["live_time_s"]) == (None, 60)
    assert (peak_kev, sum(plot["counts"])) == pytest.approx((638, 15_230), abs=10)
    for name, cause in ("cut.n42", "is never closed"), ("van.jpg", "is not a JPEG or PNG"):
        assert cause in attach_file(desk, b"<RadInstrumentData>", name).json()["warning"]
    assert len(list_attachments(desk)) == 3
