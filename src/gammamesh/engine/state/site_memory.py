"""The part of the engine's state that is keyed by position, and so survives plan revisions."""

from msgspec import Struct, field

from gammamesh.engine.arrays import Point
from gammamesh.model.decision import Cause, UnverifiedItem


class ObstructionSite(Struct, array_like=True):
    """Obstructions were seen here, so others may stand nearby, unseen, until `until_s`."""

    x_m: float
    y_m: float
    until_s: int


class LongTermExcess(Struct, array_like=True):
    """The counts since `since_s` exceeded their long-term baseline like a source of this size.

    The `cause` of a series of pulses is `detector` while faulty counters are likelier. It
    `has_alarmed` once it has had its incident. If it `is_shaded`, an obstruction may cancel it,
    so the baseline cannot exclude it.
    """

    point: Point
    strength_cps: float
    since_s: int
    cause: Cause = Cause.POSSIBLE_SOURCE
    has_alarmed: bool = False
    is_shaded: bool = False


class SiteMemory(Struct, kw_only=True, omit_defaults=True):
    """`observed_since_s` is the first second of live counts.

    `calibration_peaks` were found among the first levels of `learned_count` detectors, or as they
    left those levels.
    `excess_items` locate what the newest dry counts show above an earlier baseline, and
    `long_term_excesses` what they show above the long-term rates.
    """

    observed_since_s: int | None = None
    obstruction_sites: list[ObstructionSite] = field(default_factory=list)
    learned_count: int = 0
    calibration_peaks: list[UnverifiedItem] = field(default_factory=list)
    excess_items: list[UnverifiedItem] = field(default_factory=list)
    long_term_excesses: list[LongTermExcess] = field(default_factory=list)
