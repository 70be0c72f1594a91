"""The part of a checkpoint that the scene owns."""

from typing import NamedTuple

from msgspec import Struct, field

from gammamesh.engine.arrays import Point
from gammamesh.engine.scene.components import Component
from gammamesh.engine.state.site_memory import LongTermExcess


class Rejection(NamedTuple):
    """A peak with the sign of `sigmas` is not tried before `until_s`, unless it exceeds them.

    `suspect` is the source that nearly explained it, if one did.
    """

    point: Point
    sigmas: float
    until_s: int
    suspect: Component | None = None


class SceneState(Struct, kw_only=True, omit_defaults=True):
    """The `components` are reviewed again at `due_s`, or when the accepted changes differ.

    `declined_keys` are those of the tracks that the scene explains by something else than sources.
    `items` are the likely sources that are listed as `unverified`. The counters that are
    quarantined as `overloaded` are not tried again before `core_due_s`. The fits so far have
    used the budget of the time up to `busy_s`. The last review knew the accepted changes before
    `next_change_id`.
    """

    components: list[Component] = field(default_factory=list)
    rejections: list[Rejection] = field(default_factory=list)
    declined_keys: list[int] = field(default_factory=list)
    items: list[LongTermExcess] = field(default_factory=list)
    due_s: int = 0
    core_due_s: int = 0
    busy_s: float = 0.0
    next_change_id: int = 0
