"""A lost source is dated by its departure, not by its last estimate or by the decision."""

from tests.engine.synthetic import START_S, SyntheticSite


def test_last_seen_is_the_departure_that_the_counts_show(virtual_desk):
    site, departure_s = SyntheticSite(1200), START_S + 800
    site.add_source((180, 200), 10, START_S + 20, departure_s)
    decisions = site.replay()[1]
    for decision in decisions:
        virtual_desk.receive(decision)
    (ending,) = (decision for decision in decisions if decision.ended)
    last_seen_s = virtual_desk[ending.ended[0].incident].last_seen_s
    assert departure_s - 30 <= last_seen_s < min(departure_s + 5, ending.time_s)
