"""The bytes of a counter, from a file descriptor or a serial port."""

import contextlib
import os
import termios
import time
from collections.abc import Callable, Iterator
from typing import TypeVar

import serial

from gammamesh.model.errors import UnavailableError
from gammamesh.runtime.instrument.lines import LOST_BYTES
from gammamesh.runtime.logs import log_event

READ_BYTES = 4096
REOPEN_INTERVAL_S = 2.0
PORT_ERRORS = (OSError, ValueError, termios.error)
"""pyserial wraps only some failures of an unplugged adapter in SerialException, an OSError."""

Item = TypeVar("Item")


def read_descriptor(descriptor: int) -> Iterator[bytes]:
    """Yield what arrives on `descriptor` until its end, which also ends the last line."""
    while chunk := os.read(descriptor, READ_BYTES):
        yield chunk
    yield b"\n"


def open_serial_port(path: str, baud_rate: int) -> serial.Serial:
    try:
        return serial.Serial(path, baud_rate, exclusive=True)
    except PORT_ERRORS as error:
        raise UnavailableError(f"--serial {path}: {error}") from None


def read_chunks(port: serial.Serial) -> Iterator[bytes]:
    """Yield what arrives. The first line is made invalid: it may be the tail of a longer one."""
    yield LOST_BYTES
    while True:
        yield port.read(1) + port.read(port.in_waiting)


def read_serial_port(
    port: serial.Serial, read_session: Callable[[serial.Serial], Iterator[Item]]
) -> Iterator[Item]:
    """Yield from `read_session(port)`. Whenever the port fails, reopen it for a new session."""
    while True:
        try:
            yield from read_session(port)
        except PORT_ERRORS as error:
            log_event("serial_port_lost", port=port.name, error=str(error))
        while True:
            with contextlib.suppress(*PORT_ERRORS):
                port.close()
            time.sleep(REOPEN_INTERVAL_S)
            with contextlib.suppress(*PORT_ERRORS):
                port.open()
                break
        log_event("serial_port_reopened", port=port.name)
