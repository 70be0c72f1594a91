import contextlib
import json

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gammamesh.model.errors import InputError
from gammamesh.spectra.files import MAX_FILE_BYTES, read_spectra, read_spectrum_file

COUNTS = [(index * 37) % 101 for index in range(256)]
EDGES_KEV = 2.5 + 11.5 * np.arange(257)


def format_table(header="energy_kev,counts", row="{energy},{count}", title=""):
    rows = [
        row.format(
            channel=index,
            energy=energy,
            comma=str(energy).replace(".", ","),
            mev=energy / 1000,
            center=energy + 5.75,
            high=energy + 11.5,
            count=count,
            rate=count / 300,
        )
        for index, (energy, count) in enumerate(zip(EDGES_KEV, COUNTS, strict=False))
    ]
    return title + "\n".join([header, *rows] if header else rows) + "\n"


def format_n42(*classes):
    measurements = "".join(
        f"""<RadMeasurement id="m{index}"><MeasurementClassCode>{name}</MeasurementClassCode>
        <StartDateTime>2026-01-01T00:0{index}:00Z</StartDateTime>
        <RealTimeDuration>PT301S</RealTimeDuration>
        <Spectrum id="s{index}" radDetectorInformationReference="d" energyCalibrationReference="c">
        <LiveTimeDuration>PT300S</LiveTimeDuration>
        <ChannelData>{" ".join(map(str, COUNTS))}</ChannelData></Spectrum></RadMeasurement>"""
        for index, name in enumerate(classes)
    )
    return f"""<?xml version="1.0"?>
    <RadInstrumentData xmlns="http://physics.nist.gov/N42/2011/N42">
    <RadInstrumentDataCreatorName>A handheld</RadInstrumentDataCreatorName>
    <RadDetectorInformation id="d"><RadDetectorCategoryCode>Gamma</RadDetectorCategoryCode>
    </RadDetectorInformation>
    <EnergyCalibration id="c"><CoefficientValues>2.5 11.5 0</CoefficientValues></EnergyCalibration>
    {measurements}</RadInstrumentData>"""


SPE = "\r\n".join(
    [
        *("$SPEC_ID:", "test", "$MEAS_TIM:", "300 301", "$DATA:", "0 255"),
        *map(str, COUNTS),
        *("$ENER_FIT:", "2.5 11.5", ""),
    ]
)
NPES_RESULT = {
    "resultData": {
        "energySpectrum": {
            "spectrum": COUNTS,
            "measurementTime": 300,
            "energyCalibration": {"polynomialOrder": 1, "coefficients": [2.5, 11.5]},
        }
    }
}
FILES = {
    "plain.n42": (format_n42("Foreground"), 300),
    "plain.spe": (SPE, 300),
    "one.json": (json.dumps({"schemaVersion": "NPESv1", **NPES_RESULT}), 300),
    "two.json": (json.dumps({"schemaVersion": "NPESv2", "data": [NPES_RESULT]}), 300),
    "plain.csv": (format_table(), None),
    "headerless.csv": (format_table(""), None),
    "title.csv": (format_table(title="\ufeffGate 4\nLive time (s),300\n\n"), 300),
    "german.csv": (format_table("Energy (keV);Counts", "{comma};{count}"), None),
    "mev.tsv": (format_table("Counts\tE [MeV]", "{count}\t{mev}"), None),
    "centers.csv": (format_table("channel,center_kev,counts", "{channel},{center},{count}"), None),
    "edges.csv": (format_table("high_kev,low_kev,count", "{high},{energy},{count}"), None),
    "units.csv": (format_table("energy,counts,live_time\nkeV,,s", "{energy},{count},300 s"), 300),
    "rates.csv": (format_table("energy,cps,live_time_s", "{energy},{rate},300"), 300),
}


@pytest.mark.parametrize("name", FILES)
def test_each_format_gives_the_same_spectrum(name):
    text, expected_live_time_s = FILES[name]
    (spectrum,) = read_spectra(text.encode(), name)
    assert spectrum.counts == pytest.approx(COUNTS)
    assert spectrum.edges_kev == pytest.approx(EDGES_KEV)
    assert (spectrum.live_time_s, spectrum.role) == (expected_live_time_s, "foreground")


def test_samples_are_summed_by_role_without_calibration_runs():
    text = format_n42("Background", "Foreground", "Calibration", "Foreground")
    foreground, background = read_spectra(text.encode(), "portal.n42")
    assert (foreground.counts.sum(), foreground.live_time_s) == (2 * sum(COUNTS), 600)
    assert (background.role, background.counts.sum()) == ("background", sum(COUNTS))


def test_channels_without_energies_need_a_calibration():
    data = format_table("", "{channel},{count}").encode()
    with pytest.raises(InputError, match=r"^export\.csv: has no energy calibration"):
        read_spectra(data, "export.csv")
    (spectrum,) = read_spectra(data, "export.csv", (2.5, 11.5))
    assert spectrum.edges_kev == pytest.approx(EDGES_KEV)
    assert spectrum.counts.tolist() == COUNTS


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("", "is empty"),
        ("Dear colleague", "found no spectrum"),
        (format_n42("Foreground")[:-300], "is incomplete: <RadInstrumentData>"),
        (SPE[:800], r"is incomplete: \$DATA has 1\d\d of the channels 0 to 255"),
        ("energy,counts\n" + "1,2\n" * 200_000, "has 200,001 lines"),
        ('{"data": 3}', "not a spectrum in NPES JSON"),
        (format_table().replace("14.0,37", "14.0,many"), "line 3: counts 'many'"),
        (format_table().replace("14.0,37", "14.0,-37"), "channel 1 of the foreground has -37"),
        (format_table().replace("14.0,37", "2.5,37"), "line 3: its channel does not follow"),
        (format_table(row="{mev},{count}"), "energies run from"),
        (format_table("energy,cps"), "rates need a column live_time_s"),
        ("energy,counts\n1,2\n3,4\n", "has 2 channels"),
        (" " * (MAX_FILE_BYTES + 1), "exceeds the limit"),
    ],
    ids=range(13),
)
def test_invalid_file_is_refused_with_its_name_and_cause(tmp_path, text, expected_message):
    (path := tmp_path / "upload.dat").write_text(text)
    with pytest.raises(InputError, match=expected_message) as error:
        read_spectrum_file(path)
    assert str(error.value).startswith(str(path))


@settings(max_examples=200, derandomize=True, deadline=None)
@given(st.sampled_from(["plain.csv", "two.json"]), st.integers(30, 900), st.text('019.,-e"\n{'))
def test_damaged_text_is_read_or_refused(name, index, insertion):
    text = FILES[name][0]
    with contextlib.suppress(InputError):
        for spectrum in read_spectra((text[:index] + insertion + text[index:]).encode(), name):
            assert np.all(np.diff(spectrum.edges_kev) > 0)
            assert np.all(np.isfinite(spectrum.counts) & (spectrum.counts >= 0))
