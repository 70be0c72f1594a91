"""Everything that a region's engine has learned and accepted. The rest of it is a cache."""

import numpy as np
from msgspec import Struct, field

from gammamesh.engine.arrays import Counts, Flags, Floats, Indexes, Singles
from gammamesh.engine.background.changes import Change
from gammamesh.engine.background.smoother import P_DD, ROW_COUNT, WEATHER_COUNT
from gammamesh.engine.incidents.lifecycle import Incident, State
from gammamesh.engine.scene.state import SceneState
from gammamesh.engine.state.site_memory import SiteMemory
from gammamesh.engine.tracking.track import Track
from gammamesh.model.decision import Acceptance, Cause
from gammamesh.model.status import DetectorFault

REFERENCE_EXPOSURE_S = 1800
"""[physics] From this many dry readings on, drift limits the precision of a level of 30 cps."""


class Quarantine(Struct, kw_only=True):
    """A slot's readings from `first_s` up to `end_s` are not used.

    It has failed `count` times, the last time by stepping `step_cps`, if by a step. Since then
    it has read normally for `normal_s`, with `normal_excess` counts above its predicted rate.
    """

    fault: DetectorFault
    first_s: int
    end_s: int
    count: int = 1
    step_cps: float = 0.0
    normal_excess: float = 0.0
    normal_s: float = 0.0


class OpenCell(Struct, array_like=True):
    """A cell whose onsets from `onset_s` through `last_onset_s` left the history unverified.

    With a `change_id`, that change hides the cell, and its end is the next chance to verify it.
    """

    x_m: float
    y_m: float
    onset_s: int
    limit_cps: float
    cause: Cause
    change_id: int
    last_onset_s: int = 0


class Baseline(Struct, kw_only=True):
    """The rates at a dry `time_s`, at which the changes `change_ids` stood.

    `rows` [6, slots] are those of `smoother.predict_rates`, the rain response, and its variance.
    """

    time_s: int
    rows: Floats
    change_ids: list[int]


class LongTermRates(Struct, array_like=True):
    """Each slot's dry rate over weeks, as last updated at `time_s`. An unlearned one is 0.

    `rises_s` [slots] is the second since which a slot has exceeded its rate, or 0 if it does not.
    `accepted_cps` holds the excess [slots] that each acceptance has made background, by its key.
    `ceilings_cps` bounds that excess, from counts in rain, until dry ones have measured it.
    """

    rates_cps: Floats
    rises_s: Indexes
    time_s: int
    accepted_cps: dict[int, Floats] = field(default_factory=dict)
    ceilings_cps: dict[int, Floats] = field(default_factory=dict)


class EngineState(Struct, kw_only=True, omit_defaults=True):
    """`prior` and `weather` are the smoother's state at the verified time, `edges_s[0]`.

    `sums` [2, bins, slots] holds the counts and exposures between `edges_s`, and `limits`
    [bins, cells] the lowest strength that is excluded for an onset in each bin. `moments` are the
    smoother's, summed over the verified past. Raw counts are known from `raw_first_s` on.
    """

    prior: Floats
    weather: Floats
    edges_s: Indexes
    sums: Floats
    limits: Singles
    moments: Floats
    time_s: int
    raw_first_s: int
    learned_s: float = 0.0
    dispersion: float = 1.0
    has_verified: bool = False
    target_cps: float = 0.0
    """The target that `limits` were tested for, or 0 if that is unknown."""
    reference_m: float = 0.0
    """The `reference_distance_m` of all strengths, or 0 if that is unknown."""
    bounds_m: tuple[float, ...] = ()
    next_change_id: int = 0
    changes: dict[int, Change] = field(default_factory=dict)
    tracks: list[Track] = field(default_factory=list)
    incidents: list[Incident] = field(default_factory=list)
    quarantines: dict[int, Quarantine] = field(default_factory=dict)
    counter_faults: dict[int, tuple[DetectorFault, int]] = field(default_factory=dict)
    """The fault that the cleaning stage last found in a slot, and the second until it is listed."""
    open_cells: list[OpenCell] = field(default_factory=list)
    untested_cells: Flags | None = None
    """The cells that were blind when an open onset left the history, until a source is refuted."""
    baselines: list[Baseline] = field(default_factory=list)
    long_term_rates: LongTermRates | None = None
    acceptances: dict[int, Acceptance] = field(default_factory=dict)
    pages: dict[int, Counts] = field(default_factory=dict)
    late_pages: list[int] = field(default_factory=list)
    site_memory: SiteMemory = field(default_factory=SiteMemory)
    pending_exposures_s: dict[int, int] = field(default_factory=dict)
    """The dry, verified seconds that each slot with a provisional REFERENCE still needs."""
    doubtful_removals: dict[int, Floats] = field(default_factory=dict)
    """[2, slots]: the rates before, and the drop of, each source's removal that may have been a
    stack's arrival instead. The key is the second at which it expires."""
    scene: SceneState = field(default_factory=SceneState)

    def mark_provisional_slots(self, slots: Indexes, skipped_s: int = 0) -> None:
        """The first `skipped_s` of the history do not count towards their final REFERENCE."""
        self.pending_exposures_s |= dict.fromkeys(slots.tolist(), REFERENCE_EXPOSURE_S + skipped_s)

    def find_provisional_slots(self) -> Flags:
        """Return the slots whose REFERENCE is still the estimate from their first readings."""
        is_provisional = np.zeros(self.prior.shape[1], bool)
        is_provisional[list(self.pending_exposures_s)] = True
        return is_provisional

    def has_incident(self) -> bool:
        """Return whether an operator has a recent incident of a source that this region models."""
        return any(
            item.track
            and (item.record or item.report or (item.id and not item.live_track))
            and item.state is not State.MERGED
            for item in self.incidents
        )

    def add_change(self, change: Change) -> int:
        self.changes[self.next_change_id] = change
        self.next_change_id += 1
        return self.next_change_id - 1


def build_empty_state(slot_count: int, time_s: int = 0) -> EngineState:
    """Return the state of a region that has scored nothing before `time_s`."""
    prior = np.zeros((ROW_COUNT, slot_count))
    prior[P_DD] = 1
    return EngineState(
        prior=prior,
        weather=np.zeros(WEATHER_COUNT),
        edges_s=np.array([time_s]),
        sums=np.zeros((2, 0, slot_count)),
        limits=np.zeros((0, 0), np.float32),
        moments=np.zeros((2, 2)),
        time_s=time_s - 1,
        raw_first_s=time_s,
    )
