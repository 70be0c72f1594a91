"""A reader's position: the last sequence that it has seen of every region.

The text form depends on nothing but those sequences, so it is valid on every desk and after any
restart. It is a version character, then the base64url of the zlib-compressed byte planes of the
little-endian uint32 sequences. See journal/reader-cursors.md.
"""

import base64
import functools
import zlib

import numpy as np
from numpy.typing import NDArray

Cursor = NDArray[np.uint32]

VERSION = "1"
MAX_REGION_COUNT = 1 << 14
SEQUENCE_TYPE = np.dtype("<u4")


def create_cursor(region_count: int) -> Cursor:
    return np.zeros(region_count, SEQUENCE_TYPE)


def encode_cursor(cursor: Cursor) -> str:
    return _encode_sequences(cursor.tobytes())


@functools.lru_cache(maxsize=256)
def _encode_sequences(data: bytes) -> str:
    """Readers that are up to date have equal cursors, so one encoding serves them all."""
    compressor = zlib.compressobj(strategy=zlib.Z_RLE)
    compressed = b""
    for plane_index in range(SEQUENCE_TYPE.itemsize):
        compressed += compressor.compress(data[plane_index :: SEQUENCE_TYPE.itemsize])
        compressed += compressor.flush(zlib.Z_BLOCK)  # Gives each plane its own Huffman code.
    return VERSION + base64.urlsafe_b64encode(compressed + compressor.flush()).decode().rstrip("=")


def decode_cursor(text: str, region_count: int) -> Cursor:
    """Raise ValueError unless `text` is a cursor that has seen only `region_count` regions.

    It may be from a desk with an earlier plan revision, or with a later one that adds regions.
    """
    if not text.startswith(VERSION):
        raise ValueError("the cursor has an unknown version")
    decompressor = zlib.decompressobj()
    max_size = max(region_count, MAX_REGION_COUNT) * SEQUENCE_TYPE.itemsize
    try:
        planes = decompressor.decompress(base64.urlsafe_b64decode(text[1:] + "=="), max_size + 1)
    except (ValueError, zlib.error) as error:
        raise ValueError("the cursor is malformed") from error
    size_error = ValueError(f"the cursor has more than this site's {region_count} regions")
    if len(planes) > max_size:
        raise size_error
    if not decompressor.eof or len(planes) % SEQUENCE_TYPE.itemsize:
        raise ValueError("the cursor is truncated")
    data = np.frombuffer(planes, np.uint8).reshape(SEQUENCE_TYPE.itemsize, -1).T.tobytes()
    sequences = np.frombuffer(data, SEQUENCE_TYPE)
    if sequences[region_count:].any():
        raise size_error
    cursor = create_cursor(region_count)
    cursor[: len(sequences)] = sequences[:region_count]
    return cursor
