"""A real `detector` process, fed an Open Gamma stream, answers a live desk's spectrum queries."""

import dataclasses
import subprocess
from contextlib import closing

import numpy as np
import pytest

from gammamesh.importers.site_file import write_site
from gammamesh.runtime.files import write_json
from gammamesh.simulator.ground_truth.scenario import Scenario, SourceTruth
from gammamesh.simulator.ground_truth.sources import compute_excess
from gammamesh.simulator.ground_truth.spectra import compute_shares
from gammamesh.simulator.ground_truth.world import World
from gammamesh.simulator.processes import GAMMAMESH_COMMAND
from tests.planning.installation import Installation
from tests.planning.sites import build_lattice, build_site

pytestmark = pytest.mark.live

SPEED, ROW, NAME = 4, 5, "d5"
ROLES = {"desk": "desk", "n0": "node", "n1": "node", "n2": "node", "simulator": "detectors"}
SITE = dataclasses.replace(
    build_site(build_lattice(4, 4)), spectrometers=tuple(row == ROW for row in range(16))
)
CHANNEL_EDGES_KEV = np.arange(40.0, 3001.0)
QUIET_DURATION_S, MAX_SOURCE_DURATION_S = 180, 300
"""A background needs one whole minute that ends 30 s before the onset."""


def draw_pulses(generator, count, nuclide, shield):
    shares = compute_shares(nuclide, shield, CHANNEL_EDGES_KEV)
    return generator.choice(CHANNEL_EDGES_KEV[:-1], max(count, 0), p=shares).astype(int).tolist()


def test_a_real_detector_gives_its_incident_a_class_from_the_pulses_that_it_read(tmp_path):
    with closing(Installation(tmp_path, SPEED)) as installation:
        installation.add_hosts(ROLES | {NAME: "detector"})
        clock, world = installation.clock, World(SITE, Scenario())
        write_site(tmp_path / "site.csv", SITE)
        write_json(tmp_path / "truth.json", Scenario())
        np.save(tmp_path / "quiet.npy", world.draw_counts(int(clock.read_site_time()) - 1800, 1800))
        installation.run_plan("--counts", "quiet.npy")
        installation.options["detectors"] += ["--scenario", "truth.json"]
        for name in ROLES:
            installation.restart_process(name)
        options = f"--plan plan --name {NAME} --control control --format opengamma"
        command = [*GAMMAMESH_COMMAND, "detector", *options.split(), "--energy-calibration", "0,1"]
        process = subprocess.Popen(command, cwd=tmp_path, stdin=subprocess.PIPE, bufsize=0)
        installation.processes[NAME] = process
        installation.wait_for_readings(15)

        generator, pulse_counts = np.random.default_rng(0), {}
        for kind in ("soil", "cargo"), ("Cs-137", "steel"):
            draw_pulses(generator, 0, *kind)  # The first call of each simulates its spectrum.
        start_s = int(clock.read_site_time()) + 1
        position = {"x_m": float(SITE.x_m[ROW]) + 12, "y_m": float(SITE.y_m[ROW]) + 12}
        source = SourceTruth(**position, strength_cps=40, start_s=start_s + QUIET_DURATION_S)
        write_json(tmp_path / "truth.json", Scenario(sources=(source,)))
        excess_cps = compute_excess(source, world.detectors, np.ones(1))[0, ROW]
        background_counts = world.draw_counts(start_s, QUIET_DURATION_S + MAX_SOURCE_DURATION_S)
        with process.stdin, installation.connect_desk() as desk:
            for time_s, count in enumerate(background_counts[:, ROW].tolist(), start_s):
                pulses = draw_pulses(generator, count, "soil", "cargo")
                if time_s >= source.start_s:
                    pulses += draw_pulses(
                        generator, generator.poisson(excess_cps), "Cs-137", "steel"
                    )
                clock.sleep_until(time_s + 1)
                process.stdin.write(b"".join(b"%d;" % item for item in pulses) + b"\r\n")
                pulse_counts[time_s] = len(pulses)
                incidents = desk.get_json("/api/incidents") if time_s > source.start_s else []
                summaries = filter(None, (item["identification"] for item in incidents))
                if any(item["class"] != "unknown" for item in summaries):
                    break
            (incident,) = incidents
            found = desk.get_json(f"/api/incidents/{incident['incident']}/identification")

    assert (found["result"]["class"], found["result"]["nuclides"][0]["name"]) == (
        "industrial",
        "Cs-137",
    )
    (spectrum,) = found["spectra"]
    expected_cps = np.mean(
        [count for at_s, count in pulse_counts.items() if at_s >= source.start_s]
    )
    assert spectrum["detector"] == NAME
    assert sum(spectrum["counts"]) / spectrum["live_time_s"] == pytest.approx(
        expected_cps, rel=0.15
    )
    background_cps = sum(spectrum["background_counts"]) / spectrum["background_live_time_s"]
    assert background_cps == pytest.approx(background_counts[:, ROW].mean(), rel=0.1)
