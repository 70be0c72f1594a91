"""Converts the strengths in a state after a plan revision has changed `reference_distance_m`."""

import math

from msgspec.structs import replace

from gammamesh.engine.scene.state import SceneState
from gammamesh.engine.state.structures import EngineState
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.decision import Acceptance


def convert_strengths(state: EngineState, config: DetectionConfig) -> None:
    """Each track also loses its citation, so that its next estimate is published."""
    new_m = config.reference_distance_m
    old_m, state.reference_m = state.reference_m or new_m, new_m
    if old_m == new_m:
        return
    factor = _compute_factor(old_m, new_m, 1 / config.attenuation_length_m)
    state.target_cps *= factor
    state.limits *= factor
    for cell in state.open_cells:
        cell.limit_cps *= factor
    state.scene = SceneState(items=state.scene.items)
    for excess in (*state.site_memory.long_term_excesses, *state.scene.items):
        excess.strength_cps *= factor
    for key, item in state.acceptances.items():
        state.acceptances[key] = convert_acceptance(item, old_m, config)
    for track in state.tracks:
        estimate = track.estimate
        factor = _compute_factor(old_m, new_m, estimate.attenuation_per_m)
        track.estimate = estimate._replace(
            strength_cps=factor * estimate.strength_cps,
            mode=estimate.mode and (estimate.mode[0], factor * estimate.mode[1]),
        )
        if course := track.course:
            track.course = course._replace(strength_cps=factor * course.strength_cps)
        track.path = None
        track.is_external |= track.citation is not None
        track.citation = None


def convert_acceptance(item: Acceptance, old_m: float, config: DetectionConfig) -> Acceptance:
    """Return `item`, whose limit is for the reference distance `old_m`, in the unit of `config`."""
    factor = _compute_factor(old_m, config.reference_distance_m, 1 / config.attenuation_length_m)
    return replace(item, max_strength_cps=item.max_strength_cps and factor * item.max_strength_cps)


def _compute_factor(old_m: float, new_m: float, attenuation_per_m: float) -> float:
    return (old_m / new_m) ** 2 * math.exp(attenuation_per_m * (old_m - new_m))
