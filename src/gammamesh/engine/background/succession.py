"""Continues a detector's background in the new slot that a plan revision has given it.

After a split, or a small correction of its position, the detector is tested as if it had kept its
slot. After any other change, the new slot learns a background (`new_slots`).
"""

import math
from collections.abc import Sequence

import numpy as np

from gammamesh.engine.arrays import Flags, Floats, Indexes
from gammamesh.engine.background.smoother import P_EE, P_LL, REFERENCE
from gammamesh.engine.geometry import SHARED_POSITION_SPACINGS
from gammamesh.engine.state.codec import select_backgrounds, select_slots
from gammamesh.engine.state.structures import EngineState
from gammamesh.model.site import DetectorSpec, RegionLayout

SAME_MOUNT_SD = 0.02
"""[physics] The relative change of a level within SHARED_POSITION_SPACINGS of its position."""
MAX_CORRECTION_M = 0.5
"""[physics] A longer move may be to another mount, with another level and excess."""
EFFICIENCY_TOLERANCE = 0.01
"""[spec] A declared efficiency that differs by more is another tube's."""


def continue_slots(state: EngineState, layout: RegionLayout) -> None:
    """Give each unlearned slot that `layout` scores the background of its detector's other slot.

    The readings stay in their slots, because an alarm must cite them as the archive has them.
    """
    is_learned = state.prior[REFERENCE] > 0
    is_read = state.sums[1].any(axis=0)  # The background of a long retired slot is stale.
    sources, sds = _match_slots(layout.detectors, is_learned & (is_read | ~is_read.any()), layout)
    is_continued = (sources >= 0) & ~is_learned & [not spec.retired for spec in layout.detectors]
    if is_continued.any():
        select_backgrounds(state, np.where(is_continued, sources, np.arange(len(sources))))
        _widen_levels(state, sds * is_continued)
        state.site_memory.learned_count += int(is_continued.sum())


def transfer_slots(state: EngineState, old_layout: RegionLayout, new_layout: RegionLayout) -> None:
    """Convert the `state` of `old_layout` for another region that has some of its detectors."""
    sources, sds = _match_slots(old_layout.detectors, state.prior[REFERENCE] > 0, new_layout)
    select_slots(state, sources)
    _widen_levels(state, sds)


def reset_superseded_slots(state: EngineState, layout: RegionLayout) -> None:
    """Make a retired slot unlearned once it has no open bin, and its detector has a learned slot.

    It would count as a silent detector, and its background would be stale if it reported again.
    """
    specs, is_learned = layout.detectors, state.prior[REFERENCE] > 0
    if not any(spec.retired for spec in specs):
        return
    learned = [(slot, specs[slot]) for slot in np.flatnonzero(is_learned).tolist()]
    scored_ids = {spec.id for _, spec in learned if not spec.retired}
    if slots := [
        slot
        for slot, spec in learned
        if spec.retired and spec.id in scored_ids and not state.sums[1, :, slot].any()
    ]:
        state.prior[: P_EE + 1, slots] = state.prior[REFERENCE, slots] = 0
        state.site_memory.learned_count = max(state.site_memory.learned_count - len(slots), 0)


def _match_slots(
    known: Sequence[DetectorSpec], is_learned: Flags, layout: RegionLayout
) -> tuple[Indexes, Floats]:
    """Return the slot in `known` whose background each slot of `layout` continues, or -1.

    Also return the relative standard deviation of each level about that slot's.
    """
    newest = {known[slot].id: slot for slot in np.flatnonzero(is_learned[: len(known)]).tolist()}
    sources, sds = np.full(len(layout.detectors), -1), np.zeros(len(layout.detectors))
    for slot, spec in enumerate(layout.detectors):
        if spec.id in newest:
            sd = _estimate_level_sd(known[newest[spec.id]], spec, layout.spacing_m)
            if sd < math.inf:
                sources[slot], sds[slot] = newest[spec.id], sd
    return sources, sds


def _estimate_level_sd(old: DetectorSpec, new: DetectorSpec, spacing_m: float) -> float:
    """Return infinity for another mount or tube, and for a detector that was added again."""
    distance_m = math.dist((old.x_m, old.y_m, old.height_m), (new.x_m, new.y_m, new.height_m))
    is_added_again = distance_m == 0 and old.index != new.index and old.region == new.region
    is_same_tube = math.isclose(old.efficiency, new.efficiency, rel_tol=EFFICIENCY_TOLERANCE)
    if distance_m > MAX_CORRECTION_M or is_added_again or not is_same_tube:
        return math.inf
    return SAME_MOUNT_SD * distance_m / (SHARED_POSITION_SPACINGS * spacing_m)


def _widen_levels(state: EngineState, relative_sds: Floats) -> None:
    variances = (relative_sds * state.prior[REFERENCE]) ** 2
    state.prior[P_LL] += variances
    for baseline in state.baselines:
        baseline.rows[1:4:2] += variances
