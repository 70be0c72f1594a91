"""The first byte of each replica-to-replica message."""

from gammamesh.protocol.codec.desk_messages import OVERHEARD_PREFIX

RAFT = b"\x01"
OVERHEARD_RAFT = OVERHEARD_PREFIX
FORWARD = b"\x02"
CLOCK = b"\x03"
HALO_REQUEST = b"\x04"
HALO_COUNTS = b"\x05"
REPAIR = b"\x06"
READ_INDEX = b"\x07"
UNLOGGED = b"\x08"
HALO_UPDATE = b"\x09"
HALO_ROLE = b"\x0a"
COUNT_REQUEST = b"\x0b"
COUNT_REPLY = b"\x0c"
HALO_HISTORY = b"\x0d"
ACCEPTANCE = b"\x10"
PEER_REPORT = b"\x11"
FRESH_UNLOGGED = b"\x18"

HALO_KINDS = (HALO_REQUEST, HALO_COUNTS, HALO_UPDATE, HALO_HISTORY)
