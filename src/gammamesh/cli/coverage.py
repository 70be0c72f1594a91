"""`gammamesh coverage`."""

import json
import math
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Any

import numpy as np
import shapely
import typer
from numpy.typing import NDArray

from gammamesh.cli import inputs
from gammamesh.desk.geography import Geography
from gammamesh.desk.site_map import Outline, read_outlines
from gammamesh.engine import CalibrationPeak, Geometry, clean_calibration, merge_peaks
from gammamesh.importers.config_file import read_config
from gammamesh.importers.counts.count_log import CountLog
from gammamesh.importers.counts.head import MAX_HEAD_S, MIN_READING_COUNT
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.errors import InputError
from gammamesh.model.site import RegionLayout
from gammamesh.planning.deployment.summary import describe_calibration_peaks
from gammamesh.planning.topology.coverage_picture import draw_coverage
from gammamesh.planning.topology.coverage_survey import CoverageSurvey
from gammamesh.planning.topology.geometry import get_points
from gammamesh.planning.topology.land import Area, LandMask
from gammamesh.planning.topology.network import list_active_specs
from gammamesh.planning.topology.regions import list_unreachable_ids, plan_regions
from gammamesh.spectra.dose import compute_cesium_activity_bq

PICTURE_SUFFIXES = (".png", ".svg", ".pdf")
MAX_BACKGROUND_S = 600
FRACTION_DIGITS = 5


