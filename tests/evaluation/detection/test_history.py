from gammamesh.evaluation.detection.history import History
from gammamesh.model.decision import Decision, Reason, Source, Verdict
from gammamesh.simulator.ground_truth.scenario import SourceTruth


def build_source(incident: str, x_m: float, merged_into: str | None = None) -> Source:
    strengths = {"strength_cps": 3, "strength_low_cps": 2, "strength_high_cps": 4}
    return Source(
        incident=incident,
        x_m=x_m,
        y_m=0,
        radius_m=10,
        first_s=0,
        last_s=1,
        statistic=30,
        merged_into=merged_into,
        **strengths,
    )


def build_decision(region: int, time_s: int, reason: Reason, *sources: Source) -> Decision:
    verdict = Verdict.CLEAR if reason == Reason.SOURCE_EXCLUDED else Verdict.UNDECIDED
    return Decision(
        region=region,
        sequence=1,
        time_s=time_s,
        verdict=Verdict.ALARM if sources else verdict,
        reason=reason,
        covered_fraction=1,
        slow_fraction=0,
        blind_fraction=0,
        sources=sources,
    )


HISTORY = History(
    [
        build_decision(0, 2, Reason.SOURCE_EXCLUDED),
        build_decision(0, 5, Reason.SUSPECT),
        build_decision(0, 6, Reason.SUSPECT),
        build_decision(0, 20, Reason.THRESHOLD_CROSSED, build_source("0-4", 5)),
        build_decision(0, 40, Reason.SOURCE_EXCLUDED),
        build_decision(1, 12, Reason.THRESHOLD_CROSSED, build_source("1-1", 300)),
        build_decision(2, 21, Reason.THRESHOLD_CROSSED, build_source("2-1", -5)),
        build_decision(2, 22, Reason.INCIDENT_MERGED, build_source("2-1", -5, "0-4")),
    ]
)


def test_only_a_nearby_incident_after_the_onset_is_a_detection() -> None:
    assert HISTORY.measure_delay(SourceTruth(x_m=0, y_m=0, start_s=10)) == 11
    assert HISTORY.measure_delay(SourceTruth(x_m=300, y_m=0, start_s=13)) is None


def test_a_merged_incident_is_not_counted() -> None:
    assert [source.incident for _, source in HISTORY.list_incidents()] == ["1-1", "0-4"]
    assert {source.incident for source in HISTORY.list_open_sources(30)} == {"1-1", "0-4"}
    assert {source.incident for source in HISTORY.list_open_sources(40)} == {"1-1"}


def test_a_verdict_stands_until_the_next_decision() -> None:
    assert HISTORY.mark_verdict(0, Verdict.CLEAR, 0, 50).nonzero()[0].tolist() == [
        *range(2, 5),
        *range(40, 50),
    ]
    assert HISTORY.measure_time_to_clear(0, 30, 50) == 11
    assert HISTORY.count_suspicions() == 1
