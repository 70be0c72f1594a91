"""A real desk (store, tasks and HTTP server) on a thread, behind a scripted radio link."""

import asyncio
import contextlib
import functools
import itertools
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

import httpx
import uvloop
from msgspec.structs import replace

from gammamesh.desk.api.application import build_application
from gammamesh.desk.credentials import create_credentials
from gammamesh.desk.geography import Geography
from gammamesh.desk.http.server import open_listener, serve_http
from gammamesh.desk.link.reconciler import Replacement
from gammamesh.desk.link.status import RegionStatus
from gammamesh.desk.mirror.decision_mirror import Mirror
from gammamesh.desk.service import Desk, DeskOptions
from gammamesh.desk.store.database import open_store
from gammamesh.model.config import Config
from gammamesh.model.config.desk import DeskConfig
from gammamesh.model.decision import BatchReference, Decision, Reason, Source, Verdict
from gammamesh.model.plan import DeskPlan
from gammamesh.model.status import EngineHealth, RegionHealth, ReplicaState
from gammamesh.planning.topology.regions import plan_regions
from gammamesh.runtime.clock import SiteClock
from gammamesh.simulator.ground_truth.layouts import generate_site

CREDENTIALS = create_credentials()
CRS = "+proj=tmerc +lat_0=51.9 +lon_0=4.1 +datum=WGS84 +units=m"
HEALTHY = RegionHealth(
    engine=EngineHealth(
        calibration_fraction=1.0,
        covered_fraction=0.93,
        slow_fraction=0.07,
        blind_fraction=0.0,
        background_cps=30.0,
    ),
    replica_states=(ReplicaState.LEADER, ReplicaState.FOLLOWER, ReplicaState.FOLLOWER),
    busiest_link_bytes_per_s=104,
)


@functools.cache
def build_plan(detector_count=400, crs=CRS, layout="grid", desk_index=0) -> DeskPlan:
    layouts = plan_regions(generate_site(layout, detector_count, 1), Config().planner)
    node_names = tuple(
        tuple(f"node-{3 * region + rank}" for rank in range(3)) for region in range(len(layouts))
    )
    return DeskPlan(
        desk_index=desk_index, layouts=layouts, node_names=node_names, link_keys={}, crs=crs
    )


def build_source(incident="0-2", **fields) -> Source:
    defaults = {
        "x_m": 100.0,
        "y_m": 120.0,
        "radius_m": 14.0,
        "strength_cps": 3.6,
        "strength_low_cps": 2.4,
        "strength_high_cps": 5.1,
        "first_s": 3700,
        "last_s": 3731,
        "statistic": 24.0,
    }
    return Source(incident=incident, **(defaults | fields))


def build_decision(region, sequence, *sources, **fields) -> Decision:
    """Return an alarm with `sources`, or a clear decision if there are none."""
    defaults = {
        "time_s": max((source.last_s for source in sources), default=3800),
        "verdict": Verdict.ALARM if sources else Verdict.CLEAR,
        "reason": Reason.THRESHOLD_CROSSED if sources else Reason.SOURCE_EXCLUDED,
        "covered_fraction": 0.93,
        "slow_fraction": 0.07,
        "blind_fraction": 0.0,
        "log_index": 100 * sequence,
        "batches": tuple(BatchReference(0, item.first_s, item.last_s) for item in sources),
    }
    return Decision(region=region, sequence=sequence, sources=sources, **(defaults | fields))


def start_clock() -> SiteClock:
    return SiteClock(site_origin_s=3800.0, unix_origin_s=time.time())


def wait_until(get_value: Callable[[], object], timeout_s=60.0):
    """Return the first true result of `get_value`."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"no true result within {timeout_s} s"
        time.sleep(0.02)
    return value


class ScriptedLink:
    """Stands in for DeskLink. Every region is confirmed, except those in `lost_regions`.

    `status_changes` overrides fields of a region's status.
    """

    def __init__(self, mirror: Mirror) -> None:
        self.lost_sources = []
        self.refusals = []
        self.answer_query = lambda region, slot, payload: None
        self.handle_detector_answer = None
        regions = range(len(mirror.sequences))
        self.mirror = mirror
        self.latest = [mirror.get_latest_decision(region) for region in regions]
        self.health = [HEALTHY for _ in regions]
        self.lost_regions: set[int] = set()
        self.request_count = 0
        self.are_decisions_new = False
        self.acceptance_requests = []
        self.status_changes: dict[int, dict] = {}

    def describe_refusals(self, now):
        return self.refusals

    def get_sequence(self, region) -> int:
        return self.latest[region].sequence if self.latest[region] else 0

    def deliver(self, *decisions: Decision) -> None:
        for decision in decisions:
            assert decision.sequence == self.get_sequence(decision.region) + 1
            self.latest[decision.region] = decision
            self.mirror.handle_decision(decision, 0.0, self.are_decisions_new)

    def replace_decisions(self, *decisions: Decision) -> None:
        """`decisions` end at the desk's newest sequence."""
        region, read_decision = decisions[0].region, self.mirror.read_decision
        self.latest[region] = decisions[-1]
        replacements = [Replacement(read_decision(region, d.sequence), d) for d in decisions]
        self.mirror.handle_replacements(replacements, 0.0)

    def get_status(self, region, now) -> RegionStatus:
        decision, is_lost = self.latest[region], region in self.lost_regions
        verdict, reason = Verdict.UNDECIDED, Reason.NO_QUORUM if is_lost else Reason.CALIBRATING
        if decision is not None and not is_lost:
            verdict, reason = decision.verdict, decision.reason
        is_current = decision is not None and not is_lost
        status = RegionStatus(
            verdict=verdict,
            reason=reason,
            sequence=self.get_sequence(region),
            evidence_age_s=42.0 if is_lost else 2.0,
            confirmed_age_s=41.0 if is_lost else 1.0,
            leader_rank=None if is_lost else 0,
            health=self.health[region],
            health_age_s=3.0,
            repair_backlogs=(),
            excluded_strength_cps=decision.excluded_strength_cps if is_current else None,
            cause=decision.cause if is_current else None,
        )
        return replace(status, **self.status_changes.get(region, {}))

    def request_acceptance(self, region, acceptance, now, callback) -> None:
        self.acceptance_requests.append((region, acceptance))

    def send_lost_source(self, region, source, now) -> None:
        self.lost_sources.append((region, source))

    def query_detector(self, region, slot, payload, now) -> None:
        if (answer := self.answer_query(region, slot, payload)) is not None:
            asyncio.get_running_loop().call_soon(self.handle_detector_answer, region, slot, answer)

    def request_resume(self, region, now) -> None:
        self.status_changes.pop(region, None)

    def request_confirmation(self, region, now, callback) -> None:
        self.request_count += 1
        callback(self.get_status(region, now))

    def request_readings(self, region, slots, first_s, last_s, now, callback, correction_s) -> None:
        self.request_count += 1
        seconds = range(first_s, last_s + 1)
        readings = [(slot, time_s, 30 + time_s % 7) for slot in slots for time_s in seconds]
        callback(None if region in self.lost_regions else readings)


