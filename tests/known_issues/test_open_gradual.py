"""Sources that grow without a step, and are found late or do not alarm."""

import pytest

from tests.engine.builders.gradual_mixtures import (
    assert_ring_resolved,
    build_ring,
    replay_growth_under_stack,
)
from tests.engine.builders.gradual_sources import (
    HOUR_S,
    ONSET_S,
    POINT,
    assert_estimate,
    build_site,
    replay_acceptance_in_rain,
)
from tests.engine.builders.verified_history import assert_never_clear

OPEN_BUG = pytest.mark.xfail(
    raises=(AssertionError, ValueError), reason="journal/bug-gradual-mixtures.md"
)


@pytest.mark.parametrize("seed", [0, 1])
def test_three_sources_that_grow_together_on_a_small_site_each_get_an_estimate(seed):
    assert_ring_resolved(build_site(3, seed), build_ring(3, 65, seed))


@OPEN_BUG
@pytest.mark.parametrize("seed", range(2))
def test_a_source_that_grows_under_a_stack_between_four_detectors_alarms_at_its_strength(seed):
    assert_estimate(replay_growth_under_stack(POINT, seed)[-1], 14)


def test_growth_by_the_target_after_an_acceptance_is_not_cleared_while_it_rains():
    assert_never_clear(replay_acceptance_in_rain(8), ONSET_S + round(25.2 * HOUR_S))
