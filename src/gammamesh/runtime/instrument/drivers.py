"""Counters that must be asked, or that send more than a count: each yields batches of counts.

NO_READING stands for a second without a trustworthy count. A spectrometer's are `BinnedCount`.
"""

import itertools
import math
import re
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing
from typing import Any, Self, TypeVar

import numpy as np
import serial

from gammamesh.model.errors import UnavailableError
from gammamesh.model.reading import MAX_COUNT, NO_READING
from gammamesh.runtime.instrument.lines import LOST_BYTES, split_lines
from gammamesh.runtime.instrument.port import REOPEN_INTERVAL_S, read_chunks
from gammamesh.runtime.logs import log_event
from gammamesh.spectra.spectrum import BIN_EDGES_KEV, FloatArray, Spectrum, compute_channel_edges

MAX_INTERVAL_ERROR_S = 0.05
"""Two polls of a total give a second's count only if they are this close to 1 s apart."""
MAX_REPLY_DELAY_S = 0.5
REPLY_TIMEOUT_S = 0.8
RAD_PRO_REPLY = re.compile(rb"OK (\d{1,10})\r?\n")
RAD_PRO_MODULUS = 1 << 32
GMC_SHORT_MODELS = re.compile(
    rb"GMC-?(?:2[08]0|3[02]0|SE|(?:500|600\+?)Re ?1\.|500\+Re ?1\.(?:0|1[0-7]))"
)
"""Matches the models, and the firmware versions of later models, whose records have 2 bytes."""
GMC_SHORT_MASK = 0x3FFF
GMC_RECORD_GAP_S = 0.1
OPEN_GAMMA_CHANNEL_COUNT = 4096
OPEN_GAMMA_LINE_BYTES = 1 << 18
OPEN_GAMMA_LINE = re.compile(rb"(?:\d{1,10};)+")
OPEN_GAMMA_RANDOM_BYTE = re.compile(rb"(?:1?\d?\d|2[0-4]\d|25[0-5]);")
RADIACODE_POLL_PHASE_S = 0.2
"""It updates its spectrum twice a second, so a poll this long after one update is far from both."""
RADIACODE_PROBE_INTERVAL_S, RADIACODE_PROBE_TIMEOUT_S = 0.05, 1.5
RADIACODE_ALIGNED_POLL_COUNT = 900
"""Over this many polls, clocks that differ by 100 ppm move the phase by 0.09 s."""
BLUETOOTH_ADDRESS = re.compile(r"(?:[0-9A-Fa-f]{2}:){5}[0-9A-Fa-f]{2}")

Total = TypeVar("Total")
Calibration = tuple[float, ...] | None


class BinnedCount(int):
    """A second's count with its 32 bins, which leave out the energies that are beyond them."""

    bins: FloatArray

    def __new__(cls, count: int, bins: FloatArray) -> Self:
        result = super().__new__(cls, count)
        result.bins = bins
        return result


def bin_channels(counts: FloatArray, coefficients: Calibration) -> int:
    """Return the count of one second's channels. The last one also holds all higher energies."""
    if counts.min() < 0 or counts.sum() > MAX_COUNT:
        return NO_READING
    edges_kev = compute_channel_edges(coefficients or (0.0,), len(counts) - 1)
    if not np.all(np.diff(edges_kev) > 0):
        return int(counts.sum())
    bins = Spectrum(counts[:-1], edges_kev, 1).rebin_counts(BIN_EDGES_KEV)
    return BinnedCount(int(counts.sum()), bins)


def poll_total(
    read_total: Callable[[], Total | None], subtract: Callable[[Total, Total], int]
) -> Iterator[list[int]]:
    """Read a running total once a second, and yield `subtract(total, previous total)`."""
    previous, previous_at, due_at = None, -math.inf, time.monotonic()
    while True:
        time.sleep(max(due_at - time.monotonic(), 0))
        asked_at = time.monotonic()
        total = read_total()
        if time.monotonic() - asked_at > MAX_REPLY_DELAY_S:
            total = None
        is_second = abs(asked_at - previous_at - 1) <= MAX_INTERVAL_ERROR_S
        if total is not None and previous is not None and is_second:
            yield [subtract(total, previous)]
        else:
            yield [NO_READING]
        previous, previous_at = total, asked_at
        due_at += max(math.ceil(time.monotonic() - due_at), 1)


def read_rad_pro(port: serial.Serial) -> Iterator[list[int]]:
    """A reply does not name its request, so it counts only while requests and replies alternate."""
    was_answered = True

    def read_total() -> int | None:
        nonlocal was_answered
        is_in_step = was_answered and not port.in_waiting
        port.reset_input_buffer()
        port.write(b"GET tubePulseCount\r\n")
        reply = port.read_until(size=64)
        was_answered, match = reply.endswith(b"\n"), RAD_PRO_REPLY.fullmatch(reply)
        return int(match[1]) if match and is_in_step else None

    def subtract(total: int, previous: int) -> int:
        """A reset, or a register that is set, looks like a step beyond MAX_COUNT."""
        count = (total - previous) % RAD_PRO_MODULUS
        is_reset = total < previous < RAD_PRO_MODULUS // 2
        return NO_READING if is_reset or count > MAX_COUNT else count

    port.timeout = REPLY_TIMEOUT_S
    return poll_total(read_total, subtract)


