"""Decisions that a leader appends without the engine. Each keeps the open incidents."""

from msgspec.structs import replace

from gammamesh.model.decision import Cause, Decision, Reason, Verdict


def restate_decision(last: Decision | None, region: int, reason: Reason, time_s: int) -> Decision:
    """Return the successor of `last`, with its verdict and `reason`."""
    if last is None:
        return Decision(
            region=region,
            sequence=1,
            time_s=time_s,
            verdict=Verdict.UNDECIDED,
            reason=reason,
            covered_fraction=0.0,
            slow_fraction=0.0,
            blind_fraction=1.0,
        )
    return replace(
        last,
        sequence=last.sequence + 1,
        time_s=max(time_s, last.time_s),
        reason=reason,
        sources=tuple(item for item in last.sources if item.merged_into is None) or last.sources,
        gap_s=None,
        acceptance=None,
    )


def mark_unscored(decision: Decision) -> Decision:
    """Return `decision` for a region that has not scored the seconds from its `time_s` on."""
    is_alarm = decision.verdict is Verdict.ALARM
    return replace(
        decision,
        verdict=Verdict.ALARM if is_alarm else Verdict.UNDECIDED,
        reason=Reason.SCORING_FAULT,
        cause=None if is_alarm else Cause.OUTAGE,
        excluded_strength_cps=None,
    )
