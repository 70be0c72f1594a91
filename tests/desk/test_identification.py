import hashlib
import json
import time

import pytest

from gammamesh.desk.identification import identifier
from gammamesh.desk.incidents import required_class
from gammamesh.desk.notifications.cot import build_marker
from gammamesh.spectra.files import read_spectra
from tests.desk.scripted_desk import build_decision, build_source, wait_until
from tests.desk.spectrometers import CAESIUM, FERTILIZER, PATIENT, SpectrometerSite
from tests.desk.test_package import fetch_package


@pytest.fixture
def site(create_desk, monkeypatch):
    """These tests are of an incident's first measurement, so no renewal may replace its result."""
    monkeypatch.setattr(identifier, "MAX_DURATION_S", 300)
    monkeypatch.setattr(identifier, "RENEWAL_DELAY_S", 10**6)
    return SpectrometerSite(create_desk)


def is_final(found):
    return found["is_final"]


def register_lane(desk, required_class):
    limits = {"name": "Lane", "x_m": 100, "y_m": 120, "radius_m": 50, "max_strength_cps": 500}
    limits |= {"expires_at": time.time() + 1e4, "required_class": required_class}
    desk.post_action("/api/known-sources", limits=limits)
    time.sleep(0.2)  # The visit must begin after the registration.


@pytest.mark.parametrize(
    ("kind", "expected"), [(PATIENT, "medical"), (FERTILIZER, "norm"), (CAESIUM, "industrial")]
)
def test_incident_gets_its_class_within_the_budget_and_still_sounds(site, kind, expected):
    site.is_lost = lambda query_count, _: query_count % 4 == 0
    site.publish_alarm(site.plant_source(kind, 60))
    incident = site.wait_for_class(is_final)
    found = incident["identification"]
    assert (found["class"], found["nuclides"][0]["name"]) == (expected, kind[0])
    assert 0 < found["dose_rate"]["usv_h"] < 2
    assert incident["needs_attention"] and incident["records"] == []
    shown = site.desk.desk.incidents.open_incidents["0-1"]
    marker = build_marker(shown, "test", False, True, site.clock)
    assert f"Class: {found['text']}. The class is as of 20" in marker.remarks
    details = site.desk.get_json("/api/incidents/0-1/identification")
    assert 1 <= len(details["spectra"]) <= 4
    assert sum(details["result"]["counts"]) == sum(sum(i["counts"]) for i in details["spectra"])
    duration_s = site.queries[-1][0] - site.queries[0][0]
    assert (
        sum(size for *_, size in site.queries) < 15 * duration_s + 75 * identifier.QUERY_BURST_COUNT
    )

    site.desk.restart()
    site.desk.link.answer_query = lambda *_: pytest.fail("asked again")
    time.sleep(0.3)
    assert site.desk.get_json("/api/incidents/0-1")["identification"] == found


def test_package_and_report_have_the_class_and_every_count(site, tmp_path):
    site.publish_alarm(site.plant_source(CAESIUM, 60))
    site.wait_for_class(is_final)
    details = site.desk.get_json("/api/incidents/0-1/identification")
    archive = fetch_package(site.desk)
    assert "Industrial: Cs-137" in archive.read("report.html").decode()
    assert json.loads(archive.read("identification.json")) == details
    foreground, background = read_spectra(data := archive.read("spectra-0-1.n42"), "spectra.n42")
    assert foreground.counts == pytest.approx(details["result"]["counts"])
    scaled = background.counts * foreground.live_time_s / background.live_time_s
    assert scaled == pytest.approx(details["result"]["background_counts"], abs=0.3)
    for item in details["spectra"]:
        assert f">{' '.join(map(str, item['background_counts']))}<".encode() in data
    (tmp_path / "spectra.n42").write_bytes(data)
    parameters = {"name": "spectra.n42", "operator": "Operator 1"}
    site.desk.http.post("/api/incidents/0-1/attachments", params=parameters, content=data)
    attached = site.desk.get_json(f"/api/attachments/{hashlib.sha256(data).hexdigest()}/spectra")
    assert attached["class_text"].startswith("Class: Industrial: Cs-137")
    report = site.desk.get_json("/api/report", **{"from": "2020-01-01", "to": "2099-01-01"})
    assert report["incidents"]["operations"]["by_class"] == {"industrial": 1}


