"""Known issues of the detector mesh."""

import pytest

from tests.protocol.mesh.region import HARSH
from tests.protocol.mesh.test_loaded_relays import assert_fence_keeps_reporting


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-loaded-relay-silences-fence.md"
)
def test_a_lossy_4_km_fence_keeps_reporting_after_its_end_replica_dies():
    assert_fence_keeps_reporting((100, 1, 39.0), HARSH)