def run_command(
    site_path: Annotated[Path, typer.Argument(metavar="SITE")],
    output_path: Annotated[
        Path, typer.Option("--output", help="The picture: .png, .svg or .pdf.")
    ] = Path("coverage.png"),
    added_count: Annotated[
        int, typer.Option("--add", min=0, max=10_000, help="Suggest this many more detectors.")
    ] = 0,
    config_path: Annotated[Path | None, typer.Option("--config", help="TOML settings.")] = None,
    background_cps: Annotated[
        float, typer.Option(min=0.01, max=1e6, help="Every detector's background.")
    ] = 30.0,
    counts_paths: Annotated[
        list[Path] | None,
        typer.Option("--counts", help="Measure backgrounds on these files' first 10 minutes."),
    ] = None,
    rain_fraction: Annotated[
        float, typer.Option(min=0, max=10, help="The background's rise in rain, such as 0.3.")
    ] = 0.0,
    outlines_path: Annotated[
        Path | None,
        typer.Option("--outlines", help="GeoJSON to draw. Its water is not counted."),
    ] = None,
    cps_per_usv_h: Annotated[
        float | None,
        typer.Option(
            min=0.01,
            max=1e6,
            help="A nominal counter's sensitivity to Cs-137. States the target in µSv/h and Bq.",
        ),
    ] = None,
    crs: inputs.CrsOption = None,
    columns: inputs.ColumnsOption = None,
    interval_s: inputs.IntervalOption = None,
    count_unit: inputs.UnitOption = None,
    time_zone: inputs.TimeZoneOption = None,
    date_order: inputs.DateOrderOption = None,
    is_json: Annotated[bool, typer.Option("--json", help="Print JSON.")] = False,
) -> None:
    """Draw the weakest source found in 90 s at each position, and suggest more detectors."""
    if output_path.suffix.lower() not in PICTURE_SUFFIXES:
        raise InputError(f"--output {output_path}: expected {', '.join(PICTURE_SUFFIXES)}")
    if math.isnan(background_cps + rain_fraction + (cps_per_usv_h or 0)):
        raise InputError("--background-cps, --rain-fraction and --cps-per-usv-h must be numbers")
    site, config = inputs.load_site(site_path, crs, columns), read_config(config_path)
    layouts = plan_regions(site, config.planner)
    backgrounds_cps = means_cps = np.full(len(site.ids), background_cps)
    if counts_paths:
        log = inputs.load_counts(
            counts_paths,
            site,
            columns,
            interval_s,
            count_unit,
            time_zone,
            date_order,
            MAX_BACKGROUND_S,
        )
        backgrounds_cps, means_cps = _measure_backgrounds(log, layouts, config.detection)
    geography = Geography(layouts, site.crs)
    outlines = read_outlines(outlines_path, geography) if outlines_path else []
    detectors = get_points([spec for layout in layouts for spec in list_active_specs(layout)])
    land = LandMask(detectors, config.planner.radio_range_m, _list_areas(outlines))
    survey = CoverageSurvey(layouts, config, backgrounds_cps, rain_fraction, land)
    if not (land_m2 := sum(survey.measure_areas().values())):
        raise InputError(f"{outlines_path}: its water covers the whole site; cut out the land")
    maps = [
        coverage._replace(
            weakest_strength_cps=np.where(is_land, coverage.weakest_strength_cps, np.nan)
        )
        for coverage, is_land in zip(survey.maps, survey.is_land, strict=True)
    ]
    fractions = _format_fractions(survey)
    open_m2, yard_m2 = survey.measure_yard_cost()
    peaks = survey.list_calibration_peaks() if counts_paths else []
    # A calibration also masks a source that arrives during the counts.
    if not np.array_equal(means_cps, backgrounds_cps, equal_nan=True):
        raw_survey = CoverageSurvey(layouts, config, means_cps, rain_fraction, land)
        peaks = merge_peaks(peaks + raw_survey.list_calibration_peaks())
    suggestions = survey.add_detectors(added_count)
    lines = [points for outline in outlines for points in outline.paths]
    target_strength_cps = config.detection.target_strength_cps
    draw_coverage(output_path, site, layouts, maps, suggestions, lines, target_strength_cps)
    records = [
        _format_position(geography, site.crs, suggestion.x_m, suggestion.y_m)
        | {"region": suggestion.region, "gain_m2": round(suggestion.gain_m2)}
        for suggestion in suggestions
    ]
    report = {
        "fractions": fractions,
        "target": _describe_target(config.detection, cps_per_usv_h),
        "covered_without_yard_margin": round(open_m2 / land_m2, FRACTION_DIGITS),
        "covered_with_yard_margin": round(yard_m2 / land_m2, FRACTION_DIGITS),
        "possible_sources": [
            _format_position(geography, site.crs, *peak.point)
            | {"radius_m": round(peak.radius_m, 1), "strength_cps": round(peak.strength_cps, 2)}
            for peak in peaks
        ],
        "land_m2": round(land_m2),
        "unwatched_m2": round(survey.unwatched_m2),
        "excluded_m2": round(survey.measure_excluded_area()),
        "unreachable_ids": list_unreachable_ids(site, layouts),
        "suggestions": records,
        "fractions_with_suggestions": _format_fractions(survey),
    }
    typer.echo(json.dumps(report) if is_json else _format_report(report, peaks))
    typer.echo(f"Wrote {output_path}", err=True)


def _describe_target(config: DetectionConfig, cps_per_usv_h: float | None) -> dict[str, Any]:
    """The activity is of bare Cs-137, with the attenuation that the engine assumes."""
    dose_rate_usv_h = activity_bq = None
    if cps_per_usv_h is not None:
        dose_rate_usv_h = config.target_strength_cps / cps_per_usv_h
        activity_bq = compute_cesium_activity_bq(dose_rate_usv_h, config.reference_distance_m)
        activity_bq *= math.exp(config.reference_distance_m / config.attenuation_length_m)
    return {
        "strength_cps": config.target_strength_cps,
        "distance_m": config.reference_distance_m,
        "dose_rate_usv_h": dose_rate_usv_h,
        "cs137_activity_bq": activity_bq,
    }


