"""Which desk and token a command uses if it has `--data`, options and environment variables."""

import json

import pytest

from gammamesh.cli import desk_access

STORED, GIVEN = ("https://localhost:8600", "stored"), ("https://10.0.0.1:8600", "given")


@pytest.mark.parametrize(
    ("arguments", "is_from_environment", "expected"),
    [
        ((None, None), False, STORED),
        ((GIVEN[0], None), False, (GIVEN[0], STORED[1])),
        (GIVEN, False, GIVEN),
        (GIVEN, True, STORED),
    ],
)
def test_options_precede_the_data_directory_and_variables_follow_it(
    tmp_path, monkeypatch, arguments, is_from_environment, expected
):
    (tmp_path / "desk.json").write_text(json.dumps({"url": STORED[0], "viewer_token": STORED[1]}))
    monkeypatch.setattr(desk_access, "DeskClient", lambda url, token: (url, token))
    for name, value in zip(("GAMMAMESH_URL", "GAMMAMESH_TOKEN"), GIVEN, strict=True):
        monkeypatch.setenv(name, value if is_from_environment else "")
    assert desk_access.connect_desk(tmp_path, *arguments) == expected
