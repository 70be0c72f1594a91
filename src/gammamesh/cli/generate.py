"""`gammamesh generate`."""

import filecmp
import os
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Annotated

import msgspec
import numpy as np
import typer
from rich.console import Console
from rich.progress import track

from gammamesh.cli.outputs import ForceOption
from gammamesh.importers.site_file import write_site
from gammamesh.model.errors import InputError
from gammamesh.simulator.ground_truth.layouts import Layout, generate_layout
from gammamesh.simulator.ground_truth.presets import PRESETS, apply_preset
from gammamesh.simulator.ground_truth.scenario import Scenario
from gammamesh.simulator.ground_truth.world import World

_FILE_NAMES = "site.csv", "site.prj", "counts.npy", "truth.json", "outlines.geojson"
"""All that `_write_files` replaces or deletes."""
_BLOCK_READING_COUNT = 4_000_000
_MAX_READING_COUNT = 2**33


def run_command(
    scenario_name: Annotated[
        str,
        typer.Argument(metavar="SCENARIO", help=f"{', '.join(PRESETS)}, or a JSON or TOML file."),
    ],
    directory: Annotated[Path, typer.Argument(metavar="DIR")],
    layout: Annotated[str | None, typer.Option(help="grid (default) or harbor.")] = None,
    detectors: Annotated[int | None, typer.Option(help="Default: 400.")] = None,
    seed: Annotated[int | None, typer.Option(help="Default: 0.")] = None,
    calibration_s: Annotated[
        int | None, typer.Option(help="Seconds before a named scenario's events. Default: 1800.")
    ] = None,
    duration_s: Annotated[
        int | None, typer.Option(help="Seconds in all. Default: 600 after calibration.")
    ] = None,
    force: ForceOption = False,
) -> None:
    """Write site.csv, counts.npy, truth.json and outlines.geojson of a simulated scenario."""
    if not force and (path := _find_foreign_file(directory)):
        raise InputError(f"{path}: exists; name another directory, or give --force")
    is_preset = scenario_name in PRESETS
    if is_preset and duration_s is None and calibration_s is not None:
        duration_s = calibration_s + 600
    scenario = _apply_options(
        Scenario() if is_preset else read_scenario(Path(scenario_name)),
        layout=layout,
        detector_count=detectors,
        seed=seed,
        calibration_s=calibration_s,
        duration_s=duration_s,
    )
    site_layout = generate_layout(scenario.layout, scenario.detector_count, scenario.seed)
    if is_preset:
        scenario = apply_preset(scenario_name, scenario, site_layout)
    try:
        _write_files(directory, site_layout, scenario)
    except OSError as error:
        raise InputError(f"{error.filename or directory}: {error.strerror}") from error
    typer.echo(
        f"Wrote {scenario.duration_s} s of {scenario.detector_count} detectors. Next: "
        f"gammamesh replay {directory / 'site.csv'} {directory / 'counts.npy'} "
        f"--calibration-s {scenario.calibration_s}",
        err=True,
    )


def read_scenario(path: Path) -> Scenario:
    decode = msgspec.toml.decode if path.suffix == ".toml" else msgspec.json.decode
    try:
        return decode(path.read_bytes(), type=Scenario)
    except OSError as error:
        raise InputError(
            f"{path}: {error.strerror}; the named scenarios are {', '.join(PRESETS)}"
        ) from error
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"{path}: {error}") from error


def _apply_options(scenario: Scenario, **options: int | str | None) -> Scenario:
    overrides = {name: value for name, value in options.items() if value is not None}
    try:
        scenario = msgspec.convert(msgspec.to_builtins(scenario) | overrides, Scenario)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid option: {error}") from error
    if scenario.duration_s * scenario.detector_count > _MAX_READING_COUNT:
        raise InputError(
            f"duration_s {scenario.duration_s} x detector_count {scenario.detector_count} "
            f"exceeds {_MAX_READING_COUNT} readings"
        )
    if scenario.calibration_s > scenario.duration_s:
        raise InputError(
            f"calibration_s {scenario.calibration_s} exceeds duration_s {scenario.duration_s}"
        )
    for fault in scenario.faults:
        if fault.detector >= scenario.detector_count:
            raise InputError(
                f"a fault names detector {fault.detector}, "
                f"but detector_count is {scenario.detector_count}"
            )
    return scenario


def _find_foreign_file(directory: Path) -> Path | None:
    """Return a file that would be replaced, unless all are the unedited output of `truth.json`."""
    paths = [path for name in _FILE_NAMES if os.path.lexists(path := directory / name)]
    with suppress(InputError, OSError, ValueError, EOFError), TemporaryDirectory() as temporary:
        scenario = read_scenario(directory / "truth.json")
        layout = generate_layout(scenario.layout, scenario.detector_count, scenario.seed)
        _write_descriptions(Path(temporary), layout, scenario)
        names = filecmp.cmpfiles(temporary, directory, _FILE_NAMES, shallow=False)[0]
        first_counts = np.load(directory / "counts.npy", mmap_mode="r")[:1]
        if np.array_equal(first_counts, World(layout.site, scenario).draw_counts(0, 1)):
            names.append("counts.npy")
        # Any valid truth.json yields itself, but an edit of it follows the counts, which come last.
        names = [name for name in names if name != "truth.json"]
        if (directory / "truth.json").stat().st_mtime <= (directory / "counts.npy").stat().st_mtime:
            names.append("truth.json")
        paths = [path for path in paths if path.name not in names]
    return next(iter(paths), None)


def _write_descriptions(directory: Path, layout: Layout, scenario: Scenario) -> None:
    write_site(directory / "site.csv", layout.site)
    (directory / "outlines.geojson").write_bytes(msgspec.json.encode(layout.build_outlines()))
    (directory / "truth.json").write_bytes(msgspec.json.format(msgspec.json.encode(scenario)))


def _write_files(directory: Path, layout: Layout, scenario: Scenario) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    _write_descriptions(directory, layout, scenario)
    world = World(layout.site, scenario)
    shape = (scenario.duration_s, scenario.detector_count)
    block_s = _BLOCK_READING_COUNT // scenario.detector_count
    console = Console(stderr=True)
    with (directory / "counts.npy").open("wb") as file:
        header = {"descr": "<i4", "fortran_order": False, "shape": shape}
        np.lib.format.write_array_header_1_0(file, header)
        for first_s in track(
            range(0, scenario.duration_s, block_s),
            "Drawing counts",
            console=console,
            disable=not console.is_terminal,
        ):
            counts = world.draw_counts(first_s, min(block_s, scenario.duration_s - first_s))
            file.write(counts.astype("<i4", copy=False).data)
