"""A known source that requires a class explains only a visit that has shown it, and recently."""

import pytest
from msgspec.structs import replace

from gammamesh.desk.identification.evaluation import build_unknown
from gammamesh.desk.types.identification import IncidentIdentification
from gammamesh.spectra.result import SourceClass
from tests.desk.spectrometers import CAESIUM, FERTILIZER, PATIENT
from tests.desk.test_known_sources import CLINIC
from tests.desk.virtual_desk import VirtualDesk
from tests.desk.virtual_spectrometers import VirtualSpectrometerSite

LIMITS = replace(
    CLINIC, max_strength_cps=500, expires_at=1e6, is_recurring=True, required_class="medical"
)


@pytest.fixture
def desk(virtual_desk):
    virtual_desk.append_record("known_source", limits=LIMITS)
    virtual_desk.report()
    return virtual_desk


@pytest.fixture
def create_site(clock, monkeypatch):
    def create(kind, desk_index=0, limits=LIMITS):
        site = VirtualSpectrometerSite(clock, monkeypatch, desk_index)
        if limits is not None:
            site.desk.append_record("known_source", limits=limits)
        site.plant_source(kind)
        clock.time_s += 5
        site.publish_alarm()
        return site

    return create


def store_class(desk, source_class, reason="identified", onset_s=9975, **probabilities):
    result = replace(
        build_unknown("measuring"),
        source_class=SourceClass(source_class),
        reason=reason,
        probabilities=probabilities,
    )
    fields = {"onset_s": onset_s, "last_s": desk.clock.time_s, "strength_high_cps": 5.2}
    found = IncidentIdentification(**fields, is_final=False, result=result, spectra=[])
    desk.append_record("identification", "a", identification=found)


def get_attention(desk, after_s):
    desk.clock.time_s += after_s
    attention = desk["a"].attention
    assert desk.build_restarted()["a"].needs_attention == desk["a"].needs_attention
    return "alarm" if attention == "escalated" else attention


def test_a_standing_visit_sounds_without_its_class_and_a_later_class_does_not_silence_it(desk):
    store_class(desk, "unknown", "masking", medical=0.95)
    assert [get_attention(desk, 299), get_attention(desk, 1)] == ["explained", "alarm"]
    assert "showed in time that it is medical" in desk["a"].violation
    store_class(desk, "medical")
    assert get_attention(desk, 1) == "alarm"


def test_a_visit_that_ends_without_its_class_stays_open_and_then_sounds(desk):
    desk.drop_all()
    assert [get_attention(desk, 29), get_attention(desk, 1)] == ["explained", "alarm"]
    desk.report(after_s=60)
    store_class(desk, "medical", onset_s=desk.clock.time_s - 10)
    assert get_attention(desk, 1) == "alarm"


def test_a_visit_closes_for_good_once_its_last_spectra_show_the_class(desk):
    desk.drop_all()
    assert get_attention(desk, 10) == "explained"
    store_class(desk, "medical")
    assert [get_attention(desk, 0), get_attention(desk, 10_000)] == ["closed", "closed"]


@pytest.mark.parametrize(("is_shown", "expected"), [(True, "closed"), (False, "alarm")])
def test_the_last_webhook_of_a_visit_has_its_outcome(desk, is_shown, expected):
    desk.update()
    desk.drop_all()
    get_attention(desk, 10)
    if is_shown:
        store_class(desk, "medical")
    get_attention(desk, 20)
    events = [
        (item["event"], item["incident"]["attention"]) for item in desk.store.payloads.values()
    ]
    assert events == [("opened", "explained"), ("signal_lost", expected)]


def test_a_class_expires_unless_it_is_shown_again(desk):
    store_class(desk, "medical")
    assert get_attention(desk, 3000) == "explained"
    store_class(desk, "medical", onset_s=12_000)
    assert [get_attention(desk, 3599), get_attention(desk, 1)] == ["explained", "alarm"]
    assert "No recent spectrum" in desk["a"].violation


