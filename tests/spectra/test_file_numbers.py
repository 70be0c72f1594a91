"""Files that start after channel 0, or whose numbers have commas, are read right or refused."""

import json
import struct

import numpy as np
import pytest

from gammamesh.model.errors import InputError
from gammamesh.spectra.files import read_spectra
from tests.spectra.test_files import COUNTS, EDGES_KEV, NPES_RESULT, SPE, format_n42, format_table

CALIBRATION = (2.5, 11.5)
N42 = format_n42("Foreground")


def format_rows(first_channel, row="{},{}"):
    return "\n".join(row.format(*item) for item in list(enumerate(COUNTS))[first_channel:])


def build_chn(first_channel):
    counts = COUNTS[first_channel:]
    header = struct.pack(
        "<hHH2sII12sHH",
        -1,
        1,
        1,
        b"00",
        15_000,
        15_000,
        b"01JAN2611200",
        first_channel,
        len(counts),
    )
    trailer = struct.pack("<hhfff", -102, 0, *CALIBRATION, 0).ljust(512, b"\0")
    return header + struct.pack(f"<{len(counts)}I", *counts) + trailer


CROPPED_FILES = {
    "named.csv": ("channel,counts\n" + format_rows(128), CALIBRATION),
    "headerless.csv": (format_rows(128), CALIBRATION),
    "foreign.csv": ("Kanal;Impulse\n" + format_rows(128, "{};{}"), CALIBRATION),
    "spaces.txt": ("Channel Counts\n" + format_rows(128, "{} {}"), CALIBRATION),
    "titled.csv": ("CalibCoeff : a=0 b=0 c=11.5 d=2.5\nChannel,Counts\n" + format_rows(128), None),
    "plain.spe": (SPE.replace("\r\n".join(["0 255", *map(str, COUNTS[:128])]), "128 255"), None),
    "plain.chn": (build_chn(128), None),
}


@pytest.mark.parametrize("name", CROPPED_FILES)
def test_energies_follow_the_number_of_the_first_channel(name):
    content, calibration = CROPPED_FILES[name]
    data = content.encode() if isinstance(content, str) else content
    (spectrum,) = read_spectra(data, name, calibration)
    assert spectrum.edges_kev == pytest.approx(EDGES_KEV[128:])
    assert spectrum.counts[2:-2].tolist() == COUNTS[130:-2]  # The library clears a CHN's ends.


def test_whole_spectrum_may_be_numbered_from_one():
    text = "\n".join(f"{index},{count}" for index, count in enumerate(COUNTS, 1))
    assert read_spectra(text.encode(), "a.csv", CALIBRATION)[0].edges_kev == pytest.approx(
        EDGES_KEV
    )


READABLE_FILES = {
    "grouped.csv": format_table(title="Live time (ms): 300 000\n"),
    "minutes.csv": format_table(title="Live time: 5 min\n"),
    "proven.csv": format_table("energy;counts", "{comma};{count}", "Live time: 300,000 s\n"),
    "machine.csv": format_table(title="Live time: 300.000\n"),
    "comma.spe": SPE.replace("2.5 11.5", "2,5 11,5").replace("300 301", "300,000 301,000"),
    "remark.spe": SPE.replace("test", "1,000 counts"),
    "comma.n42": N42.replace("2.5 11.5", "2,5 11,5").replace("PT300S", "PT300,0S"),
    "list.n42": N42.replace(" ".join(map(str, COUNTS)), ",".join(map(str, COUNTS))),
    "comma.txt": format_table("Live Time: 300", "{comma} {count}"),
}


@pytest.mark.parametrize("name", READABLE_FILES)
def test_unambiguous_numbers_give_the_same_spectrum(name):
    (spectrum,) = read_spectra(READABLE_FILES[name].encode(), name)
    assert (spectrum.counts.tolist(), spectrum.live_time_s) == (COUNTS, 300)
    assert spectrum.edges_kev == pytest.approx(EDGES_KEV)


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        (format_table(title="Live time: 3,600 s\n"), "is ambiguous"),
        (format_table(title="Live time: 300 305\n"), "without the real time"),
        ("Live time: 3,600 s\nchannel;counts\n" + format_rows(0, "{};{}"), "'3,600' is ambiguous"),
        ("Live time: 3.600 s\nchannel,counts\n" + format_rows(0), "'3.600' is ambiguous"),
        (format_table().replace("14.0,37", "14.0,1.037"), "count 1.037 is ambiguous"),
        (SPE.replace("300 301", "3,600 3,601"), "line 4: '3,600' is ambiguous"),
        (SPE.replace("\n37\r", "\n1,037\r", 1), "line 8: '1,037' is ambiguous"),
        (SPE.replace("\n37\r", "\n1.037\r", 1), "count 1.037 is ambiguous"),
        (SPE.replace("\n37\r", "\n1'037\r", 1), "is ambiguous"),
        (SPE.replace("\n37\r", "\n1 037\r", 1), "257 numbers for the channels 0 to 255"),
        (N42.replace("PT300S", "PT3,600S"), "'3,600' is ambiguous"),
        (N42.replace(" 37 ", " 1,037 ", 1), "'1,037' is ambiguous"),
        (N42.replace("<ChannelData>", '<ChannelData Start="50">'), "starts at channel 50"),
        ("energy,counts\n" + format_rows(128), "not at channel 0"),
        (json.dumps(NPES_RESULT).replace("300", "1e300"), "live time is 1e.300 s; expected"),
    ],
    ids=range(15),
)
def test_doubtful_number_is_refused_with_its_cause(text, expected_message):
    with pytest.raises(InputError, match=expected_message):
        read_spectra(text.encode(), "upload.dat", CALIBRATION)


def test_channels_are_not_taken_for_energies():
    with pytest.raises(InputError, match="has no energy calibration"):
        read_spectra(format_rows(50).encode(), "headerless.csv")


def test_each_detector_has_its_own_scale_of_the_background():
    """The second detector counts twice as fast, and has a tenth of the background's time."""
    head, separator, rest = format_n42("Background", "Foreground").partition("<RadMeasurement ")
    background, foreground = (separator + item for item in rest.split(separator))
    foreground, _, _ = foreground.partition("</RadInstrumentData>")
    counts, doubled = (" ".join(str(factor * count) for count in COUNTS) for factor in (1, 2))
    tenfold = " ".join(str(10 * count) for count in COUNTS)
    first = background.replace(counts, tenfold).replace("PT30", "PT300") + foreground
    second = (background + foreground).replace(counts, doubled).replace('"d"', '"e"')
    second = second.replace('id="', 'id="e')
    detector = head[head.index("<RadDetectorInformation") : head.index("<EnergyCalibration")]
    head = head.replace(detector, detector + detector.replace('"d"', '"e"'))
    text = f"{head}{first}{second}</RadInstrumentData>"
    spectrum, reference = read_spectra(text.encode(), "two.n42")
    assert spectrum.counts == pytest.approx(3 * np.array(COUNTS))
    scale = spectrum.live_time_s / reference.live_time_s
    assert scale * reference.counts == pytest.approx(spectrum.counts, abs=1e-3)
