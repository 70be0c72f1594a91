"""Measures every transmitter of a running cluster from a packet capture, without its counters.

    python -m benchmarks.capture DIR/cluster.json --duration-s 60

It runs tcpdump on the cluster's own ports. The parser deliberately shares no code with
the link layer: it follows docs/link-layer.md.
"""

import json
import struct
import subprocess
import tempfile
import time
from array import array
from collections import defaultdict, deque
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import groupby
from pathlib import Path

import dpkt
import numpy as np
import typer

REPLICA_BASE = 0x4000_0000
DESK_BASE = 0x7F00_0000
UDP_PAYLOAD_OFFSET = 16 + 20 + 8
"""After the Linux cooked capture, IPv4 and UDP headers."""
LIMIT_BYTES_PER_S = 200
MAX_FRAME_BYTES = 255
COPY_WINDOW_FRAMES = 8
WINDOW_S = 10.0
SUSTAINED_WINDOW_S = 60.0


@contextmanager
def capture_ports(ports: list[int], path: Path) -> Iterator[None]:
    """Write the datagrams sent from `ports` to `path`. Fails if the kernel drops any."""
    groups = groupby(enumerate(sorted(ports)), lambda item: item[1] - item[0])
    runs = [[port for _, port in group] for _, group in groups]
    port_filter = " or ".join(f"udp src portrange {run[0]}-{run[-1]}" for run in runs)
    command = ["tcpdump", "-i", "any", "-y", "LINUX_SLL", "-n", "-s", "1500", "-B", "262144"]
    command += ["-w", "-", port_filter]
    with path.open("wb") as file:
        process = subprocess.Popen(command, stdout=file, stderr=subprocess.PIPE, text=True)
    try:
        if not any("listening" in line for line in process.stderr):
            raise RuntimeError(f"{' '.join(command)} did not start")
        yield
    finally:
        process.terminate()
        report = process.communicate()[1]
    if "\n0 packets dropped by kernel" not in report:
        raise RuntimeError(f"the capture is incomplete: {report}")


def read_frames(path: Path) -> tuple[np.ndarray, ...]:
    """Return the time, source, destination and size of each captured frame, and if it is a copy.

    The emulator sends a shared frame once to each addressee. All but the first are copies.
    """
    times, sources, destinations, sizes = array("d"), array("q"), array("q"), array("q")
    copy_flags, recent_frames = array("b"), defaultdict(lambda: deque(maxlen=COPY_WINDOW_FRAMES))
    with path.open("rb") as file:
        for timestamp, packet in dpkt.pcap.Reader(file):
            is_batch = packet[UDP_PAYLOAD_OFFSET] == 0xFF
            offset = UDP_PAYLOAD_OFFSET + is_batch
            while offset < len(packet):
                size = packet[offset] if is_batch else len(packet) - offset
                destination, source = struct.unpack_from(">II", packet, offset + is_batch)
                times.append(timestamp)
                sources.append(source)
                destinations.append(destination)
                sizes.append(size)
                body = packet[offset + is_batch + 8 : offset + is_batch + size]
                is_shared = body[4] >> 5 != 0
                transmitter = source, destination >> 3 if source >= DESK_BASE else 0
                copy_flags.append(is_shared and body in recent_frames[transmitter])
                if is_shared and not copy_flags[-1]:
                    recent_frames[transmitter].append(body)
                offset += is_batch + size
    return *map(np.asarray, (times, sources, destinations, sizes)), np.asarray(copy_flags) > 0


def measure_transmitters(times_s: np.ndarray, keys: np.ndarray, sizes: np.ndarray) -> dict:
    """Return the load of the transmitters that `keys` names; `times_s` starts at 0."""
    indexes = np.unique(keys, return_inverse=True)[1]
    axis_s = times_s + indexes * (times_s.max() + 2 * SUSTAINED_WINDOW_S)
    order = np.argsort(axis_s, kind="stable")
    axis_s, totals = axis_s[order], np.concatenate([[0], np.cumsum(sizes[order])])

    def compute_peak(window_s: float) -> float:
        starts = np.searchsorted(axis_s, axis_s - window_s, side="right")
        return float((totals[1:] - totals[starts]).max() / window_s)

    return {
        "link_count": int(indexes.max() + 1),
        "frame_count": len(sizes),
        "total_bytes": int(sizes.sum()),
        "mean_bytes_per_s": np.bincount(indexes, sizes),
        "peak_10_s_bytes_per_s": round(compute_peak(WINDOW_S), 1),
        "peak_60_s_bytes_per_s": round(compute_peak(SUSTAINED_WINDOW_S), 1),
    }


def summarize_capture(path: Path, speed: float) -> dict:
    """Return the load per kind of link, in site time.

    A link's load is that of the frames that address it.
    A frame is captured when it has arrived, so a window may hold one frame that began before it.
    """
    times, sources, destinations, sizes, is_copy = read_frames(path)
    times_s = (times - times.min()) * speed
    links = sources << 32 | destinations
    from_detector, to_detector = sources < REPLICA_BASE, destinations < REPLICA_BASE
    from_desk, to_desk = sources >= DESK_BASE, destinations >= DESK_BASE
    is_fusion = ~(from_detector | to_detector | from_desk | to_desk)
    is_local = sources >> 3 == destinations >> 3
    kinds = {
        "detector, all its links": (from_detector & ~is_copy, sources),
        "node, all its links": (~(from_detector | from_desk | is_copy), sources),
        "desk, all its links to a region": (
            from_desk & ~is_copy,
            sources << 32 | destinations >> 3,
        ),
        "node to detector": (~from_detector & to_detector, links),
        "node to node in a region": (is_fusion & is_local, links),
        "node to neighbor region": (is_fusion & ~is_local, links),
        "node to desk": (to_desk, links),
        "desk to node": (from_desk, links),
    }
    summary = {}
    for kind, (mask, keys) in kinds.items():
        if mask.any():
            load = summary[kind] = measure_transmitters(times_s[mask], keys[mask], sizes[mask])
            means = load.pop("mean_bytes_per_s") / times_s.max()
            for name, percent in (("p50", 50), ("p90", 90), ("max", 100)):
                load[f"mean_{name}_bytes_per_s"] = round(float(np.percentile(means, percent)), 1)
    peak = max(load["peak_10_s_bytes_per_s"] for load in summary.values())
    is_within_budget = peak <= LIMIT_BYTES_PER_S + MAX_FRAME_BYTES / WINDOW_S
    return {
        "duration_s": round(float(times_s.max()), 1),
        "bytes_per_s": round(float(sizes[~is_copy].sum() / times_s.max()), 1),
        "max_frame_bytes": int(sizes.max()),
        "is_within_budget": bool(is_within_budget and sizes.max() <= MAX_FRAME_BYTES),
        "links": summary,
    }


def run_benchmark(cluster_path: Path, duration_s: float = 60.0) -> None:
    """Capture for `duration_s` of site time and print the link loads as JSON."""
    cluster = json.loads(cluster_path.read_text())
    speed = cluster["clock"]["speed"]
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "cluster.pcap"
        with capture_ports([process["udp_port"] for process in cluster["processes"]], path):
            time.sleep(duration_s / speed)
        summary = summarize_capture(path, speed)
    print(json.dumps(summary, indent=2))
    raise typer.Exit(0 if summary["is_within_budget"] else 1)


if __name__ == "__main__":
    typer.run(run_benchmark)