def test_a_changed_source_must_show_the_class_again(desk):
    store_class(desk, "medical")
    desk.clock.time_s += 100
    store_class(desk, "unknown", "measuring", onset_s=desk.clock.time_s)
    store_class(desk, "medical")
    assert [get_attention(desk, 299), get_attention(desk, 1)] == ["explained", "alarm"]


@pytest.mark.parametrize("change", ["rise", "return"])
def test_a_change_that_no_desk_has_measured_voids_the_class(virtual_desk, change):
    desk = virtual_desk
    desk.append_record("known_source", limits=replace(LIMITS, source_count=3))
    desk.report()
    store_class(desk, "medical")
    desk.clock.time_s += 100
    if change == "return":
        desk.drop_all()
    desk.report(after_s=20, strength_cps=20.0 if change == "rise" else 4.0)
    desk.drop_all(after_s=100)
    assert get_attention(desk, 1300) == "alarm"


def test_an_edit_does_not_extend_the_timeout(desk):
    (known,) = desk.log.by_kind["known_source"]
    desk.clock.time_s += 200
    fields = {"supersedes": (known.id,), "covers": (), "sequences": dict(desk.sequences)}
    desk.append_record("known_source", known.id, limits=replace(LIMITS, name="Ward"), **fields)
    assert [get_attention(desk, 99), get_attention(desk, 1)] == ["explained", "alarm"]


def test_a_returning_source_must_show_the_class_again(desk):
    store_class(desk, "medical")
    desk.drop_all()
    desk.report(after_s=5000)
    assert get_attention(desk, 0) == "explained"
    desk.drop_all()
    assert get_attention(desk, 30) == "alarm"


def test_another_class_sounds_again_after_an_acknowledged_timeout(desk):
    assert get_attention(desk, 300) == "alarm"
    desk.respond()
    assert get_attention(desk, 5000) == "acknowledged"
    store_class(desk, "industrial")
    assert get_attention(desk, 0) == "alarm"


def test_a_timeout_repeats_no_answered_alarm(desk):
    desk.report(strength_cps=600)
    desk.respond()
    assert get_attention(desk, 400) == "acknowledged"


@pytest.mark.parametrize(("disposition", "expected"), [("innocent", "closed"), (None, "alarm")])
def test_only_an_outcome_covers_a_later_timeout(desk, disposition, expected):
    desk.drop_all()
    desk.respond(disposition=disposition)
    assert get_attention(desk, 400) == expected


@pytest.mark.parametrize("reason", ["masking", "other_excess", "low_energy"])
def test_a_spectrum_that_looks_like_another_harmless_class_sounds_at_once(desk, reason):
    store_class(desk, "unknown", reason, norm=0.95, medical=0.001)
    assert get_attention(desk, 0) == "alarm"


def test_a_registration_for_a_standing_source_starts_its_timeout(virtual_desk):
    virtual_desk.report()
    virtual_desk.clock.time_s += 1000
    virtual_desk.append_record("known_source", limits=LIMITS, covers=("a",))
    attentions = [get_attention(virtual_desk, 299), get_attention(virtual_desk, 1)]
    assert attentions == ["explained", "alarm"]


def test_an_upgrade_reopens_no_visit_and_applies_to_later_ones(desk, clock):
    desk.drop_all()
    clock.time_s += 1000
    histories, records = desk.histories[0].values(), desk.log.by_kind["known_source"]
    upgraded = VirtualDesk(clock, histories=histories, records=records)
    upgraded.sequences.update(desk.sequences)
    upgraded.histories.update(desk.histories)
    upgraded.report("b")
    upgraded.drop_all()
    assert get_attention(upgraded, 30) == "closed"
    assert upgraded.build_restarted()["b"].needs_attention


