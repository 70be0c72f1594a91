"""The records of a history. All times are true site seconds, on the recorder's clock."""

from typing import Literal

from msgspec import Struct

from gammamesh.evaluation.traffic import Traffic
from gammamesh.model.site import Bounds
from gammamesh.simulator.control import LinkCut
from gammamesh.simulator.ground_truth.scenario import SourceTruth

FORMAT_VERSION = 2

Recovery = Literal[
    "failover", "catch_up", "quorum", "reroute", "restart", "backfill", "clock", "rejection", "slow"
]
"""A row of the fault table that applies to a fault. `recovery.py` checks each."""

DISTURBANCE_INTERVAL_S = 10

CellClass = Literal["blind", "slow", "covered"]


class Manifest(Struct, kw_only=True):
    """The site and the truth. Detectors are in site file order, and `node_names` by rank.

    Detectors count from `start_s` until `end_s`. `clock_error_s` bounds the disagreement between
    the clocks of the recorders. `excess_cps[i]` maps each detector that `sources[i]` reaches to the
    true rate that it adds to `background_cps`. `disturbance_cps` maps those detectors to the true
    rate that rain and `traffic` add, in each `DISTURBANCE_INTERVAL_S` from `start_s` on.
    """

    version: int = FORMAT_VERSION
    detector_ids: list[str]
    detector_regions: list[int]
    region_bounds_m: list[Bounds]
    node_names: list[list[str]]
    desk_count: int
    sources: list[SourceTruth]
    background_cps: list[float]
    excess_cps: list[dict[int, float]]
    target_strength_cps: float
    start_s: int
    end_s: int
    clock_error_s: float = 0.0
    traffic: Traffic = Traffic()
    disturbance_cps: dict[int, list[float]] = {}

    def find_region(self, x_m: float, y_m: float) -> int:
        return next(
            region
            for region, (west, south, east, north) in enumerate(self.region_bounds_m)
            if west <= x_m <= east and south <= y_m <= north
        )

    def describe_source(self, source_index: int) -> str:
        source = self.sources[source_index]
        return (
            f"{source.strength_cps:g} cps at ({source.x_m:.0f}, {source.y_m:.0f}) "
            f"in region {self.find_region(source.x_m, source.y_m)} from {source.start_s} s"
        )


class Status(Struct, array_like=True, gc=False):
    region: int
    verdict: str
    reason: str
    sequence: int
    evidence_age_s: float | None
    confirmed_age_s: float | None
    covered_fraction: float
    open_incidents: list[str]
    leader: str | None
    cause: str | None
    excluded_strength_cps: float | None


class Source(Struct):
    incident: str
    x_m: float
    y_m: float
    strength_cps: float
    first_s: int
    last_s: int
    radius_m: float = 0.0
    merged_into: str | None = None


class Batch(Struct, array_like=True, gc=False):
    detector: str
    first_s: int
    last_s: int


class Receipt(Struct, array_like=True, gc=False):
    """A decision as one desk served it. `digest` covers all fields but the time of arrival."""

    region: int
    sequence: int
    digest: str
    received_s: float


class Health(Struct, array_like=True, gc=False):
    """`node_states` and `missing_archive_counts` are indexed by rank."""

    region: int
    is_current: bool
    node_states: list[str]
    missing_archive_counts: list[int]
    bad_clock_addresses: list[int]
    rejected_frame_count: int
    pending_reading_count: int


class Event(Struct, kw_only=True, tag=True):
    """A line of an event file."""


class Decision(Event):
    """The content of the receipts with this `digest`."""

    digest: str
    region: int
    sequence: int
    time_s: int
    verdict: str
    reason: str
    log_index: int
    reading_total: int
    sources: list[Source]
    batches: list[Batch]
    cause: str | None
    excluded_strength_cps: float | None


class Read(Event, kw_only=True):
    """A successful request. A `reader` makes one at a time and carries its cursors to any desk."""

    reader: str
    desk: int
    start_s: float
    end_s: float


class StatusRead(Read):
    statuses: list[Status]
    is_confirmed: bool = False


class DecisionRead(Read):
    """A page of a decision list or a server-sent event. A reader must get each decision once."""

    receipts: list[Receipt]


class IncidentRead(Read):
    """`states` maps each listed incident, merged ones too, to its state."""

    states: dict[str, str]


class HealthRead(Read):
    regions: list[Health]


class ArchiveRead(Read):
    """`counts[detector][i]` is the count of second `first_s + i`, or -1."""

    first_s: int
    counts: dict[int, list[int]]


class CoverageRead(Read):
    """The class of the cell that holds `Manifest.sources[source_index]`."""

    source_index: int
    cell_class: CellClass


class Fault(Event, kw_only=True):
    """A fault that was injected at `requested_s` and certainly in force from `start_s` to `end_s`.

    `stopped` lists the radio addresses that took no part in the protocol, and `affected` those to
    which `recoveries` apply. Stopped detectors lose their memory.
    """

    name: str
    requested_s: float
    start_s: float
    end_s: float
    stopped: list[int] = []
    cuts: list[LinkCut] = []
    affected: list[int] = []
    recoveries: list[Recovery] = []


class Failure(Event):
    """A process that ended by itself, or a response that the HTTP API does not document."""

    time_s: float
    description: str


AnyEvent = (
    Decision
    | StatusRead
    | DecisionRead
    | IncidentRead
    | HealthRead
    | ArchiveRead
    | CoverageRead
    | Fault
    | Failure
)
