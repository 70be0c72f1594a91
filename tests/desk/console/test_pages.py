"""What Handover, History and Health show, and what a refused console hides."""

import time

import pytest
from playwright.sync_api import expect

from tests.desk.chromium import open_console
from tests.desk.console.screen import Screen, build_alarm_source
from tests.desk.console.test_report import count_pages
from tests.desk.console.test_sessions import get_token, sign_out
from tests.desk.scripted_desk import CREDENTIALS, build_decision, wait_until
from tests.desk.spectrometers import CAESIUM, SpectrometerSite
from tests.desk.test_logins import create_login

pytestmark = pytest.mark.browser

INCIDENT = "/api/incidents/0-2"


def test_handover_lists_a_patrol_while_it_is_out(screen):
    screen.publish(build_alarm_source())
    dispatch = screen.desk.post_action(f"{INCIDENT}/dispatches", patrol="Car 7")
    screen.open_view("handover")
    expect(screen.page.locator("#page")).to_contain_text("dispatched Car 7")
    screen.desk.post_action(f"{INCIDENT}/dispatches/{dispatch['id']}/end")
    expect(screen.page.locator("#page")).not_to_contain_text("Car 7")


def test_a_revoked_console_hides_its_data_and_polls_slowly(page, start_clear_desk):
    desk = start_clear_desk()
    login_id, headers = create_login(desk, "A", "operator")
    open_console(page, desk.url, get_token(headers))
    desk.publish(build_decision(0, 2, build_alarm_source()))
    desk.http.post(f"{INCIDENT}/notes", json={"text": "A red van"}, headers=headers)
    page.goto(f"{desk.url}/#/incident/0-2")
    expect(page.locator("body")).to_contain_text("A red van")
    desk.http.post(f"/api/logins/{login_id}/revoke", json={}).raise_for_status()
    expect(page.locator("#sign-in")).to_be_visible()
    expect(page.locator("#map")).to_be_hidden()
    assert not any(text in page.inner_text("body") for text in ("A red van", "0-2"))
    urls, started_at = [], time.monotonic()
    page.on("request", lambda request: urls.append(request.url))
    page.wait_for_timeout(1500)
    assert sum("/api/site" in url for url in urls) <= 1 + time.monotonic() - started_at


def test_history_finds_what_the_console_shows_and_names_a_reversed_period(screen):
    screen.publish(build_alarm_source(x_m=100.26))
    finding = {"cause": "norm", "dose_rate_usv_h": 0.35}
    screen.desk.post_action(f"{INCIDENT}/disposition", disposition="innocent", **finding)
    for text, expected_count in (
        *((text, 1) for text in ("Natural", "0.35 µSv/h", "x 100.3 m, y 120.0 m", "120")),
        *((text, 0) for text in ("Radiography", "0.3 µSv/h", "x 100.4 m")),
    ):
        assert len(screen.desk.get_json("/api/incidents", q=text)) == expected_count, text
    screen.open_view("history")
    screen.page.get_by_label("From").fill("2027-03-02")
    screen.page.get_by_label("Through").fill("2027-03-01")
    expect(screen.page.locator("#page .notice")).to_contain_text('"From" is after "Through"')


def test_an_item_that_has_closed_itself_takes_a_finding(screen):
    log = screen.desk.desk.log
    kinds = "inspection_opened", "inspection_closed", "inspection_rearmed"
    screen.desk.merge_records(
        [log.build_record(kind, "silent.1.7.1", "system", f"{kind}.silent.1.7.1") for kind in kinds]
    )
    screen.open_view("history")
    screen.page.get_by_label("Finding").fill("A blown fuse")
    screen.get_button("Save").click()
    expect(screen.page.get_by_label("Finding")).to_have_count(0)
    assert screen.desk.get_json("/api/inspections", all=True)[0]["finding"] == "A blown fuse"


def test_a_reopened_health_page_shows_no_old_figures(screen):
    totals = screen.page.locator(".totals")
    screen.open_view("health")
    expect(totals).to_be_visible()
    screen.open_view("known")
    expect(totals).to_have_count(0)
    screen.page.route("**/api/health", lambda route: None)
    screen.page.wait_for_timeout(6000)
    screen.open_view("health")
    expect(screen.page.locator("#page h1")).to_have_text("Health")
    assert totals.count() == 0


