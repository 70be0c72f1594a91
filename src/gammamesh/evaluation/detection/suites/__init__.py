"""The suites of `gammamesh evaluate`, by name."""

from typing import Any

from gammamesh.evaluation.detection.suite import Suite
from gammamesh.evaluation.detection.suites import (
    comparison,
    coverage,
    delay,
    design,
    false_alarms,
    hotspot,
    lifecycle,
    moving,
    oracle,
    real_data,
    stress,
)

SUITES: dict[str, Suite[Any, Any]] = {
    "dry": delay.DRY,
    "strengths": delay.STRENGTHS,
    "faint": delay.FAINT,
    "rain": delay.RAIN,
    "comparison": comparison.COMPARISON,
    "oracle": oracle.ORACLE,
    "area": coverage.AREA,
    "classes": coverage.CLASSES,
    "weeks": false_alarms.WEEKS,
    "lowered": false_alarms.LOWERED,
    "showers": false_alarms.SHOWERS,
    "faults": false_alarms.FAULTS,
    "clear": lifecycle.CLEAR,
    "hotspot": hotspot.HOTSPOT,
    "long-lived": lifecycle.LONG_LIVED,
    "moving": moving.MOVING,
    "cold-start": lifecycle.COLD_START,
    "present-in-calibration": lifecycle.HOT_SPOTS,
    "screening": design.SCREENING,
    "regions": design.REGIONS,
    "stress-sources": stress.SOURCES,
    "stress-quiet": stress.QUIET,
    "irss": real_data.IRSS,
    "real-showers": real_data.REAL_SHOWERS,
}
