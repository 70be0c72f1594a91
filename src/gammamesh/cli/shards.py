"""The `--shard` option of the Monte Carlo commands."""

import re

from gammamesh.model.errors import InputError


def parse_shard(text: str) -> tuple[int, int]:
    """Return (shard index, shard count)."""
    match = re.fullmatch(r"(\d{1,9})/(\d{1,9})", text)
    if not match or int(match[1]) >= int(match[2]):
        raise InputError(f"--shard {text!r} is not I/N with 0 <= I < N")
    return int(match[1]), int(match[2])
