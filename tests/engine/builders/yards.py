"""Builders and checks that test_yards.py shares with other modules."""

from msgspec.structs import replace

from tests.engine.synthetic import START_S

ONSET_S, HOUR_S, DAY_S = START_S + 600, 3600, 86_400
YARD_END_M = 195


def declare_yard(layout):
    """Return `layout` with a yard in its western half."""
    specs = tuple(replace(spec, is_yard=spec.x_m < YARD_END_M) for spec in layout.detectors)
    return replace(layout, detectors=specs)


def add_stack(site, point, first_s, end_s, depth=0.3):
    site.rates[first_s:end_s] *= 1 - depth / (1 + ((site.points - point) ** 2).sum(axis=1) / 14**2)
