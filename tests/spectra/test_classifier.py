"""The spectra come from the ground truth's photon transport, which the templates do not use."""

import dataclasses
import json
import subprocess

import numpy as np
import pytest

from gammamesh.model.errors import InputError
from gammamesh.simulator.ground_truth.spectra import compute_shares
from gammamesh.simulator.processes import GAMMAMESH_COMMAND
from gammamesh.spectra.classifier import identify_spectrum
from gammamesh.spectra.dose import compute_cesium_activity_bq, compute_dose_rate
from gammamesh.spectra.nuclides import SOURCES
from gammamesh.spectra.spectrum import BIN_EDGES_KEV, Spectrum
from gammamesh.spectra.templates import build_templates

PATIENT, FERTILIZER = ("Tc-99m", "patient"), ("K-40", "cargo")
CHANNEL_EDGES_KEV = np.linspace(30, 3030, 1025)


def measure(rates_cps, time_s=30, seed=0, edges_kev=BIN_EDGES_KEV, gain=1.0):
    """Return (spectrum, background) of four detectors, for {(nuclide, shield): cps at each}."""
    generator = np.random.default_rng(seed)
    background = 4 * 30 * compute_shares("soil", "cargo", edges_kev, gain)
    excess = sum(4 * cps * compute_shares(*key, edges_kev, gain) for key, cps in rates_cps.items())
    return tuple(
        Spectrum(generator.poisson(rates * duration_s).astype(float), edges_kev, duration_s)
        for rates, duration_s in ((background + excess, time_s), (background, 3600))
    )


@pytest.mark.parametrize(
    ("nuclide", "shield", "expected"),
    [
        (*PATIENT, "medical"),
        ("F-18", "patient", "medical"),
        ("I-131", "patient", "medical"),
        (*FERTILIZER, "norm"),
        ("Th-232", "cargo", "norm"),
        ("Cs-137", "none", "industrial"),
        ("Cs-137", "steel", "industrial"),
        ("Co-60", "steel", "industrial"),
        ("Ir-192", "none", "industrial"),
        ("U-235", "none", "special"),
        ("Pu-239", "none", "special"),
    ],
)
def test_source_gets_its_class_and_a_gain_error_gives_no_other(nuclide, shield, expected):
    # In 32 bins, it takes long to exclude Co-60 beside K-40.
    time_s = 600 if nuclide == "K-40" else 120
    for gain in 1.0, 0.975, 1.02:
        result = identify_spectrum(*measure({(nuclide, shield): 20}, time_s, gain=gain))
        assert result.nuclides[0].name == nuclide
        assert result.source_class in ([expected] if gain == 1 else [expected, "unknown"])


@pytest.mark.parametrize("mask", [PATIENT, FERTILIZER, ("rain", "none")], ids=lambda key: key[0])
@pytest.mark.parametrize(
    "threat", [("Cs-137", "steel"), ("Pu-239", "steel"), ("U-235", "none"), ("Am-241", "none")]
)
def test_masked_threat_is_not_called_harmless_at_any_look(threat, mask):
    for seed, time_s in enumerate((5, 30, 600)):
        result = identify_spectrum(*measure({threat: 10, mask: 10}, time_s, seed))
        assert not result.source_class.is_harmless


def test_excess_that_may_be_rain_is_not_harmless_since_it_can_hide_any_weak_threat():
    for threat in ("U-235", "steel"), ("Pu-239", "steel"), ("Cs-137", "steel"):
        result = identify_spectrum(*measure({("rain", "none"): 30, threat: 2}, 600))
        assert not result.source_class.is_harmless
    shower = measure({("rain", "none"): 20}, 300)
    assert identify_spectrum(*shower).reason == "rain"
    assert identify_spectrum(*shower, may_be_rain=False).source_class == "norm"
    assert identify_spectrum(*measure({("Ra-226", "cargo"): 100}, 60)).source_class == "norm"


def test_nuclide_outside_the_library_is_not_called_harmless():
    sources = [source for source in SOURCES if source.name not in ("Cs-137", "Co-60", "Ir-192")]
    templates = build_templates(BIN_EDGES_KEV, sources)
    for key in ("Cs-137", "steel"), ("Co-60", "none"), ("Ir-192", "none"):
        result = identify_spectrum(*measure({key: 20}, 120), templates)
        assert not result.source_class.is_harmless


def test_model_error_of_a_long_measurement_is_not_called_a_threat():
    """The ground truth has no pair production, so its thorium differs from every template."""
    for shield in "none", "cargo", "steel":
        result = identify_spectrum(
            *measure({("Th-232", shield): 2000}, 600, edges_kev=CHANNEL_EDGES_KEV)
        )
        assert not result.source_class.is_threat


def test_weak_threat_with_its_own_line_is_found_beside_a_strong_patient():
    result = identify_spectrum(*measure({PATIENT: 2000, ("Cs-137", "none"): 60}, 60))
    assert result.source_class == "industrial"


def test_background_alone_is_unknown():
    result = identify_spectrum(*measure({}))
    assert (result.source_class, result.reason, result.nuclides) == ("unknown", "no_excess", [])


@pytest.mark.parametrize(
    ("nuclide", "energy_kev"), [("Tc-99m", 1001), ("I-131", 2000), ("I-131", 1100)]
)
def test_line_that_the_fit_leaves_beside_a_strong_patient_is_not_harmless(nuclide, energy_kev):
    spectrum, background = measure({(nuclide, "patient"): 4000}, 300, edges_kev=CHANNEL_EDGES_KEV)
    assert identify_spectrum(spectrum, background).source_class == "medical"
    spectrum.counts[np.searchsorted(CHANNEL_EDGES_KEV, energy_kev)] += 675
    result = identify_spectrum(spectrum, background)
    assert (result.source_class, result.reason) == ("unknown", "poor_fit")


