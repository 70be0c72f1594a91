"""32-bit radio addresses. A detector's address is its index in the plan."""

REPLICA_BASE = 0x4000_0000
DESK_BASE = 0x7F00_0000
MAX_REPLICA_COUNT = 8


def get_replica_address(region: int, rank: int) -> int:
    return REPLICA_BASE + region * MAX_REPLICA_COUNT + rank


def split_replica_address(address: int) -> tuple[int, int]:
    """Return (region, rank)."""
    return divmod(address - REPLICA_BASE, MAX_REPLICA_COUNT)


def get_desk_address(desk_index: int) -> int:
    return DESK_BASE + desk_index


def describe_address(address: int) -> str:
    if is_detector(address):
        return f"the detector with address {address}"
    if is_desk(address):
        return f"desk {address - DESK_BASE}"
    region, rank = split_replica_address(address)
    return f"replica {rank} of region {region}"


def is_detector(address: int) -> bool:
    return address < REPLICA_BASE


def is_replica(address: int) -> bool:
    return REPLICA_BASE <= address < DESK_BASE


def is_desk(address: int) -> bool:
    return address >= DESK_BASE
