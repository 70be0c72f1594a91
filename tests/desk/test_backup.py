import shutil
import subprocess
import time

import pytest
from prometheus_client.parser import text_string_to_metric_families

from gammamesh.cli import backup, restore
from gammamesh.desk.certificates import read_certificate_expiries
from tests.desk.scripted_desk import build_decision, build_source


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
