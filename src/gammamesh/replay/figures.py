"""The page's figures, as SVG data URIs. No text from the user's files is drawn in them."""

import base64
import io
import math
from collections.abc import Callable, Sequence
from datetime import UTC, datetime, tzinfo

import numpy as np
from matplotlib import dates, rc_context
from matplotlib.artist import Artist
from matplotlib.axes import Axes
from matplotlib.collections import LineCollection
from matplotlib.colors import ListedColormap
from matplotlib.figure import Figure
from matplotlib.patches import Circle, Patch, Rectangle
from matplotlib.ticker import MaxNLocator
from numpy.typing import ArrayLike, NDArray

from gammamesh.desk.site_map import Outline
from gammamesh.engine import CellClass, Coverage
from gammamesh.model.site import DetectorSpec
from gammamesh.planning.topology.coverage_picture import build_raster
from gammamesh.planning.topology.geometry import compute_bounds
from gammamesh.replay.summary import SEVERITIES, Incident, ReplaySummary
from gammamesh.replay.text import UNIX_TIMES_S

CountReader = Callable[[int, int, Sequence[int]], NDArray[np.int32]]
"""Returns the counts [seconds, columns] of the seconds [first_s, end_s)."""

ALARM_COLOR, UNDECIDED_COLOR, CLEAR_COLOR = "#c62828", "#f2b544", "#cfe8dc"
DETECTOR_COLOR, FAULT_COLOR, RAIN_COLOR = "#7b8794", "#6a3d9a", "#2b6cb0"
OUTLINE_COLOR, SUSPECT_COLOR = "#3e4c59", "#b7791f"
CELL_COLORS = {CellClass.BLIND: "#b8c2cc", CellClass.SLOW: "#e8ecf0"}
SERIES_COLORS = ("#0072b2", "#d55e00", "#009e73", "#cc79a7")
RATE_POINT_COUNT = 90
PLOT_MARGIN_S, MAX_PLOT_DURATION_S = 300, 3600
MAX_LABEL_COUNT = 30
WIDTH_IN = 11.0


def draw_site_map(
    summary: ReplaySummary, coverages: Sequence[Coverage], outlines: Sequence[Outline]
) -> str:
    """`coverages` has each region's cells at the end."""
    detectors = [
        spec
        for layout in summary.layouts
        for spec in layout.detectors
        if spec.region == layout.region
    ]
    x_m, y_m = np.array([(spec.x_m, spec.y_m) for spec in detectors]).T
    height_in = float(np.clip(WIDTH_IN * np.ptp(y_m) / max(np.ptp(x_m), 1), 3, 7))
    figure = Figure((WIDTH_IN, height_in), layout="constrained")
    axes = figure.subplots()
    handles = _draw_cells(axes, summary, coverages)
    lines = [points for outline in outlines for points in outline.paths]
    axes.add_collection(LineCollection(lines, colors=OUTLINE_COLOR, linewidths=0.7), autolim=False)
    for layout in summary.layouts:
        min_x_m, min_y_m, max_x_m, max_y_m = layout.bounds_m
        size_m = max_x_m - min_x_m, max_y_m - min_y_m
        axes.add_patch(Rectangle((min_x_m, min_y_m), *size_m, fill=False, color="#cbd2d9"))
        if 1 < len(summary.layouts) <= MAX_LABEL_COUNT:
            _label_point(axes, f"region {layout.region}", min_x_m, min_y_m, DETECTOR_COLOR)
    size = min(9, 20_000 / len(detectors))
    axes.scatter(x_m, y_m, size, DETECTOR_COLOR, linewidths=0, rasterized=True, label="detector")
    if faulty := [
        item.detector for items in summary.conditions.findings.values() for item in items
    ]:
        x_m, y_m = np.array([(spec.x_m, spec.y_m) for spec in faulty]).T
        axes.scatter(x_m, y_m, 30, FAULT_COLOR, marker="x", rasterized=True, label="detector fault")
    for index, (_, item) in enumerate(summary.list_unverified_items()):
        circle = Circle((item.x_m, item.y_m), item.radius_m, color=UNDECIDED_COLOR, alpha=0.5)
        axes.add_patch(circle).set_label("" if index else "unverified")
    if suspects_m := [(item.x_m, item.y_m) for item in summary.list_suspects()]:
        axes.plot(*np.transpose(suspects_m), "D", color=SUSPECT_COLOR, label="possible source")
    for index, (name, incident) in enumerate(summary.incidents.items()):
        source = incident.source
        if incident.has_moved:
            axes.plot(*_list_track_points(incident).T, color=ALARM_COLOR, linewidth=1.2)
        axes.plot(source.x_m, source.y_m, "o", color=ALARM_COLOR, label="" if index else "incident")
        if index < MAX_LABEL_COUNT:
            _label_point(axes, name, source.x_m, source.y_m, ALARM_COLOR)
    _format_map(axes)
    handles = [*axes.get_legend_handles_labels()[0], *handles]
    figure.legend(handles=handles, loc="outside upper right", ncols=len(handles), frameon=False)
    return _encode_figure(figure)


