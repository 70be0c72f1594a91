"""No attached spectrum fails a request, or holds one beyond its timeout."""

import asyncio
import hashlib
import json
import threading

import pytest

from gammamesh.desk.documents import attached_spectra
from gammamesh.desk.types.records import Attachment
from tests.desk.scripted_desk import build_decision, build_source
from tests.desk.test_package import fetch_package
from tests.spectra.test_files import NPES_RESULT


def format_npes(**fields):
    spectrum = NPES_RESULT["resultData"]["energySpectrum"]
    result = {"energySpectrum": spectrum | fields, "backgroundEnergySpectrum": spectrum}
    return json.dumps({"resultData": result}).encode()


def attach_file(desk, name, content):
    parameters = {"name": name, "operator": "Operator 1"}
    response = desk.http.post("/api/incidents/0-1/attachments", params=parameters, content=content)
    return response.raise_for_status().json()


@pytest.fixture
def desk(desk):
    desk.publish(build_decision(0, 1, build_source("0-1")))
    return desk


def test_absurd_live_time_breaks_neither_the_upload_nor_a_later_package(desk):
    receipt = attach_file(desk, "van.json", format_npes(measurementTime=1e300))
    assert "live time is 1e+300 s" in receipt["warning"]
    desk.restart()
    assert "It cannot be plotted. van.json" in fetch_package(desk).read("report.html").decode()


@pytest.mark.parametrize(
    ("target", "value", "expected"),
    [("PARSE_TIMEOUT_S", 0, "not parsed within"), ("sys.executable", "false", "parser failed")],
)
def test_timeout_or_crash_of_the_parser_is_a_warning(desk, monkeypatch, target, value, expected):
    monkeypatch.setattr(f"{attached_spectra.__name__}.{target}", value)
    assert expected in attach_file(desk, "van.json", format_npes())["warning"]
    assert expected in fetch_package(desk).read("report.html").decode()


def test_file_is_parsed_again_after_a_timeout(desk, monkeypatch):
    content = json.dumps(NPES_RESULT).encode()
    with monkeypatch.context() as patch:
        patch.setattr(attached_spectra, "PARSE_TIMEOUT_S", 0)
        assert attach_file(desk, "van.json", content)["warning"]
    assert attach_file(desk, "van.json", content).get("warning") is None


def test_request_does_not_wait_for_a_slow_file_beyond_its_timeout(monkeypatch):
    is_released, names = threading.Event(), []

    def run_parser(content, name):
        names.append(name)
        is_released.wait()
        return attached_spectra.AttachedSpectra(class_text=name)

    async def read_files():
        cache = attached_spectra.SpectrumCache()
        files = [Attachment(name=name, size=0, sha256="") for name in ("a.csv", "b.csv", "c.csv")]
        errors = [(await cache.read_spectra(item, b"", 0.01)).error for item in files]
        is_released.set()
        return errors, await cache.read_spectra(files[2], b"")

    monkeypatch.setattr(attached_spectra, "_run_parser", run_parser)
    errors, result = asyncio.run(read_files())
    assert all("not parsed yet" in error for error in errors)
    assert (result.class_text, names) == ("c.csv", ["a.csv", "c.csv"])


def test_second_name_of_the_same_content_keeps_its_plot(desk):
    content = json.dumps(NPES_RESULT).encode()
    for name in "van.json", "copy.bin":
        attach_file(desk, name, content)
    assert desk.get_json(f"/api/attachments/{hashlib.sha256(content).hexdigest()}/spectra")[
        "spectra"
    ]