class ScriptedDesk:
    """`http` holds the operator token. A restart keeps the port and the data directory."""

    def __init__(
        self, directory: Path, plan=None, config=None, tls_paths=(), clock=None, **options
    ) -> None:
        self.directory = directory
        self.plan = plan or build_plan()
        self.config = config or Config(desk=DeskConfig(escalation_s=1e6))
        self.options = options
        self.clock = clock or start_clock()
        self.tls_paths = tls_paths
        self.listener = open_listener("127.0.0.1", 0, *tls_paths)
        self.url = self.listener.url
        headers = {"Authorization": f"Bearer {CREDENTIALS.operator_token}"}
        self.http = httpx.Client(base_url=self.url, headers=headers, trust_env=False, timeout=60)
        self.failure: Exception | None = None
        self._thread: threading.Thread | None = None

    def start(self, lost_regions=()) -> "ScriptedDesk":
        if self.listener.socket.fileno() < 0:
            self.listener = open_listener("127.0.0.1", urlsplit(self.url).port, *self.tls_paths)
        store = open_store(self.directory, "test", len(self.plan.layouts))
        self.desk = Desk(
            Geography(self.plan.layouts, self.plan.crs),
            self.plan,
            self.config,
            DeskOptions(deployment_id="test", credentials=CREDENTIALS, **self.options),
            store,
            self.clock,
            lambda mirror: (ScriptedLink(mirror), lambda: None),
        )
        self.link = self.desk.link
        self.link.lost_regions.update(lost_regions)
        is_ready = threading.Event()
        self._thread = threading.Thread(target=lambda: uvloop.run(self._serve(is_ready)))
        self._thread.start()
        assert is_ready.wait(60)
        return self

    async def _serve(self, is_ready: threading.Event) -> None:
        self._loop, self._task = asyncio.get_running_loop(), asyncio.current_task()
        server = serve_http(build_application(self.desk), self.listener, is_ready.set)
        try:
            await asyncio.gather(self.desk.run(), server)
        except asyncio.CancelledError:
            pass
        except Exception as error:
            self.failure = error

    def stop(self) -> None:
        if self._thread is not None:
            with contextlib.suppress(RuntimeError):  # The loop has already ended with `failure`.
                self._loop.call_soon_threadsafe(self._task.cancel)
            self._thread.join()
            self._thread = None
            self.desk.store.close()
        self.listener.socket.close()

    def restart(self) -> None:
        self.stop()
        self.start()

    def deliver(self, *decisions: Decision) -> None:
        """Hand `decisions` to the mirror, without waiting for their commit."""
        self._loop.call_soon_threadsafe(self.link.deliver, *decisions)

    def publish(self, *decisions: Decision) -> None:
        """The desk's thread advances `sequences`, then the incidents, and then `changed`."""
        mirror = self.desk.mirror
        revision, sequences = mirror.changed.revision, mirror.sequences
        self.deliver(*decisions)
        wait_until(lambda: all(sequences[item.region] >= item.sequence for item in decisions))
        wait_until(lambda: not decisions or mirror.changed.revision != revision)

    def replace_decisions(self, *decisions: Decision) -> None:
        self._loop.call_soon_threadsafe(self.link.replace_decisions, *decisions)
        last = decisions[-1]
        wait_until(lambda: self.desk.mirror.get_latest_decision(last.region) == last)

    def get_json(self, path: str, **parameters):
        return self.http.get(path, params=parameters or None).raise_for_status().json()

    def post_action(self, path: str, operator="Operator 1", **fields):
        return self.http.post(path, json={"operator": operator, **fields}).raise_for_status().json()

    def merge_records(self, records) -> None:
        asyncio.run_coroutine_threadsafe(self.desk.log.merge(records), self._loop).result()


class IsolatedPair(NamedTuple):
    """Two desks that copy each other's records only on request."""

    desks: list[ScriptedDesk]

    def exchange_records(self) -> None:
        for desk, other in itertools.permutations(self.desks, 2):
            desk.merge_records(list(other.desk.log.records))
