"""Operator records: immutable, append-only, and merged between desks by set union."""

from collections.abc import Iterable
from typing import Annotated, Literal, get_args

from msgspec import Meta, Struct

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
]
Disposition = Literal["false", "innocent", "resolved", "threat"]
"""In order of severity. `resolved` is a threat that has been dealt with."""

# Both patterns exclude the control characters that XML 1.0 or a terminal cannot carry as text.
Name = Annotated[
    str, Meta(max_length=80, pattern=r"^(?=.*\S)[^\x00-\x1f\x7f-\x9f\ufffe\uffff]+(?!\n)$")
]
Text = Annotated[
    str, Meta(max_length=4000, pattern=r"^[^\x00-\x08\x0b-\x1f\x7f-\x9f\ufffe\uffff]*$")
]
Coordinate = Annotated[float, Meta(ge=-1e8, le=1e8)]


class KnownSourceLimits(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """`expires_at` is Unix time. `source_count` is the number of simultaneous sources allowed."""

    name: Name
    x_m: Coordinate
    y_m: Coordinate
    radius_m: Annotated[float, Meta(gt=0, le=500)]
    max_strength_cps: Annotated[float, Meta(gt=0, le=1e9)]
    expires_at: Annotated[float, Meta(gt=0, le=1e11)]
    source_count: Annotated[int, Meta(ge=1, le=20)] = 1


class Record(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """`subject` is an incident, a known source or an inspection item. `created_at` is Unix time.

    `supersedes` lists the dispositions that the author's desk held. `while_quiet` (it matched a
    known source) and `peak_strength_cps` describe the incident as the operator saw it.
    """

    id: str
    kind: RecordKind
    subject: str
    operator: Name
    created_at: float
    desk: int
    text: Text = ""
    disposition: Disposition | None = None
    supersedes: tuple[str, ...] = ()
    while_quiet: bool = False
    peak_strength_cps: float | None = None
    limits: KnownSourceLimits | None = None


def find_effective_disposition(records: Iterable[Record]) -> Record | None:
    """Return the disposition in force. Of concurrent ones, the most severe wins; no clock does."""
    dispositions = [record for record in records if record.disposition is not None]
    superseded_ids = {record_id for record in dispositions for record_id in record.supersedes}
    return max(
        (record for record in dispositions if record.id not in superseded_ids),
        key=lambda record: (get_args(Disposition).index(record.disposition), record.id),
        default=None,
    )
