"""What a slot that a plan revision has retired still means to the engine."""

from msgspec.structs import replace

from gammamesh.engine import Geometry
from gammamesh.engine.incidents.association import Ownership
from gammamesh.engine.incidents.evidence import convert_to_source
from gammamesh.engine.state.structures import build_empty_state
from tests.engine.builders.lifecycle import LAYOUT
from tests.engine.internals.lifecycle_builders import ScriptedReplica, build_estimate
from tests.engine.synthetic import CONFIG


def test_a_split_region_releases_an_incident_among_the_detectors_that_it_gave_away():
    kept = [replace(spec, region=1, retired=spec.x_m > 351) for spec in LAYOUT.detectors]
    given = [
        replace(spec, index=100 + spec.index, region=2, retired=False)
        for spec in kept
        if spec.retired
    ]
    layout = replace(LAYOUT, bounds_m=(0.0, 0.0, 351.0, 390.0), detectors=(*kept, *given))
    estimate, replica = build_estimate((375.0, 150.0)), ScriptedReplica(build_empty_state(100))
    track, source = (
        replica.add_track(estimate, None, None, 0, 0),
        convert_to_source(estimate, "1-2", 0, 0),
    )
    ownership = Ownership(layout, Geometry(layout, CONFIG), replica.state)
    assert ownership.should_release(track, source, source, 2)
