"""The base class and constrained number types of configuration sections."""

from typing import Annotated

from msgspec import Meta, Struct

Positive = Annotated[float, Meta(ge=1e-6, le=1e12)]
Fraction = Annotated[float, Meta(ge=0, le=1)]
PositiveInt = Annotated[int, Meta(gt=0)]


class Section(Struct, frozen=True, forbid_unknown_fields=True):
    """A TOML table. Unknown keys are errors, so a misspelled key is never ignored."""
