"""A source above the target strength arrives with a strong one, 215 m away."""

import numpy as np
import pytest

from tests.replay.test_logged_strengths import compute_responses, create_site, replay_counts


@pytest.mark.parametrize("strong_cps", [0, 5000])
def test_a_faint_source_far_from_a_strong_one_is_listed(tmp_path, strong_cps):
    generator = np.random.default_rng(1)
    positions_m, levels_cps = create_site(generator)
    rates_cps = np.tile(levels_cps, (3000, 1))
    rates_cps[2000:] += strong_cps * compute_responses(positions_m - (320, 200))
    rates_cps[2000:] += 5 * compute_responses(positions_m - (115, 140))
    lines = replay_counts(tmp_path, positions_m, generator.poisson(rates_cps), 1)
    assert sum(line.startswith("Incident") for line in lines) == 1 + bool(strong_cps)
