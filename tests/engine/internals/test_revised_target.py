"""A plan revision lowers target_strength_cps."""

from msgspec.structs import replace

from gammamesh.engine import RegionMonitor
from gammamesh.engine.state.codec import decode_state
from gammamesh.model.decision import Verdict
from tests.engine.synthetic import CONFIG, SyntheticSite


def test_a_lowered_target_reopens_the_onsets_of_a_checkpoint():
    site = SyntheticSite(600)
    monitor, decisions = site.replay(config=replace(CONFIG, target_strength_cps=7.0))
    assert decisions[-1].verdict is Verdict.CLEAR
    restarted = RegionMonitor(site.layout, CONFIG, monitor.export_state())
    assert decode_state(restarted.export_state()).limits.min() >= 7.0
