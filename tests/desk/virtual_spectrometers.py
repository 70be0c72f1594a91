"""A virtual desk with its identifier, whose detectors answer from the ground truth."""

import asyncio
from types import SimpleNamespace

from msgspec.structs import replace

from gammamesh.desk.identification import identifier
from gammamesh.model.config import Config
from gammamesh.simulator.ground_truth.scenario import Scenario, SourceTruth
from gammamesh.simulator.spectrometers import SimulatedSpectrometers
from gammamesh.spectra.history import MINUTE_COUNT, MINUTE_S, SECOND_COUNT
from gammamesh.spectra.messages import SpectrumAnswer, decode_query, encode_answer
from gammamesh.spectra.spectrum import BIN_COUNT
from tests.desk.spectrometers import PLAN, SITE
from tests.desk.virtual_desk import VirtualDesk, build_estimate


def raise_failure(event, **fields):
    raise AssertionError(f"{event}: {fields}")


class VirtualSpectrometerSite:
    """It is also the identifier's link. Without `has_link`, no replica answers the desk.

    Without `has_mesh`, queries are lost behind the replicas. `answer_size` is a total in bytes.
    """

    def __init__(self, clock, patch, desk_index=0, seed=6400001) -> None:
        patch.setattr(identifier, "time", SimpleNamespace(time=lambda: clock.time_s))
        patch.setattr(identifier, "log_event", raise_failure)
        self.clock, self.desk = clock, VirtualDesk(clock, desk_index)
        self.scenario = Scenario(seed=seed)
        self.has_link, self.has_mesh, self.is_peer_down = True, True, False
        self.query_count = self.answer_size = 0
        self._answers = []
        self._spectrometers = SimulatedSpectrometers(SITE, lambda: self.scenario)
        site_clock = SimpleNamespace(
            speed=1, get_now=lambda: clock.time_s, read_site_time=lambda: clock.time_s
        )
        self.identifier = identifier.Identifier(
            replace(PLAN, desk_index=desk_index),
            Config().detection.reference_distance_m,
            self.desk.projection,
            self.desk.log,
            self,
            site_clock,
            lambda: None,
            lambda: self.is_peer_down,
        )

    def plant_source(self, kind, strength_cps=60, **fields) -> SourceTruth:
        """The new source replaces the previous one."""
        now_s = self.clock.time_s
        fields = {"x_m": 100.0, "y_m": 120.0, "start_s": now_s} | fields
        source = SourceTruth(strength_cps=strength_cps, nuclide=kind[0], shield=kind[1], **fields)
        ended = (replace(item, end_s=item.end_s or now_s) for item in self.scenario.sources)
        self.scenario = replace(self.scenario, sources=(*ended, source))
        return source

    def publish_alarm(self, **fields) -> None:
        """Report the last source, with the onset of the first."""
        truth, now_s = self.scenario.sources[-1], self.clock.time_s
        x_m, y_m = truth.get_position(now_s)
        fields |= {"x_m": x_m, "y_m": y_m, "first_s": self.scenario.sources[0].start_s}
        if any(truth.velocity_m_s):
            fields |= {"is_moving": True, "velocity_m_s": truth.velocity_m_s}
        self.desk.publish(0, build_estimate("a", now_s, truth.strength_cps, radius_m=4.0, **fields))

    def run_turns(self, duration_s) -> None:
        async def run():
            for _ in range(duration_s):
                self.clock.time_s += 1
                while self._answers:
                    self.identifier._receive_answer(*self._answers.pop())
                await self.identifier.run_turn()

        asyncio.run(run())

    def get_status(self, region, now):
        return SimpleNamespace(leader_rank=0 if self.has_link else None, answering_ranks=())

    def query_detector(self, region, slot, payload, now) -> None:
        self.query_count += 1
        if not (self.has_link and self.has_mesh):
            return
        query = decode_query(payload)
        retention_s = MINUTE_COUNT * MINUTE_S if query.is_background else SECOND_COUNT
        answer = encode_answer(SpectrumAnswer(query, 0, (0,) * BIN_COUNT))
        if query.first_s + query.duration_s > now - retention_s:
            detector_id = PLAN.layouts[region].detectors[slot].id
            answer = self._spectrometers.answer_query(detector_id, payload)
        self.answer_size += len(answer)
        self._answers.append((region, slot, answer))
