import itertools
import shutil

import pytest

from tests.desk.scripted_desk import ScriptedDesk


@pytest.fixture
def create_desk(tmp_path):
    """Return a factory of desks that are bound to a port, but not yet started."""
    desks = []
    numbers = itertools.count()

    def create(**options) -> ScriptedDesk:
        desks.append(ScriptedDesk(tmp_path / f"desk-{next(numbers)}", **options))
        return desks[-1]

    yield create
    for desk in desks:
        desk.stop()
        desk.http.close()


@pytest.fixture
def desk(create_desk) -> ScriptedDesk:
    return create_desk().start()


@pytest.fixture(scope="module")
def browser():
    if shutil.which("chromium") is None:
        pytest.skip("chromium is not on PATH")
    from tests.desk.chromium import launch_chromium

    with launch_chromium() as browser:
        yield browser


@pytest.fixture
def page(browser):
    """A page that fails its test on any script error or violation of the security policy."""
    errors = []
    page = browser.new_page(viewport={"width": 1440, "height": 900}, reduced_motion="reduce")
    page.on("pageerror", lambda error: errors.append(error.stack))
    page.on("console", lambda entry: "Security Policy" in entry.text and errors.append(entry.text))
    yield page
    page.context.close()
    assert errors == []
