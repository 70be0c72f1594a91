"""The alert rules, evaluated by promtool."""

import json
import subprocess
from collections import defaultdict
from pathlib import Path

import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from gammamesh.model.status import ReplicaState
from tests.desk.scripted_desk import HEALTHY, build_decision

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"
PAGES = 'count by (alertname, region) (ALERTS{alertstate="firing", severity="page"})'

pytestmark = pytest.mark.usefixtures("promtool")


def run_rule_tests(path):
    result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def test_rules_pass_their_scripted_cases():
    run_rule_tests(DEPLOY_DIRECTORY / "prometheus-rules.test.yml")
    run_rule_tests(DEPLOY_DIRECTORY / "prometheus-upkeep.test.yml")


@pytest.mark.parametrize("is_heard", [True, False])
def test_desks_own_metrics_page_for_a_region_that_it_never_heard(
    create_desk, monkeypatch, tmp_path, is_heard
):
    monkeypatch.setattr("gammamesh.desk.mirror.outages.START_TIMEOUT_S", 0.0)
    desk = create_desk().start()
    if not is_heard:
        desk.link.lost_regions.add(1)
        desk.link.status_changes[1] = {"evidence_age_s": None, "confirmed_age_s": None}
    desk.publish(build_decision(0, 1))
    metrics = desk.http.get("/metrics").text
    assert ('evidence_age_seconds{region="1"}' in metrics) == is_heard
    expected = (
        [] if is_heard else [{"labels": '{alertname="RegionUnwatched",region="1"}', "value": 1}]
    )
    check_query(tmp_path, [metrics], PAGES, expected)


def test_cut_off_desk_exports_no_stale_health(create_desk, tmp_path):
    connected, cut_off = create_desk().start(), create_desk().start()
    faulty = replace(HEALTHY, engine=replace(HEALTHY.engine, silent_slots=tuple(range(30))))
    connected.link.health[1] = cut_off.link.health[2] = faulty
    cut_off.link.lost_regions.update((1, 2))
    metrics = [desk.http.get("/metrics").text for desk in (connected, cut_off)]
    assert ['silent_detectors{region="1"}' in text for text in metrics] == [True, False]
    query = 'count by (alertname, region) (ALERTS{alertstate="firing"})'
    expected = [{"labels": '{alertname="DetectorsSilent",region="1"}', "value": 1}]
    check_query(tmp_path, metrics, query, expected)


@pytest.mark.parametrize(
    ("reports", "is_firing"),
    [
        pytest.param([(0, 0, 900, 0), (0, 0, None, 0), (0, 0, 900, 0)], False, id="node returns"),
        pytest.param([(0, 900, 5, 0), (1, 890, 5, 0), (1, 901, 5, 0)], False, id="failover"),
        pytest.param([(0, 0, 900, 0), (0, 0, None, 0), (0, 0, 0, 0)], False, id="quiet restart"),
        pytest.param([(0, 0, 900, 0), (0, 0, None, 0), (0, 0, 240, 0)], True, id="restart"),
        pytest.param([(0, 900, 0, 0), (1, 0, 0, 0), (1, 240, 0, 0)], True, id="leader restarts"),
        pytest.param([(0, 0, 0, 0), (0, 50, 0, 0), (0, 50, 50, 50)], True, id="three nodes"),
    ],
)
def test_the_alert_on_frames_follows_only_new_rejections(desk, tmp_path, reports, is_firing):
    """A report is the leader's rank, and then each node's count."""
    scrapes = []
    for leader_rank, *counts in reports:
        states = [ReplicaState.FOLLOWER] * 3
        states[leader_rank] = ReplicaState.LEADER
        desk.link.health[1] = replace(
            HEALTHY, replica_states=tuple(states), rejected_frame_counts=tuple(counts)
        )
        scrapes.append(desk.http.get("/metrics").text)
    scrapes[:1] = scrapes[:1] * 17
    query = 'count by (region) (ALERTS{alertname="FramesRejected"})'
    check_scrapes(tmp_path, [scrapes], query, [{"labels": '{region="1"}', "value": 1}] * is_firing)


def check_query(directory, metrics_by_desk, query, expected_samples):
    """Evaluate `query` after each desk has returned the same metrics for 20 minutes."""
    check_scrapes(directory, [[text] for text in metrics_by_desk], query, expected_samples)


def check_scrapes(directory, scrapes_by_desk, query, expected_samples):
    """Evaluate `query` after 20 minutes. Scrapes are a minute apart, and the last one repeats."""
    values = defaultdict(list)
    for index, scrapes in enumerate(scrapes_by_desk):
        for text in scrapes:
            for family in text_string_to_metric_families(text + "up 1\n"):
                for sample in family.samples:
                    labels = sample.labels | {"job": "gammamesh", "instance": index}
                    selector = ",".join(f'{name}="{value}"' for name, value in labels.items())
                    values[f"{sample.name}{{{selector}}}"].append(str(sample.value))
    series = [{"series": key, "values": " ".join(items) + "x25"} for key, items in values.items()]
    case = {"expr": query, "eval_time": "20m", "exp_samples": expected_samples}
    document = {
        "rule_files": [str(DEPLOY_DIRECTORY / "prometheus-rules.yml")],
        "tests": [{"interval": "1m", "input_series": series, "promql_expr_test": [case]}],
    }
    (directory / "test.yml").write_text(json.dumps(document))
    run_rule_tests(directory / "test.yml")
