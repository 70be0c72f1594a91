"""Other people's spectra. benchmarks/isotope_class.py measures the rates on all of them."""

import pytest

from gammamesh.spectra.classifier import identify_spectrum
from gammamesh.spectra.files import read_spectrum_file
from tests.evaluation.detection.test_targets import DATA_DIRECTORY, needs_data


@needs_data
@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("measured/Ba133_a.xml", {"industrial"}),
        ("measured/data_am241.n42", {"industrial"}),
        ("simulated/I131_Phantom.txt", {"medical"}),
        ("simulated/K40_Shielded.txt", {"norm"}),
        ("simulated/Pu239_Shielded_100g.txt", {"special"}),
        # The screening ranks its source 34th, behind thorium.
        ("misclassified/U233_Shielded.txt", {"special"}),
        # Their model error was once taken for a second, threatening source.
        ("measured/data_th232_plus_background.xml", {"norm", "unknown"}),
        ("simulated/Th232_Unshielded.txt", {"norm", "unknown"}),
    ],
)
def test_long_measurement_gets_its_class(name, expected):
    path = DATA_DIRECTORY / "spectra" / name
    background_path = path.with_name("background.txt" if path.suffix == ".txt" else "bg.xml")
    spectrum, background = (read_spectrum_file(item)[0] for item in (path, background_path))
    assert identify_spectrum(spectrum, background).source_class in expected
