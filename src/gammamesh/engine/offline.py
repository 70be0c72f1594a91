"""Analyzes one region's calibration, or a whole array of its counts, in one call."""

from collections.abc import Sequence

import numpy as np

from gammamesh.engine.arrays import Counts, Floats, Singles
from gammamesh.engine.background.field import FieldModel
from gammamesh.engine.background.history import History
from gammamesh.engine.background.readings import sum_rows
from gammamesh.engine.background.smoother import FIELD, REFERENCE, predict_rates
from gammamesh.engine.counters.calibration import PERIOD_S, clean_calibration
from gammamesh.engine.counters.surroundings import LIFTED_RATIO
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.monitor import RegionMonitor, load_state
from gammamesh.engine.state.codec import decode_state, encode_state
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.decision import Source
from gammamesh.model.site import RegionLayout
from gammamesh.model.status import DetectorFault

CHUNK_S = 512
"""The most seconds that a monitor is given before it scores them, which bounds its memory."""
TRACE_BLOCK_S = 8
MAX_REGION_COUNT_TOTAL = 1 << 26
"""The seconds times slots of one region's calibration, each of which takes about 22 bytes."""


def limit_calibration_s(layouts: Sequence[RegionLayout], length_s: int) -> int:
    """Return how many of `length_s` seconds a calibration can hold in memory."""
    return min(length_s, MAX_REGION_COUNT_TOTAL // max(len(item.detectors) for item in layouts))


def read_levels(state: bytes) -> Floats:
    """Return each slot's learned background in cps, or 0 where `state` has none."""
    levels_cps: Floats = decode_state(state).prior[REFERENCE]
    return levels_cps


def find_sources(layout: RegionLayout, config: DetectionConfig, counts: Counts) -> list[Source]:
    """Return each incident's most significant estimate in `counts` [seconds, slots].

    The region learns its background from the first seconds. Times are rows of `counts`.
    """
    monitor = RegionMonitor(layout, config, None)
    sources: dict[str, Source] = {}
    for first_s in range(0, len(counts), CHUNK_S):
        chunk = counts[first_s : first_s + CHUNK_S]
        monitor.add_counts(first_s, chunk)
        for decision in monitor.advance(first_s + len(chunk) - 1):
            for source in decision.sources:
                if source.statistic >= sources.get(source.incident, source).statistic:
                    sources[source.incident] = source
    return list(sources.values())


def has_local_rise(layout: RegionLayout, config: DetectionConfig, counts: Counts) -> bool:
    """Return whether a calibration on `counts` discards a period in which a slot reads high."""
    kept = clean_calibration(Geometry(layout, config), counts).counts
    for slot in np.flatnonzero((kept != counts).sum(axis=0) >= PERIOD_S):
        is_kept, values = kept[:, slot] >= 0, counts[:, slot]
        if not is_kept.any() or values[~is_kept & (values >= 0)].mean() > values[is_kept].mean():
            return True
    return False


def remove_explained_faults(
    layout: RegionLayout, config: DetectionConfig, state: bytes, sources: Sequence[Source]
) -> bytes:
    """Return the calibration `state` without the past HIGH faults that its `sources` explain.

    A source explains one if it gives the slot at least half of the excess that the fault needs.
    """
    if not sources:
        return state
    decoded, points = decode_state(state), np.array([(item.x_m, item.y_m) for item in sources])
    responses = Geometry(layout, config).compute_responses(points)
    excess_cps = (np.array([[item.strength_high_cps] for item in sources]) * responses).max(axis=0)
    is_lifted = 2 * excess_cps >= (LIFTED_RATIO - 1) * decoded.prior[REFERENCE]
    for slot, (fault, _) in list(decoded.counter_faults.items()):
        if fault is DetectorFault.HIGH and is_lifted[slot] and slot not in decoded.quarantines:
            del decoded.counter_faults[slot]
    return encode_state(decoded)


def trace_background(
    layout: RegionLayout, config: DetectionConfig, state: bytes, first_s: int, counts: Counts
) -> tuple[Singles, Singles]:
    """Return the background model's prediction of `counts` [seconds, slots], and its variance.

    Each block of TRACE_BLOCK_S is predicted from earlier ones. No source is subtracted.
    """
    geometry, learned = Geometry(layout, config), load_state(layout, state)
    history = History(learned, FieldModel(geometry), geometry.active)
    rows = np.append(np.arange(0, len(counts), TRACE_BLOCK_S), len(counts))
    learned.edges_s = first_s + rows
    learned.sums = sum_rows(np.ascontiguousarray(counts, np.int32), rows)
    fit = history.fit_bins()
    predictions = [
        predict_rates(before, weather, before[FIELD], fit.repeat_sd)[:2]
        for before, weather in zip(fit.states[:-1], fit.weathers[:-1], strict=True)
    ]
    expected_cps, variances = np.repeat(
        np.array(predictions, np.float32), np.diff(rows), axis=0
    ).swapaxes(0, 1)
    return expected_cps, variances
