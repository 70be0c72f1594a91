"""Chromium from PATH, and what the browser tests and benchmarks do on every page."""

import contextlib
import io
import shutil
from collections.abc import Iterator

import matplotlib.image
from playwright.sync_api import Browser, Page, expect, sync_playwright

TIMEOUT_MS = 120_000
COUNT_SOUNDS_SCRIPT = """
window.playingCount = 0;
for (const [name, step] of [["start", 1], ["stop", -1]]) {
  const original = AudioBufferSourceNode.prototype[name];
  AudioBufferSourceNode.prototype[name] = function () {
    window.playingCount += step;
    original.call(this);
  };
}
"""


@contextlib.contextmanager
def launch_chromium() -> Iterator[Browser]:
    expect.set_options(timeout=TIMEOUT_MS)
    with sync_playwright() as playwright:
        # Subpixel antialiasing would give gray text green fringes.
        arguments = ["--disable-lcd-text", "--disable-quic"]
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"), args=arguments)


def open_console(page: Page, url: str, token: str) -> None:
    page.set_default_timeout(TIMEOUT_MS)
    page.add_init_script(COUNT_SOUNDS_SCRIPT)
    page.goto(f"{url}/#token={token}")
    page.wait_for_selector("canvas[data-drawn]")


def enter_operator_name(page: Page, name: str) -> None:
    page.get_by_label("Your name").fill(name)
    page.keyboard.press("Enter")


def count_green_pixels(page: Page) -> int:
    pixels = matplotlib.image.imread(io.BytesIO(page.screenshot())) * 255
    red, green, blue = (pixels[..., channel] for channel in range(3))
    return int(((green > red + 10) & (green > blue + 0.5)).sum())
