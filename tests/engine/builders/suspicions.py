"""Builders and checks that test_suspicions.py shares with other modules."""

from msgspec.structs import replace

from gammamesh.model.decision import Reason
from tests.engine.synthetic import START_S, SyntheticSite, build_layout

POINT, ONSET_S = (195.0, 234.0), START_S + 350


def list_reasons(decisions):
    """Return the reasons from the first suspicion on."""
    reasons = [decision.reason for decision in decisions]
    return reasons[reasons.index(Reason.SUSPECT) :]


def build_site_with_lone_detector(seed):
    """Return a site and a blind position that only slot 0 sees."""
    layout = build_layout(seed=seed)
    lone = replace(layout.detectors[0], x_m=-90.0, y_m=195.0)
    layout = replace(
        layout, detectors=(lone, *layout.detectors[1:]), bounds_m=(-130.0, 0.0, 390.0, 390.0)
    )
    return SyntheticSite(5400, seed, layout), (-90.0, 222.0)
