"""A site that release 0.4.0 planned upgrades district by district, with its nodes unmoved."""

from random import Random

import pytest

from gammamesh.evaluation.simulation import cluster as cluster_module
from gammamesh.evaluation.simulation import measurements as measure
from gammamesh.evaluation.simulation.liveness import wait_for_recovery
from gammamesh.evaluation.simulation.site import PreparedSite, SiteSpec, calibrate_site
from gammamesh.importers.site_file import read_site
from gammamesh.model.config.radio import RadioConfig
from gammamesh.planning.deployment.master import read_master
from gammamesh.planning.deployment.plan_files import read_process_plan
from gammamesh.planning.deployment.processes import Deployment
from tests.compatibility.release import extract_release
from tests.compatibility.test_released_files import run_gammamesh


def read_released_site(directory):
    network = read_master(directory / "plan").network
    paths = sorted(directory.glob("plan/*.plan"))
    processes = tuple(read_process_plan(path.parent, path.stem) for path in paths)
    site = read_site(directory / "site.csv")
    calibrations = calibrate_site(site, network.config, network.layouts, 0)
    return PreparedSite(
        site, network.config, Deployment(network.layouts, processes, ()), calibrations
    )


@pytest.mark.parametrize("is_revised", [False, True])
def test_each_district_raises_alarms_as_soon_as_it_is_upgraded(tmp_path, monkeypatch, is_revised):
    release = extract_release(tmp_path, "0.4.0")
    topologies = read_master(release / "plan").network.topologies
    if is_revised:
        (release / "new.toml").write_text("planner.max_hop_count = 4")
        run_gammamesh(release, "plan", "site.csv", "plan", "--revise", "--config", "new.toml")
    assert read_master(release / "plan").network.topologies == topologies
    site = read_released_site(release)
    monkeypatch.setattr(cluster_module, "prepare_site", lambda _: site)
    cluster = cluster_module.Cluster(SiteSpec(), 0, RadioConfig())
    # Stations of different releases refuse each other, so the other district is as good as absent.
    waiting = {*cluster.list_detector_addresses(1), *(node.address for node in cluster.nodes[1])}
    cluster.cut_links(waiting, {*cluster.list_addresses()} - waiting)
    for region in range(2):
        cluster.run_for(40)
        source = measure.plant_source(cluster, Random(region), region, strength_cps=20)
        assert measure.measure_alarm_delays_s(cluster, [source])[0] < 30
        if region == 0:
            cluster.environment.cut_links.clear()
            for node in cluster.nodes[1]:
                node.start()
            for address in cluster.list_detector_addresses(1):
                cluster.detectors.start_detector(address)
    wait_for_recovery(cluster, has_source=True)