def test_known_source_sounds_on_another_class(site):
    register_lane(site.desk, "norm")
    site.publish_alarm(site.plant_source(CAESIUM, 60))
    incident = site.wait_for_class(lambda found: found["class"] == "industrial")
    assert incident["needs_attention"]
    assert "not NORM, as registered for Lane" in incident["violation"]


def test_known_source_stays_quiet_on_its_class(site, monkeypatch):
    # At this clock's speed, the timeout is 5 s, which a busy processor needs for the templates.
    monkeypatch.setattr(required_class, "CLASS_TIMEOUT_S", 3600)
    register_lane(site.desk, "norm")
    site.publish_alarm(site.plant_source(FERTILIZER, 60))
    incident = site.wait_for_class(is_final)
    assert incident["identification"]["class"] == "norm"
    assert (incident["known_source"], incident["needs_attention"]) == ("Lane", False)


def test_threat_that_joins_a_patient_withdraws_the_harmless_class(site):
    site.publish_alarm(patient := site.plant_source(PATIENT, 40))
    site.wait_for_class(lambda found: found["is_final"] and found["class"] == "medical")
    site.publish_alarm(patient)
    records = site.desk.desk.log.by_kind["identification"]
    record_count = len(records)
    site.plant_source(CAESIUM, 60)
    site.publish_alarm(patient, 100)
    site.wait_for_class(lambda found: found["class"] == "industrial")
    assert records[record_count].identification.result.reason == "measuring"


def test_weak_source_does_not_take_the_class_of_a_stronger_excess(site):
    site.plant_source(PATIENT, 300, x_m=110.0)
    site.publish_alarm(site.plant_source(("Am-241", "none"), 3.5))
    assert site.wait_for_class(is_final)["identification"]["reason"] == "other_excess"


def test_moving_source_is_measured_along_its_track(site):
    start_s = site.get_time_s() - 160
    truth = site.plant_source(PATIENT, 40, x_m=40.0, velocity_m_s=(1.3, 0.0), start_s=start_s)
    for time_s in range(start_s + 5, start_s + 150, 10):
        site.publish_alarm(truth, time_s=time_s, is_moving=True, velocity_m_s=truth.velocity_m_s)
    site.desk.publish(build_decision(0, site.desk.link.get_sequence(0) + 1))
    assert site.wait_for_class(is_final)["identification"]["class"] == "medical"
    spectra = site.desk.get_json("/api/incidents/0-1/identification")["spectra"]
    assert max(item["first_s"] for item in spectra) > min(item["last_s"] for item in spectra)


def test_silent_spectrometers_are_replaced_and_then_given_up(site):
    site.is_lost = lambda *_: True
    site.publish_alarm(site.plant_source(CAESIUM, 60))
    found = site.wait_for_class(is_final)["identification"]
    assert (found["class"], found["reason"]) == ("unknown", "no_spectra")
    assert len({slot for _, _, slot, _ in site.queries}) > 4


def test_second_desk_asks_only_if_the_first_has_not(create_desk):
    site = SpectrometerSite(create_desk, desk_index=1)
    site.publish_alarm(truth := site.plant_source(CAESIUM, 60))
    wait_until(lambda: site.queries)
    assert site.queries[0][0] >= truth.start_s + identifier.TAKEOVER_DELAY_S


def test_site_of_plain_counters_is_never_asked(desk):
    desk.publish(build_decision(0, 1, build_source("0-1")))
    assert desk.get_json("/api/incidents/0-1")["identification"] is None
    assert desk.get_json("/api/incidents/0-1/identification") is None
    assert desk.link.handle_detector_answer is None
