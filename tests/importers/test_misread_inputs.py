"""Serial lines, site columns and counts that were misread without a message."""

import json

import numpy as np
import pytest

from gammamesh.cli import coverage
from gammamesh.importers.site_file import read_site
from gammamesh.model.errors import InputError
from gammamesh.runtime.instrument.lines import LineParser


@pytest.mark.parametrize(
    "suffix",
    [
        " OK",
        ".0",
        " counts/s",
        " CPM = 91 380",
        " CPM 91 380",
        " CPM 91380 uSv/h 5.2",
        " CPM 91380 OK",
        " F",
    ],
)
def test_a_suffix_does_not_make_a_group_of_digits_a_field(suffix):
    with pytest.raises(ValueError, match="thousands"):
        LineParser().parse_line(f"CPS: 1 523{suffix}".encode())


@pytest.mark.parametrize(
    "field",
    [
        "100%",
        "100 %",
        "180 \N{MICRO SIGN}R/h",
        "326 CPM 2.12 uSv/h",
        "420 V 23 C",
        "120 nSv/h 25\N{DEGREE SIGN}C 40%",
    ],
)
def test_a_field_with_a_symbol_as_its_unit_is_no_group_of_digits(field):
    assert LineParser().parse_line(f"CPS: 31 {field}".encode()) == 31


@pytest.mark.parametrize(
    ("field", "header", "expected"),
    [
        ("height_m", "Pole height (ft)", 30.48),
        ("efficiency", "Relative efficiency (%)", 1.0),
        ("efficiency", "Sensitivity (1 = 100%)", 100),
        ("efficiency", "Gain [% of nominal]", 1),
        ("height_m", "Height above pole foot", 100),
        ("height_m", "Height (m) +/- 10 cm", 100),
        ("height_m", "Height (meters) over feet", 100),
        ("height_m", "pole_2_cm", 1),
    ],
)
def test_a_mapped_column_has_the_unit_of_its_header(tmp_path, field, header, expected):
    path = tmp_path / "site.csv"
    path.write_text(f"id,x_m,y_m,{header}\na,0,0,100\nb,35,0,100\n")
    assert getattr(read_site(path, None, {field: header}), field) == pytest.approx(expected)


def test_coverage_lists_a_standing_source_beside_offline_zeros(tmp_path, capsys):
    points = np.array([(35.0 * (index % 10), 35.0 * (index // 10)) for index in range(100)])
    rows = "".join(f"d{index},{x_m},{y_m}\n" for index, (x_m, y_m) in enumerate(points))
    (tmp_path / "site.csv").write_text("id,x_m,y_m\n" + rows)
    distances_m = np.hypot(np.hypot(*(points - (155, 160)).T), 3)
    excess_cps = 35 * (25 / distances_m) ** 2 * np.exp((25 - distances_m) / 110)
    counts = np.random.default_rng(1).poisson(30 + excess_cps, (600, 100))
    counts[200:, 40:60] = 0
    np.save(tmp_path / "counts.npy", counts)
    coverage.run_command(
        tmp_path / "site.csv",
        tmp_path / "coverage.png",
        counts_paths=[tmp_path / "counts.npy"],
        is_json=True,
    )
    assert len(json.loads(capsys.readouterr().out)["possible_sources"]) == 1


@pytest.mark.parametrize("name", ["KM post easting", "km_grid_x"])
def test_a_unit_amid_other_words_is_refused_until_it_is_stated(tmp_path, name):
    def read_offset_m(name):
        (tmp_path / "site.csv").write_text(f"id,{name},y_m\na,0,0\nb,40,0\n")
        return read_site(tmp_path / "site.csv", None, {"x_m": name}).x_m[1]

    with pytest.raises(
        InputError, match=f"line 1: column '{name}' has a word that may be the unit"
    ):
        read_offset_m(name)
    assert read_offset_m(f"{name} (m)") == 40
    assert read_offset_m(f"{name} ft") == pytest.approx(12.192)
