"""Bit-level reader and writer, most significant bit first."""

from gammamesh.model.errors import ProtocolError

MAX_PREFIX_BITS = 64


def encode_zigzag(value: int) -> int:
    """Map 0, -1, 1, -2, ... to 0, 1, 2, 3, ..."""
    return 2 * value if value >= 0 else -2 * value - 1


def decode_zigzag(code: int) -> int:
    return -(code + 1 >> 1) if code & 1 else code >> 1


class BitWriter:
    """Builds a short message. Appending is linear in the size so far."""

    __slots__ = ("_bits", "bit_count")

    def __init__(self) -> None:
        self._bits = 0
        self.bit_count = 0

    def write_bits(self, value: int, width: int) -> None:
        if value >> width:
            raise ValueError(f"value {value} does not fit in {width} unsigned bits")
        self._bits = self._bits << width | value
        self.bit_count += width

    def write_unsigned(self, value: int, order: int = 0) -> None:
        """Write an exponential Golomb code: values below 2**order take order + 1 bits."""
        if value < 0:
            raise ValueError(f"value {value} is negative")
        code = value + (1 << order)
        width = 2 * code.bit_length() - order - 1
        self._bits = self._bits << width | code
        self.bit_count += width

    def write_signed(self, value: int, order: int = 0) -> None:
        self.write_unsigned(encode_zigzag(value), order)

    def to_bytes(self) -> bytes:
        """Return the bits, padded with zeros to a whole byte."""
        padding = -self.bit_count % 8
        return (self._bits << padding).to_bytes((self.bit_count + padding) >> 3)


class BitReader:
    """Reads what `BitWriter` wrote. Reading past the end raises `ProtocolError`."""

    __slots__ = ("_bits", "remaining_bit_count")

    def __init__(self, data: bytes) -> None:
        self._bits = int.from_bytes(data)
        self.remaining_bit_count = 8 * len(data)

    def read_bits(self, width: int) -> int:
        remaining = self.remaining_bit_count - width
        if remaining < 0:
            raise ProtocolError(f"message ends {-remaining} bits early")
        value = self._bits >> remaining
        self._bits ^= value << remaining
        self.remaining_bit_count = remaining
        return value

    def read_unsigned(self, order: int = 0) -> int:
        zero_count = self.remaining_bit_count - self._bits.bit_length()
        if zero_count > MAX_PREFIX_BITS:
            raise ProtocolError(f"code prefix of {zero_count} bits exceeds {MAX_PREFIX_BITS}")
        return self.read_bits(2 * zero_count + order + 1) - (1 << order)

    def read_signed(self, order: int = 0) -> int:
        return decode_zigzag(self.read_unsigned(order))

    def read_extension_flag(self) -> bool:
        """Return whether a 1 bit follows. The end of the message and its padding read as 0."""
        return self.remaining_bit_count > 0 and bool(self.read_bits(1))

    def read_remaining_bytes(self) -> bytes:
        """Skip the padding of the current byte and return the bytes after it."""
        self.read_bits(self.remaining_bit_count & 7)
        byte_count = self.remaining_bit_count >> 3
        return self.read_bits(self.remaining_bit_count).to_bytes(byte_count)