def _draw_cells(axes: Axes, summary: ReplaySummary, coverages: Sequence[Coverage]) -> list[Artist]:
    """Shade the blind and the slow cells, and return their entries in the legend."""
    bounds = compute_bounds(np.reshape([layout.bounds_m for layout in summary.layouts], (-1, 2)))
    axes.imshow(
        build_raster(bounds, summary.layouts, coverages, [item.classes for item in coverages]),
        ListedColormap([CELL_COLORS.get(cell_class, "white") for cell_class in sorted(CellClass)]),
        vmin=min(CellClass),
        vmax=max(CellClass),
        origin="lower",
        interpolation="nearest",
        interpolation_stage="data",
        extent=(bounds[0], bounds[2], bounds[1], bounds[3]),
    )
    return [
        Patch(color=c, label=f"{key.name.lower()} at the end") for key, c in CELL_COLORS.items()
    ]


def _list_track_points(incident: Incident) -> NDArray[np.float64]:
    return np.array([(point.source.x_m, point.source.y_m) for point in incident.points])


def draw_timeline(summary: ReplaySummary) -> str:
    region_count, bin_count = summary.severities.shape
    verdict_height_in = min(0.6 + 0.2 * region_count, 5)
    figure = Figure((WIDTH_IN, verdict_height_in + 2), layout="constrained")
    verdict_axes, rain_axes = figure.subplots(2, sharex=True, height_ratios=(verdict_height_in, 1))
    edges_s = np.linspace(summary.start_s, summary.end_s, bin_count + 1)
    edges = _convert_times(rain_axes, edges_s, summary.zone)
    colors = CLEAR_COLOR, UNDECIDED_COLOR, FAULT_COLOR, ALARM_COLOR
    verdict_axes.imshow(
        summary.severities,
        ListedColormap(colors),
        vmin=0,
        vmax=len(colors) - 1,
        aspect="auto",
        interpolation="none",
        extent=(edges[0], edges[-1], region_count - 0.5, -0.5),
    )
    verdict_axes.set_ylabel("region")
    verdict_axes.yaxis.set_major_locator(MaxNLocator(integer=True, min_n_ticks=1))
    handles = [Patch(color=c, label=verdict) for c, verdict in zip(colors, SEVERITIES, strict=True)]
    figure.legend(handles=handles, loc="outside upper right", ncols=len(handles), frameon=False)
    is_sampled = np.isfinite(summary.rain_fractions)
    percentages = 100 * summary.rain_fractions[is_sampled]
    rain_axes.fill_between(edges[1:][is_sampled], percentages, color=RAIN_COLOR, alpha=0.6)
    rain_axes.set(ylabel="rain: background\nrise (%)", ylim=(0, 1.1 * percentages.max(initial=10)))
    return _encode_figure(figure)


def draw_incident(
    incident: Incident,
    detectors: Sequence[DetectorSpec],
    read_counts: CountReader,
    span_s: tuple[int, int],
    zone: tzinfo | None,
) -> str:
    """`detectors` are sorted by distance. `span_s` is [first, end) of the count files."""
    figure = Figure((WIDTH_IN, 3.3), layout="constrained")
    map_axes, rate_axes, strength_axes = figure.subplots(1, 3, width_ratios=(3, 4.5, 3.5))
    plotted = detectors[: len(SERIES_COLORS)]
    _draw_incident_map(map_axes, incident, detectors)
    onset_s = max(incident.points[0].source.first_s, incident.alarm_s - MAX_PLOT_DURATION_S)
    end_s = min(incident.end_s or span_s[1], incident.alarm_s + MAX_PLOT_DURATION_S)
    first_s, end_s = max(onset_s - PLOT_MARGIN_S, span_s[0]), min(end_s + PLOT_MARGIN_S, span_s[1])
    counts = read_counts(first_s, end_s, [spec.index for spec in plotted])
    _draw_rates(rate_axes, counts, first_s, incident, zone)
    _draw_strength(strength_axes, incident, span_s[1], zone)
    return _encode_figure(figure)


def compute_mean_rates(counts: NDArray[np.int32], bin_s: int) -> NDArray[np.float64]:
    """Return the mean of the readings in each `bin_s` rows of `counts`.

    A bin with under half of the readings of its column's fullest is NaN: its noise looks like a
    signal.
    """
    starts = np.arange(0, len(counts), bin_s)
    totals = np.add.reduceat(np.maximum(counts, 0), starts, dtype=np.float64)
    reading_counts = np.add.reduceat(counts >= 0, starts, dtype=np.float64)
    is_filled = 2 * reading_counts >= reading_counts.max(axis=0).clip(1)
    rates: NDArray[np.float64] = totals / np.where(is_filled, reading_counts, np.nan)
    return rates


