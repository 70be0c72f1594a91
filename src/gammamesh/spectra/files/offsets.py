"""The number of a file's first channel. SandiaSpecUtils ignores it, which shifts every energy."""

import re
import struct
from pathlib import Path

from gammamesh.model.errors import InputError

SPE_DATA_PATTERN = re.compile(r"\$DATA:\s*(\d{1,9})[ \t]+(\d{1,9})\s([^$]*)")
N42_START_PATTERN = re.compile(r"""ChannelData\s[^<>]{0,200}?Start\s?=\s?["'](\d{1,9})["']""")
ROW_PATTERN = re.compile(r"^[ \t]*+(\d{1,9})(?:\.0*+)?[ \t,;:]++[-+.\d]", re.MULTILINE)
BINARY_OFFSETS = {b"\xff\xff": 28, b"\x01\x00\x01\x00": 66, b"\x01\x00\x05\x00": 66}
"""By signature: where ORTEC's CHN, integer SPC and floating-point SPC files have that number."""
MIN_ROW_COUNT = 16


def find_first_channel(path: Path, data: bytes, text: str) -> int | None:
    """Return None for text without channel numbers. `text` is `data`, decoded and stripped."""
    for signature, offset in BINARY_OFFSETS.items():
        if data.startswith(signature) and len(data) >= offset + 2:
            return int(struct.unpack_from("<H", data, offset)[0])
    if text[0] == "$":
        return int(match[1]) if (match := SPE_DATA_PATTERN.search(text)) else 0
    if text[0] == "<":
        if (start := max(map(int, N42_START_PATTERN.findall(text)), default=0)) > 1:
            raise InputError(f"{path}: ChannelData starts at channel {start}; export all channels")
        return 0
    if "\0" in text:
        return 0
    numbers = [int(item) for item in ROW_PATTERN.findall(text)]
    # A line above the table, such as the live and real times, may also look like a row.
    for index, number in enumerate(numbers[:MIN_ROW_COUNT]):
        if numbers[index : index + MIN_ROW_COUNT] == list(range(number, number + MIN_ROW_COUNT)):
            return number
    return None
