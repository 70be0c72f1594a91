"""A desk's incident logic and outbox on a virtual clock, without storage, radio or HTTP."""

import collections
import json
from types import SimpleNamespace

from gammamesh.desk.geocoder import ReverseGeocoder
from gammamesh.desk.geography import Geography
from gammamesh.desk.incidents.operator_log import OperatorLog
from gammamesh.desk.incidents.projection import IncidentProjection
from gammamesh.desk.incidents.replication import ReplicationStatus
from gammamesh.desk.incidents.supervisor import IncidentSupervisor
from gammamesh.desk.notifications.announcer import Announcer
from gammamesh.desk.notifications.outbox import Outbox
from gammamesh.desk.types.histories import ReceivedDecision, update_histories
from gammamesh.model.config.desk import DeskConfig
from gammamesh.runtime.clock import SiteClock
from tests.desk.scripted_desk import build_decision, build_plan, build_source

CONFIG = DeskConfig(webhook_url="http://127.0.0.1/never-contacted")
GEOCODER = ReverseGeocoder(Geography(build_plan().layouts, None), [])


class VirtualClock:
    """Replaces `time.time` in the desk's modules. Site time is Unix time."""

    def __init__(self, patch) -> None:
        self.time_s = 10_000
        module = SimpleNamespace(time=lambda: float(self.time_s), monotonic=lambda: self.time_s)
        for name in (
            "incidents.supervisor",
            "incidents.inspections",
            "incidents.operator_log",
            "notifications.announcer",
            "notifications.outbox",
        ):
            patch.setattr(f"gammamesh.desk.{name}.time", module)
            patch.setattr(f"gammamesh.desk.{name}.log_event", lambda *_, **__: None, raising=False)


class MemoryStore:
    write_error = None

    def __init__(self) -> None:
        self.initial = SimpleNamespace(
            replicated_count=0, pending_notification_keys=[], notifications=[], attention_times={}
        )
        self.payloads = {}
        self.attention_times = {}

    async def write_attention_times(self, times) -> None:
        self.attention_times = {key: at for key, at in (self.attention_times | times).items() if at}

    async def append_records(self, records) -> None:
        pass

    async def overwrite_records(self, records) -> None:
        pass

    async def mark_delivered(self, key) -> None:
        pass

    async def append_notifications(self, notifications) -> None:
        self.payloads.update(
            (notification.key, json.loads(payload)) for notification, payload in notifications
        )


def run_coroutine(coroutine):
    """Return the result of a coroutine that never suspends."""
    try:
        coroutine.send(None)
    except StopIteration as stop:
        return stop.value
    raise AssertionError("the coroutine suspended")


def build_estimate(incident, time_s, strength_cps=4.0, **fields):
    """Return a source whose 95% interval is 30% wide on each side."""
    defaults = {
        "strength_low_cps": 0.7 * strength_cps,
        "strength_high_cps": 1.3 * strength_cps,
        "radius_m": 10.0,
        "first_s": time_s - 30,
        "last_s": time_s,
    }
    return build_source(incident, strength_cps=strength_cps, **(defaults | fields))


class VirtualDesk:
    def __init__(
        self,
        clock: VirtualClock,
        index=0,
        config=CONFIG,
        histories=(),
        records=(),
        previous=None,
        checkpoint=None,
    ):
        """It has the notifications and the received decisions of `previous`."""
        self.clock, self.index, self.store = clock, index, MemoryStore()
        self.histories = collections.defaultdict(dict)
        self.sequences = collections.Counter()
        self.acceptances = {}
        self.replication = ReplicationStatus()
        if previous is not None:
            self.store.payloads.update(previous.store.payloads)
            self.store.attention_times.update(previous.store.attention_times)
            self.store.initial.attention_times.update(previous.store.attention_times)
            self.store.initial.notifications = list(previous.outbox.notifications.values())
            self.store.initial.pending_notification_keys = list(previous.outbox.pending_keys)
            self.histories.update((key, dict(item)) for key, item in previous.histories.items())
            self.sequences.update(previous.sequences)
            self.acceptances.update(previous.acceptances)
        self.log = OperatorLog(self.store, index, records)
        self.outbox = Outbox(self.store, config, "test", index, False, SiteClock())
        self.projection = IncidentProjection(GEOCODER, 3.5, self.log.by_subject)
        self.projection.add_histories(histories)
        self.supervisor = IncidentSupervisor(
            self.projection,
            self.log,
            self.outbox,
            self.acceptances,
            GEOCODER,
            SiteClock(),
            lambda regions: self.read_replication(regions),
            checkpoint,
        )
        self.announcer = Announcer(
            self.projection, self.supervisor, self.log, self.outbox, SiteClock(), lambda region: 0
        )

    def read_replication(self, regions) -> ReplicationStatus:
        return self.replication

    def build_restarted(self, config=CONFIG, checkpoint=None) -> "VirtualDesk":
        histories = [item for region in self.histories.values() for item in region.values()]
        return VirtualDesk(
            self.clock, self.index, config, histories, self.log.records, self, checkpoint
        )

    def receive(self, decision) -> None:
        region, now = decision.region, self.clock.time_s
        self.sequences[region] = decision.sequence
        changed = list(
            update_histories(self.histories[region], ReceivedDecision(decision, now, now))
        )
        self.histories[region].update((item.source.incident, item) for item in changed)
        if decision.acceptance is not None:
            self.acceptances[region, decision.acceptance.key] = decision.acceptance
        self.supervisor.handle_histories(changed)

    def publish(self, region, *sources, **fields) -> None:
        fields.setdefault("time_s", self.clock.time_s)
        self.receive(build_decision(region, self.sequences[region] + 1, *sources, **fields))

    def report(self, incident="a", after_s=5, region=0, **fields) -> None:
        """Advance the clock, and publish one estimate."""
        self.clock.time_s += after_s
        self.publish(region, build_estimate(incident, self.clock.time_s, **fields))

    def drop_all(self, region=0, after_s=5, **fields) -> None:
        self.clock.time_s += after_s
        self.publish(region, **fields)

    def append_record(self, kind, subject="", **fields):
        record_id = f"{self.index}.{len(self.log.records):04}"
        return run_coroutine(self.log.append(kind, subject, "Operator 1", record_id, **fields))

    def respond(self, incident="a", disposition=None, seen=None):
        seen = seen or self.projection.find_entry(incident).revision
        if disposition is None:
            return self.append_record("acknowledgement", incident, seen=seen)
        fields = {"seen": seen, "disposition": disposition, "supersedes": seen.dispositions}
        return self.append_record("disposition", incident, **fields)

    def copy_records(self, other: "VirtualDesk") -> None:
        run_coroutine(self.log.merge(other.log.records))

    def update(self) -> None:
        run_coroutine(self.announcer.update_and_announce())

    def deliver_notifications(self, receiver, count=None) -> None:
        for key in list(self.outbox.pending_keys)[:count]:
            receiver.setdefault(key, self.store.payloads[key])
            run_coroutine(self.outbox.mark_delivered(key))

    def __getitem__(self, incident):
        self.update()
        return self.projection.find_entry(incident).incident