def test_excess_that_no_source_fits_is_no_background():
    spectrum, background = measure({}, 600)
    spectrum.counts[[3, 9, 15, 21, 27]] += 20_000
    result = identify_spectrum(spectrum, background)
    assert (result.reason, result.excess_count) == ("poor_fit", pytest.approx(1e5, rel=0.02))


def test_excess_below_the_bins_is_no_background():
    spectrum, background = measure({}, 600, edges_kev=CHANNEL_EDGES_KEV)
    assert identify_spectrum(spectrum, background).reason == "no_excess"
    spectrum.counts[0] += 20_000
    assert identify_spectrum(spectrum, background).reason == "poor_fit"


def test_wrong_live_time_is_no_background():
    spectrum, background = measure({}, 600)
    background = dataclasses.replace(background, live_time_s=3.6)
    assert identify_spectrum(spectrum, background).reason != "no_excess"


@pytest.mark.parametrize("value", [0, 1e14])
def test_degenerate_counts_are_unknown(value):
    spectrum = Spectrum(np.full(32, value, float) * (np.arange(32) % 2), BIN_EDGES_KEV, 30)
    assert identify_spectrum(spectrum, measure({})[1]).source_class == "unknown"


def test_fit_test_refuses_a_shape_that_no_source_has():
    spectrum, background = measure({PATIENT: 200}, 600)
    spectrum.counts[::2] *= 0.2
    assert identify_spectrum(spectrum, background).source_class == "unknown"


def test_harmless_needs_a_background_and_no_neutrons():
    spectrum, background = measure({PATIENT: 30_000}, 3)
    assert identify_spectrum(spectrum, background).source_class == "medical"
    assert identify_spectrum(spectrum, None).reason == "no_background"
    background = dataclasses.replace(background, neutron_count=3600)
    for count, expected in (4, "identified"), (20, "neutrons"):
        spectrum = dataclasses.replace(spectrum, neutron_count=count)
        assert identify_spectrum(spectrum, background).reason == expected


@pytest.mark.parametrize(
    ("top_kev", "expected"), [(3000, "identified"), (1700, "identified"), (900, "short_range")]
)
def test_threshold_and_ceiling_of_an_instrument_are_left_out(top_kev, expected):
    spectra = measure({("F-18", "patient"): 200}, 120, edges_kev=CHANNEL_EDGES_KEV)
    for item in spectra:
        item.counts[(item.edges_kev[:-1] < 85) | (item.edges_kev[:-1] > top_kev)] = 0
    assert identify_spectrum(*spectra).reason == expected


def test_spectra_without_a_common_range_are_refused():
    spectrum = Spectrum(np.ones(32), np.linspace(2000, 9000, 33), 30)
    with pytest.raises(InputError, match="share too little"):
        identify_spectrum(spectrum, measure({})[1])


def test_dose_rate_follows_the_sensitivity_and_the_energy():
    def compute_rate(nuclide):
        rates_cps = 500 * compute_shares(nuclide, "none", BIN_EDGES_KEV)
        return compute_dose_rate(rates_cps, BIN_EDGES_KEV, 500)

    # The ground's scatter adds counts of low energy, which carry less dose.
    assert 0.4 < compute_rate("Cs-137") < 1
    assert compute_rate("Tc-99m") < compute_rate("Cs-137") / 4 < compute_rate("Co-60") / 6


def test_activity_matches_the_dose_rate_constant_of_cesium():
    assert compute_cesium_activity_bq(0.093, 1) == pytest.approx(1e6, rel=0.05)


@pytest.mark.parametrize("title", ["Live time: {}\n", ""], ids=["timed", "untimed"])
def test_command_identifies_a_file(tmp_path, title):
    spectra = measure({("Cs-137", "steel"): 20}, 60, edges_kev=CHANNEL_EDGES_KEV)
    for name, spectrum in zip(("source.csv", "background.csv"), spectra, strict=True):
        rows = "".join(map("{:.2f},{:.0f}\n".format, spectrum.edges_kev, spectrum.counts))
        (tmp_path / name).write_text(f"{title.format(spectrum.live_time_s)}keV,counts\n{rows}")
    command = [*GAMMAMESH_COMMAND, "identify", "source.csv", "--background", "background.csv"]
    options = ["--json", *(["--cps-per-usv-h", "400"] if title else [])]
    result = json.loads(subprocess.check_output([*command, *options], cwd=tmp_path))
    assert (result["class"], result["nuclides"][0]["name"]) == ("industrial", "Cs-137")
    assert result["dose_rate_usv_h"] == (pytest.approx(0.1, abs=0.06) if title else None)


def test_command_takes_the_measurement_of_a_background_file_with_two_spectra(tmp_path):
    spectrum, background = measure({("Cs-137", "steel"): 20}, 60, edges_kev=CHANNEL_EDGES_KEV)
    stored = dataclasses.replace(background, counts=5 * background.counts)
    calibration = {"coefficients": [30, 3000 / 1024]}
    for name, spectra in ("source.json", [spectrum]), ("background.json", [background, stored]):
        result = {
            key: {
                "spectrum": item.counts.tolist(),
                "measurementTime": item.live_time_s,
                "energyCalibration": calibration,
            }
            for key, item in zip(
                ("energySpectrum", "backgroundEnergySpectrum"), spectra, strict=False
            )
        }
        (tmp_path / name).write_text(json.dumps({"resultData": result}))
    command = [*GAMMAMESH_COMMAND, "identify", "source.json", "--background", "background.json"]
    process = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=True)
    assert "Class: industrial" in process.stdout and "background.json holds two" in process.stderr
