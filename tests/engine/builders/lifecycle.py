"""Builders and checks that test_lifecycle.py shares with other modules."""

from msgspec.structs import replace

from gammamesh.engine import Geometry
from tests.engine.synthetic import CONFIG, build_layout

LAYOUT = replace(build_layout(), region=1)
GEOMETRY = Geometry(LAYOUT, CONFIG)
BORDER_LAYOUT = replace(
    LAYOUT,
    bounds_m=(0.0, 0.0, 351.0, 390.0),
    detectors=tuple(replace(spec, region=1 + (spec.x_m > 351)) for spec in LAYOUT.detectors),
    neighbors=(2,),
)


def add_cited_track(replica, estimate, first_s):
    track = replica.add_track(estimate, None, None, first_s, first_s)
    replica.support(track)
    return track


def list_open_ids(replica):
    return [source.incident for source in replica.publisher.last.sources if not source.merged_into]
