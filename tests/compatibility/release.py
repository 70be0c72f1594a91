import socket
import struct
import tarfile
import zlib
from pathlib import Path

import msgspec

from gammamesh.runtime.resources import PortAllocator

RELEASES = ("0.1.0", "fcaf8eb", "2287582", "0.4.0", "0.5.0")
"""The second and third release had the version 0.1.0 too, so they are named by their commits."""
PLAN_HEADER = struct.Struct("<4sHI")


def assign_free_ports(plan_directory):
    """Change only the UDP ports of the plans, which stay in the release's format."""
    plans = {
        path: msgspec.msgpack.decode(path.read_bytes()[PLAN_HEADER.size :])
        for path in plan_directory.glob("*.plan")
    }
    allocator = PortAllocator()
    ports = {
        plan["udp_port"]: allocator.allocate_port(socket.SOCK_DGRAM) for plan in plans.values()
    }
    for path, plan in plans.items():
        plan["udp_port"] = ports[plan["udp_port"]]
        for endpoint in plan["routes"].values():
            endpoint[1] = ports[endpoint[1]]
        payload = msgspec.msgpack.encode(plan)
        path.write_bytes(PLAN_HEADER.pack(b"GMPL", 1, zlib.crc32(payload)) + payload)


def extract_release(directory, release="0.1.0"):
    """Copy the files that record_release.py archived, with their modification times."""
    with tarfile.open(Path(__file__).with_name(f"release-{release}.tar.xz")) as archive:
        archive.extractall(directory, filter="data")
    assign_free_ports(directory / "cluster" / "plan")
    assign_free_ports(directory / "plan")
    return directory
