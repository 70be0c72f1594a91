"""The picture that `gammamesh coverage` draws."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
from matplotlib.collections import LineCollection
from matplotlib.colors import BoundaryNorm, ListedColormap
from matplotlib.figure import Figure
from numpy.typing import NDArray

from gammamesh.engine import Coverage
from gammamesh.model.errors import InputError
from gammamesh.model.site import Bounds, RegionLayout, Site
from gammamesh.planning.topology.coverage_survey import Suggestion
from gammamesh.planning.topology.geometry import compute_bounds

RASTER_SIZE = 1600
MAX_LABEL_COUNT = 50
TARGET_RATIOS = (0.5, 0.75, 1.0, 1.5, 2.5, 5.0)
COLORS = ("#4393c3", "#92c5de", "#d1e5f0", "#fdb863", "#e08214", "#b35806", "#542708")
"""Blue at or below the target strength and orange above it, which color-blind readers separate."""


def draw_coverage(
    path: Path,
    site: Site,
    layouts: Sequence[RegionLayout],
    maps: Sequence[Coverage],
    suggestions: Sequence[Suggestion],
    outlines: Sequence[Sequence[tuple[float, float]]],
    target_strength_cps: float,
) -> None:
    """Write the picture in the format of the suffix of `path`."""
    bounds = compute_bounds(np.array([layout.bounds_m for layout in layouts]).reshape(-1, 2))
    left, bottom, right, top = bounds
    height_inches = float(np.clip(8.7 * (top - bottom) / (right - left) + 1.2, 4, 14))
    figure = Figure(figsize=(11, height_inches), dpi=150)
    # Fixed margins: an automatic layout would render the raster twice.
    figure.subplots_adjust(0.09, 0.65 / height_inches, 0.99, 1 - 0.45 / height_inches)
    axes = figure.add_subplot(xlabel="x (m)", ylabel="y (m)")
    levels_cps = target_strength_cps * np.array(TARGET_RATIOS)
    # Matplotlib leaves an infinite value blank, like the area outside all regions.
    strengths_cps = [np.minimum(coverage.weakest_strength_cps, 1e30) for coverage in maps]
    image = axes.imshow(
        build_raster(bounds, layouts, maps, strengths_cps),
        extent=(left, right, bottom, top),
        origin="lower",
        interpolation="nearest",
        interpolation_stage="data",
        cmap=ListedColormap(COLORS),
        norm=BoundaryNorm(levels_cps, len(COLORS), extend="both"),
    )
    figure.colorbar(
        image, format="%.3g", shrink=0.7, fraction=0.1, pad=0.02, label="Strength (cps)"
    )
    borders = [
        [(x0, y0), (x1, y0), (x1, y1), (x0, y1), (x0, y0)]
        for x0, y0, x1, y1 in (layout.bounds_m for layout in layouts)
    ]
    axes.add_collection(LineCollection(borders, colors="white", linewidths=0.9))
    axes.add_collection(LineCollection(outlines, colors="#333333", linewidths=0.7))
    marker_size = float(np.clip(60 / np.sqrt(len(site.ids)), 0.3, 5))
    axes.plot(site.x_m, site.y_m, "ko", markersize=marker_size, markeredgewidth=0, rasterized=True)
    positions = [(suggestion.x_m, suggestion.y_m) for suggestion in suggestions]
    axes.plot(*np.reshape(positions, (-1, 2)).T, "w*", markersize=13, markeredgecolor="black")
    for number, position in enumerate(positions[:MAX_LABEL_COUNT], 1):
        label_box = {"facecolor": "white", "linewidth": 0, "pad": 0.8}
        axes.annotate(str(number), position, (7, 5), textcoords="offset points", bbox=label_box)
    axes.set(xlim=(left, right), ylim=(bottom, top))
    axes.ticklabel_format(style="plain", useOffset=False)
    axes.set_title(
        f"Weakest source found in 90 s (target: {target_strength_cps:g} cps). Dots are detectors"
        + ("; stars are suggested additions." if suggestions else ".")
    )
    try:
        figure.savefig(path)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None


def build_raster(
    bounds: Bounds,
    layouts: Sequence[RegionLayout],
    maps: Sequence[Coverage],
    values: Sequence[NDArray[Any]],
) -> NDArray[np.float32]:
    """Return each pixel's nearest cell of its region's `values`. Pixels in no region are NaN."""
    fractions = (np.arange(RASTER_SIZE) + 0.5) / RASTER_SIZE
    pixels_m = [bounds[axis] + fractions * (bounds[axis + 2] - bounds[axis]) for axis in (0, 1)]
    raster = np.full((RASTER_SIZE, RASTER_SIZE), np.nan, np.float32)
    for layout, coverage, cell_values in zip(layouts, maps, values, strict=True):
        spans, cells = [], []
        for axis, centers_m in enumerate((coverage.x_m, coverage.y_m)):
            spans.append(slice(*np.searchsorted(pixels_m[axis], layout.bounds_m[axis::2])))
            edges_m = (centers_m[1:] + centers_m[:-1]) / 2
            cells.append(np.searchsorted(edges_m, pixels_m[axis][spans[axis]]))
        raster[spans[1], spans[0]] = cell_values[np.ix_(cells[1], cells[0])]
    return raster
