"""Everything that a replica or `replay` needs to score one region."""

import numpy as np
from numpy.typing import NDArray

from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.decision import Decision, Reason, Source, Verdict
from gammamesh.model.site import RegionLayout
from gammamesh.model.status import EngineHealth

REPLAY_WINDOW_S = 300


def compile_kernels() -> None:
    """Fill Numba's disk cache."""


def calibrate_region(
    layout: RegionLayout, config: DetectionConfig, counts: NDArray[np.int32], first_s: int = 0
) -> bytes:
    return b""


class RegionMonitor:
    def __init__(self, layout: RegionLayout, config: DetectionConfig, state: bytes | None) -> None:
        self._layout = layout
        self._sequence = 0

    def add_readings(
        self, slots: NDArray[np.int64], times_s: NDArray[np.int64], counts: NDArray[np.int64]
    ) -> None: ...

    def add_counts(self, first_s: int, counts: NDArray[np.int32]) -> None: ...

    def advance(self, time_s: int) -> list[Decision]:
        return [] if self._sequence else [self._decide(time_s, Reason.CALIBRATING, None)]

    def follow(self, time_s: int) -> None: ...

    def adopt(self, decision: Decision) -> None:
        self._sequence = decision.sequence

    def declare_gap(self, first_s: int, last_s: int) -> Decision:
        return self._decide(last_s, Reason.EVIDENCE_GAP, (first_s, last_s))

    def observe_neighbor(self, region: int, sources: tuple[Source, ...]) -> None: ...

    def export_state(self) -> bytes:
        return b""

    def get_health(self) -> EngineHealth:
        return EngineHealth()

    def _decide(self, time_s: int, reason: Reason, gap_s: tuple[int, int] | None) -> Decision:
        self._sequence += 1
        return Decision(
            region=self._layout.region,
            sequence=self._sequence,
            time_s=time_s,
            verdict=Verdict.UNDECIDED,
            reason=reason,
            covered_fraction=0.0,
            slow_fraction=0.0,
            blind_fraction=1.0,
            gap_s=gap_s,
        )
