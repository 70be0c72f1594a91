"""Writes an archive that test_released_files.py reads. Run it with the release's sources:

    PYTHONPATH=RELEASE/src python tests/compatibility/record_release.py release-NAME.tar.xz

Add `--first-release` for 0.1.0, which has no acceptances, logins or recurring known sources, and
`--without-files` for any release before 0.5.0, which has no attachments or backups.

The archive holds a stopped `up` directory, a deployment's plan directory, their inputs, backups
of a desk and a node, and what the desk's API returned. Its keys and tokens protect nothing else.
"""

import argparse
import json
import math
import re
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import httpx

GAMMAMESH = [sys.executable, "-m", "gammamesh"]
SCENARIO = {
    "seed": 3,
    "detector_count": 49,
    "calibration_s": 600,
    "duration_s": 2600,
    "sources": [
        {"x_m": 50, "y_m": 50, "strength_cps": 12, "start_s": 640, "end_s": 720},
        {"x_m": 220, "y_m": 220, "strength_cps": 12, "start_s": 860},
        {"x_m": 60, "y_m": 40, "strength_cps": 12, "start_s": 1100},
    ],
    "faults": [{"detector": 12, "kind": "hot", "start_s": 780, "excess_cps": 40}],
}
ACCEPTED = {"x_m": 40, "y_m": 230, "strength_cps": 12, "start_s": 980}
VISITOR = {"x_m": 230, "y_m": 40, "strength_cps": 12, "start_s": 980, "end_s": 1060}
MOVING = {"x_m": 20, "y_m": 110, "strength_cps": 25, "start_s": 1220, "end_s": 1330}
EXTENDED_STOP_S = 1270
EXTENDED_SCENARIO = SCENARIO | {
    "duration_s": 2200,
    "sources": [
        *SCENARIO["sources"][:2],
        ACCEPTED,
        VISITOR,
        MOVING | {"velocity_m_s": [2, 0]},
        SCENARIO["sources"][2] | {"start_s": 1500},
    ],
}
CONFIG = "[planner]\ndetectors_per_region = 25\n"
HOSTS = """name,role,host,udp_port,failure_domain
desk-0,desk,127.0.0.1,21000,
node-0,node,127.0.0.1,21001,a
node-1,node,127.0.0.1,21002,b
node-2,node,127.0.0.1,21003,c
detectors-0,detectors,127.0.0.1,21004,
"""
UP = "up --site site.csv --counts counts.npy --calibration-s 600 --config config.toml --nodes 3"
PLAN = "plan site.csv plan --hosts hosts.csv --config config.toml --counts counts.npy"

ATTACHMENTS = {
    "handheld.csv": b"energy,counts\n" + b"".join(b"%d,40\n" % (3 * i) for i in range(1024)),
    "Caf\u00e9.txt": bytes(range(256)),
}
BACKED_UP_NAMES = ("desk-0", "node-0")


class Operator:
    """Calls the API of a running cluster's first desk."""

    def __init__(self, cluster):
        headers = {"Authorization": f"Bearer {cluster['token']}"}
        self.client = httpx.Client(base_url=cluster["desk_url"], headers=headers, trust_env=False)
        self._clock = cluster["clock"]

    def sleep_until(self, time_s):
        elapsed_s = (time_s - self._clock["site_origin_s"]) / self._clock["speed"]
        time.sleep(max(self._clock["unix_origin_s"] + elapsed_s - time.time(), 0))

    def get_json(self, path):
        return self.client.get(f"/api/{path}").raise_for_status().json()

    def post_action(self, path, **fields):
        body = {"operator": "Operator 1", **fields}
        return self.client.post(f"/api/{path}", json=body).raise_for_status().json()


def record_dispositions(desk):
    """Act until site time 960. Return a cursor from before the second incident."""
    desk.sleep_until(840)
    (first,) = desk.get_json("incidents")
    path = f"incidents/{first['incident']}"
    desk.post_action(f"{path}/acknowledge")
    desk.post_action(f"{path}/disposition", disposition="innocent", text="Tiles")
    cursor = desk.client.get("/api/regions").headers["X-Cursor"]
    cursor_sequences = [status["sequence"] for status in desk.get_json("regions")]
    limits = {"x_m": 220, "y_m": 40, "radius_m": 20, "max_strength_cps": 5, "expires_at": 1e11}
    desk.post_action("known-sources", limits={"name": "Density gauge", **limits})
    revoked = desk.post_action("known-sources", limits={"name": "Radiography", **limits})
    desk.post_action(f"known-sources/{revoked['id']}/revoke")
    desk.sleep_until(950)
    (second,) = desk.get_json("incidents")
    path = f"incidents/{second['incident']}"
    desk.post_action(f"{path}/acknowledge")
    desk.post_action(f"{path}/notes", text="Café closed")
    desk.post_action(f"{path}/disposition", disposition="threat")
    desk.post_action("handover", text="One threat is open")
    desk.sleep_until(960)
    return {"cursor": cursor, "cursor_sequences": cursor_sequences}


