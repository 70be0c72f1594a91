"""Concurrent HTTP readers of all desks, which record each answer in a history."""

import json
import ssl
import threading
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from random import Random
from typing import Any, Self

import httpx
import numpy as np

from gammamesh.desk.client import parse_events
from gammamesh.evaluation.history import events
from gammamesh.evaluation.history.collection import convert_decision, convert_status
from gammamesh.evaluation.history.files import EventWriter
from gammamesh.model.address import get_replica_address
from gammamesh.runtime.clock import SiteClock

TIMEOUT_S = 20.0
ARCHIVE_TIMEOUT_S = 120.0
DESK_CHANGE_PROBABILITY = 0.3
STREAM_DURATION_S = 6.0
MAX_CONFIRMING_READER_COUNT = 32
ARCHIVE_DETECTOR_COUNT = 5
ARCHIVE_SECOND_COUNT = 30
COVERAGE_LEAD_S = 6.0
COVERAGE_INTERVAL_S = 15.0
CELL_CLASSES: dict[str, events.CellClass] = {"0": "blind", "1": "slow", "2": "covered"}


class RefusedError(Exception):
    """The desk answered 503, or in a way that has been recorded as a failure."""


class Recording:
    """What all readers share. A context manager that runs them.

    `statuses` holds the newest status of each region. Half of the confirmed and archive reads go
    to `focus_regions`.
    """

    def __init__(
        self,
        manifest: events.Manifest,
        desk_urls: Sequence[str],
        token: str,
        clock: SiteClock,
        writer: EventWriter,
    ) -> None:
        self.manifest = manifest
        self.desk_urls = desk_urls
        self.clock = clock
        self.writer = writer
        self.statuses: dict[int, events.Status] = {}
        self.has_archive_gaps = False
        self.focus_regions: list[int] = []
        self.rows = {detector_id: row for row, detector_id in enumerate(manifest.detector_ids)}
        self.is_stopped = threading.Event()
        self._token = token
        self._tls_context = ssl.create_default_context()
        self._digests: set[str] = set()

    def __enter__(self) -> Self:
        end_s, region_count = self.manifest.end_s, len(self.manifest.node_names)
        confirming_count = min(2 * region_count, MAX_CONFIRMING_READER_COUNT)
        jobs: list[tuple[Callable[[Reader], None], float, float, int | None]] = [
            (Reader.read_statuses, 0.7, end_s, None),
            (Reader.read_decision_list, 0.2, np.inf, None),
            (Reader.read_stream, 0.2, np.inf, None),
            (Reader.read_coverage, 1.0, end_s, None),
            *[(Reader.confirm_status, 0.5, end_s, None)] * confirming_count,
            *[(Reader.read_archive, 3.0, end_s, None)] * (1 + confirming_count // 4),
        ]
        for desk in range(len(self.desk_urls)):
            jobs += [
                (Reader.read_statuses, 0.5, end_s, desk),
                (Reader.read_stream, 0.5, np.inf, desk),
                (Reader.read_health, 2.0, np.inf, desk),
                (Reader.read_incidents, 2.0, end_s, desk),
            ]
        for index, (read, interval_s, last_s, fixed_desk) in enumerate(jobs):
            reader = Reader(self, f"{read.__name__}-{index}", fixed_desk)
            arguments = (read, interval_s, last_s)
            threading.Thread(target=reader.repeat_read, args=arguments, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self.is_stopped.set()

    def create_client(self) -> httpx.Client:
        return httpx.Client(
            headers={"Authorization": f"Bearer {self._token}"},
            transport=httpx.HTTPTransport(verify=self._tls_context),
            timeout=TIMEOUT_S,
        )

    def record_decision(self, record: dict[str, Any]) -> events.Receipt:
        receipt, decision = convert_decision(record)
        if decision.digest not in self._digests:
            self._digests.add(decision.digest)
            self.writer.write_event(decision)
        return receipt

    def record_failure(self, description: str) -> None:
        self.writer.write_event(events.Failure(self.clock.read_site_time(), description))


class Reader:
    """Makes one kind of request. Without a `fixed_desk` it changes desks, with its cursors."""

    def __init__(self, recording: Recording, name: str, fixed_desk: int | None) -> None:
        self._recording = recording
        self._manifest = recording.manifest
        self._read_time = recording.clock.read_site_time
        self._name = name
        self._is_roaming = fixed_desk is None
        self._desk = fixed_desk or 0
        self._random = Random(name)
        self._client = recording.create_client()
        self._cursor: str | None = None
        self._sequences: Counter[int] = Counter()
        self._survey_times_s: dict[int, float] = {}
        self._start_s = 0.0

    def repeat_read(
        self, read: Callable[["Reader"], None], interval_s: float, end_s: float
    ) -> None:
        recording = self._recording
        with self._client:
            while not recording.is_stopped.wait(interval_s / recording.clock.speed):
                if self._read_time() > end_s:
                    return
                if self._is_roaming and self._random.random() < DESK_CHANGE_PROBABILITY:
                    self._desk = (self._desk + 1) % len(recording.desk_urls)
                try:
                    with suppress(httpx.TransportError, RefusedError):
                        read(self)
                except Exception as error:
                    recording.record_failure(f"{self._name} got an unusable answer: {error!r}")

    def read_statuses(self) -> None:
        has_cursor = self._is_roaming and self._cursor
        response = self._request("/api/regions", {"cursor": self._cursor} if has_cursor else {})
        read = self._describe_read()
        self._cursor = response.headers["X-Cursor"]
        statuses = list(map(convert_status, response.json()))
        self._recording.writer.write_event(events.StatusRead(statuses, **read))
        self._recording.statuses.update((item.region, item) for item in statuses if item.leader)

    def confirm_status(self) -> None:
        region = self._choose_region()
        parameters = {"confirm": "true", "after": self._sequences[region]}
        status = convert_status(self._request(f"/api/regions/{region}", parameters).json())
        self._recording.writer.write_event(
            events.StatusRead([status], True, **self._describe_read())
        )
        self._sequences[region] = status.sequence

    def read_decision_list(self) -> None:
        known = list(self._recording.statuses.values())
        regions = [item.region for item in known if item.sequence > self._sequences[item.region]]
        region = self._random.choice(regions) if regions else self._choose_region()
        path = f"/api/regions/{region}/decisions"
        for record in self._request(path, {"after": self._sequences[region]}).json():
            self._sequences[region] = self._record_decision(record).sequence

    def read_stream(self) -> None:
        self._start_s = self._read_time()
        headers = {"Last-Event-ID": self._cursor} if self._cursor else {}
        url = self._recording.desk_urls[self._desk] + "/api/events?start=beginning"
        with self._client.stream("GET", url, headers=headers) as response:
            self._check_response(response)
            for fields in parse_events(response.iter_bytes()):
                self._cursor = fields.get("id", self._cursor)
                if "data" in fields:
                    self._record_decision(json.loads(fields["data"]))
                is_over = self._is_roaming and self._read_time() > self._start_s + STREAM_DURATION_S
                if is_over or self._recording.is_stopped.is_set():
                    return

    def read_incidents(self) -> None:
        states = {
            name: incident["state"]
            for incident in self._request("/api/incidents").json()
            for name in (incident["incident"], *incident["merged_incidents"])
        }
        self._recording.writer.write_event(events.IncidentRead(states, **self._describe_read()))

    def read_health(self) -> None:
        regions = list(map(self._convert_health, self._request("/api/health").json()["regions"]))
        self._recording.writer.write_event(events.HealthRead(regions, **self._describe_read()))
        self._recording.has_archive_gaps = any(any(item.missing_archive_counts) for item in regions)

    def read_archive(self) -> None:
        region, manifest = self._choose_region(), self._manifest
        first_s = int(self._random.uniform(manifest.start_s, self._read_time()))
        owned = zip(manifest.detector_ids, manifest.detector_regions, strict=True)
        ids = [detector_id for detector_id, owner in owned if owner == region]
        parameters = {
            "first_s": first_s,
            "last_s": first_s + ARCHIVE_SECOND_COUNT - 1,
            "detector": self._random.sample(ids, min(ARCHIVE_DETECTOR_COUNT, len(ids))),
        }
        series = self._request(f"/api/regions/{region}/readings", parameters, ARCHIVE_TIMEOUT_S)
        counts = {self._recording.rows[item["detector"]]: item["counts"] for item in series.json()}
        self._recording.writer.write_event(
            events.ArchiveRead(first_s, counts, **self._describe_read())
        )

    def read_coverage(self) -> None:
        """Record the class of each source's cell from just before it appears until it leaves."""
        for index, source in enumerate(self._manifest.sources):
            due_s = self._survey_times_s.get(index, source.start_s - COVERAGE_LEAD_S)
            if due_s < self._read_time() and (source.end_s is None or due_s < source.end_s):
                region = self._manifest.find_region(source.x_m, source.y_m)
                with suppress(RefusedError):
                    grid = self._request(f"/api/regions/{region}/coverage").json()
                    row = np.abs(np.subtract(grid["y_m"], source.y_m)).argmin()
                    column = np.abs(np.subtract(grid["x_m"], source.x_m)).argmin()
                    cell_class = CELL_CLASSES[grid["rows"][row][column]]
                    event = events.CoverageRead(index, cell_class, **self._describe_read())
                    self._recording.writer.write_event(event)
                    self._survey_times_s[index] = event.end_s + COVERAGE_INTERVAL_S

    def _choose_region(self) -> int:
        focus_regions = list(self._recording.focus_regions)
        if focus_regions and self._random.getrandbits(1):
            return self._random.choice(focus_regions)
        return self._random.randrange(len(self._manifest.node_names))

    def _request(
        self, path: str, parameters: dict[str, Any] | None = None, timeout_s: float = TIMEOUT_S
    ) -> httpx.Response:
        self._start_s = self._read_time()
        url = self._recording.desk_urls[self._desk] + path
        response = self._client.get(url, params=parameters, timeout=timeout_s)
        self._check_response(response)
        return response

    def _check_response(self, response: httpx.Response) -> None:
        if response.status_code not in (httpx.codes.OK, httpx.codes.SERVICE_UNAVAILABLE):
            self._recording.record_failure(f"HTTP {response.status_code} from {response.url}")
        if response.status_code != httpx.codes.OK:
            raise RefusedError

    def _describe_read(self) -> dict[str, Any]:
        """Return the fields of `Read` for the request that has just been answered."""
        end_s = self._read_time()
        return {"reader": self._name, "desk": self._desk, "start_s": self._start_s, "end_s": end_s}

    def _record_decision(self, record: dict[str, Any]) -> events.Receipt:
        receipt = self._recording.record_decision(record)
        self._recording.writer.write_event(events.DecisionRead([receipt], **self._describe_read()))
        return receipt

    def _convert_health(self, record: dict[str, Any]) -> events.Health:
        region, nodes = record["region"], record["nodes"]
        ranks = [rank for rank, node in enumerate(nodes) if node["has_bad_clock"]]
        return events.Health(
            region,
            record["is_current"],
            [node["state"] for node in nodes],
            [node["missing_archive_count"] for node in nodes],
            [self._recording.rows[detector_id] for detector_id in record["bad_clock_detectors"]]
            + [get_replica_address(region, rank) for rank in ranks],
            record["rejected_frame_count"],
            record["pending_reading_count"],
        )
