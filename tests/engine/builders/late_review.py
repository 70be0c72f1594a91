"""Builders and checks that test_late_review.py shares with other modules."""

from tests.engine.synthetic import START_S, SyntheticSite

POINTS = (60, 60), (330, 330), (60, 330), (330, 60), (195, 195), (60, 195)
FIRST_S, END_S = START_S + 60, START_S + 300


def start_backfill():
    """Return a monitor that has just got all readings of an outage, and the counts."""
    site = SyntheticSite(450)
    for index, point in enumerate(POINTS):
        site.add_source(point, 25.0, FIRST_S + 15 + 32 * index, FIRST_S + 55 + 32 * index)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:FIRST_S])
    monitor.add_counts(END_S, counts[END_S:])
    monitor.advance_as_follower(END_S + 30)
    monitor.add_counts(FIRST_S, counts[FIRST_S:END_S])
    return site, monitor
