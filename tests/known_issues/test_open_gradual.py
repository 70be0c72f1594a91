"""Sources that grow without a step, and stay `unverified` items instead of alarming."""

import pytest

from tests.engine.test_gradual_mixtures import (
    assert_ring_resolved,
    build_ring,
    replay_growth_under_stack,
)
from tests.engine.test_gradual_sources import POINT, assert_estimate, build_site

pytestmark = pytest.mark.xfail(
    raises=(AssertionError, ValueError), reason="journal/bug-gradual-mixtures.md"
)


@pytest.mark.parametrize("seed", range(2))
def test_three_sources_that_grow_together_on_a_small_site_each_get_an_estimate(seed):
    assert_ring_resolved(build_site(3, seed), build_ring(3, 65, seed))


@pytest.mark.parametrize("seed", range(2))
def test_a_source_that_grows_under_a_stack_between_four_detectors_alarms_at_its_strength(seed):
    assert_estimate(replay_growth_under_stack(POINT, seed)[-1], 14)