def _measure_backgrounds(
    log: CountLog, layouts: Sequence[RegionLayout], config: DetectionConfig
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return each detector's mean of the counts that a calibration keeps, and of all; NaN for 0.

    A detector whose readings start later than the log's is measured in the periods that follow.
    """
    totals, raw_totals, reading_counts, kept_counts = np.zeros((4, log.detector_count))
    end_s = min(log.end_s, log.first_s + MAX_HEAD_S)
    for layout in layouts:
        geometry = Geometry(layout, config)
        indexes = np.array([spec.index for spec in layout.detectors])
        slots = np.array(layout.list_owned_slots(layout.region))
        for first_s in range(log.first_s, end_s, MAX_BACKGROUND_S):
            slots = slots[reading_counts[indexes[slots]] < MIN_READING_COUNT]
            if not len(slots):
                break
            columns = indexes[slots]
            counts = log.read_seconds(first_s, first_s + MAX_BACKGROUND_S, indexes)
            if (has_reading := counts[:, slots] >= 0).any():
                kept = clean_calibration(geometry, counts).counts[:, slots]
                totals[columns] += kept.sum(axis=0, where=kept >= 0, dtype=np.float64)
                raw_totals[columns] += counts[:, slots].sum(0, np.float64, where=has_reading)
                reading_counts[columns] += has_reading.sum(axis=0)
                kept_counts[columns] += (kept >= 0).sum(axis=0)
    return (
        np.where(totals > 0, totals / np.maximum(kept_counts, 1), np.nan),
        np.where(raw_totals > 0, raw_totals / np.maximum(reading_counts, 1), np.nan),
    )


def _list_areas(outlines: Sequence[Outline]) -> list[Area]:
    """A polygon's holes are the rings after its first. One without a kind may hold water."""
    areas = []
    for outline in outlines:
        rings = [ring for ring in outline.paths if len(ring) > 3]
        if outline.is_polygon and rings:
            is_land = {"water": False, "other": None}.get(outline.kind.lower(), True)
            areas.append(Area(shapely.Polygon(rings[0], rings[1:]), is_land))
    return areas


def _format_position(
    geography: Geography, crs: str | None, x_m: float, y_m: float
) -> dict[str, Any]:
    x_m, y_m = round(x_m, 1), round(y_m, 1)
    latitude, longitude = geography.convert_to_degrees(x_m, y_m)
    return {"x_m": x_m, "y_m": y_m} | (
        {"latitude": latitude, "longitude": longitude} if crs else {}
    )


def _format_fractions(survey: CoverageSurvey) -> dict[str, float]:
    areas_m2 = survey.measure_areas()
    return {
        key.name.lower(): round(areas_m2[key] / sum(areas_m2.values()), FRACTION_DIGITS)
        for key in sorted(areas_m2, reverse=True)
    }


def _format_report(report: dict[str, Any], peaks: Sequence[CalibrationPeak]) -> str:
    def format_shares(key: str) -> str:
        return ", ".join(f"{name} {fraction:.2%}" for name, fraction in report[key].items())

    lines = [f"Area: {format_shares('fractions')} of {report['land_m2'] / 1e6:.3g} km2"]
    lines.append(
        f"Covered with the yard margin nowhere: {report['covered_without_yard_margin']:.2%}; "
        f"everywhere: {report['covered_with_yard_margin']:.2%}"
    )
    if (target := report["target"])["dose_rate_usv_h"]:
        lines.append(
            f"Target: {target['strength_cps']:g} cps at {target['distance_m']:g} m is "
            f"{target['dose_rate_usv_h']:.3g} µSv/h there, from "
            f"{target['cs137_activity_bq'] / 1e6:.3g} MBq of bare Cs-137"
        )
    lines += describe_calibration_peaks(peaks)
    if report["unwatched_m2"]:
        lines.append(f"Land outside every region, so blind: {report['unwatched_m2'] / 1e6:.3g} km2")
    if report["excluded_m2"]:
        lines.append(
            f"Water or beyond the detectors, so not counted: {report['excluded_m2'] / 1e6:.3g} km2"
        )
    if report["unreachable_ids"]:
        lines.append(f"Out of radio range, so not counted: {' '.join(report['unreachable_ids'])}")
    if suggestions := report["suggestions"]:
        lines.append(f"With {len(suggestions)} more: {format_shares('fractions_with_suggestions')}")
        rows = [("number", *suggestions[0])]
        rows += [(number, *record.values()) for number, record in enumerate(suggestions, 1)]
        lines += ["".join(f"{cell:>13}" for cell in row) for row in rows]
    return "\n".join(lines)