@pytest.mark.parametrize(("kind", "expected"), [(CAESIUM, "industrial"), (PATIENT, "medical")])
@pytest.mark.parametrize("required_class", ["medical", None])
def test_a_visit_that_ends_before_the_first_query_is_measured(
    create_site, kind, expected, required_class
):
    site = create_site(kind, limits=replace(LIMITS, required_class=required_class))
    site.clock.time_s += 60
    site.publish_alarm()
    site.desk.drop_all()
    site.run_turns(40)
    incident = site.desk["a"]
    assert incident.identification.source_class == expected
    assert incident.needs_attention == (required_class not in (None, expected))
    query_count = site.query_count
    site.run_turns(1200)
    assert (site.query_count, site.desk["a"].state) == (query_count, incident.state)


@pytest.mark.parametrize(("kind", "expected"), [(PATIENT, "medical"), (FERTILIZER, "norm")])
def test_a_harmless_source_shows_its_class_within_the_timeout(create_site, kind, expected):
    site = create_site(kind, limits=replace(LIMITS, required_class=expected))
    site.run_turns(320)
    incident = site.desk["a"]
    assert (incident.attention, incident.identification.source_class) == ("explained", expected)


def test_a_patient_that_gets_stronger_shows_its_class_again(create_site):
    site = create_site(PATIENT, limits=replace(LIMITS, source_count=3))
    site.run_turns(100)
    site.plant_source(PATIENT, 200)
    site.publish_alarm()
    site.run_turns(320)
    assert site.desk["a"].attention == "explained"


def test_the_second_desk_measures_a_short_visit_in_time_although_its_peer_answers(create_site):
    site = create_site(PATIENT, desk_index=1)
    site.run_turns(15)
    site.publish_alarm()
    site.desk.drop_all(after_s=0)
    site.run_turns(60)
    assert site.desk["a"].attention == "closed"


@pytest.mark.parametrize("is_peer_down", [False, True])
def test_the_second_desk_continues_at_once_only_for_a_dead_peer(create_site, is_peer_down):
    first, second = create_site(PATIENT), create_site(PATIENT, desk_index=1, limits=None)
    first.run_turns(240)
    second.desk.copy_records(first.desk)
    second.is_peer_down = is_peer_down
    second.run_turns(2)
    assert bool(second.query_count) == is_peer_down


@pytest.mark.parametrize("outage", ["has_link", "has_mesh"])
@pytest.mark.parametrize("start_s", [0, 15])
def test_a_measurement_outlasts_an_outage(create_site, outage, start_s):
    site = create_site(PATIENT, limits=None)
    site.run_turns(start_s)
    site.plant_source(CAESIUM)
    setattr(site, outage, False)
    site.run_turns(200)
    site.publish_alarm()
    site.desk.drop_all()
    site.run_turns(500)
    assert not any(r.identification.is_final for r in site.desk.log.by_kind["identification"])
    setattr(site, outage, True)
    site.run_turns(200)
    found = site.desk["a"].identification
    assert (found.source_class, found.is_final) == ("industrial", True)


@pytest.mark.parametrize("limits", [LIMITS, None])
def test_an_exchange_after_the_final_class_is_found(create_site, limits):
    site = create_site(PATIENT, limits=limits)
    site.run_turns(920)
    assert site.desk["a"].identification.is_final
    site.plant_source(CAESIUM)
    site.run_turns(260)
    incident = site.desk["a"]
    assert (incident.identification.source_class, incident.needs_attention) == ("industrial", True)


def test_a_patient_stays_quiet_beyond_the_spectrometers_memory_of_the_background(create_site):
    site = create_site(PATIENT)
    for _ in range(30):
        site.run_turns(300)
        incident = site.desk["a"]
        assert incident.attention == "explained"
        assert site.clock.time_s - incident.identification.last_s < 1000
    assert site.answer_size < 1.5 * 9000
    assert len(site.desk.log.by_kind["identification"]) < 40


def test_an_exchanged_source_that_drives_off_is_measured_along_its_track(create_site):
    site = create_site(PATIENT)
    site.run_turns(600)
    site.plant_source(CAESIUM, velocity_m_s=(3.0, 0.0))
    for _ in range(2):
        site.run_turns(5)
        site.publish_alarm()
    site.desk.drop_all()
    site.run_turns(90)
    assert "not medical" in site.desk["a"].violation
