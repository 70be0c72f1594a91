"""Builders and checks that test_acceptances.py shares with other modules."""

from gammamesh.model.decision import Acceptance
from gammamesh.model.tolerances import compute_acceptance_limit_cps
from tests.engine.synthetic import START_S


def accept_source(source, time_s, key=7):
    return Acceptance(
        key=key,
        x_m=source.x_m,
        y_m=source.y_m,
        radius_m=max(source.radius_m, 15.0),
        time_s=time_s,
        incidents=(source.incident,),
        max_strength_cps=compute_acceptance_limit_cps(
            source.strength_cps, source.strength_high_cps
        ),
    )


def start_monitor(site, counts=None):
    counts = site.draw_counts() if counts is None else counts
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:])
    return monitor
