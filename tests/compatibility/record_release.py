"""Writes the archive that test_released_files.py reads. Run it with the release's interpreter:

    RELEASE/.venv/bin/python tests/compatibility/record_release.py release-0.1.0.tar.xz

The archive holds a stopped `up` directory, a deployment's plan directory, their inputs, and what
the desk's API returned. Its keys and tokens protect nothing else.
"""

import json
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


def operate_desk(cluster):
    """Act as an operator until site time 960, and return the API's responses."""
    headers = {"Authorization": f"Bearer {cluster['token']}"}
    client = httpx.Client(base_url=cluster["desk_url"], headers=headers, trust_env=False)
    clock = cluster["clock"]

    def sleep_until(time_s):
        elapsed_s = (time_s - clock["site_origin_s"]) / clock["speed"]
        time.sleep(max(clock["unix_origin_s"] + elapsed_s - time.time(), 0))

    def get_json(path):
        return client.get(f"/api/{path}").raise_for_status().json()

    def post_action(path, **fields):
        body = {"operator": "Operator 1", **fields}
        return client.post(f"/api/{path}", json=body).raise_for_status().json()

    sleep_until(840)
    (first,) = get_json("incidents")
    post_action(f"incidents/{first['incident']}/acknowledge")
    post_action(f"incidents/{first['incident']}/disposition", disposition="innocent", text="Tiles")
    cursor = client.get("/api/regions").headers["X-Cursor"]
    cursor_sequences = [status["sequence"] for status in get_json("regions")]
    limits = {"x_m": 220, "y_m": 40, "radius_m": 20, "max_strength_cps": 5, "expires_at": 1e11}
    post_action("known-sources", limits={"name": "Density gauge", **limits})
    revoked = post_action("known-sources", limits={"name": "Radiography", **limits})
    post_action(f"known-sources/{revoked['id']}/revoke")
    sleep_until(950)
    (second,) = get_json("incidents")
    post_action(f"incidents/{second['incident']}/acknowledge")
    post_action(f"incidents/{second['incident']}/notes", text="Café closed")
    post_action(f"incidents/{second['incident']}/disposition", disposition="threat")
    post_action("handover", text="One threat is open")
    sleep_until(960)
    return {
        "cursor": cursor,
        "cursor_sequences": cursor_sequences,
        "decisions": [get_json(f"regions/{region}/decisions") for region in range(2)],
        "records": get_json("records")["records"],
        "incidents": get_json("incidents?all=true"),
        "known_sources": get_json("known-sources"),
        "inspections": get_json("inspections"),
    }


def record_release(directory):
    (directory / "scenario.json").write_text(json.dumps(SCENARIO))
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
            responses = operate_desk(json.loads(cluster_path.read_text()))
        finally:
            launcher.terminate()
    cluster_path.unlink()
    (directory / "responses.json").write_text(json.dumps(responses))


def select_member(member):
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return None if member.name.endswith(".log") else member


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name, tarfile.open(sys.argv[1], "w:xz") as archive:
        record_release(Path(name))
        archive.add(name, ".", filter=select_member)
