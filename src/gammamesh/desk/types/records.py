"""Operator records: immutable, append-only, and merged between desks by set union."""

from collections.abc import Collection, Iterable
from typing import Annotated, Literal, get_args

from msgspec import Meta, Struct, field

from gammamesh.desk.types.histories import RegionIncidentHistory
from gammamesh.desk.types.identification import IncidentIdentification
from gammamesh.desk.types.limits import KnownSourceLimits
from gammamesh.desk.types.revisions import Revision
from gammamesh.desk.types.text import Name, Text
from gammamesh.model.decision import Acceptance
from gammamesh.spectra.result import CONCERN_RANKS

RecordKind = Literal[
    "acknowledgement",
    "note",
    "disposition",
    "known_source",
    "revocation",
    "inspection_opened",
    "inspection_closed",
    "inspection_rearmed",
    "handover",
    "acceptance",
    "outage_acknowledgement",
    "login",
    "resume",
    "repeat",
    "lost_sighting",
    "simulation_end",
    "operator_name",
    "sign_out",
    "late_all_clear",
    "upgrade",
    "dispatch",
    "dispatch_end",
    "on_scene",
    "attachment",
    "attachment_copy",
    "escalation",
    "drill",
    "identification",
]
Disposition = Literal["false", "innocent", "resolved", "threat"]
"""In order of severity. `resolved` is a threat that has been dealt with."""

IncidentCause = Literal[
    "medical",
    "norm",
    "declared_shipment",
    "radiography",
    "test",
    "instrument_fault",
    "nothing_found",
    "illicit",
    "other",
]
DoseRate = Annotated[float, Meta(ge=0, le=1e9)]
FINDING_FIELDS = ("cause", "nuclide", "dose_rate_usv_h", "container")

Role = Literal["viewer", "operator", "admin"]
"""Each role may do all that the earlier ones may."""

ImageType = Literal["image/jpeg", "image/png"]

SYSTEM_OPERATOR = "system"
CONFLICT_PREFIX = "conflict."
MAX_ATTACHMENT_SIZE = 20_000_000


class LoginGrant(Struct, frozen=True, kw_only=True):
    name: Name
    role: Role
    token_sha256: str


class Attachment(Struct, frozen=True, kw_only=True):
    """A file of `size` bytes. `image_type` is set if it starts as such an image does."""

    name: str
    size: int
    sha256: Annotated[str, Meta(pattern="^[0-9a-f]{64}$")]
    image_type: ImageType | None = None


class Record(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """`subject` is the id of what the record is about. `created_at` is Unix time.

    `login` is the id of the author's personal login, and `session` that of her console's session.
    A `sign_out` has the id of its browser as its `text`. `seen` is the incident's revision that
    the author saw; a response covers nothing else. `supersedes` lists the dispositions, or the
    versions of a known source, that this record replaces. `covers` lists the already open
    incidents to which a known source applies; in stored records without it, it applies to all.
    `sequences` has, by region, the newest decision that the desk held when it stored a version or
    a revocation of a known source, a threat, or its successor. Unlike `created_at`, it depends on
    no clock. `overruled_by` is the record for which a desk revoked a known source.
    A `repeat` has a request's digest as its `text`, and the id of its answer as its `subject`.
    `history` is one whose decisions a resume has lost, for the desks that never received them.
    A `late_all_clear` `covers` an incident whose all-clear may have followed a peer's later
    notification. `origins` has the `desk` and `created_at` of each operator's record that this one
    refers to, which identify it even if its id is reused. Only records of release 0.1.0 have
    `while_quiet` and `peak_strength_cps`, from which `migration.py` derives their `seen`.
    `dispatch` is the id of the patrol's link that a record issues or ends, with its call sign as
    `patrol`, or through which it was made. An `attachment_copy` has a digest as its `subject`.
    `reported_at` is when a patrol made a report that reached a desk only at `created_at`.
    A disposition may have FINDING_FIELDS. An `escalation` or a `drill` `covers` its incident.
    """

    id: str
    kind: RecordKind
    subject: str
    operator: Name
    created_at: float
    desk: int
    text: Text = ""
    login: str | None = None
    session: str | None = None
    seen: Revision | None = None
    disposition: Disposition | None = None
    supersedes: tuple[str, ...] = ()
    limits: KnownSourceLimits | None = None
    covers: tuple[str, ...] | None = None
    sequences: dict[int, int] | None = None
    overruled_by: str | None = None
    acceptance: Acceptance | None = None
    regions: tuple[int, ...] = ()
    grant: LoginGrant | None = None
    history: RegionIncidentHistory | None = field(default=None, name="sighting")
    origins: dict[str, tuple[int, float]] | None = None
    cause: IncidentCause | None = None
    nuclide: Name | None = None
    dose_rate_usv_h: DoseRate | None = None
    container: Name | None = None
    dispatch: str | None = None
    patrol: str | None = None
    reported_at: float | None = None
    attachment: Attachment | None = None
    identification: IncidentIdentification | None = None
    while_quiet: bool = False
    peak_strength_cps: float | None = None


def format_conflict_id(record_id: str) -> str:
    """Return the subject of the acknowledgements of the overruled record's conflict."""
    return CONFLICT_PREFIX + record_id


def sort_records(records: Iterable[Record]) -> list[Record]:
    """Return `records` oldest first, in the same order on every desk."""
    return sorted(records, key=lambda record: (record.created_at, record.id))


def list_current_records(records: Iterable[Record]) -> list[Record]:
    """Return those of `records` that none of them supersedes, oldest first."""
    ordered = sort_records(records)
    superseded_ids = {record_id for record in ordered for record_id in record.supersedes}
    return [record for record in ordered if record.id not in superseded_ids]


def list_concurrent_records(record: Record, records: Collection[Record]) -> list[Record]:
    """Return `record` and those of `records` that were made without seeing it or being seen.

    One that the author of `record` has since superseded is left out, because she has seen it.
    """
    own_records = (item for item in records if item.operator == record.operator)
    seen_ids = {key for item in own_records for key in item.supersedes} - {record.id}
    return sort_records(
        item for item in records if item.id not in seen_ids and record.id not in item.supersedes
    )


def select_identification(records: Iterable[Record]) -> IncidentIdentification | None:
    """Return the newest about an incident; of merged incidents, the most concerning of those.

    A threat's class stands until a longer measurement from the same onset replaces it. A
    harmless one stands while a repeated measurement is shorter and does not contradict it.
    """
    newest: dict[tuple[str, int], IncidentIdentification] = {}
    latest: dict[str, IncidentIdentification] = {}
    found = [
        (item.subject, item.identification, item.id) for item in records if item.identification
    ]
    for subject, item, _ in sorted(found, key=lambda row: (*row[1].get_order(), row[2])):
        if not (subject in latest and item.is_weaker_renewal(latest[subject])):
            latest[subject] = newest[subject, item.onset_s] = item
    return max(
        (
            item
            for (subject, onset_s), item in newest.items()
            if onset_s == latest[subject].onset_s or item.result.source_class.is_threat
        ),
        key=lambda item: (CONCERN_RANKS[item.result.source_class], item.get_order()),
        default=None,
    )


def find_most_severe(dispositions: Iterable[Record]) -> Record | None:
    """Of concurrent dispositions the most severe wins; no clock does."""
    return max(
        dispositions,
        key=lambda record: (get_args(Disposition).index(record.disposition), record.id),
        default=None,
    )
