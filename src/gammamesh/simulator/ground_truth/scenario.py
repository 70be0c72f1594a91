"""What happens on a simulated site. `truth.json` is the JSON form of a `Scenario`."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

Finite = Annotated[float, Meta(ge=-1e12, le=1e12)]
Positive = Annotated[float, Meta(gt=0, le=1e12)]
NonNegative = Annotated[float, Meta(ge=0, le=1e12)]
Fraction = Annotated[float, Meta(ge=0, le=1)]
Seed = Annotated[int, Meta(ge=0)]

LayoutName = Literal["grid", "harbor"]
Nuclide = Literal[
    "Tc-99m", "F-18", "I-131", "K-40", "Ra-226", "Th-232", "Cs-137", "Co-60", "Ir-192", "Am-241",
    "U-235", "Pu-239",
]  # fmt: skip
ShieldName = Literal["none", "patient", "cargo", "steel"]
FaultKind = Literal["hot", "drifting", "bursting", "stuck", "dead"]


class Record(Struct, frozen=True, forbid_unknown_fields=True):
    """A part of a scenario file. Unknown keys are errors."""


class SourceTruth(Record, frozen=True, kw_only=True):
    """A point source at (x_m, y_m) at `start_s`, present until `end_s` (exclusive).

    `strength_cps` is the excess at a nominal detector 25 m away, averaged over bearings.
    Shielding scales the emission at bearing b by 1 + anisotropy * cos(b - bearing_rad).
    With `beam_width_rad`, bearings outside that sector around `bearing_rad` get 5% of it.
    `nuclide` and `shield` set only its spectrum, not its strength.
    """

    x_m: Finite
    y_m: Finite
    strength_cps: NonNegative = 3.5
    start_s: int = 0
    end_s: int | None = None
    height_m: Finite = 0.0
    velocity_m_s: tuple[Finite, Finite] = (0.0, 0.0)
    anisotropy: Fraction = 0.0
    bearing_rad: Finite = 0.0
    beam_width_rad: Positive | None = None
    nuclide: Nuclide = "Cs-137"
    shield: ShieldName = "none"

    def get_position(self, time_s: float) -> tuple[float, float]:
        elapsed_s = time_s - self.start_s
        return (
            self.x_m + self.velocity_m_s[0] * elapsed_s,
            self.y_m + self.velocity_m_s[1] * elapsed_s,
        )


class Shower(Record, frozen=True, kw_only=True):
    """Rain whose leading edge crosses (x_m, y_m) at `start_s`, moving along `heading_rad`.

    The background rises by `peak_fraction` over `rise_s`, holds for `duration_s` and then decays
    as radon progeny do. The wet track is `width_m` wide, and its sides fall from full to zero
    over `edge_m`. A `front` has a straight leading edge and a `cell` a curved one. `patchiness`
    modulates the rise in space and time. No position gets wet before `earliest_s`: set it to
    the current time for a shower that is added to a running world. No rain falls after `latest_s`.
    """

    x_m: Finite
    y_m: Finite
    start_s: Finite
    kind: Literal["front", "cell"] = "cell"
    heading_rad: Finite = 0.0
    speed_m_s: Positive = 8.0
    width_m: Positive = 3000.0
    edge_m: Positive = 300.0
    peak_fraction: NonNegative = 0.3
    rise_s: Positive = 180.0
    duration_s: NonNegative = 600.0
    patchiness: Fraction = 0.0
    earliest_s: Finite | None = None
    latest_s: Finite | None = None


class RainSeries(Record, frozen=True, kw_only=True):
    """A measured background rise (0.3 = +30%) at (0, 0), which travels along `heading_rad`."""

    start_s: Finite
    interval_s: Positive
    fractions: Annotated[tuple[Finite, ...], Meta(min_length=1)]
    heading_rad: Finite = 0.0
    speed_m_s: Positive = 8.0


class Obstruction(Record, frozen=True, kw_only=True):
    """A parked truck or a ship. It lowers the rates within `radius_m` by up to `fraction`."""

    x_m: Finite
    y_m: Finite
    start_s: int
    end_s: int | None = None
    radius_m: Positive = 50.0
    fraction: Fraction = 0.15


class Fault(Record, frozen=True, kw_only=True):
    """A defect of the detector in site row `detector`, from `start_s` until `end_s` (exclusive).

    `hot` adds `excess_cps`; `drifting` reaches it linearly over `period_s`; `bursting` adds it in
    the first tenth of each `period_s`; `stuck` repeats one count; `dead` reports nothing.
    """

    detector: Seed
    kind: FaultKind
    start_s: int
    end_s: int | None = None
    excess_cps: NonNegative = 10.0
    period_s: Positive = 600.0


class Realism(Record, frozen=True, kw_only=True):
    """Departures from an ideal detector. Spreads are relative standard deviations.

    `vehicles_per_hour` pass each detector and shadow it by 5 to 30% for 3 to 20 s.
    `missing_fraction` of the readings are absent, half singly and half in runs of up to 30 s.
    `dead_time_s` is non-paralyzable. Counts are clipped at `saturation_cps`.
    """

    background_cps: Positive = 30.0
    district_spread: Fraction = 0.15
    siting_spread: Fraction = 0.08
    efficiency_spread: Fraction = 0.1
    survey_error_m: NonNegative = 1.0
    rain_response_spread: Fraction = 0.2
    sheltered_fraction: Fraction = 0.05
    daily_drift_fraction: Annotated[float, Meta(ge=0, le=0.3)] = 0.03
    vehicles_per_hour: Annotated[float, Meta(ge=0, le=56)] = 2.0
    missing_fraction: Annotated[float, Meta(ge=0, le=0.4)] = 0.005
    dead_time_s: Fraction = 2e-6
    saturation_cps: Annotated[int, Meta(ge=256, lt=2**31)] = 100_000


IDEAL = Realism(
    efficiency_spread=0.0,
    survey_error_m=0.0,
    sheltered_fraction=0.0,
    daily_drift_fraction=0.0,
    vehicles_per_hour=0.0,
    missing_fraction=0.0,
    dead_time_s=0.0,
)
"""Detectors that differ only in their constant background and rain response."""


class Scenario(Record, frozen=True, kw_only=True):
    """`seed` fixes the detectors' properties; with `noise_seed` it also fixes every count.

    A `World` ignores the last four fields, which tell `generate` what to write.
    """

    seed: Seed = 0
    noise_seed: Seed = 0
    sources: tuple[SourceTruth, ...] = ()
    showers: tuple[Shower, ...] = ()
    rain_series: RainSeries | None = None
    obstructions: tuple[Obstruction, ...] = ()
    faults: tuple[Fault, ...] = ()
    realism: Realism = Realism()
    layout: LayoutName = "grid"
    detector_count: Annotated[int, Meta(gt=0, le=2_000_000)] = 400
    calibration_s: Seed = 1800
    duration_s: Annotated[int, Meta(gt=0)] = 2400
