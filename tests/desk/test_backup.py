import shutil
import subprocess
import time

import pytest
from prometheus_client.parser import text_string_to_metric_families

from gammamesh.cli import backup, restore
from gammamesh.desk.certificates import read_certificate_expiries
from gammamesh.desk.credentials import (
    Credentials,
    create_credentials,
    load_credentials,
    read_json,
    write_credentials,
)
from gammamesh.desk.store.owner_file import claim_directory
from gammamesh.model.errors import InputError
from gammamesh.storage import backup as storage_backup
from tests.desk.scripted_desk import CREDENTIALS, build_decision, build_source


def read_metrics(desk):
    families = text_string_to_metric_families(desk.http.get("/metrics").text)
    return {sample.name: sample for family in families for sample in family.samples}


@pytest.mark.parametrize("is_disk_lost", [False, True])
def test_restored_desk_has_its_records_and_keeps_newer_ones(desk, tmp_path, is_disk_lost):
    destination, attachment = tmp_path / "backups" / "monday", f"attachments/{'a' * 64}"
    (desk.directory / "attachments").mkdir(exist_ok=True)
    for name in attachment, "credentials.json":
        (desk.directory / name).write_text("original")
    desk.publish(build_decision(0, 1, build_source("0-1")))
    desk.post_action("/api/incidents/0-1/notes", text="before")
    backup.run_command(destination, desk.directory)
    desk.post_action("/api/incidents/0-1/notes", text="after")
    (desk.directory / "credentials.json").write_text("rotated")
    desk.stop()
    if is_disk_lost:
        shutil.rmtree(desk.directory)
    restore.run_command(destination, desk.directory)
    desk.start()
    texts = [record["text"] for record in desk.get_json("/api/incidents/0-1")["records"]]
    assert texts == (["before"] if is_disk_lost else ["before", "after"])
    assert (desk.directory / attachment).read_text() == "original"
    expected = "original" if is_disk_lost else "rotated"
    assert (desk.directory / "credentials.json").read_text() == expected
    assert not any(
        path.stat().st_mode & 0o077 for path in (destination, *destination.glob("*.sqlite"))
    )


def test_metrics_have_the_release_the_backup_and_the_certificate(create_desk, tmp_path):
    path = tmp_path / "desk.pem"
    options = "req -x509 -newkey ed25519 -nodes -subj /CN=desk -days 1"
    command = ["openssl", *options.split(), "-keyout", tmp_path / "desk.key", "-out", path]
    subprocess.run(command, check=True, capture_output=True)
    expiries = read_certificate_expiries({"--tls-certificate": path, "--webhook-certificate": None})
    desk = create_desk(certificate_expiries=expiries).start()
    metrics = read_metrics(desk)
    assert metrics["gammamesh_build_info"].labels["version"][0].isdigit()
    assert metrics["gammamesh_last_backup_timestamp_seconds"].value == 0
    expires_at = metrics["gammamesh_certificate_expiry_timestamp_seconds"].value
    assert expires_at == pytest.approx(time.time() + 86400, abs=300)
    started_at = time.time()
    backup.run_command(tmp_path / "backup", desk.directory)
    assert read_metrics(desk)["gammamesh_last_backup_timestamp_seconds"].value >= started_at - 1


@pytest.fixture
def backup_path(desk, tmp_path):
    """The backup of `desk`, which is stopped, with the site's credentials and an attachment."""
    write_credentials(desk.directory, CREDENTIALS)
    claim_directory(desk.directory, 0)
    desk.publish(build_decision(0, 1, build_source("0-1")))
    parameters = {"name": "note.txt", "operator": "Operator 1"}
    path = "/api/incidents/0-1/attachments"
    desk.http.post(path, params=parameters, content=b"content").raise_for_status()
    desk.stop()
    backup.run_command(tmp_path / "backup", desk.directory)
    return tmp_path / "backup"


def test_restore_replaces_the_tokens_of_a_start_on_an_empty_disk(desk, backup_path):
    shutil.rmtree(desk.directory)
    generated = load_credentials(desk.directory)
    restore.run_command(backup_path, desk.directory)
    assert load_credentials(desk.directory) == CREDENTIALS
    assert read_json(desk.directory / "credentials.json.replaced-1", Credentials) == generated


def test_restore_keeps_and_names_tokens_that_a_person_has_installed(desk, backup_path, capsys):
    shutil.rmtree(desk.directory)
    load_credentials(desk.directory)
    write_credentials(desk.directory, rotated := create_credentials())
    restore.run_command(backup_path, desk.directory)
    assert load_credentials(desk.directory) == rotated
    assert "credentials.json is kept" in capsys.readouterr().out


@pytest.mark.parametrize("is_backup_damaged", [False, True])
@pytest.mark.parametrize("pattern", ["credentials.json", "attachments/*"])
def test_restore_leaves_the_intact_copy(desk, backup_path, pattern, is_backup_damaged):
    (path,) = desk.directory.glob(pattern)
    expected = path.read_bytes()
    path.write_bytes(b"")
    if is_backup_damaged:
        backup.run_command(backup_path := backup_path.with_name("damaged"), desk.directory)
        path.write_bytes(expected)
    restore.run_command(backup_path, desk.directory)
    assert path.read_bytes() == expected


def reserve_note(desk, text):
    """Leave a note that only the reserve file holds."""
    desk.start()
    desk.desk.store._try_commit = lambda rows: "the disk is full"
    desk.post_action("/api/handover", text=text)
    desk.stop()


def test_restore_keeps_the_reserved_records_of_the_backup_and_of_the_directory(desk, tmp_path):
    desk.stop()
    reserve_note(desk, "before")
    backup.run_command(tmp_path / "backup", desk.directory)
    shutil.rmtree(desk.directory)
    reserve_note(desk, "after")
    restore.run_command(tmp_path / "backup", desk.directory)
    assert [item["text"] for item in desk.start().get_json("/api/records")["records"]] == [
        "before",
        "after",
    ]


def test_backup_has_a_record_that_leaves_the_reserve_during_the_copy(desk, tmp_path, monkeypatch):
    def copy_and_flush_reserve(*arguments):
        identity = copy_database(*arguments)
        desk.start().stop()
        return identity

    desk.stop()
    reserve_note(desk, "reserved")
    copy_database = storage_backup._copy_database
    monkeypatch.setattr(storage_backup, "_copy_database", copy_and_flush_reserve)
    backup.run_command(tmp_path / "backup", desk.directory)
    shutil.rmtree(desk.directory)
    restore.run_command(tmp_path / "backup", desk.directory)
    assert [item["text"] for item in desk.start().get_json("/api/records")["records"]] == [
        "reserved"
    ]


def test_backup_of_the_other_desk_is_refused(create_desk, backup_path, tmp_path):
    other = create_desk().start()
    other.stop()
    claim_directory(other.directory, 1)
    contents = {path: path.read_bytes() for path in other.directory.iterdir()}
    with pytest.raises(InputError, match="belongs to desk 1, not to desk 0"):
        restore.run_command(backup_path, other.directory)
    assert {path: path.read_bytes() for path in other.directory.iterdir()} == contents
    restore.run_command(backup_path, tmp_path / "empty")
    with pytest.raises(InputError, match="belongs to desk 0, not to desk 1"):
        claim_directory(tmp_path / "empty", 1)
