"""The report as one HTML page that loads nothing else."""

from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import jinja2

from gammamesh.desk.geocoder import ReverseGeocoder
from gammamesh.desk.site_map import Outline
from gammamesh.desk.types import wording
from gammamesh.engine import Coverage
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.decision import Verdict
from gammamesh.model.errors import InputError
from gammamesh.replay import figures, text
from gammamesh.replay.summary import ReplaySummary

MAX_PLOTTED_INCIDENT_COUNT = 50
MAPPED_DETECTOR_COUNT = 16


class ReplayInput(NamedTuple):
    """`first_s` is the first second of the count files, which the calibration starts with."""

    file_names: Sequence[str]
    notes: Sequence[str]
    detector_count: int
    first_s: int
    read_counts: figures.CountReader
    config: DetectionConfig
    outlines: Sequence[Outline]
    coverages: Sequence[Coverage]


def write_page(
    path: Path, summary: ReplaySummary, places: ReverseGeocoder, inputs: ReplayInput
) -> None:
    page = render_page(summary, places, inputs)
    try:
        path.write_text(page, encoding="utf-8", errors="replace")
    except OSError as error:
        raise InputError(f"--report {path}: {error.strerror}") from None


def render_page(summary: ReplaySummary, places: ReverseGeocoder, inputs: ReplayInput) -> str:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader(__package__, "."),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    plots = {}
    for name, incident in list(summary.incidents.items())[:MAX_PLOTTED_INCIDENT_COUNT]:
        source = incident.source
        detectors = places.geography.find_nearest_detectors(
            incident.region, source.x_m, source.y_m, MAPPED_DETECTOR_COUNT
        )
        span_s = inputs.first_s, summary.end_s
        image = figures.draw_incident(incident, detectors, inputs.read_counts, span_s, summary.zone)
        plots[name] = image, list(zip(detectors, figures.SERIES_COLORS, strict=False))
    return environment.get_template("page.html").render(
        summary=summary,
        inputs=inputs,
        places=places,
        geography=places.geography,
        text=text,
        wording=wording,
        verdicts=(Verdict.CLEAR, Verdict.UNDECIDED, Verdict.ALARM),
        site_map=figures.draw_site_map(summary, inputs.coverages, inputs.outlines),
        timeline=figures.draw_timeline(summary),
        plots=plots,
    )
