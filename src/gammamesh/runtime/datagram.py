"""How radio frames travel in UDP datagrams.

A datagram is one frame, or the byte 0xFF followed by frames that each have a length byte before
them. No frame starts with 0xFF, since addresses are below 2**31. The marker and the length bytes
are the emulator's, not radio bytes.
"""

BATCH_MARKER = b"\xff"
MAX_DATAGRAM_BYTES = 1400

_LENGTH_PREFIXES = [bytes([length]) for length in range(256)]


def pack_datagrams(frames: list[bytes]) -> list[bytes]:
    if len(frames) == 1:
        return frames
    datagrams = []
    parts, size = [BATCH_MARKER], 1
    for frame in frames:
        length = len(frame)
        if size + length >= MAX_DATAGRAM_BYTES:
            datagrams.append(b"".join(parts))
            parts, size = [BATCH_MARKER], 1
        parts += (_LENGTH_PREFIXES[length], frame)
        size += length + 1
    datagrams.append(b"".join(parts))
    return datagrams


def unpack_datagram(datagram: bytes) -> list[bytes]:
    """Return the frames of `datagram`. A truncated frame is returned as it is."""
    if not datagram.startswith(BATCH_MARKER):
        return [datagram]
    frames = []
    start, size = 1, len(datagram)
    while start < size:
        end = start + 1 + datagram[start]
        frames.append(datagram[start + 1 : end])
        start = end
    return frames
