"""Turns a region's counts into its decisions.

Other packages import the engine only from this module; import-linter enforces that. A name is
loaded at its first use, so a process loads only the modules, and Numba kernels, that it needs.
To export a name, add it to the imports for the type checker and to `_EXPORTS`.
"""

# ruff: noqa: F401

import importlib
from typing import TYPE_CHECKING

_EXPORTS = {
    "arrays": ("Counts", "Floats", "Indexes"),
    "audit": ("LEAD_S", "Recomputation", "find_group_onset_s", "recompute_sources"),
    "background.calibration_merging": ("merge_calibrations",),
    "background.calibration_peaks": ("CalibrationPeak", "find_calibration_peaks", "merge_peaks"),
    "background.learning": ("CALIBRATION_S", "redate_state"),
    "background.readings": ("LATE_S", "PAGE_S"),
    "background.succession": ("MAX_CORRECTION_M",),
    "counters.blocks": ("Block", "classify_readings"),
    "counters.calibration": ("clean_calibration",),
    "counters.codes": ("CATCH_UP", "COPIED", "USED", "Codes"),
    "counters.copies": ("find_cycles",),
    "counters.diagnosis": ("Finding", "is_beside_source", "list_findings"),
    "detection.quarantine": ("LISTED_S",),
    "geometry": ("Geometry",),
    "incidents.evidence": ("ESTIMATE_WINDOW_S",),
    "incidents.publisher": ("mark_outage", "restate_decision"),
    "logged_paths": ("LoggedPath",),
    "monitor": ("LATE_CONTEXT_S", "RegionMonitor", "calibrate_region", "transfer_state"),
    "offline": (
        "CHUNK_S",
        "find_sources",
        "has_local_rise",
        "limit_calibration_s",
        "read_levels",
        "remove_explained_faults",
        "trace_background",
    ),
    "pacing": ("BACKLOG_READER", "PAUSE_HANDLER", "LogGate", "offer_pause"),
    "verdict.cell_classes": ("SILENCE_S",),
    "verdict.coverage": ("CellClass", "Coverage", "compute_coverage"),
    "warmup": ("compile_kernels",),
}
"""The exported names of each module."""

if TYPE_CHECKING:
    from gammamesh.engine.arrays import Counts, Floats, Indexes
    from gammamesh.engine.audit import LEAD_S, Recomputation, find_group_onset_s, recompute_sources
    from gammamesh.engine.background.calibration_merging import merge_calibrations
    from gammamesh.engine.background.calibration_peaks import (
        CalibrationPeak,
        find_calibration_peaks,
        merge_peaks,
    )
    from gammamesh.engine.background.learning import CALIBRATION_S, redate_state
    from gammamesh.engine.background.readings import LATE_S, PAGE_S
    from gammamesh.engine.background.succession import MAX_CORRECTION_M
    from gammamesh.engine.counters.blocks import Block, classify_readings
    from gammamesh.engine.counters.calibration import clean_calibration
    from gammamesh.engine.counters.codes import CATCH_UP, COPIED, USED, Codes
    from gammamesh.engine.counters.copies import find_cycles
    from gammamesh.engine.counters.diagnosis import Finding, is_beside_source, list_findings
    from gammamesh.engine.detection.quarantine import LISTED_S
    from gammamesh.engine.geometry import Geometry
    from gammamesh.engine.incidents.evidence import ESTIMATE_WINDOW_S
    from gammamesh.engine.incidents.publisher import mark_outage, restate_decision
    from gammamesh.engine.logged_paths import LoggedPath
    from gammamesh.engine.monitor import (
        LATE_CONTEXT_S,
        RegionMonitor,
        calibrate_region,
        transfer_state,
    )
    from gammamesh.engine.offline import (
        CHUNK_S,
        find_sources,
        has_local_rise,
        limit_calibration_s,
        read_levels,
        remove_explained_faults,
        trace_background,
    )
    from gammamesh.engine.pacing import BACKLOG_READER, PAUSE_HANDLER, LogGate, offer_pause
    from gammamesh.engine.verdict.cell_classes import SILENCE_S
    from gammamesh.engine.verdict.coverage import CellClass, Coverage, compute_coverage
    from gammamesh.engine.warmup import compile_kernels
else:

    def __getattr__(name: str) -> object:
        for module, names in _EXPORTS.items():
            if name in names:
                return getattr(importlib.import_module(f"{__name__}.{module}"), name)
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
