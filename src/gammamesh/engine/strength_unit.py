"""Converts the strengths in a state after a plan revision has changed `reference_distance_m`."""

import math

from msgspec.structs import replace

from gammamesh.engine.state import EngineState
from gammamesh.model.config.detection import DetectionConfig


def convert_strengths(state: EngineState, config: DetectionConfig) -> None:
    """Each track also loses its citation, so that its next estimate is published."""
    new_m = config.reference_distance_m
    old_m, state.reference_m = state.reference_m or new_m, new_m
    if old_m == new_m:
        return

    def compute_factor(attenuation_per_m: float) -> float:
        return (old_m / new_m) ** 2 * math.exp(attenuation_per_m * (old_m - new_m))

    factor = compute_factor(1 / config.attenuation_length_m)
    state.target_cps *= factor
    state.limits *= factor
    for cell in state.open_cells:
        cell.limit_cps *= factor
    for excess in state.site_memory.long_term_excesses:
        excess.strength_cps *= factor
    for key, item in state.acceptances.items():
        if item.max_strength_cps:
            state.acceptances[key] = replace(item, max_strength_cps=factor * item.max_strength_cps)
    for track in state.tracks:
        estimate, factor = track.estimate, compute_factor(track.estimate.attenuation_per_m)
        track.estimate = estimate._replace(
            strength_cps=factor * estimate.strength_cps,
            mode=estimate.mode and (estimate.mode[0], factor * estimate.mode[1]),
        )
        if course := track.course:
            track.course = course._replace(strength_cps=factor * course.strength_cps)
        track.is_external |= track.citation is not None
        track.citation = None
