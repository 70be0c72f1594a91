"""Records a history from the deterministic simulation, whose own invariants are turned off."""

from contextlib import contextmanager
from functools import partial
from types import SimpleNamespace
from unittest import mock

import msgspec
import numpy as np

from gammamesh.evaluation.history import events
from gammamesh.evaluation.history.collection import (
    build_manifest,
    convert_decision,
    read_replica_log,
)
from gammamesh.evaluation.history.files import History
from gammamesh.evaluation.history.tables import Stamps
from gammamesh.evaluation.simulation import cluster as cluster_module
from gammamesh.evaluation.simulation.site import START_S, SiteSpec
from gammamesh.model.decision import Verdict
from gammamesh.simulator.control import LinkCut
from gammamesh.simulator.ground_truth.scenario import Scenario, SourceTruth

SPEC = SiteSpec(detector_count=25)
DRAIN_S = 30


class DetectorRecorder:
    """Replaces the simulation's `InvariantChecker`. It only notes stamps and acknowledgements."""

    def __init__(self, layouts, environment):
        self.rows = []
        self._environment = environment

    def __getattr__(self, name):
        return lambda *arguments, **options: None

    def create_detector_record(self, plan):
        def append_row(is_ack, time_s, count):
            self.rows.append((is_ack, plan.address, time_s, count, self._environment.time_s))

        return SimpleNamespace(
            handle_stamp=partial(append_row, 0), handle_acknowledgement=partial(append_row, 1)
        )


class SimulatedRun:
    """One region. Each second, a reader of each desk gets the status and another confirms it."""

    def __init__(self):
        with mock.patch.object(cluster_module, "InvariantChecker", DetectorRecorder):
            self.cluster = cluster_module.Cluster(SPEC, seed=1)
        self.nodes = self.cluster.nodes[0]
        self._events = []
        self._sources = []
        self._confirming_desks = set()
        self._listed_counts = [0] * len(self.cluster.desks)

    def run_for(self, duration_s):
        for _ in range(duration_s):
            self.cluster.run_for(1)
            for index, desk in enumerate(self.cluster.desks):
                self._list_decisions(index)
                self._record_status(index, False, self.cluster.time_s, desk.read_status(0))
                if index not in self._confirming_desks:
                    self._confirming_desks.add(index)
                    callback = partial(self._record_status, index, True, self.cluster.time_s)
                    desk.link.request_confirmation(0, desk.now, callback)
                    desk.host.wake(desk.link, desk.now)
                    desk.wake()

    def run_until_acknowledgement(self, timeout_s):
        rows = self.cluster.checker.rows
        first_index = len(rows)
        for _ in range(timeout_s):
            self.run_for(1)
            if any(is_ack for is_ack, *_ in rows[first_index:]):
                return

    def add_source(self, strength_cps, duration_s=None):
        """Plant a source in a covered cell, 10 m from the middle detector."""
        spec, time_s = self.cluster.layouts[0].detectors[12], int(self.cluster.time_s)
        source = SourceTruth(
            x_m=spec.x_m + 10,
            y_m=spec.y_m,
            strength_cps=strength_cps,
            start_s=time_s,
            end_s=duration_s and time_s + duration_s,
        )
        read = self._describe_read("coverage", 0, time_s)
        self._events.append(events.CoverageRead(len(self._sources), "covered", **read))
        self._sources.append(source)
        self.cluster.world.add_source(source)

    @contextmanager
    def kill_nodes(self, *nodes):
        for node in nodes:
            node.kill()
        with self._record_fault(stopped=[node.address for node in nodes]):
            yield
        for node in nodes:
            node.start()

    def isolate_detectors(self):
        addresses = list(self.cluster.list_detector_addresses(0))
        return self.isolate(*addresses, affected=addresses, recoveries=["backfill"])

    @contextmanager
    def isolate(self, *addresses, **effects):
        others = set(self.cluster.list_addresses()) - set(addresses)
        links = self.cluster.cut_links(addresses, others)
        inside = frozenset(addresses)
        with self._record_fault(cuts=[LinkCut(inside, None), LinkCut(None, inside)], **effects):
            yield
        self.cluster.environment.cut_links -= links

    def finish(self):
        """Stop the counts, wait for their acknowledgements, and return the history."""
        cluster, end_s = self.cluster, int(self.cluster.time_s)
        cluster.detectors.record_counts = lambda counts: None
        cluster.run_for(DRAIN_S)
        for index in range(len(cluster.desks)):
            self._list_decisions(index)
        scenario = Scenario(
            sources=tuple(self._sources),
            detector_count=SPEC.detector_count,
            calibration_s=START_S,
            duration_s=end_s,
        )
        logs = {
            rank: read_replica_log(node.database.get_store(0), cluster.layouts[0])
            for rank, node in enumerate(self.nodes)
        }
        return History(
            build_manifest(cluster.desks[0].plan, scenario, cluster.world, target_strength_cps=3.5),
            cluster.world.draw_counts(START_S, end_s - START_S),
            self._events,
            Stamps.from_events(np.array(cluster.checker.rows)),
            {0: logs},
        )

    @contextmanager
    def _record_fault(self, **effects):
        start_s = self.cluster.time_s
        yield
        times = {"requested_s": start_s, "start_s": start_s, "end_s": self.cluster.time_s}
        self._events.append(events.Fault(name="scripted", **times, **effects))

    def _describe_read(self, reader, desk, start_s):
        end_s = self.cluster.time_s
        return {"reader": f"{reader}-{desk}", "desk": desk, "start_s": start_s, "end_s": end_s}

    def _list_decisions(self, desk):
        mirror, specs = self.cluster.desks[desk].decisions[0], self.cluster.layouts[0].detectors
        for received_s, decision in mirror[self._listed_counts[desk] :]:
            batches = [
                {"detector": specs[batch.slot].id, "first_s": batch.first_s, "last_s": batch.last_s}
                for batch in decision.batches
            ]
            record = msgspec.to_builtins(decision) | {"batches": batches, "received_s": received_s}
            receipt, content = convert_decision(record)
            read = self._describe_read("list", desk, self.cluster.time_s)
            self._events += [content] * (content not in self._events)
            self._events.append(events.DecisionRead([receipt], **read))
        self._listed_counts[desk] = len(mirror)

    def _record_status(self, desk, is_confirmed, start_s, status):
        mirror = self.cluster.desks[desk].decisions[0]
        decision = mirror[status.sequence - 1][1] if status.sequence else None
        limit_cps = status.excluded_strength_cps
        if status.verdict is Verdict.CLEAR:  # As in the API, it has its decision's limit.
            limit_cps = decision.excluded_strength_cps or limit_cps
        record = events.Status(
            0,
            status.verdict.value,
            status.reason.value,
            status.sequence,
            status.evidence_age_s,
            status.confirmed_age_s,
            decision.covered_fraction if decision else 0.0,
            [source.incident for source in decision.sources] if decision else [],
            None if status.leader_rank is None else self.nodes[status.leader_rank].name,
            status.cause and status.cause.value,
            limit_cps,
        )
        read = self._describe_read("confirm" if is_confirmed else "status", desk, start_s)
        self._events.append(events.StatusRead([record], is_confirmed, **read))
        if is_confirmed:
            self._confirming_desks.discard(desk)
