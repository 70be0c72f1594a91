"""Sizes of a reader's cursor under other encodings. See journal/reader-cursors.md."""

import base64
import timeit
import zlib

import numpy as np

from gammamesh.desk.types.cursor import Cursor, encode_cursor

ENCODERS = {
    "decimal list": lambda cursor: ",".join(map(str, cursor.tolist())),
    "uint32": lambda cursor: base64.b64encode(cursor.tobytes()),
    "uint32, zlib": lambda cursor: base64.b64encode(zlib.compress(cursor.tobytes())),
    "byte planes, zlib": lambda cursor: encode_cursor(Cursor(cursor, np.zeros_like(cursor))),
}


def measure_encoder(encode, cursor: np.ndarray) -> str:
    def encode_next() -> None:
        cursor[0] += 1  # Defeats the cache of `encode_cursor`.
        encode(cursor)

    duration_us = min(timeit.repeat(encode_next, number=100, repeat=5)) * 1e4
    return f"{len(encode(cursor))} B in {duration_us:.0f} us"


def main() -> None:
    generator = np.random.default_rng(1)
    for region_count in (200, 2000):
        for period, median in (("day", 50), ("month", 1500), ("10 years", 180_000)):
            cursor = generator.lognormal(np.log(median), 1.0, region_count).astype("<u4")
            results = (f"{name}: {measure_encoder(f, cursor)}" for name, f in ENCODERS.items())
            print(f"{region_count} regions, {period}:", "; ".join(results))


if __name__ == "__main__":
    main()
