"""The manual's links lead somewhere, and the runbook covers every alert."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
PAGES = [ROOT / "README.md", ROOT / "CHANGELOG.md", *sorted((ROOT / "docs").glob("*.md"))]


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", path.read_text(), flags=re.MULTILINE)
    return [re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings]


def is_broken(page, link):
    name, _, anchor = link.partition("#")
    target = page.parent / name if name else page
    return not target.exists() or (anchor != "" and anchor not in list_anchors(target))


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_relative_links_have_targets(page):
    links = re.findall(r"\]\((?!https?:)([^)\s]+)\)", page.read_text())
    assert [link for link in links if is_broken(page, link)] == []


def test_the_runbook_names_every_alert():
    alerts = re.findall(r"alert: (\w+)", (ROOT / "deploy/prometheus-rules.yml").read_text())
    runbook = (ROOT / "docs/runbook.md").read_text()
    assert alerts
    assert [alert for alert in alerts if f"`{alert}`" not in runbook] == []
