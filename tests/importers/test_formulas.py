"""Users' text stays text in every CSV file that is written, and is read back unchanged."""

import csv
import dataclasses
import io
import re

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gammamesh.importers.formulas import escape_formula, unescape_formula
from gammamesh.importers.hosts_file import read_hosts
from gammamesh.importers.site_file import read_site, write_site
from tests.importers.test_import_commands import run_gammamesh
from tests.planning.sites import build_lattice, build_site

TEXTS = ("=1+1", "a;=2", "b; +3", "\N{FULLWIDTH EQUALS SIGN}4", "'@5", "c-6")


def assert_no_formula(text, delimiters=",;\t"):
    for delimiter in delimiters:
        rows = csv.reader(io.StringIO(text, newline=""), delimiter=delimiter)
        cells = [cell for row in rows for cell in row]
        assert [cell for cell in cells if re.match(r'[\s"]*[-=+@\uff1d]', cell)] == []


@settings(derandomize=True)
@given(st.text("a1=-+@'\" ;\t\r\n"))
def test_escaped_text_has_no_formula_and_is_restored(text):
    file = io.StringIO()
    csv.writer(file).writerow(["id", escape_formula(text)])
    assert_no_formula(file.getvalue())
    assert unescape_formula(escape_formula(text)) == text


@pytest.fixture
def site(tmp_path):
    site = build_site(build_lattice(3, 2, 30.0) + 100)
    site = dataclasses.replace(site, ids=TEXTS, masts=TEXTS, places=TEXTS)
    write_site(tmp_path / "site.csv", site)
    return site


def assert_site_file(path):
    assert_no_formula(path.read_text("utf-8"))
    site = read_site(path)
    assert site.ids == site.masts == site.places == TEXTS


def test_site_file(tmp_path, site):
    assert_site_file(tmp_path / "site.csv")


def test_hosts_template_and_survey(tmp_path, site):
    template = run_gammamesh(tmp_path, "plan", "site.csv", "--template").stdout
    assert_no_formula(template)
    header, *rows = csv.reader(io.StringIO(template))
    for index, row in enumerate(rows):
        row[2], row[4] = f"10.0.0.{index + 1}", f"'=feed {index}"
    with (tmp_path / "hosts.csv").open("w", newline="", encoding="utf-8") as file:
        csv.writer(file).writerows([header, *rows])
    hosts, _ = read_hosts(tmp_path / "hosts.csv")
    assert tuple(host.detector_id for host in hosts if host.detector_id) == TEXTS
    run_gammamesh(tmp_path, "plan", "site.csv", "plan", "--hosts", "hosts.csv")
    assert_site_file(tmp_path / "plan/survey/detectors.csv")
    assert_no_formula((tmp_path / "plan/survey/nodes.csv").read_text("utf-8"))
