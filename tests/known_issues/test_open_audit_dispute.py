"""Among moving sources, the audit's own fit can be the wrong one."""

import lzma
from pathlib import Path

import msgspec
import pytest

from gammamesh.audit.evidence import Evidence
from gammamesh.audit.verification import compare_sources, verify_readings


@pytest.mark.xfail(raises=AssertionError, reason="journal/promise-check-0.5.0.md")
def test_an_intact_alarm_beside_departing_cargo_is_not_disputed():
    """Recorded from a simulated working port. Incident 1-14 is within 6 m of its source."""
    path = Path(__file__).parent / "data/disputed-alarm.json.xz"
    evidence, calibration = msgspec.json.decode(
        lzma.decompress(path.read_bytes()), type=tuple[Evidence, bytes]
    )
    report = verify_readings(evidence)
    if report.mismatches:
        pytest.fail(f"the recorded readings are not intact: {report.mismatches}")
    compare_sources(report, evidence, calibration)
    assert report.mismatches == []
