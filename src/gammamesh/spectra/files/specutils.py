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

from gammamesh.model.errors import InputError, UnavailableError
from gammamesh.spectra.files.record import RawSpectrum
from gammamesh.spectra.spectrum import Role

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
    for role in dict.fromkeys(roles.values()):
        selected = [item for item in measurements if roles[item.sourceType()] == role]
        if not (gamma := [item for item in selected if item.numGammaChannels()]):
            continue
        total = gamma[0]
        if len(gamma) > 1:
            samples = sorted({item.sampleNumber() for item in gamma})
            total = file.sumMeasurements(samples, sorted({item.detectorName() for item in gamma}))
        edges_kev = list(total.channelEnergies())
        # The library takes a column of channel numbers for energies.
        is_calibrated = edges_kev[:3] not in ([0, 1, 2], [1, 2, 3]) or (
            total.energyCalibrationModel() != SpecUtils.EnergyCalType.LowerChannelEdge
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
                neutron_count=sum(neutron_counts) if neutron_counts else None,
            )
        )
    return spectra


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_DATA, (MAX_MEMORY_BYTES, MAX_MEMORY_BYTES))
    Path(sys.argv[2]).write_bytes(msgspec.msgpack.encode(_parse_file(sys.argv[1])))
