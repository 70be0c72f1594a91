"""The named scenarios, and the summary of their trials."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import partial

import numpy as np

from gammamesh.evaluation.simulation import mesh_scenarios as mesh
from gammamesh.evaluation.simulation import node_scenarios as nodes
from gammamesh.evaluation.simulation import radio_scenarios as radio
from gammamesh.evaluation.simulation.measurements import Samples

SCENARIOS: dict[str, Callable[[int], Samples]] = {
    "steady": partial(nodes.run_steady_state, loss_fraction=0.02),
    "steady-lossy": partial(nodes.run_steady_state, loss_fraction=0.1),
    "steady-spread": partial(nodes.run_steady_state, loss_fraction=0.02, spread_nodes=True),
    "steady-spread-lossy": partial(nodes.run_steady_state, loss_fraction=0.1, spread_nodes=True),
    "radio-load": radio.run_radio_load,
    "radio-load-lossy": radio.run_lossy_radio_load,
    "outage-backfill": radio.run_outage_backfill,
    "leader-failure": partial(nodes.run_leader_failure, detector_count=100),
    "leader-failure-lossy": partial(
        nodes.run_leader_failure, detector_count=100, loss_fraction=0.1
    ),
    "leader-failure-20": partial(nodes.run_leader_failure, detector_count=2000),
    "node-down": nodes.run_node_down,
    "lost-quorum": nodes.run_lost_quorum,
    "relay-deaths": partial(mesh.run_detector_deaths, are_relays=True),
    "detector-deaths": partial(mesh.run_detector_deaths, are_relays=False),
    "detector-outage": partial(mesh.run_detector_outage, cut_fraction=0.3),
    "region-outage": partial(mesh.run_detector_outage, cut_fraction=1.0),
    "hour-away": partial(nodes.run_node_return, disk="intact"),
    "old-disk": partial(nodes.run_node_return, disk="old"),
    "empty-disk": partial(nodes.run_node_return, disk="empty"),
    "corrupt-disk": partial(nodes.run_node_return, disk="corrupt"),
    "full-disk": partial(nodes.run_node_return, disk="full"),
    "power-loss": nodes.run_power_loss,
    "hotspot": nodes.run_hotspot,
    "desk-restart": nodes.run_desk_restart,
    "second-restart": nodes.run_second_restart,
    "bad-clocks": mesh.run_bad_clocks,
    "forged-frames": mesh.run_forged_frames,
}
QUANTILES = {"min": 0.0, "p50": 0.5, "p95": 0.95, "p99": 0.99, "max": 1.0}


def summarize_trials(trials: Iterable[Samples]) -> dict[str, dict[str, float]]:
    """Return each measurement's sample count, mean and nearest-rank quantiles."""
    pooled: Samples = defaultdict(list)
    for samples in trials:
        for name, values in samples.items():
            pooled[name] += map(float, values)
    summary = {}
    for name, values in pooled.items():
        if values:
            quantiles = np.quantile(values, list(QUANTILES.values()), method="inverted_cdf")
            summary[name] = {"count": len(values), "mean": float(np.mean(values))}
            summary[name] |= dict(zip(QUANTILES, quantiles.tolist(), strict=True))
    return summary