def test_a_report_with_an_isotope_plot_and_six_records_prints_on_one_page(page, create_desk):
    site = SpectrometerSite(create_desk)
    site.publish_alarm(site.plant_source(CAESIUM, 60))
    site.wait_for_class(lambda found: found["class"] == "industrial")
    path = "/api/incidents/0-1"
    site.desk.post_action(f"{path}/acknowledge")
    site.desk.post_action(f"{path}/dispatches", patrol="Car 7", text="Use gate 2")
    for index in range(3):
        site.desk.post_action(f"{path}/notes", text=f"Team {index} walks the fence")
    site.desk.post_action(f"{path}/disposition", disposition="threat", cause="illicit")
    for sequence in range(2, 7):
        source = build_alarm_source("0-1", x_m=100.0 + 20 * sequence, last_s=3731 + sequence)
        site.desk.publish(build_decision(0, sequence, source))
    Screen(page, site.desk).open_view("report/0-1")
    expect(page.locator(".report svg.chart")).to_have_count(5)
    assert [count_pages(page, paper) for paper in ("A4", "Letter")] == [1, 1]


@pytest.mark.xfail(strict=True, reason="A browser has another id at each host name.")
def test_a_shared_tokens_sign_out_ends_its_tab_at_another_host(screen):
    other = screen.page.context.new_page()
    url = screen.desk.url.replace("127.0.0.1", "localhost")
    open_console(other, url, CREDENTIALS.operator_token)
    headers = {"Authorization": f"Bearer {other.evaluate('sessionStorage.session')}"}
    sign_out(screen.page)
    assert screen.desk.http.get("/api/session", headers=headers).status_code == 401


def test_a_failover_names_no_node_that_nobody_has_asked(screen):
    changes = {"leader_rank": 2, "is_health_stale": True, "answering_ranks": (2,)}
    screen.desk.link.status_changes[3] = changes
    screen.open_view("health")
    expect(screen.page.locator("#page tbody tr").last).to_contain_text("2 not yet reported")
    health = wait_until(
        lambda: (
            (item := screen.desk.get_json("/api/overview")["health"])["unreported_regions"] and item
        )
    )
    assert health["impaired_nodes"] == []


@pytest.mark.parametrize(("width", "height"), [(1000, 400), (911, 540)])
def test_show_leaves_the_marker_and_the_headline_in_a_low_window(screen, width, height):
    screen.publish(build_alarm_source())
    screen.publish(build_alarm_source("1-2", y_m=600.0), region=1)
    screen.desk.link.lost_regions.add(3)
    screen.page.set_viewport_size({"width": width, "height": height})
    expect(screen.banner.locator(".strip")).to_have_count(2)
    screen.banner.get_by_role("link", name="Show").first.click()
    expect(screen.panel.get_by_role("link", name="Overview")).to_be_attached()
    expect(screen.page.locator(".marker", has_text="0-2")).to_be_in_viewport()
    expect(screen.headline).to_be_in_viewport()


def test_no_region_label_is_squeezed(screen):
    screen.page.evaluate("""() => {
      window.labels = [];
      const { fillText } = CanvasRenderingContext2D.prototype;
      CanvasRenderingContext2D.prototype.fillText = function (text, x, y, maxWidth) {
        labels.push([text, this.measureText(text).width > maxWidth + 0.01]);
        fillText.call(this, text, x, y);
      };
    }""")
    screen.desk.link.lost_regions.add(3)
    screen.page.wait_for_function("() => labels.some(([text]) => text.includes('unwatched'))")
    screen.page.set_viewport_size({"width": 1366, "height": 768})
    for _ in range(3):
        screen.page.get_by_role("button", name="Zoom out").click()
        screen.page.evaluate("() => new Promise(requestAnimationFrame)")
    assert screen.page.evaluate("labels.filter(([, isSqueezed]) => isSqueezed)") == []


@pytest.mark.xfail(strict=True, reason="Each .txt file is read as a spectrum.")
def test_a_text_file_gets_no_warning_about_spectra(screen):
    screen.publish(build_alarm_source())
    parameters = {"name": "statement.txt", "operator": "A"}
    response = screen.desk.http.post(f"{INCIDENT}/attachments", params=parameters, content=b"A van")
    assert "warning" not in response.raise_for_status().json()
