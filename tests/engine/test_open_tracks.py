"""Each moving source is listed, with one incident."""

import math

from tests.engine.builders.backfill import add_passing_source, replay_with_outage
from tests.engine.builders.parked_source import PARKED_S, add_parking_source
from tests.engine.synthetic import SyntheticSite, list_incidents


def test_a_strong_source_that_drives_in_from_afar_leaves_no_incident_outside():
    site = SyntheticSite(300, 3511351)
    add_parking_source(site, (196, 105), 2346, (7.6, 0.2), PARKED_S)
    add_passing_source(site, (-374, 90), (7.6, 0.2), 2346, PARKED_S - 75, 35)
    assert len(list_incidents(site.replay()[1])) == 1


def test_a_passage_whose_first_heading_is_wrong_has_one_incident():
    site = SyntheticSite(520, 3680019)
    add_passing_source(site, (132.97, 423.88), (0.193, -5.244), 16.84, 1046, 102)
    assert len(list_incidents(replay_with_outage(site, 1040, 1167))) == 1


def test_a_source_that_another_passes_in_an_outage_is_located():
    site, point = SyntheticSite(400), (166, 276)
    add_passing_source(site, (-39, 329), (6.6, -2.1), 19.0, 1062, 64)
    site.add_source(point, 19.0, 1085, 1110)
    decisions = replay_with_outage(site, 1025, 1155)
    assert any(math.dist(point, (s.x_m, s.y_m)) < 45 for item in decisions for s in item.sources)


def test_two_sources_that_park_70_m_apart_keep_their_ids():
    site = SyntheticSite(300)
    add_parking_source(site, (313, 281), 87, (6.0, 4.8), PARKED_S)
    add_parking_source(site, (247, 298), 43, (-6.0, 2.6), PARKED_S)
    assert len(list_incidents(site.replay()[1])) == 2