def read_gq_gmc(port: serial.Serial) -> Iterator[list[int]]:
    """Read the heartbeat of GQ-RFC1201 (14 bits of 2 bytes) or GQ-RFC1801 (4 bytes).

    Records have no delimiter but the silence between them. A counter that has been restarted is
    silent, so it is asked again.
    """
    while True:
        port.write(b"<HEARTBEAT0>>")
        _read_until_silence(port, GMC_RECORD_GAP_S)
        port.write(b"<GETVER>>")
        if not (model := _read_until_silence(port, REPLY_TIMEOUT_S)).startswith(b"GMC"):
            continue
        log_event("counter_identified", model=model[:40].decode("ascii", "backslashreplace"))
        size, mask = (2, GMC_SHORT_MASK) if GMC_SHORT_MODELS.match(model) else (4, -1)
        port.write(b"<HEARTBEAT1>>")
        while data := _read_until_silence(port, 2 + REPLY_TIMEOUT_S):
            records = [data[start : start + size] for start in range(0, len(data), size)]
            counts = [int.from_bytes(record) & mask for record in records]
            yield counts if len(data) % size == 0 and max(counts) <= MAX_COUNT else [NO_READING]


def _read_until_silence(port: serial.Serial, timeout_s: float) -> bytes:
    port.timeout = timeout_s
    data = port.read(1)
    port.timeout = GMC_RECORD_GAP_S
    while data and len(data) < 4096 and (chunk := port.read(max(port.in_waiting, 1))):
        data += chunk
    return data


def read_open_gamma(port: serial.Serial, coefficients: Calibration) -> Iterator[list[int]]:
    port.write(b"set out events\n")
    return parse_open_gamma(read_chunks(port), coefficients)


def parse_open_gamma(chunks: Iterable[bytes], coefficients: Calibration) -> Iterator[list[int]]:
    """Parse a line a second: the channel of each pulse, or the running total of each channel.

    A second without a pulse has no line, and so no reading. Lines of text answer commands.
    The device's random numbers look like a lone pulse below channel 256, so neither is a reading.
    """
    previous: FloatArray | None = None
    for lines in split_lines(chunks, OPEN_GAMMA_LINE_BYTES):
        counts = []
        for line in lines:
            if OPEN_GAMMA_RANDOM_BYTE.fullmatch(line):
                continue
            is_valid = OPEN_GAMMA_LINE.fullmatch(line)
            values = np.array(line[:-1].split(b";") if is_valid else [], np.float64)
            count, total = NO_READING, None
            # A histogram has empty channels, whereas a pulse is hardly ever in channel 0.
            if len(values) == OPEN_GAMMA_CHANNEL_COUNT and (previous is not None or 0 in values):
                total = values
                if previous is not None:
                    count = bin_channels(total - previous, coefficients)
            elif is_valid and values.max() < OPEN_GAMMA_CHANNEL_COUNT:
                channels = np.bincount(values.astype(int), minlength=OPEN_GAMMA_CHANNEL_COUNT)
                count = bin_channels(channels.astype(np.float64), coefficients)
            if b";" in line or LOST_BYTES in line:
                counts.append(count)
            previous = total
        if counts:
            yield counts


def build_radiacode_connector(device: str | None) -> Callable[[], Any]:
    """`device` is a Bluetooth address or a USB serial number. None takes the first on USB."""
    try:
        from radiacode import RadiaCode
    except ImportError:
        raise UnavailableError("--format radiacode needs `pip install radiacode`") from None
    if device and BLUETOOTH_ADDRESS.fullmatch(device):
        return lambda: RadiaCode(bluetooth_mac=device)
    return lambda: RadiaCode(serial_number=device)


def wait_for_poll_phase(read_spectrum: Callable[[], Any]) -> None:
    """Return RADIACODE_POLL_PHASE_S after the update that increments the spectrum's duration."""
    duration, deadline = read_spectrum().duration, time.monotonic() + RADIACODE_PROBE_TIMEOUT_S
    while time.monotonic() < deadline and read_spectrum().duration == duration:
        time.sleep(RADIACODE_PROBE_INTERVAL_S)
    time.sleep(RADIACODE_POLL_PHASE_S)


def read_radiacode(connect: Callable[[], Any], coefficients: Calibration) -> Iterator[list[int]]:
    """Poll the running spectrum, since the device's own rate is an average. Reconnect at need."""

    def subtract(total: Any, previous: Any) -> int:
        if total.duration < previous.duration or len(total.counts) != len(previous.counts):
            return NO_READING
        counts = np.subtract(total.counts, previous.counts, dtype=np.float64)
        return bin_channels(counts, coefficients or (total.a0, total.a1, total.a2))

    reported_error = None
    while True:
        try:
            with closing(connect()) as device:
                reported_error = None
                while True:
                    wait_for_poll_phase(device.spectrum)
                    batches = poll_total(device.spectrum, subtract)
                    yield from itertools.islice(batches, RADIACODE_ALIGNED_POLL_COUNT)
        except Exception as error:  # The library and its transports have no common base class.
            if repr(error) != reported_error:
                log_event("counter_unavailable", error=(reported_error := repr(error)))
        time.sleep(REOPEN_INTERVAL_S)
