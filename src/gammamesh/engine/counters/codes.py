"""The code that the cleaning stage gives to each reading, as kernels can hold it."""

import numpy as np
from numpy.typing import NDArray

from gammamesh.engine.arrays import Counts, compile_kernel
from gammamesh.model.reading import NO_READING
from gammamesh.model.signature import CODES, FAULTS, HEALTHY
from gammamesh.model.status import DetectorFault

Codes = NDArray[np.uint8]

CORRUPT = CODES[DetectorFault.CORRUPT_READINGS]
NOISY = CODES[DetectorFault.NOISY]
OFFLINE = CODES[DetectorFault.OFFLINE_ZEROS]
CATCH_UP = CODES[DetectorFault.CATCH_UP_SUMS]
COPIED = CODES[DetectorFault.COPIED_READINGS]
WITHHELD = len(FAULTS) + 1
"""The reading is not used, but the evidence names no fault, or not yet."""

USED = 128
"""Added to a fault's code where the reading is used all the same, because it may show a source."""


@compile_kernel
def is_usable(value: int, code: int) -> bool:
    return (value >= 0) & ((code == HEALTHY) | (code >= USED))


@compile_kernel
def mask_faults(values: Counts, codes: Codes) -> Counts:
    """Return `values` [rows, slots] with NO_READING for each reading that `codes` rejects."""
    kept = np.empty(values.shape, np.int32)
    for row in range(len(values)):
        for slot in range(values.shape[1]):
            value = values[row, slot]
            kept[row, slot] = value if is_usable(value, codes[row, slot]) else NO_READING
    return kept
