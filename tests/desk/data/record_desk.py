"""Writes desk-0.1.0.sqlite.xz. Run it in a checkout of release 0.1.0, with that one's Python.

Usage: PYTHONPATH=. python PATH/record_desk.py OUTPUT
"""

import lzma
import sys
import tempfile
import time
from pathlib import Path

from gammamesh.model.config import Config
from gammamesh.model.config.desk import DeskConfig
from tests.desk.scripted_desk import ScriptedDesk, build_decision, build_source


def record_desk(desk):
    """Each case is one incident, named after what the release's desk showed for it."""
    sources = {}

    def publish(name, **fields):
        sources[name] = build_source(name, **({"y_m": 300.0} | fields))
        if not fields:
            del sources[name]
        desk.publish(build_decision(0, desk.link.get_sequence(0) + 1, *sources.values()))
        time.sleep(0.1)

    def respond(name, disposition):
        desk.post_action(f"/api/incidents/{name}/disposition", disposition=disposition, text="Café")

    publish("closed", x_m=10.0)
    respond("closed", "innocent")
    publish("closed", x_m=60.0)
    publish("closed")
    publish("lost-threat", x_m=20.0)
    respond("lost-threat", "threat")
    publish("lost-threat")
    publish("innocent", x_m=30.0)
    respond("innocent", "innocent")
    publish("innocent", x_m=33.0)
    publish("wrongly-quiet", x_m=40.0)
    desk.post_action("/api/incidents/wrongly-quiet/acknowledge")
    publish("wrongly-quiet", x_m=40.0, strength_cps=2000.0)
    limits = {"name": "Clinic", "x_m": 100, "y_m": 100, "radius_m": 30, "max_strength_cps": 9}
    desk.post_action("/api/known-sources", limits=limits | {"expires_at": 1e11})
    publish("known", x_m=100.0, y_m=100.0)
    desk.post_action("/api/handover", text="One threat is open")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        receiver = ScriptedDesk(Path(directory, "refusing-receiver")).start()
        config = Config(desk=DeskConfig(escalation_s=1e6, webhook_url=receiver.url + "/hook"))
        released = ScriptedDesk(Path(directory), config=config).start()
        record_desk(released)
        released.stop()
        receiver.stop()
        Path(sys.argv[1]).write_bytes(lzma.compress(Path(directory, "desk.sqlite").read_bytes()))
