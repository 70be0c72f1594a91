"""Two desk processes, a live cluster and a webhook receiver that drops repeated keys."""

import subprocess

import msgspec
import pytest

from gammamesh.desk.client import DeskClient
from gammamesh.simulator.ground_truth.scenario import Scenario, SourceTruth
from gammamesh.simulator.launched import LaunchedCluster
from gammamesh.simulator.processes import GAMMAMESH_COMMAND
from tests.desk.scripted_desk import wait_until

pytestmark = pytest.mark.live

CALIBRATION_S = 600
SOURCE = SourceTruth(x_m=120, y_m=120, strength_cps=30, start_s=CALIBRATION_S + 20)
SCENARIO = Scenario(
    seed=12, detector_count=49, calibration_s=CALIBRATION_S, duration_s=3600, sources=(SOURCE,)
)


@pytest.fixture
def cluster(tmp_path, receiver):
    (tmp_path / "scenario.json").write_bytes(msgspec.json.encode(SCENARIO))
    (tmp_path / "config.toml").write_text(
        f'[desk]\nwebhook_url = "{receiver.url}"\nescalation_s = 10\n'
    )
    subprocess.run([*GAMMAMESH_COMMAND, "generate", "scenario.json", "."], cwd=tmp_path, check=True)
    arguments = ["--site", tmp_path / "site.csv", "--counts", tmp_path / "counts.npy"]
    arguments += ["--calibration-s", CALIBRATION_S, "--config", tmp_path / "config.toml"]
    with LaunchedCluster(tmp_path / "cluster", [*arguments, "--speed", 4, "--nodes", 3]) as cluster:
        yield cluster


def test_escalation_threat_and_outage_reach_the_receiver_and_the_other_desk(cluster, receiver):
    def list_events():
        return [payload["event"] for payload in receiver.list_kept_payloads()]

    def get_overview():
        return second.get_json("/api/overview")

    token = cluster.description.token
    first, second = (DeskClient(cluster.processes[f"desk-{i}"].url, token) for i in range(2))
    wait_until(lambda: "escalated" in list_events())
    incident_id = receiver.list_kept_payloads()[0]["incident"]["incident"]
    path = f"/api/incidents/{incident_id}/disposition"
    record, is_replicated = first.post_action(path, operator="Operator 1", disposition="threat")
    if not is_replicated:  # A busy peer can need more than the 2 s for which the answer waits.
        wait_until(lambda: first.get_json("/api/overview")["unreplicated_record_ids"] == [])
    cluster.kill_process("desk-0")
    assert record in second.get_json(f"/api/incidents/{incident_id}")["records"]
    wait_until(lambda: "disposition" in list_events())
    for payload in receiver.list_kept_payloads():
        assert (payload["exercise"], "<status>Exercise</status>" in payload["cap"]) == (True, True)
    wait_until(lambda: not get_overview()["peers"][0]["is_reachable"])

    for name in ("node-0", "node-2"):
        cluster.kill_process(name)
    wait_until(lambda: get_overview()["attention"]["counts"]["unwatched"])
    wait_until(lambda: get_overview()["health"]["impaired_nodes"] == ["node-0", "node-2"])
    conditions = get_overview()["attention"]["conditions"]
    assert [item["kind"] for item in conditions] == ["incident", "unwatched", "desk_fault"]
    assert ("Threat: " in conditions[0]["title"], conditions[1]["sound"]) == (True, "outage")
