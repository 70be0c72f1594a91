"""A scripted desk whose detectors answer from the ground truth."""

import dataclasses
import time

import numpy as np
from msgspec.structs import replace

from gammamesh.model.config import Config
from gammamesh.planning.topology.regions import plan_regions
from gammamesh.runtime.clock import SiteClock
from gammamesh.simulator.ground_truth.layouts import generate_site
from gammamesh.simulator.ground_truth.scenario import Scenario, SourceTruth
from gammamesh.simulator.spectrometers import SimulatedSpectrometers
from tests.desk.scripted_desk import build_decision, build_plan, build_source, wait_until

START_S, SPEED = 4000, 60
SITE = dataclasses.replace(
    generate_site("grid", 400, 1), spectrometers=(True,) * 400, cps_per_usv_h=np.full(400, 400.0)
)
PLAN = replace(build_plan(), layouts=plan_regions(SITE, Config().planner))
PATIENT, FERTILIZER, CAESIUM = ("Tc-99m", "patient"), ("K-40", "cargo"), ("Cs-137", "steel")


class SpectrometerSite:
    """`queries` has (site time, region, slot, size of the answer)."""

    def __init__(self, create_desk, desk_index=0, clock=None, **options) -> None:
        self.scenario = Scenario(seed=4810001)
        self.queries = []
        self.is_lost = lambda query_count, slot: False
        self._spectrometers = SimulatedSpectrometers(SITE, lambda: self.scenario)
        self.clock = clock or SiteClock(
            site_origin_s=START_S, unix_origin_s=time.time(), speed=SPEED
        )
        plan = replace(PLAN, desk_index=desk_index)
        self.desk = create_desk(plan=plan, clock=self.clock, **options).start()
        self.desk.link.answer_query = self._answer_query

    def plant_source(self, kind, strength_cps, **fields) -> SourceTruth:
        fields = {"x_m": 100.0, "y_m": 120.0, "start_s": self.get_time_s() - 10} | fields
        source = SourceTruth(strength_cps=strength_cps, nuclide=kind[0], shield=kind[1], **fields)
        self.scenario = replace(self.scenario, sources=(*self.scenario.sources, source))
        return source

    def publish_alarm(self, truth, strength_cps=None, time_s=None, **fields) -> None:
        time_s, strength_cps = time_s or self.get_time_s(), strength_cps or truth.strength_cps
        x_m, y_m = truth.get_position(time_s)
        estimate = {"x_m": x_m, "y_m": y_m, "radius_m": 4.0, "strength_cps": strength_cps}
        estimate |= {
            "strength_low_cps": 0.9 * strength_cps,
            "strength_high_cps": 1.1 * strength_cps,
        }
        source = build_source("0-1", first_s=truth.start_s, last_s=time_s, **(estimate | fields))
        self.desk.publish(build_decision(0, self.desk.link.get_sequence(0) + 1, source))

    def get_time_s(self) -> int:
        return int(self.clock.read_site_time())

    def wait_for_class(self, condition) -> dict:
        """Return the incident once its identification meets `condition`."""

        def find_incident():
            incident = self.desk.get_json("/api/incidents/0-1")
            return incident["identification"] and condition(incident["identification"]) and incident

        return wait_until(find_incident)

    def _answer_query(self, region, slot, payload):
        detector_id = PLAN.layouts[region].detectors[slot].id
        answer = self._spectrometers.answer_query(detector_id, payload)
        self.queries.append((self.get_time_s(), region, slot, len(answer)))
        return None if self.is_lost(len(self.queries), slot) else answer
