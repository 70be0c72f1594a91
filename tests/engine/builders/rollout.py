"""Builders and checks that test_rollout.py shares with other modules."""

from msgspec.structs import replace

from tests.engine.synthetic import build_layout

LAYOUT = build_layout(7)


def retire_slots(slots):
    return [replace(spec, retired=spec.index in slots) for spec in LAYOUT.detectors]


def revise_layout(slots, offset_m=0.2, **fields):
    successors = [
        replace(spec, index=100 + spec.index, x_m=spec.x_m + offset_m, **fields)
        for spec in map(LAYOUT.detectors.__getitem__, slots)
    ]
    return replace(LAYOUT, detectors=(*retire_slots(slots), *successors))
