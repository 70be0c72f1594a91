"""A reader's position: the last sequence that it has seen of every region, and that log's epoch.

The text form depends on nothing but those numbers, so it is valid on every desk and after any
restart. It is a version character, then the base64url of the zlib-compressed byte planes of the
little-endian uint32 sequences. Unless all epochs are 0, a period and their planes follow. See
journal/reader-cursors.md.
"""

import base64
import functools
import zlib
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

RegionNumbers = NDArray[np.uint32]

VERSION = "1"
MAX_REGION_COUNT = 1 << 14
SEQUENCE_TYPE = np.dtype("<u4")


class RecordCursor(Struct, frozen=True):
    """The parameters with which `/api/records` continues after a page."""

    epoch: str = ""
    offset: int = 0


class Cursor(NamedTuple):
    sequences: RegionNumbers
    epochs: RegionNumbers

    def get_position(self, region: int) -> tuple[int, int]:
        """Return (epoch, sequence), which orders the positions in one region."""
        return int(self.epochs[region]), int(self.sequences[region])

    def find_regions_after(self, other: "Cursor") -> list[int]:
        """Return the regions in which this has a later (epoch, sequence) than `other`."""
        is_later = (self.epochs == other.epochs) & (self.sequences > other.sequences)
        return np.flatnonzero(is_later | (self.epochs > other.epochs)).tolist()


def create_cursor(region_count: int) -> Cursor:
    return Cursor(*np.zeros((2, region_count), SEQUENCE_TYPE))


def encode_cursor(cursor: Cursor) -> str:
    parts = cursor if cursor.epochs.any() else cursor[:1]
    return VERSION + ".".join(_encode_numbers(numbers.tobytes()) for numbers in parts)


@functools.lru_cache(maxsize=256)
def _encode_numbers(data: bytes) -> str:
    """Readers that are up to date have equal cursors, so one encoding serves them all."""
    compressor = zlib.compressobj(strategy=zlib.Z_RLE)
    compressed = b""
    for plane_index in range(SEQUENCE_TYPE.itemsize):
        compressed += compressor.compress(data[plane_index :: SEQUENCE_TYPE.itemsize])
        compressed += compressor.flush(zlib.Z_BLOCK)  # Gives each plane its own Huffman code.
    return base64.urlsafe_b64encode(compressed + compressor.flush()).decode().rstrip("=")


def decode_cursor(text: str, region_count: int) -> Cursor:
    """Raise ValueError unless `text` is a cursor that has seen only `region_count` regions.

    It may be from a desk with an earlier plan revision, or with a later one that adds regions.
    """
    if not text.startswith(VERSION):
        raise ValueError("the cursor has an unknown version")
    sequence_text, _, epoch_text = text[len(VERSION) :].partition(".")
    cursor = create_cursor(region_count)
    _decode_numbers(sequence_text, cursor.sequences)
    if epoch_text:
        _decode_numbers(epoch_text, cursor.epochs)
    return cursor


def _decode_numbers(text: str, numbers: RegionNumbers) -> None:
    """Fill `numbers`, which are 0, from `text`."""
    region_count = len(numbers)
    decompressor = zlib.decompressobj()
    max_size = max(region_count, MAX_REGION_COUNT) * SEQUENCE_TYPE.itemsize
    try:
        planes = decompressor.decompress(base64.urlsafe_b64decode(text + "=="), max_size + 1)
    except (ValueError, zlib.error) as error:
        raise ValueError("the cursor is malformed") from error
    size_error = ValueError(f"the cursor has more than this site's {region_count} regions")
    if len(planes) > max_size:
        raise size_error
    if not decompressor.eof or len(planes) % SEQUENCE_TYPE.itemsize:
        raise ValueError("the cursor is truncated")
    data = np.frombuffer(planes, np.uint8).reshape(SEQUENCE_TYPE.itemsize, -1).T.tobytes()
    decoded = np.frombuffer(data, SEQUENCE_TYPE)
    if decoded[region_count:].any():
        raise size_error
    numbers[: len(decoded)] = decoded[:region_count]
