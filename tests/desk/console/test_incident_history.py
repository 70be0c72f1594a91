"""The table of an incident's decisions."""

from datetime import date, timedelta

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from gammamesh.model.decision import Acceptance, EndedIncident, EndReason
from tests.desk.console.screen import build_alarm_source
from tests.desk.scripted_desk import build_decision, build_source
from tests.desk.test_acceptances import build_logged

pytestmark = pytest.mark.browser


def test_an_acceptance_and_its_revocation_appear_only_under_their_own_incident(screen):
    first, second = build_source("0-2"), build_source("0-2.1", x_m=300.0)
    acceptance = Acceptance(key=7, x_m=300.0, y_m=120.0, radius_m=15.0, time_s=3731)
    ended = EndedIncident(incident="0-2.1", reason=EndReason.ACCEPTED, acceptance_key=7)
    screen.desk.publish(
        build_decision(0, 2, first, second),
        build_logged(3, acceptance, first, ended=(ended,)),
        build_decision(0, 4, first),
        build_logged(5, replace(acceptance, is_revoked=True), first, second),
    )
    rows = screen.panel.locator("section[data-key=Decisions] tbody tr")
    screen.open_view("incident/0-2")
    expect(rows).to_contain_text([*["Still present"] * 3, "Source detected"])
    screen.open_view("incident/0-2.1")
    expect(rows).to_have_count(3)
    expect(rows).to_contain_text(["revoked", "Accepted as background", "Source detected"])


@pytest.mark.parametrize(("decision_count", "is_cut"), [(101, False), (104, True)])
def test_the_table_counts_the_decisions_that_it_omits(screen, decision_count, is_cut):
    sequences = range(2, 2 + decision_count)
    screen.desk.publish(*(build_decision(0, item, build_source("0-2")) for item in sequences))
    for view, row_count in (("incident", 101), ("report", 4)):
        screen.open_view(f"{view}/0-2")
        section = screen.page.locator("section[data-key=Decisions]:visible")
        expect(section.locator("tbody tr")).to_have_count(row_count)
        expect(section.get_by_text("3 decisions of region 0")).to_have_count(int(is_cut))


def test_the_period_limits_the_history_and_its_export(screen):
    screen.publish(build_alarm_source(), time_s=3800 - 3 * 86_400)
    screen.publish(build_alarm_source("1-2", y_m=600.0), region=1)
    screen.open_view("history")
    links = screen.page.locator("[data-key=Incidents] tbody td:first-child")
    expect(links).to_have_count(2)
    screen.page.get_by_label("Through").fill(str(date.today() - timedelta(days=2)))
    expect(links).to_have_text(["0-2"])
    with screen.page.expect_download() as download:
        screen.get_button("Export CSV").click()
    rows = download.value.path().read_text().splitlines()[1:]
    assert [row.split(",")[0] for row in rows] == ['"0-2"']
