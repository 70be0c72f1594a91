"""Analyzes one region's calibration, or a whole array of its counts, in one call."""

import numpy as np

from gammamesh.engine.arrays import Counts, Floats, Singles
from gammamesh.engine.background.field import FieldModel
from gammamesh.engine.background.history import History
from gammamesh.engine.background.readings import sum_rows
from gammamesh.engine.background.smoother import FIELD, REFERENCE, predict_rates
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.monitor import RegionMonitor, load_state
from gammamesh.engine.state.codec import decode_state
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.decision import Source
from gammamesh.model.site import RegionLayout

CHUNK_S = 512
"""The most seconds that a monitor is given before it scores them, which bounds its memory."""
TRACE_BLOCK_S = 8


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
