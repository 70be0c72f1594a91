"""An incident's isotope class, and the spectra that it rests on."""

from msgspec import Struct

from gammamesh.spectra.result import Candidate, Identification, SourceClass

CLASS_LABELS = {
    SourceClass.NORM: "NORM",
    SourceClass.MEDICAL: "medical",
    SourceClass.UNKNOWN: "unknown",
    SourceClass.INDUSTRIAL: "industrial",
    SourceClass.SPECIAL: "special nuclear material",
}
MAX_EXCLUDED_PROBABILITY = 0.002


class DetectorSpectrum(Struct, frozen=True, kw_only=True):
    """One detector's 32 bins from `first_s` through `last_s`, and its background before the onset.

    A live time counts the seconds that were recorded.
    """

    detector: str
    first_s: int
    last_s: int
    live_time_s: int
    counts: tuple[int, ...]
    background_first_s: int
    background_live_time_s: int
    background_counts: tuple[int, ...]


class DoseRate(Struct, frozen=True):
    """The mean above the background, at the nearest spectrometer with a stated sensitivity."""

    usv_h: float
    detector: str


class ClassSummary(Struct, frozen=True, kw_only=True, rename={"source_class": "class"}):
    """`text` says it all in one line. Until `is_final`, the desk asks for more counts."""

    source_class: SourceClass
    reason: str
    message: str
    nuclides: list[Candidate]
    dose_rate: DoseRate | None
    last_s: int
    is_final: bool
    text: str


class IncidentIdentification(Struct, frozen=True, kw_only=True):
    """`result` is of the sum of `spectra`, which lie between `onset_s` and `last_s`.

    `strength_high_cps` is the incident's upper bound when the measurement began.
    """

    onset_s: int
    last_s: int
    strength_high_cps: float
    is_final: bool
    result: Identification
    spectra: list[DetectorSpectrum]
    dose_rate: DoseRate | None = None

    @property
    def is_change(self) -> bool:
        """Whether it says that the source changed at `onset_s`, which voids earlier spectra."""
        return self.result.reason == "measuring"

    def is_weaker_renewal(self, earlier: "IncidentIdentification") -> bool:
        """Return whether it has no class only because it is shorter than `earlier`."""
        earlier_class = earlier.result.source_class
        return (
            earlier_class.is_harmless
            and self.result.source_class is SourceClass.UNKNOWN
            and not (self.is_change or self.excludes_class(earlier_class))
            and self.onset_s > earlier.onset_s
            and self.last_s - self.onset_s < earlier.last_s - earlier.onset_s
        )

    def get_order(self) -> tuple[int, bool, bool, int]:
        """A desk that got no answer does not replace one that did."""
        return self.onset_s, bool(self.spectra), self.is_final, self.last_s

    def excludes_class(self, source_class: SourceClass) -> bool:
        """A spectrum of too few counts excludes nothing."""
        result = self.result
        if result.source_class is not SourceClass.UNKNOWN:
            return result.source_class is not source_class
        is_improbable = result.probabilities.get(source_class, 1) < MAX_EXCLUDED_PROBABILITY
        return result.reason == "poor_fit" or (result.reason != "no_excess" and is_improbable)

    def summarize(self) -> ClassSummary:
        result, dose_rate = self.result, self.dose_rate
        text = describe_class(result)
        if dose_rate is not None:
            text += f"; {dose_rate.usv_h:g} µSv/h at detector {dose_rate.detector}"
        return ClassSummary(
            source_class=result.source_class,
            reason=result.reason,
            message=result.message,
            nuclides=result.nuclides,
            dose_rate=dose_rate,
            last_s=self.last_s,
            is_final=self.is_final,
            text=text,
        )


def describe_class(result: Identification) -> str:
    label = CLASS_LABELS[result.source_class]
    text = label[0].upper() + label[1:]
    if result.nuclides:
        text += "; likeliest " if result.source_class is SourceClass.UNKNOWN else ": "
        text += ", ".join(f"{item.name} ({item.probability:.0%})" for item in result.nuclides)
    return text
