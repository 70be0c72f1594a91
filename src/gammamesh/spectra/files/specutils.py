"""N42, SPE, RadiaCode XML and other instruments' formats, through SandiaSpecUtils.

The library is C++ and prints to the terminal. It runs in a child process, so that no file can
crash or stall a desk.
"""

import importlib.util
import resource
import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import msgspec
import numpy as np

from gammamesh.model.errors import InputError, UnavailableError
from gammamesh.spectra.files.record import RawSpectrum
from gammamesh.spectra.spectrum import Role, Spectrum, combine_backgrounds

PARSE_TIMEOUT_S = 30
MAX_MEMORY_BYTES = 2 << 30


def read_instrument_file(path: Path) -> list[RawSpectrum]:
    """Return no spectrum if the library knows no format that fits."""
    if importlib.util.find_spec("SpecUtils") is None:
        raise UnavailableError(f"{path}: this format needs `pip install SandiaSpecUtils`")
    with TemporaryDirectory() as directory:
        output_path = Path(directory) / "spectra.msgpack"
        command = [sys.executable, "-P", "-m", __name__, str(path), str(output_path)]
        try:
            subprocess.run(command, capture_output=True, timeout=PARSE_TIMEOUT_S, check=True)
        except subprocess.TimeoutExpired:
            raise InputError(f"{path}: not parsed within {PARSE_TIMEOUT_S} s") from None
        except subprocess.CalledProcessError:
            return []
        return msgspec.msgpack.decode(output_path.read_bytes(), type=list[RawSpectrum])


def _parse_file(path: str) -> list[RawSpectrum]:
    """Sum the measurements of each role. Calibration runs and derived spectra are left out."""
    import SpecUtils

    file = SpecUtils.SpecFile()
    file.loadFile(path, SpecUtils.ParserType.Auto, path)
    types = SpecUtils.SourceType
    roles: dict[Any, Role] = {
        types.Foreground: "foreground",
        types.UnknownSourceType: "foreground",
        types.Background: "background",
    }
    measurements = [item for item in file.measurements() if item.sourceType() in roles]
    measurements = [item for item in measurements if not item.derivedDataProperties()] or (
        measurements
    )
    spectra = []
    by_role: dict[Role, list[Any]] = {}
    for role in dict.fromkeys(roles.values()):
        selected = [item for item in measurements if roles[item.sourceType()] == role]
        if not (gamma := [item for item in selected if item.numGammaChannels()]):
            continue
        by_role[role], total = gamma, _sum_measurements(file, gamma)
        edges_kev, model = list(total.channelEnergies()), total.energyCalibrationModel()
        is_polynomial = model == SpecUtils.EnergyCalType.Polynomial
        # The library takes a column of channel numbers for energies.
        is_calibrated = model != SpecUtils.EnergyCalType.LowerChannelEdge or not (
            edges_kev[0] % 1 == 0 and np.all(np.diff(edges_kev[:-1]) == 1)
        )
        is_calibrated &= gamma[0].energyCalibrationModel() not in (
            SpecUtils.EnergyCalType.InvalidEquationType,
            SpecUtils.EnergyCalType.UnspecifiedUsingDefaultPolynomial,
        )
        neutron_counts = [item.neutronCountsSum() for item in selected if item.containedNeutron()]
        spectra.append(
            RawSpectrum(
                list(total.gammaCounts()),
                role,
                total.liveTime() or total.realTime() or None,
                edges_kev if is_calibrated else None,
                tuple(total.calibrationCoeffs()) if is_calibrated and is_polynomial else None,
                neutron_count=sum(neutron_counts) if neutron_counts else None,
            )
        )
    if len(spectra) == 2:
        _weight_background(file, by_role, spectra[1])
    return spectra


def _sum_measurements(file: Any, measurements: list[Any]) -> Any:
    if len(measurements) == 1:
        return measurements[0]
    samples = sorted({item.sampleNumber() for item in measurements})
    return file.sumMeasurements(samples, sorted({item.detectorName() for item in measurements}))


def _weight_background(file: Any, by_role: dict[Role, list[Any]], background: RawSpectrum) -> None:
    """Replace the plain sum, which is wrong if detectors differ in their rates and their times."""
    names = [{item.detectorName() for item in items} for items in by_role.values()]
    if len(names[1]) < 2 or not (common_names := sorted(names[0] & names[1])):
        return
    edges_kev = np.array(_sum_measurements(file, by_role["background"]).channelEnergies())
    rows, times_s = [], []
    for name in common_names:
        totals = [
            _sum_measurements(file, [item for item in items if item.detectorName() == name])
            for items in by_role.values()
        ]
        own = Spectrum(
            np.array(totals[1].gammaCounts()), np.array(totals[1].channelEnergies()), None
        )
        rows.append(own.rebin_counts(edges_kev))
        times_s.append([item.liveTime() or item.realTime() for item in totals])
    if np.min(times_s) > 0:
        foreground_s, background_s = np.transpose(times_s)
        counts, scale = combine_backgrounds(np.array(rows), foreground_s / background_s)
        live_time_s = float(foreground_s.sum() / scale)
        if background.neutron_count and background.live_time_s:
            background.neutron_count *= live_time_s / background.live_time_s
        background.counts, background.live_time_s = counts.tolist(), live_time_s


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_DATA, (MAX_MEMORY_BYTES, MAX_MEMORY_BYTES))
    Path(sys.argv[2]).write_bytes(msgspec.msgpack.encode(_parse_file(sys.argv[1])))
