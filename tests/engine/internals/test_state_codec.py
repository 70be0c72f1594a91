"""The stored form of the engine's state."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from gammamesh.engine import Geometry
from gammamesh.engine.background import smoother
from gammamesh.engine.background.learning import calibrate_background
from gammamesh.engine.state.codec import decode_state, encode_state
from gammamesh.engine.state.structures import build_empty_state
from gammamesh.model.errors import ProtocolError
from tests.engine.synthetic import CONFIG, SyntheticSite


@given(st.data())
def test_a_damaged_state_is_refused(data):
    stored = bytearray(encode_state(build_empty_state(5)))
    index = data.draw(st.integers(0, len(stored) - 1))
    stored[index] ^= data.draw(st.integers(1, 255))
    with pytest.raises(ProtocolError):
        decode_state(bytes(stored[: data.draw(st.integers(0, len(stored)))]))


@pytest.mark.parametrize("background_cps", [0.5, 30, 3000])
@pytest.mark.parametrize("is_wet", [False, True])
def test_rounding_changes_the_predicted_rates_by_a_fraction_of_their_error(background_cps, is_wet):
    site = SyntheticSite(2000, background_cps=background_cps)
    if is_wet:
        site.add_shower(2000)
    state = calibrate_background(Geometry(site.layout, CONFIG), site.draw_counts(), 0)
    (rates_cps, variances), (stored_cps, stored_variances) = (
        smoother.predict_rates(item.prior, item.weather, item.prior[smoother.FIELD], 0.1)[:2]
        for item in (state, decode_state(encode_state(state)))
    )
    assert np.sqrt(np.mean((stored_cps - rates_cps) ** 2 / variances)) < 0.15
    assert stored_variances == pytest.approx(variances, rel=0.2)