def _draw_incident_map(axes: Axes, incident: Incident, detectors: Sequence[DetectorSpec]) -> None:
    source = incident.source
    for index, spec in enumerate(detectors):
        color = SERIES_COLORS[index] if index < len(SERIES_COLORS) else DETECTOR_COLOR
        axes.plot(spec.x_m - source.x_m, spec.y_m - source.y_m, "s", color=color, markersize=5)
    track_m = _list_track_points(incident)
    axes.plot(*(track_m - (source.x_m, source.y_m)).T, color=ALARM_COLOR, linewidth=0.7, alpha=0.6)
    axes.add_patch(Circle((0, 0), source.radius_m, color=ALARM_COLOR, alpha=0.2))
    axes.plot(0, 0, "+", color=ALARM_COLOR, markersize=10)
    _format_map(axes)
    axes.set(xlabel="east (m)", ylabel="north (m)")
    axes.set_title("Track, 95% circle and detectors", loc="left", fontsize=10)


def _draw_rates(
    axes: Axes, counts: NDArray[np.int32], first_s: int, incident: Incident, zone: tzinfo | None
) -> None:
    bin_s = math.ceil(len(counts) / RATE_POINT_COUNT)
    skipped_s = len(counts) % bin_s  # So that the last bin is whole.
    counts, first_s = counts[skipped_s:], first_s + skipped_s
    rates_cps = compute_mean_rates(counts, bin_s)
    times = _convert_times(axes, first_s + bin_s * (np.arange(len(rates_cps)) + 0.5), zone)
    for column_cps, color in zip(rates_cps.T, SERIES_COLORS, strict=False):
        axes.plot(times, column_cps, color=color, linewidth=1.1)
    alarm_end_s = min(incident.end_s or math.inf, first_s + len(counts))
    alarm_times = _convert_times(axes, [incident.alarm_s, alarm_end_s], zone)
    axes.axvspan(*alarm_times, color=ALARM_COLOR, alpha=0.08)
    axes.set_ylabel("cps")
    axes.set_title(f"Raw counts, means of {bin_s} s; alarm shaded", loc="left", fontsize=10)


def _draw_strength(axes: Axes, incident: Incident, end_s: int, zone: tzinfo | None) -> None:
    """Each estimate stands until the next one."""
    times_s = [point.time_s for point in incident.points]
    times = _convert_times(axes, [*times_s, max(incident.end_s or end_s, times_s[-1] + 1)], zone)
    sources = [*(point.source for point in incident.points), incident.source]
    lows, highs = [s.strength_low_cps for s in sources], [s.strength_high_cps for s in sources]
    axes.fill_between(times, lows, highs, step="post", color=ALARM_COLOR, alpha=0.2, linewidth=0)
    axes.step(times, [s.strength_cps for s in sources], where="post", color=ALARM_COLOR)
    axes.set(ylabel="cps", ylim=(0, None))
    axes.set_title("Strength and 95% interval", loc="left", fontsize=10)


def _convert_times(axes: Axes, times_s: ArrayLike, zone: tzinfo | None) -> NDArray[np.float64]:
    """Return site times in the unit of the x axis, which this formats."""
    times = np.asarray(times_s, np.float64)
    if int(times[0]) not in UNIX_TIMES_S:
        axes.set_xlabel("time (s)")
        axes.xaxis.set_major_locator(MaxNLocator("auto", integer=True))
        axes.ticklabel_format(axis="x", style="plain", useOffset=False)
        return times
    tick_count = 12 if axes.get_position().width > 0.5 else 6
    locator = dates.AutoDateLocator(zone or UTC, 2, tick_count)  # type: ignore[no-untyped-call]
    formatter = dates.ConciseDateFormatter(locator, zone or UTC)  # type: ignore[no-untyped-call]
    label = str(zone or "time as logged")
    axes.xaxis.set(major_locator=locator, major_formatter=formatter, label_text=label)
    epoch: float = dates.date2num(datetime.fromtimestamp(0, UTC))  # type: ignore[no-untyped-call]
    return epoch + times / 86_400


def _label_point(axes: Axes, text: str, x_m: float, y_m: float, color: str) -> None:
    label = axes.annotate(text, (x_m, y_m), (6, 6), textcoords="offset points", color=color)
    label.set(fontsize=9, bbox={"facecolor": "white", "alpha": 0.8, "linewidth": 0, "pad": 1})


def _format_map(axes: Axes) -> None:
    axes.set_aspect("equal", adjustable="datalim")
    axes.set(xlabel="x (m)", ylabel="y (m)")
    axes.ticklabel_format(style="plain", useOffset=False)


def _encode_figure(figure: Figure) -> str:
    for axes in figure.axes:
        axes.spines[["top", "right"]].set_visible(False)
        axes.tick_params(labelsize=9)
    buffer = io.BytesIO()
    with rc_context({"svg.hashsalt": "gammamesh"}):
        figure.savefig(buffer, format="svg", dpi=200, metadata={"Date": None})
    return "data:image/svg+xml;base64," + base64.b64encode(buffer.getvalue()).decode()
