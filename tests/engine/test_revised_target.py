"""A plan revision lowers target_strength_cps."""

from msgspec.structs import replace

from gammamesh.model.decision import Verdict
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite, build_layout, restart_monitor


def test_a_lowered_target_replaces_the_clear_of_the_old_target():
    # At 25 m both targets give full coverage, so no change of coverage publishes a decision.
    site, restart_s = SyntheticSite(900, layout=build_layout(spacing_m=25.0)), START_S + 600
    counts = site.draw_counts()
    old_config, new_config = (replace(CONFIG, target_strength_cps=cps) for cps in (7.0, 3.5))
    monitor, decisions = restart_monitor(site, counts, restart_s, old_config, new_config)
    assert decisions[-1].verdict is Verdict.CLEAR
    assert decisions[-1].excluded_strength_cps == 7.0
    monitor.add_counts(restart_s, counts[restart_s:])
    last = (decisions + monitor.advance(site.end_s - 1))[-1]
    assert last.verdict is not Verdict.CLEAR or last.excluded_strength_cps <= 3.5
