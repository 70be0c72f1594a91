"""The plots of the incident report, as SVG images."""

import base64
import io
import math
from collections.abc import Sequence

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.patches import Circle

from gammamesh.desk.documents.attached_spectra import SpectrumPlot
from gammamesh.desk.documents.content import PackageContent
from gammamesh.model.site import DetectorSpec
from gammamesh.spectra.result import Identification

ALARM_COLOR = "#b3141d"
PLOTTED_DETECTOR_COUNT = 4
MAPPED_DETECTOR_COUNT = 16
ENERGY_TICKS_KEV = (50, 100, 200, 500, 1000, 2000)
SMOOTHING_S = 10


def _encode_figure(figure: Figure) -> str:
    """Return a data URL. As an image, an SVG runs no script."""
    output = io.BytesIO()
    figure.savefig(output, format="svg")
    return "data:image/svg+xml;base64," + base64.b64encode(output.getvalue()).decode()


def _create_axes(width: float, height: float, **labels: str) -> tuple[Figure, Axes]:
    figure = Figure((width, height), layout="constrained")
    axes = figure.add_subplot(**labels)
    axes.spines[["top", "right"]].set_visible(False)
    return figure, axes


def list_plotted_detectors(
    content: PackageContent, count: int = PLOTTED_DETECTOR_COUNT
) -> list[DetectorSpec]:
    """Return the `count` with readings that are nearest to the source."""
    position, counts = (content.incident.x_m, content.incident.y_m), content.readings.counts
    detectors = (item for item in counts if counts[item])
    ordered = sorted(detectors, key=lambda item: math.dist((item.x_m, item.y_m), position))
    return ordered[:count]


def draw_map(content: PackageContent) -> str:
    """Draw the circle, the track and the cited detectors, in metres from the source."""
    incident = content.incident
    figure, axes = _create_axes(4.2, 4.0, xlabel="x from the source (m)", ylabel="y (m)")
    plotted = list_plotted_detectors(content)
    for item in list_plotted_detectors(content, MAPPED_DETECTOR_COUNT):
        color = f"C{plotted.index(item)}" if item in plotted else "0.7"
        axes.plot(item.x_m - incident.x_m, item.y_m - incident.y_m, "s", color=color, markersize=4)
    track = np.array([(item.x_m, item.y_m) for item in incident.track]).reshape(-1, 2)
    axes.plot(*(track - (incident.x_m, incident.y_m)).T, color=ALARM_COLOR, linewidth=1)
    axes.plot(0, 0, "+", color=ALARM_COLOR)
    axes.add_patch(Circle((0, 0), incident.radius_m, color=ALARM_COLOR, alpha=0.2))
    axes.set_aspect("equal", "datalim")
    return _encode_figure(figure)


def draw_counts(content: PackageContent) -> str:
    """A line breaks where the package has no readings."""
    onset_s, readings = content.incident.first_s, content.readings
    figure, axes = _create_axes(8.0, 2.6, xlabel="Seconds since the onset", ylabel="cps")
    for detector in list_plotted_detectors(content):
        counts = readings.backgrounds.get(detector, {}) | {
            time_s: passes[0] for time_s, passes in readings.counts[detector].items()
        }
        times_s = sorted(counts.keys() | {time_s + 1 for time_s in counts})
        means = [
            np.mean(
                [counts[at_s] for at_s in range(end_s, end_s - SMOOTHING_S, -1) if at_s in counts]
            )
            if end_s in counts
            else math.nan
            for end_s in times_s
        ]
        axes.plot(np.array(times_s) - onset_s, np.array(means), linewidth=1)
    axes.axvline(0, color="0.5", linewidth=0.8, linestyle="--")
    return _encode_figure(figure)


def draw_excess(result: Identification) -> str:
    figure, axes = _create_axes(8.0, 2.6, xlabel="keV", ylabel="Counts above the background")
    for label, counts in ("measured", result.counts), ("fitted", result.fitted_counts):
        axes.stairs(np.subtract(counts, result.background_counts), result.edges_kev, label=label)
    axes.set_xscale("log")
    axes.set_xticks(ENERGY_TICKS_KEV, map(str, ENERGY_TICKS_KEV))
    axes.legend(frameon=False)
    return _encode_figure(figure)


def draw_spectra(spectra: Sequence[SpectrumPlot]) -> str:
    """A background is scaled to the first spectrum's live time."""
    figure, axes = _create_axes(8.0, 2.6, xlabel="keV", ylabel="Counts")
    live_time_s = spectra[0].live_time_s
    for item in spectra:
        factor = live_time_s / item.live_time_s if live_time_s and item.live_time_s else 1.0
        edges_kev = np.linspace(0, item.max_energy_kev, len(item.counts) + 1)
        axes.stairs(np.array(item.counts) * factor, edges_kev, label=item.role)
    axes.set_yscale("symlog", linthresh=1)
    axes.legend(frameon=False)
    return _encode_figure(figure)