def accept_incident(desk, finding):
    point = ACCEPTED["x_m"], ACCEPTED["y_m"]
    active = [item for item in desk.get_json("incidents") if item["state"] == "active"]
    incident = min(active, key=lambda item: math.dist((item["x_m"], item["y_m"]), point))
    desk.post_action(f"incidents/{incident['incident']}/accept", text=finding)


def record_attachments(desk):
    (threat,) = (item for item in desk.get_json("incidents") if item["disposition"] == "threat")
    for name, content in ATTACHMENTS.items():
        path, parameters = f"/api/incidents/{threat['incident']}/attachments", {"name": name}
        parameters["operator"] = "Operator 1"
        desk.client.post(path, params=parameters, content=content).raise_for_status()


def record_acceptances(desk):
    """Continue with `EXTENDED_SCENARIO`, until its moving source is on its way."""
    limits = {"x_m": 230, "y_m": 40, "radius_m": 50, "max_strength_cps": 40, "expires_at": 1e11}
    desk.post_action("known-sources", limits={"name": "Gate", "is_recurring": True, **limits})
    logins = [
        desk.client.post("/api/logins", json=body).raise_for_status().json()
        for body in (
            {"operator": "Operator 1", "name": name, "role": "operator"}
            for name in ("Operator 2", "Operator 3")
        )
    ]
    desk.post_action(f"logins/{desk.get_json('logins')[-1]['id']}/revoke")
    shared_header = desk.client.headers["Authorization"]
    desk.client.headers["Authorization"] = f"Bearer {logins[0]['token']}"
    desk.sleep_until(1100)
    accept_incident(desk, "Granite")
    desk.sleep_until(1130)
    desk.post_action(f"acceptances/{desk.get_json('acceptances')[0]['id']}/revoke")
    desk.sleep_until(1170)
    accept_incident(desk, "Granite, surveyed again")
    desk.client.headers["Authorization"] = shared_header
    desk.sleep_until(EXTENDED_STOP_S)
    assert any(item["is_moving"] for item in desk.get_json("incidents"))
    return {
        "acceptances": desk.get_json("acceptances?all=true"),
        "handovers": desk.get_json("handovers"),
        "logins": desk.get_json("logins"),
        "login_tokens": [login["token"] for login in logins],
    }


def operate_desk(desk, is_first_release, has_files):
    """Act as an operator, and return the API's last responses."""
    responses = record_dispositions(desk)
    if has_files:
        record_attachments(desk)
    responses |= {} if is_first_release else record_acceptances(desk)
    keys = re.findall(r"/cap/([^\"<]+)", desk.client.get("/api/cap").text)
    return responses | {
        "records": desk.get_json("records")["records"],
        "incidents": desk.get_json("incidents?all=true"),
        "known_sources": desk.get_json("known-sources"),
        "inspections": desk.get_json("inspections"),
        "cap_messages": {key: desk.client.get(f"/api/cap/{key}").text for key in keys},
        "decisions": [desk.get_json(f"regions/{region}/decisions") for region in range(2)],
    }


def record_release(directory, is_first_release, has_files):
    scenario = SCENARIO if is_first_release else EXTENDED_SCENARIO
    (directory / "scenario.json").write_text(json.dumps(scenario))
    (directory / "config.toml").write_text(CONFIG)
    (directory / "hosts.csv").write_text(HOSTS)
    for command in ("generate scenario.json .", f"{PLAN} --calibration-s 600"):
        subprocess.run([*GAMMAMESH, *command.split()], cwd=directory, check=True)
    command = [*GAMMAMESH, *f"{UP} --data cluster --speed 8 --port 0".split()]
    cluster_path = directory / "cluster" / "cluster.json"
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.DEVNULL) as launcher:
        try:
            while not cluster_path.exists() and launcher.poll() is None:
                time.sleep(0.1)
            responses = operate_desk(
                Operator(json.loads(cluster_path.read_text())), is_first_release, has_files
            )
            for name in BACKED_UP_NAMES if has_files else ():
                backup = [*GAMMAMESH, "backup", f"backups/{name}", "--data", f"cluster/{name}"]
                subprocess.run(backup, cwd=directory, check=True)
        finally:
            launcher.terminate()
    cluster_path.unlink()
    (directory / "responses.json").write_text(json.dumps(responses))


def select_member(member):
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return None if member.name.endswith(".log") else member


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("archive")
    parser.add_argument("--first-release", action="store_true")
    parser.add_argument("--without-files", action="store_true")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, tarfile.open(arguments.archive, "w:xz") as archive:
        record_release(Path(name), arguments.first_release, not arguments.without_files)
        archive.add(name, ".", filter=select_member)
