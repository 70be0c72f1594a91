from dataclasses import replace

import msgspec
import numpy as np

from gammamesh.model.config import Config
from gammamesh.model.site import DetectorSpec
from gammamesh.planning.deployment.planner import plan_network
from gammamesh.planning.topology.revision import revise_network
from tests.planning.sites import UNEVEN_SITES

PLAIN_SITE = UNEVEN_SITES["lattice"]
ROWS = range(len(PLAIN_SITE.ids))
SITE = replace(
    PLAIN_SITE,
    efficiency=1 + np.array(ROWS) / 1000,
    masts=tuple(f"m{row // 2}" for row in ROWS),
    places=tuple(f"Berth {row}" for row in ROWS),
    yards=tuple(row % 3 == 0 for row in ROWS),
)


def test_every_spec_has_its_rows_attributes():
    for layout in plan_network(SITE, Config(), b"").layouts:
        for spec in layout.detectors:
            expected = (1 + spec.index / 1000, f"m{spec.index // 2}", f"Berth {spec.index}")
            assert (spec.efficiency, spec.mast, spec.place) == expected
            assert spec.is_yard == (spec.index % 3 == 0)


def test_revised_attributes_keep_indexes_and_routes():
    network = plan_network(replace(PLAIN_SITE, efficiency=SITE.efficiency), Config(), b"")
    revised, changes = revise_network(network, SITE)
    assert (changes.added_ids, changes.moved_ids, changes.retired_ids) == ([], [], [])
    assert revised.layouts == plan_network(SITE, Config(), b"").layouts
    assert revised.topologies == network.topologies


def test_a_changed_efficiency_gets_a_new_slot():
    network, efficiency = plan_network(SITE, Config(), b""), SITE.efficiency.copy()
    efficiency[:2] *= 2, 1.005
    revised, changes = revise_network(network, replace(SITE, efficiency=efficiency))
    assert (changes.resized_ids, changes.moved_ids) == ([SITE.ids[0]], [])
    specs = {spec.index: spec for layout in revised.layouts for spec in layout.detectors}
    old, new = specs[0], specs[network.index_count]
    assert (old.retired, old.efficiency, new.id, new.efficiency) == (True, 1, old.id, 2)


def test_omitted_columns_keep_their_values():
    network = plan_network(SITE, Config(), b"")
    assert revise_network(network, PLAIN_SITE)[0].layouts == network.layouts


def test_spec_of_release_0_1_decodes_with_default_attributes():
    stored = msgspec.msgpack.encode([3, "d3", 1.0, 2.0, 4.0, 0, False])
    spec = msgspec.msgpack.decode(stored, type=DetectorSpec)
    assert (spec.id, spec.efficiency, spec.mast, spec.place) == ("d3", 1, "", "")


def test_spec_stored_without_is_yard_is_not_in_a_yard():
    stored = msgspec.msgpack.encode([3, "d3", 1.0, 2.0, 4.0, 0, False, 0.5, "m1", "Berth 1"])
    spec = msgspec.msgpack.decode(stored, type=DetectorSpec)
    assert (spec.place, spec.is_yard) == ("Berth 1", False)
