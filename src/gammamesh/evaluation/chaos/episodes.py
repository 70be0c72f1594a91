"""The fault scenarios. Each acts on one region's nodes or detectors and ends after `duration_s`."""

import socket
from collections.abc import Callable
from contextlib import AbstractContextManager
from dataclasses import dataclass
from random import Random

from gammamesh.evaluation.chaos.injector import Injector, cut_links
from gammamesh.evaluation.history.events import Recovery
from gammamesh.model.address import get_desk_address, is_detector
from gammamesh.model.plan import DetectorPlan
from gammamesh.runtime.datagram import unpack_datagram
from gammamesh.simulator.control import Faults, LinkCut

DEAD_DETECTOR_FRACTION = 0.3
BAD_CLOCK_FRACTION = 0.1
CLOCK_ERRORS_S = (60.0, 600.0)
RESTART_DELAY_S = 3.0
RESUME_S = 35.0
"""A restarted region resumes within this duration, so that the next recovery is timed by itself."""
REROUTE_S = 20.0
"""The same for detectors that return."""
CAPTURE_S = 4.0
BAD_FRAMES_PER_S = 100
PAGE_BYTES = 1024
CORE_SHARE_PER_REPLICA = 0.08


@dataclass
class Target:
    """`nodes` starts with the region's leader. Disk faults of one region all hit `disk_node`."""

    label: str
    injector: Injector
    nodes: list[str]
    disk_node: str
    detectors: list[DetectorPlan]
    duration_s: float
    random: Random

    def wait(self, fraction: float = 1.0) -> None:
        self.injector.sleep(fraction * self.duration_s)

    def list_replicas(self, first: int = 0, end: int | None = None) -> list[int]:
        """Return the addresses of all replicas in the processes `nodes[first:end]`."""
        return self.injector.list_addresses(self.nodes[first:end])

    def draw_majority(self) -> list[str]:
        return self.random.sample(self.nodes, len(self.nodes) // 2 + 1)

    def draw_detectors(self, fraction: float) -> list[int]:
        addresses = [plan.address for plan in self.detectors]
        return self.random.sample(addresses, max(round(fraction * len(addresses)), 1))


def kill_leader(target: Target) -> None:
    with target.injector.kill_processes(target.label, target.nodes[:1], "failover", "catch_up"):
        target.wait()


def pause_leader(target: Target) -> None:
    with target.injector.pause_processes(target.label, target.nodes[:1], "failover", "catch_up"):
        target.wait()


def slow_down_nodes(target: Target) -> None:
    """The region's nodes become slower than a Raspberry Pi, which has an eighth of a core."""
    core_share = CORE_SHARE_PER_REPLICA * len(target.list_replicas(0, 1))
    with target.injector.slow_down_processes(target.label, target.nodes, core_share):
        target.wait()


def partition_leader(target: Target) -> None:
    """The leader loses its peers, but the desks and detectors still reach it."""
    leaders = target.list_replicas(0, 1)
    faults = cut_links(leaders, target.list_replicas(1))
    with target.injector.apply_faults(target.label, faults, leaders, "failover", "catch_up"):
        target.wait()


def cut_one_way(target: Target) -> None:
    """The leader either hears nobody or is heard by nobody."""
    leaders = target.list_replicas(0, 1)
    inside = frozenset(leaders)
    faults = Faults(cuts=(target.random.choice([LinkCut(inside, None), LinkCut(None, inside)]),))
    with target.injector.apply_faults(target.label, faults, leaders, "failover", "catch_up"):
        target.wait()


def kill_majority(target: Target) -> None:
    with target.injector.kill_processes(target.label, target.draw_majority(), "quorum"):
        target.wait()


def pause_majority(target: Target) -> None:
    with target.injector.pause_processes(target.label, target.draw_majority(), "quorum"):
        target.wait()


def partition_all(target: Target) -> None:
    """No replica reaches another, and the desks reach them all."""
    replicas = frozenset(target.list_replicas())
    faults = Faults(cuts=(LinkCut(replicas, replicas),))
    with target.injector.apply_faults(target.label, faults, sorted(replicas), "quorum"):
        target.wait()


def kill_region(target: Target) -> None:
    with target.injector.kill_processes(target.label, target.nodes, "quorum"):
        target.wait()


def restart_second_node(target: Target) -> None:
    """While one node is dead, a second restarts with its disk intact."""
    injector, (dead, restarted) = target.injector, target.random.sample(target.nodes, 2)
    with injector.kill_processes(f"{target.label}, dead node", [dead]):
        target.wait(0.2)
        with injector.kill_processes(target.label, [restarted], "quorum"):
            injector.sleep(RESTART_DELAY_S)
        target.wait(0.8)


def empty_disk(target: Target) -> None:
    with target.injector.kill_processes(target.label, [target.disk_node], "catch_up"):
        target.injector.replace_disk(target.disk_node, None)
        target.wait(0.5)


def roll_back_disk(target: Target) -> None:
    copy = target.injector.copy_disk(target.disk_node)
    target.wait(0.5)
    with target.injector.kill_processes(target.label, [target.disk_node], "catch_up"):
        target.injector.replace_disk(target.disk_node, copy)
        target.wait(0.5)


def corrupt_disk(target: Target) -> None:
    """Overwrite random bytes in about a tenth of the pages of each file."""
    with target.injector.kill_processes(target.label, [target.disk_node], "catch_up"):
        for path in sorted(target.injector.get_data_directory(target.disk_node).iterdir()):
            content = bytearray(path.read_bytes())
            for _ in range(-(-len(content) // (10 * PAGE_BYTES))):
                content[target.random.randrange(len(content))] ^= target.random.randrange(1, 256)
            path.write_bytes(content)
        target.wait(0.5)


def fill_disk(target: Target) -> None:
    with target.injector.fill_disk(target.label, target.nodes[0], "catch_up"):
        target.wait()


def form_stale_majority(target: Target) -> None:
    """A minority misses entries, and then meets a node that has lost them to an old disk."""
    injector, old = target.injector, target.disk_node
    others = [name for name in target.nodes if name != old]
    current, lagging = others[: len(others) // 2], others[len(others) // 2 :]
    copy = injector.copy_disk(old)
    with injector.apply_faults(target.label, cut_links(injector.list_addresses(lagging)), []):
        target.wait(0.4)
    with injector.kill_processes(target.label, current, "quorum"):
        with injector.kill_processes(target.label, [old]):
            injector.replace_disk(old, copy)
        target.wait(0.6)


def cut_desk(target: Target) -> None:
    replicas = target.list_replicas()
    faults = cut_links([get_desk_address(target.random.randrange(2))], replicas)
    with target.injector.apply_faults(target.label, faults, []):
        target.wait()


def _stop_detectors(target: Target, addresses: list[int]) -> None:
    """Survivors count as affected if a chain of live relays still leads to a replica."""
    alive = [plan for plan in target.detectors if plan.address not in addresses]
    routed: set[int] = set()
    while additions := [
        plan.address
        for plan in alive
        if plan.address not in routed
        and any(parent in routed or not is_detector(parent) for parent in plan.parents)
    ]:
        routed.update(additions)
    faults = Faults(stopped_detectors=frozenset(addresses))
    with target.injector.apply_faults(target.label, faults, sorted(routed), "reroute"):
        target.wait()


def kill_relays(target: Target) -> None:
    """The three relays with the deepest subtrees die."""
    relays = sorted(target.detectors, key=lambda plan: -plan.height)[:3]
    _stop_detectors(target, [plan.address for plan in relays])


def kill_detectors(target: Target) -> None:
    _stop_detectors(target, target.draw_detectors(DEAD_DETECTOR_FRACTION))


def restart_detectors(target: Target) -> None:
    """All of the region's detectors lose their power and their buffers."""
    addresses = target.draw_detectors(1.0)
    faults = Faults(stopped_detectors=frozenset(addresses))
    with target.injector.apply_faults(target.label, faults, addresses, "restart"):
        target.wait()


def _isolate_detectors(target: Target) -> AbstractContextManager[None]:
    addresses = target.draw_detectors(1.0)
    return target.injector.apply_faults(target.label, cut_links(addresses), addresses, "backfill")


def _restart_nodes(target: Target, names: list[str], *recoveries: Recovery) -> None:
    with target.injector.kill_processes(f"{target.label}, nodes", names, *recoveries):
        target.injector.sleep(RESTART_DELAY_S)


def cut_detectors(target: Target) -> None:
    with _isolate_detectors(target):
        target.wait()


def restart_region_in_outage(target: Target) -> None:
    """All nodes restart late in an outage, so that its backlog predates them by minutes."""
    with _isolate_detectors(target):
        target.wait(0.9)
        _restart_nodes(target, target.nodes)
        target.injector.sleep(max(0.1 * target.duration_s - RESTART_DELAY_S, RESUME_S))


def interrupt_backfill(target: Target) -> None:
    """The leader or all nodes restart while the backlog of an outage arrives."""
    cut_detectors(target)
    target.injector.sleep(REROUTE_S + target.random.uniform(0, 0.4) * target.duration_s)
    _restart_nodes(target, target.random.choice([target.nodes[:1], target.nodes]), "quorum")


def fail_over_after_gap(target: Target) -> None:
    """The leader restarts soon after a gap that no backfill can close."""
    restart_detectors(target)
    target.injector.sleep(REROUTE_S)
    _restart_nodes(target, target.nodes[:1], "quorum")


def shift_clocks(target: Target) -> None:
    """The clocks of a tenth of the detectors and of the leader are off by minutes."""
    addresses = target.draw_detectors(BAD_CLOCK_FRACTION) + target.list_replicas(0, 1)
    offsets_s = {
        address: target.random.choice([-1, 1]) * target.random.uniform(*CLOCK_ERRORS_S)
        for address in addresses
    }
    faults = Faults(clock_offsets_s=offsets_s)
    with target.injector.apply_faults(target.label, faults, addresses, "clock"):
        target.wait()


def send_bad_frames(target: Target) -> None:
    """Record authentic frames for one node, and send them and their mutations to all nodes."""
    injector, random = target.injector, target.random
    with injector.kill_processes(f"{target.label}, capture", target.nodes[-1:]):
        datagrams = injector.capture_datagrams(target.nodes[-1], CAPTURE_S)
    frames = [frame for datagram in datagrams for frame in unpack_datagram(datagram)] or [b""]
    targets = [(name, a) for name in target.nodes for a in injector.list_addresses([name])]
    with (
        injector.apply_faults(target.label, Faults(), target.list_replicas(), "rejection"),
        socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender,
    ):
        for _ in range(round(target.duration_s - CAPTURE_S)):
            for _ in range(BAD_FRAMES_PER_S):
                sender.sendto(random.choice(frames), injector.get_endpoint(target.nodes[-1]))
                name, address = random.choice(targets)
                frame = address.to_bytes(4) + random.choice(frames)[4:]
                sender.sendto(_mutate_frame(frame, random), injector.get_endpoint(name))
            injector.sleep(1.0)


def _mutate_frame(frame: bytes, random: Random) -> bytes:
    index = random.randrange(len(frame))
    return random.choice(
        [
            frame,
            frame[:index],
            frame[:index] + random.randbytes(1) + frame[index + 1 :],
            frame[:8] + random.randbytes(random.randrange(300)),
            random.randbytes(random.randrange(1500)),
            b"\xff" + random.randbytes(random.randrange(300)),
        ]
    )


EPISODES: dict[str, Callable[[Target], None]] = {
    "leader-kill": kill_leader,
    "leader-pause": pause_leader,
    "slow-node": slow_down_nodes,
    "leader-partition": partition_leader,
    "one-way-partition": cut_one_way,
    "majority-kill": kill_majority,
    "majority-pause": pause_majority,
    "full-partition": partition_all,
    "region-kill": kill_region,
    "second-restart": restart_second_node,
    "empty-disk": empty_disk,
    "old-disk": roll_back_disk,
    "corrupt-disk": corrupt_disk,
    "full-disk": fill_disk,
    "stale-majority": form_stale_majority,
    "desk-cut": cut_desk,
    "relay-deaths": kill_relays,
    "detector-deaths": kill_detectors,
    "detector-restart": restart_detectors,
    "detector-outage": cut_detectors,
    "outage-restart": restart_region_in_outage,
    "backfill-restart": interrupt_backfill,
    "gap-failover": fail_over_after_gap,
    "bad-clocks": shift_clocks,
    "bad-frames": send_bad_frames,
    "hotspot": kill_leader,
}
