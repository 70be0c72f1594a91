"""Builders and checks that test_cleaning_stage.py shares with other modules."""

from tests.engine.synthetic import START_S

ONSET_S = START_S + 210
CENTER = (180, 200)


def score_in_steps(site, counts, step_s):
    """Return the decisions and all (slot, fault) that the health listed."""
    monitor, decisions, faults = site.create_monitor(counts), [], set()
    for first_s in range(START_S, site.end_s, step_s):
        monitor.add_counts(first_s, counts[first_s : first_s + step_s])
        decisions += monitor.advance(min(first_s + step_s, site.end_s) - 1)
        if (first_s - START_S) % 32 == 0:
            faults.update(monitor.get_health().detector_faults)
    return decisions, faults
