"""The parts of the console that the browser tests read and click."""

from msgspec.structs import replace
from playwright.sync_api import Locator, Page, expect

from tests.desk.chromium import expect_silence, open_operator_console
from tests.desk.scripted_desk import (
    CREDENTIALS,
    HEALTHY,
    ScriptedDesk,
    build_decision,
    build_source,
)

PHONE_VIEWPORT = {"width": 375, "height": 667}
REGION_CENTERS_M = ((200.0, 200.0), (200.0, 600.0), (600.0, 200.0), (600.0, 600.0))


def build_alarm_source(incident="0-2", strength_cps=4.0, **fields):
    """Return a source with a strength interval of 25% either way, and a radius of 5 m."""
    interval = {"strength_low_cps": 0.75 * strength_cps, "strength_high_cps": 1.25 * strength_cps}
    return build_source(incident, strength_cps=strength_cps, **interval | {"radius_m": 5} | fields)


class Screen:
    """An operator's console at `desk`."""

    def __init__(self, page: Page, desk: ScriptedDesk) -> None:
        self.page, self.desk = page, desk
        self.banner, self.headline = page.locator("#banner"), page.locator("#banner h1")
        self.panel, self.toast = page.locator("#panel"), page.locator("#toast")
        open_operator_console(page, desk.url, CREDENTIALS.operator_token)

    def publish(self, *sources, region=0, **fields) -> None:
        """Publish the region's next decision."""
        sequence = self.desk.link.get_sequence(region) + 1
        self.desk.publish(build_decision(region, sequence, *sources, **fields))

    def set_engine_health(self, region: int, **fields) -> None:
        self.desk.link.health[region] = replace(HEALTHY, engine=replace(HEALTHY.engine, **fields))

    def open_view(self, view: str) -> None:
        self.page.goto(f"{self.desk.url}/#/{view}")

    def get_button(self, name: str) -> Locator:
        return self.page.locator("main, dialog[open]").get_by_role("button", name=name, exact=True)

    def get_card(self, incident: str) -> Locator:
        return self.panel.locator(f".card[data-key='{incident}']")

    def get_counter(self, status: str) -> Locator:
        return self.banner.locator(f".counters [data-key={status}] strong")

    def acknowledge(self) -> None:
        """A click answers what the screen showed one reaction time, 1 s, before it."""
        self.page.wait_for_timeout(1050)
        self.banner.get_by_role("button", name="Acknowledge").click()
        expect_silence(self.page)

    def record_disposition(self, incident: str, label: str) -> None:
        self.open_view(f"incident/{incident}")
        record_count = len(self.desk.get_json(f"/api/incidents/{incident}")["records"])
        self.get_button(label).click()
        if label != "Threat":
            self.get_button("Issue the all-clear").click()
        expect(self.panel.locator(".record")).to_have_count(record_count + 1)
        expect_silence(self.page)

    def list_records(self, kind: str) -> list[dict]:
        records = self.desk.get_json("/api/records")["records"]
        return [record for record in records if record["kind"] == kind]

    def wait_for_center(self, control: Locator) -> tuple[float, float]:
        """Return the center of `control` in pixels, once it accepts clicks."""
        control.click(trial=True)
        box = control.bounding_box()
        return box["x"] + box["width"] / 2, box["y"] + box["height"] / 2
