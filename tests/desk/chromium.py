"""Chromium from PATH, and what the browser tests and benchmarks do on every page."""

import contextlib
import io
import shutil
from collections.abc import Iterator

import matplotlib.image
import numpy as np
from playwright.sync_api import Browser, Page, expect, sync_playwright

TIMEOUT_MS = 120_000
TONES_HZ = {"escalated": 1320, "alarm": 880, "outage": 523, "disconnected": 392}
"""One tone of each sound that no other sound has."""

# Samples what reaches the audio output. `tonesHz` collects the loudest audible frequency.
AUDIO_TAP_SCRIPT = """
Object.assign(window, { playingCount: 0, tonesHz: [] });
for (const [name, step] of [["start", 1], ["stop", -1]]) {
  const original = AudioBufferSourceNode.prototype[name];
  AudioBufferSourceNode.prototype[name] = function () {
    window.playingCount += step;
    original.call(this);
  };
}
let analyser = null;
const connect = AudioNode.prototype.connect;
AudioNode.prototype.connect = function (target) {
  if (target instanceof AudioDestinationNode) {
    analyser ??= new AnalyserNode(this.context, { fftSize: 4096, smoothingTimeConstant: 0 });
    connect.call(this, analyser);
  }
  return connect.call(this, target);
};
setInterval(() => {
  if (analyser === null) return;
  const levelsDb = new Float32Array(analyser.frequencyBinCount);
  analyser.getFloatFrequencyData(levelsDb);
  const peakDb = Math.max(...levelsDb);
  const binWidthHz = analyser.context.sampleRate / analyser.fftSize;
  if (peakDb > -30) tonesHz.push(levelsDb.indexOf(peakDb) * binWidthHz);
}, 50);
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
    page.add_init_script(AUDIO_TAP_SCRIPT)
    page.goto(f"{url}/#token={token}")
    page.wait_for_selector("canvas[data-drawn]")


def enter_operator_name(page: Page, name: str) -> None:
    page.get_by_label("Your name").fill(name)
    page.keyboard.press("Enter")
    expect(page.locator("#operator-dialog")).to_be_hidden()


def open_operator_console(page: Page, url: str, token: str, name="Operator 1") -> None:
    """Open the console and enter a name. That click also permits sound."""
    open_console(page, url, token)
    page.get_by_role("button", name="Enter your name").click()
    enter_operator_name(page, name)


def expect_sound(page: Page, name: str) -> None:
    page.evaluate("tonesHz.length = 0")
    script = "(expectedHz) => tonesHz.some((toneHz) => Math.abs(toneHz - expectedHz) < 15)"
    page.wait_for_function(script, arg=TONES_HZ[name])


def expect_silence(page: Page) -> None:
    page.wait_for_function("() => playingCount === 0")


def capture_pixels(target) -> np.ndarray:
    """Return the RGB values, 0 to 255, of a page or locator."""
    return matplotlib.image.imread(io.BytesIO(target.screenshot()))[..., :3] * 255


def count_green_pixels(page: Page) -> int:
    red, green, blue = np.moveaxis(capture_pixels(page), -1, 0)
    return int(((green > red + 10) & (green > blue + 0.5)).sum())
