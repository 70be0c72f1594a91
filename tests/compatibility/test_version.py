"""pip replaces an installed release only if the version differs, so each format needs its own."""

import tomllib
from pathlib import Path

from gammamesh.desk.store import database as store
from gammamesh.engine.state import codec as state_codec
from gammamesh.storage import database


def test_the_minor_version_is_at_least_that_of_every_stored_format():
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    formats = store.FILE_FORMAT.version, database.FILE_FORMAT.version, state_codec.FORMAT_VERSION
    assert tuple(map(int, project["version"].split("."))) >= (0, max(formats), 0)
