"""What a desk stores so that its start need not build every closed incident."""

from msgspec import Struct


class IncidentCheckpoint(Struct, frozen=True):
    """At Unix time `created_at`, with `record_count` records, all but `open_ids` were closed.

    `open_ids` also has the closed incidents with a conflict or an undecided notification.
    """

    created_at: float
    record_count: int
    open_ids: list[str]
