"""The context that a region sends to its neighbors."""

from random import Random

import msgspec

from gammamesh.engine.detection.fit import Estimate
from gammamesh.engine.incidents.evidence import convert_to_source
from gammamesh.evaluation.simulation.measurements import plant_source
from gammamesh.model.decision import Acceptance
from gammamesh.model.neighbor_context import NeighborContext
from gammamesh.region.halo.state import HaloState, decode_state, encode_state
from gammamesh.region.scoring.scorer import Scorer
from tests.engine.builders.acceptances import accept_source

from .test_acceptance import log_acceptance
from .test_region_time import TWO_REGIONS, start_cluster


def build_context(time_s):
    estimate = Estimate((50.0, 60.0), 8.0, 500.0, 0.0, 50.0, 0.005)
    source = convert_to_source(estimate, "3-4", time_s - 20, time_s)
    acceptance = Acceptance(key=7, x_m=50.25, y_m=60.5, radius_m=25.0, time_s=time_s)
    return NeighborContext((acceptance,), ((3, (source,)),), (source,))


def test_a_context_arrives_in_the_receivers_log_time():
    sent = HaloState(context=build_context(1000)).shift_times(-100).round_sources()
    received = decode_state(encode_state(sent, HaloState(), 0, 900), HaloState(), 0, 900)
    assert received.shift_times(30).context == build_context(930)


def test_every_replica_of_a_neighbor_hears_of_an_acceptance_and_its_revocation(monkeypatch):
    keys, observe_context = {}, Scorer.observe_context

    def record_context(scorer, region, context):
        if region == 0:
            keys[scorer] = [acceptance.key for acceptance in context.acceptances]
        observe_context(scorer, region, context)

    monkeypatch.setattr(Scorer, "observe_context", record_context)
    cluster = start_cluster(TWO_REGIONS)
    plant_source(cluster, Random(1), strength_cps=20)
    cluster.run_for(60)
    decision = cluster.checker.regions[0].decisions[-1]
    accepted = accept_source(decision.sources[0], decision.time_s)
    revoked = msgspec.structs.replace(accepted, is_revoked=True)
    for acceptance, expected in ((accepted, [accepted.key]), (revoked, [])):
        log_acceptance(cluster, acceptance)
        cluster.run_for(60)
        assert list(keys.values()) == [expected] * len(cluster.nodes[1])
