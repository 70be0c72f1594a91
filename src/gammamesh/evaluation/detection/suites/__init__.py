"""The suites of `gammamesh evaluate`, by name."""

from typing import Any

from gammamesh.evaluation.detection.suite import Suite
from gammamesh.evaluation.detection.suites import delay, false_alarms, hotspot

SUITES: dict[str, Suite[Any, Any]] = {
    "dry": delay.DRY,
    "strengths": delay.STRENGTHS,
    "faint": delay.FAINT,
    "rain": delay.RAIN,
    "weeks": false_alarms.WEEKS,
    "lowered": false_alarms.LOWERED,
    "showers": false_alarms.SHOWERS,
    "faults": false_alarms.FAULTS,
    "hotspot": hotspot.HOTSPOT,
}
