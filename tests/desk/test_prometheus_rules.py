"""The alert rules, evaluated by promtool."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from tests.desk.scripted_desk import build_decision

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"
PAGES = 'count by (alertname, region) (ALERTS{alertstate="firing", severity="page"})'

pytestmark = pytest.mark.skipif(shutil.which("promtool") is None, reason="promtool is not on PATH")


def run_rule_tests(path):
    result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def test_rules_pass_their_scripted_cases():
    run_rule_tests(DEPLOY_DIRECTORY / "prometheus-rules.test.yml")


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
    samples = [line.rsplit(" ", 1) for line in metrics.splitlines() if line.startswith("gamma")]
    series = [
        {"series": name, "values": f"{value}x10"}
        for name, value in [('up{job="gammamesh"}', 1), *samples]
    ]
    expected = (
        [] if is_heard else [{"labels": '{alertname="RegionUnwatched",region="1"}', "value": 1}]
    )
    case = {"expr": PAGES, "eval_time": "5m", "exp_samples": expected}
    document = {
        "rule_files": [str(DEPLOY_DIRECTORY / "prometheus-rules.yml")],
        "tests": [{"interval": "1m", "input_series": series, "promql_expr_test": [case]}],
    }
    (tmp_path / "test.yml").write_text(json.dumps(document))
    run_rule_tests(tmp_path / "test.yml")
