"""A border source that an earlier release accepted, without an id or a limit, is revoked."""

import pytest
from msgspec.structs import replace

from tests.engine import border_restart
from tests.engine.border_restart import accept_source, create_site, replay_restart
from tests.engine.synthetic import list_incidents


@pytest.mark.parametrize("seed", [3410000, 3410006, 3410001, 4420216])
def test_a_revocation_that_names_the_incident_reopens_no_other(seed, monkeypatch):
    revocations = []

    def accept_without_scope(*arguments):
        acceptance = accept_source(*arguments)
        revocations.append(replace(acceptance, is_revoked=True, max_strength_cps=0.0))
        return replace(acceptance, incidents=(), max_strength_cps=None)

    monkeypatch.setattr(border_restart, "accept_source", accept_without_scope)
    monitors, _ = replay_restart(create_site(seed)[0])
    decisions = [monitor.accept_background(revocations[0]) for monitor in monitors]
    assert list_incidents(decisions) == list(revocations[0].incidents)
