"""An open issue with a faint source behind walls."""

import pytest

from tests.engine.builders.walls import add_walled_source, assert_located_and_never_clear
from tests.engine.synthetic import SyntheticSite


@pytest.mark.xfail(raises=AssertionError, reason="journal/detectors-that-rise-together.md")
def test_a_source_that_lifts_one_detector_by_less_than_its_level_is_never_clear():
    site = SyntheticSite(1500)
    point = add_walled_source(site, 2, 1, transmission=0.0)
    assert_located_and_never_clear(site.replay()[1], point)
