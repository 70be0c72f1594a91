"""A code for a list of flags whose length the receiver knows.

It names the rarer value and lists the distances between its occurrences, so a list with few of
either value takes a few bits.
"""

from gammamesh.model.errors import ProtocolError
from gammamesh.wire.bits import BitReader, BitWriter


def write_selection(writer: BitWriter, flags: list[bool]) -> None:
    if not flags:
        return
    rare_value = 2 * sum(flags) < len(flags)
    indexes = [index for index, flag in enumerate(flags) if flag is rare_value]
    writer.write_bits(rare_value, 1)
    writer.write_unsigned(len(indexes))
    order, next_index = _get_order(len(flags), len(indexes)), 0
    for index in indexes:
        writer.write_unsigned(index - next_index, order)
        next_index = index + 1


def read_selection(reader: BitReader, flag_count: int) -> list[bool]:
    if not flag_count:
        return []
    rare_value = bool(reader.read_bits(1))
    rare_count = reader.read_unsigned()
    flags = [not rare_value] * flag_count
    order, index = _get_order(flag_count, rare_count), -1
    for _ in range(rare_count):
        index += 1 + reader.read_unsigned(order)
        if index >= flag_count:
            raise ProtocolError(f"selected index {index} is beyond {flag_count} flags")
        flags[index] = rare_value
    return flags


def _get_order(flag_count: int, rare_count: int) -> int:
    """Return the Golomb order for the mean distance, less one because losses come in clusters."""
    return (flag_count // (4 * rare_count + 1)).bit_length()
