"""Checks an alarm against its archived readings.

The check of the readings is exact. The recomputation is not: it learns the backgrounds anew from
the minutes before the alarm, where the live engine had learned them over hours.
"""

import math
from collections.abc import Iterable

from msgspec import Struct

from gammamesh.audit.evidence import Evidence, backdate_onsets
from gammamesh.engine import Recomputation, recompute_sources
from gammamesh.model.checksum import MODULUS, SHORT_MODULUS, compute_evidence_checksum
from gammamesh.model.citations import attach_citations, list_citations, list_uniform_batches
from gammamesh.model.decision import BatchReference, Citation, Decision, Source
from gammamesh.model.reading import NO_READING, Reading

STATISTIC_FACTOR = 3


class SourceComparison(Struct):
    """`recomputed` is None if too few readings from before the source are archived."""

    logged: Source
    recomputed: Source | None


class AuditReport(Struct, kw_only=True):
    """The alarm is confirmed if `mismatches` is empty."""

    region: int
    sequence: int
    cited_reading_count: int
    missing_reading_count: int
    sources: list[SourceComparison]
    mismatches: list[str]


def verify_readings(evidence: Evidence) -> AuditReport:
    """Report cited readings that are missing or that differ from those the engine used."""
    decision = evidence.decision
    counts = {(slot, time_s): count for slot, time_s, count in evidence.readings}
    cited = _list_cited_readings(list_uniform_batches(decision), counts)
    missing = [reading for reading in cited if reading[2] == NO_READING]
    mismatches = []
    if missing:
        slot, time_s, _ = missing[0]
        mismatches.append(
            f"{len(missing)} cited readings are missing, the first of detector "
            f"{evidence.layout.detectors[slot].id} at {time_s} s"
        )
    elif decision.citations and attach_citations(decision, decision.citations) != decision:
        mismatches.append("the alarm's batches or checksum differ from those of its sources")
    else:
        for citation in dict.fromkeys(list_citations(decision) or [Citation(0)]):
            readings = _list_cited_readings(citation.batches, counts)
            if not readings:
                mismatches.append("the alarm cites no readings")
            elif (checksum := _compute_checksum(readings, citation, decision)) != citation.checksum:
                mismatches.append(
                    f"the cited counts have changed: their checksum is {checksum}, "
                    f"and the alarm's is {citation.checksum}"
                )
    return AuditReport(
        region=decision.region,
        sequence=decision.sequence,
        cited_reading_count=len(cited),
        missing_reading_count=len(missing),
        sources=[],
        mismatches=mismatches,
    )


def compare_sources(report: AuditReport, evidence: Evidence, calibration: bytes | None) -> None:
    """Add each source's recomputation, and its mismatches, to `report`.

    If the backgrounds may hold a source that arrived in an outage, those from before the outage
    can confirm it too.
    """

    def recompute_alarm(alarm: Decision) -> list[Recomputation | None]:
        arguments = evidence.layout, evidence.config, alarm, evidence.readings, calibration
        return recompute_sources(*arguments, evidence.unlisted_sources, evidence.paths)

    decision, delays_s = evidence.decision, evidence.onset_delays_s
    fits = recompute_alarm(decision)
    backdated_fits = recompute_alarm(backdate_onsets(decision, delays_s)) if delays_s else fits
    for logged, *candidates in zip(decision.sources, fits, backdated_fits, strict=True):
        confirming = (one for one in candidates if one and not list_source_mismatches(logged, one))
        fit = next(confirming, candidates[0])
        report.sources.append(SourceComparison(logged, fit.source if fit else None))
        if fit is not None:
            report.mismatches += list_source_mismatches(logged, fit)


def list_source_mismatches(logged: Source, fit: Recomputation) -> list[str]:
    recomputed, mismatches = fit.source, []
    distance_m = math.dist((logged.x_m, logged.y_m), (recomputed.x_m, recomputed.y_m))
    if distance_m > math.hypot(logged.radius_m, recomputed.radius_m):
        mismatches.append(f"the location differs by {distance_m:.1f} m, more than the radii allow")
    if recomputed.strength_high_cps < logged.strength_low_cps or (
        recomputed.strength_low_cps > logged.strength_high_cps and not logged.saturated
    ):
        mismatches.append("the strength intervals do not overlap")
    # The engine widens variances for all that it has seen nearby, so its statistic may be lower.
    if logged.statistic > STATISTIC_FACTOR * recomputed.statistic and not fit.is_lower_bound:
        mismatches.append(f"the statistic is over {STATISTIC_FACTOR} times the recomputed one")
    return [f"incident {logged.incident}: {mismatch}" for mismatch in mismatches]


def _list_cited_readings(
    batches: Iterable[BatchReference], counts: dict[tuple[int, int], int]
) -> list[Reading]:
    return [
        (batch.slot, time_s, counts.get((batch.slot, time_s), NO_READING))
        for batch in batches
        for time_s in range(batch.first_s, batch.last_s + 1)
    ]


def _compute_checksum(cited: list[Reading], citation: Citation, decision: Decision) -> int:
    slots, times_s, counts = zip(*cited, strict=True)
    log_times_s = [time_s + decision.time_correction_s for time_s in times_s]
    modulus = SHORT_MODULUS if citation.strength_model_m is None else MODULUS
    return compute_evidence_checksum(slots, log_times_s, counts, modulus)
