"""What a desk and the `demo` launcher exchange: queued actions, and the state that results."""

from pathlib import Path
from typing import Literal

from msgspec import Struct

SourceKind = Literal["caesium", "shielded_caesium", "patient", "fertilizer", "plutonium"]


class PlantedSource(Struct, frozen=True):
    x_m: float
    y_m: float
    strength_cps: float


class ExerciseState(Struct, frozen=True, kw_only=True):
    """The ground truth now. `last_event` describes the newest change or refused action."""

    sources: tuple[PlantedSource, ...] = ()
    is_raining: bool = False
    event_count: int = 0
    last_event: str = ""


def get_state_path(action_path: Path) -> Path:
    """Return the file in which the launcher answers the actions queued in `action_path`."""
    return action_path.with_suffix(".state.json")
