"""The classes of sources, and what the classifier says of a spectrum."""

from enum import StrEnum

import msgspec


class SourceClass(StrEnum):
    """In rising order of concern. A mixture has the class of its most concerning part."""

    NORM = "norm"
    MEDICAL = "medical"
    UNKNOWN = "unknown"
    INDUSTRIAL = "industrial"
    SPECIAL = "special"

    @property
    def is_harmless(self) -> bool:
        return self in (SourceClass.NORM, SourceClass.MEDICAL)

    @property
    def is_threat(self) -> bool:
        return self in (SourceClass.INDUSTRIAL, SourceClass.SPECIAL)


CONCERN_RANKS = {source_class: rank for rank, source_class in enumerate(SourceClass)}


class Candidate(msgspec.Struct, frozen=True, rename={"source_class": "class"}):
    """`probability` is that the spectrum holds this nuclide, alone or beside another."""

    name: str
    source_class: SourceClass
    probability: float


class Identification(msgspec.Struct, frozen=True, rename={"source_class": "class"}):
    """`reason` is `identified`, or why the class is unknown.

    The last three lists have an element for each bin.
    """

    source_class: SourceClass
    reason: str
    message: str
    nuclides: list[Candidate]
    probabilities: dict[SourceClass, float]
    fit_p_value: float
    excess_count: float
    edges_kev: list[float]
    counts: list[float]
    background_counts: list[float]
    fitted_counts: list[float]
