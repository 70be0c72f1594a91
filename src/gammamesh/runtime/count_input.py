"""Counts from a real instrument: one a line, on a file descriptor or a serial port."""

import os
import re
import time
from collections.abc import Iterable, Iterator

import serial

from gammamesh.model.errors import InputError
from gammamesh.model.reading import MAX_COUNT, NO_READING
from gammamesh.runtime.logs import log_event

READ_BYTES = 4096
MAX_LINE_BYTES = 64
REOPEN_INTERVAL_S = 2.0
LINE_END = re.compile(rb"[\r\n]")
COUNT = re.compile(rb"-1|[0-9]{1,10}")
LOST_BYTES = b"\0"
"""Stands for lost bytes, and so makes the line that holds it invalid."""


def read_descriptor(descriptor: int) -> Iterator[bytes]:
    """Yield what arrives on `descriptor` until its end, which also ends the last line."""
    while chunk := os.read(descriptor, READ_BYTES):
        yield chunk
    yield b"\n"


def open_serial_port(path: str, baud_rate: int) -> serial.Serial:
    try:
        return serial.Serial(path, baud_rate, exclusive=True)
    except (serial.SerialException, ValueError) as error:
        raise InputError(f"--serial {path}: {error}") from None


def read_serial_port(port: serial.Serial) -> Iterator[bytes]:
    """Yield what arrives on `port`, and reopen it whenever it fails.

    The first line after opening is dropped: it may be the tail of a longer number.
    """
    while True:
        yield LOST_BYTES
        try:
            while True:
                yield port.read(1) + port.read(port.in_waiting)
        except OSError as error:
            log_event("serial_port_lost", port=port.name, error=str(error))
            port.close()
        while not port.is_open:
            time.sleep(REOPEN_INTERVAL_S)
            try:
                port.open()
            except OSError:
                continue
        log_event("serial_port_reopened", port=port.name)


def parse_counts(chunks: Iterable[bytes]) -> Iterator[list[int]]:
    """Yield the counts that each chunk completes. A line that is not a count is NO_READING."""
    remainder = b""
    invalid_count = 0
    for chunk in chunks:
        *lines, remainder = LINE_END.split(remainder + chunk)
        if len(remainder) > MAX_LINE_BYTES:
            remainder = remainder[:MAX_LINE_BYTES] + b"..."
        counts = []
        for line in filter(None, map(bytes.strip, lines)):
            is_valid = COUNT.fullmatch(line) and int(line) <= MAX_COUNT
            counts.append(int(line) if is_valid else NO_READING)
            if not is_valid and LOST_BYTES not in line:
                invalid_count += 1
                # Logging the 1st, 2nd, 4th, ... keeps a wrong baud rate from flooding the log.
                if invalid_count.bit_count() == 1:
                    text = line[:MAX_LINE_BYTES].decode("ascii", "backslashreplace")
                    log_event("line_is_not_a_count", line=text, invalid_count=invalid_count)
        if counts:
            yield counts
