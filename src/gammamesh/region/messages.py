"""The first byte of each replica-to-replica message."""

RAFT = b"\x01"
FORWARD = b"\x02"
CLOCK = b"\x03"
HALO_SUBSCRIBE = b"\x04"
HALO_DATA = b"\x05"
REPAIR = b"\x06"
READ_INDEX = b"\x07"
