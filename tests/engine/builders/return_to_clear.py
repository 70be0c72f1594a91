"""Builders and checks that test_return_to_clear.py shares with other modules."""

from msgspec.structs import replace

from tests.engine.synthetic import START_S, SyntheticSite, build_layout

POINT, ONSET_S = (195.0, 234.0), START_S + 600


def build_site_with_outer_pair(duration_s):
    """Return a site whose slots 0 and 1 alone cover the cells between them."""
    layout = build_layout()
    pair = [
        replace(layout.detectors[slot], x_m=-60.0, y_m=y_m)
        for slot, y_m in enumerate((180.0, 205.0))
    ]
    layout = replace(
        layout, detectors=(*pair, *layout.detectors[2:]), bounds_m=(-80.0, 0.0, 390.0, 390.0)
    )
    return SyntheticSite(duration_s, layout=layout)
