"""Random faults. Each injector applies one, and returns its description and how to end it."""

from collections.abc import Callable
from functools import partial
from random import Random
from typing import NamedTuple

from gammamesh.evaluation.simulation.clock_faults import disturb_clocks
from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.evaluation.simulation.node_process import NodeProcess
from gammamesh.evaluation.simulation.process import Process
from gammamesh.evaluation.simulation.replacement import NodeReplacement
from gammamesh.protocol.codec.frame import ADDRESSES, MAX_FRAME_BYTES

FORGED_FRAME_COUNT = 40
DELAY_RANGE_S = (2.0, 20.0)
SLOW_STEP_DURATIONS_S = (0.1, 0.4, 1.5)


class Fault(NamedTuple):
    description: str
    end: Callable[[], object] = lambda: None
    min_duration_s: float = 0.0


def start_if_dead(*processes: Process) -> None:
    for process in processes:
        if process.host is None:
            process.start()


def corrupt_image(image: bytes, random: Random) -> bytes:
    """Overwrite one byte or one page's worth of a database."""
    start = random.randrange(len(image))
    damage = random.randbytes(min(random.choice([1, 4096]), len(image) - start))
    return image[:start] + damage + image[start + len(damage) :]


def forge_frame(random: Random, frame: bytes) -> bytes:
    """Return a replayed, truncated, altered or random frame with the addresses of `frame`."""
    offset = random.randrange(ADDRESSES.size, len(frame))
    random_body = random.randbytes(random.randrange(MAX_FRAME_BYTES))
    altered_byte = bytes([frame[offset] ^ 1 << random.randrange(8)])
    return random.choice(
        [
            frame,
            frame[:offset],
            frame[:offset] + altered_byte + frame[offset + 1 :],
            frame[: ADDRESSES.size] + random_body,
        ]
    )


def inject_forged_frames(cluster: Cluster, random: Random, frame_count: int) -> None:
    for _ in range(frame_count if cluster.recent_frames else 0):
        destination, frame = random.choice(cluster.recent_frames)
        cluster.inject_frame(destination, forge_frame(random, frame))


def delay_frames(cluster: Cluster, random: Random) -> Fault:
    """Delay all frames to some detectors alike, as a backlog in a radio or socket does."""
    addresses = _choose_detectors(cluster, random, random.randrange(len(cluster.layouts)))
    delay_s = round(random.uniform(*DELAY_RANGE_S), 2)
    cluster.delays_s.update(dict.fromkeys(addresses, delay_s))
    return Fault(f"delay frames to detectors {addresses} by {delay_s} s", cluster.delays_s.clear)


def slow_down_nodes(cluster: Cluster, random: Random) -> Fault:
    """Overload one node of a region, or all."""
    nodes = random.choice(cluster.nodes)
    nodes = random.sample(nodes, random.choice([1, len(nodes), len(nodes)]))
    durations_s = {node: node.scheduler.step_duration_s for node in nodes}
    duration_s = random.choice(SLOW_STEP_DURATIONS_S)
    for node in nodes:
        node.scheduler.step_duration_s = duration_s

    def end() -> None:
        for node in nodes:
            node.scheduler.step_duration_s = durations_s[node]

    names = ", ".join(node.name for node in nodes)
    return Fault(f"make each step of the engine on {names} take {duration_s} s", end)


def _choose_detectors(cluster: Cluster, random: Random, region: int) -> list[int]:
    addresses = cluster.list_detector_addresses(region)
    count = round(len(addresses) * random.choice([0.1, 0.3, 1]))
    return sorted(random.sample(addresses, max(count, 1)))


class FaultInjector:
    """Faults overlap freely, within the limits of the fault model.

    Only a minority of a region's disks is lost and not yet caught up, its last complete archive is
    never lost, and only a minority of its nodes keeps a wrong clock.
    """

    def __init__(self, cluster: Cluster, random: Random) -> None:
        self._cluster = cluster
        self._random = random
        self._old_images: dict[NodeProcess, bytes] = {}
        self._lost_disks: list[NodeProcess] = []
        self._bad_clock_nodes = [random.sample(nodes, len(nodes) // 2) for nodes in cluster.nodes]
        self.injectors: tuple[Callable[[], Fault | None], ...] = (
            self.kill_node,
            self.pause_process,
            self.cut_power,
            self.lose_disk,
            self.lose_committed_copies,
            self.fill_disk,
            self.slow_disk,
            self.isolate_node,
            self.cut_link,
            self.split_network,
            self.kill_detectors,
            self.cut_off_detectors,
            self.kill_desk,
            self.cut_off_desk,
            self.skew_clocks,
            self.skew_majority_clocks,
            self.forge_frames,
        )

    def back_up_disk(self) -> None:
        node = self._choose_node()
        self._old_images[node] = node.database.export_image()

    def kill_node(self) -> Fault:
        node = self._choose_node()
        node.kill()
        return Fault(f"kill {node.name}", lambda: start_if_dead(node))

    def pause_process(self) -> Fault:
        node = self._choose_node()
        process = self._random.choice([node, node, *self._cluster.desks])
        process.pause()
        return Fault(f"pause {process.name}", process.resume)

    def cut_power(self) -> Fault:
        regions = self._random.choice([self._cluster.nodes, [self._choose_region_nodes()]])
        nodes = [node for region_nodes in regions for node in region_nodes]
        for node in nodes:
            node.kill()
        names = ", ".join(node.name for node in nodes)
        return Fault(f"cut the power of {names}", lambda: start_if_dead(*nodes))

    def lose_disk(self, node: NodeProcess | None = None) -> Fault | None:
        node = node or self._choose_node()
        if not self._can_lose_disk(node):
            return None
        self._lost_disks.append(node)
        images = {
            "empty": None,
            "corrupt": corrupt_image(node.database.export_image(), self._random),
        }
        images["old"] = self._old_images.get(node)
        kind = self._random.choice(list(images))
        node.replace_disk(images[kind])
        return Fault(f"give {node.name} a disk that is {kind}", lambda: start_if_dead(node))

    def lose_committed_copies(self) -> Fault:
        """Let a bare quorum commit alone, then lose one of its disks and kill its other nodes."""
        cluster, random = self._cluster, self._random
        nodes = self._choose_region_nodes()
        lost, *killed = quorum = random.sample(nodes, len(nodes) // 2 + 1)
        others = [node.address for node in nodes if node not in quorum]
        links = cluster.cut_links(others, [node.address for node in quorum])
        is_active = True

        def lose_copies() -> None:
            cluster.environment.cut_links -= links
            if is_active and self.lose_disk(lost):
                lost.start()
                for node in killed:
                    node.kill()

        def resume_region() -> None:
            desk = random.choice(cluster.desks)
            if is_active and desk.is_running:
                desk.resume_region(lost.region)

        def end() -> None:
            nonlocal is_active
            is_active = False
            start_if_dead(*killed)

        cluster.schedule(random.uniform(0, 15), lose_copies)
        cluster.schedule(random.uniform(30, 90), resume_region)
        names = ", ".join(node.name for node in quorum)
        return Fault(f"commit on {names} alone, lose the first's disk, kill the others", end, 60)

    def fill_disk(self) -> Fault:
        node = self._choose_node()
        node.is_disk_full = True

        def free_disk() -> None:
            node.is_disk_full = False
            start_if_dead(node)

        return Fault(f"fill the disk of {node.name}", free_disk)

    def slow_disk(self) -> Fault:
        node = self._choose_node()
        node.fsync_ticks = self._random.choice([30, 150, 1500])
        description = f"make each fsync of {node.name} take {node.fsync_ticks * 10} ms"
        return Fault(description, lambda: setattr(node, "fsync_ticks", 1))

    def isolate_node(self) -> Fault:
        node = self._choose_node()
        peers = [peer.address for peer in self._cluster.nodes[node.region]]
        scope, others = self._random.choice([("peers", peers), ("all", list(node.plan.link_keys))])
        return self._cut(f"{node.name} and {scope}", [node.address], others)

    def cut_link(self) -> Fault:
        node = self._choose_node()
        peer = self._random.choice(self._cluster.nodes[node.region])
        return self._cut(f"{node.name} and {peer.name}", [node.address], [peer.address])

    def split_network(self) -> Fault:
        addresses = self._cluster.list_addresses()
        side = self._random.sample(addresses, len(addresses) // 2)
        return self._cut("two random halves of all stations", side, sorted({*addresses} - {*side}))

    def kill_detectors(self) -> Fault:
        addresses, detectors = self._choose_detectors(), self._cluster.detectors
        for address in addresses:
            detectors.kill_detector(address)

        def start_detectors() -> None:
            for address in addresses:
                if address not in detectors.stations:
                    detectors.start_detector(address)

        return Fault(f"kill detectors {addresses}", start_detectors)

    def cut_off_detectors(self) -> Fault:
        addresses = self._choose_detectors()
        others = sorted({*self._cluster.list_addresses()} - {*addresses})
        return self._cut(f"detectors {addresses} and all", addresses, others)

    def kill_desk(self) -> Fault:
        desk = self._random.choice(self._cluster.desks)
        desk.kill()
        return Fault(f"kill {desk.name}", lambda: start_if_dead(desk))

    def cut_off_desk(self) -> Fault:
        desk, node = self._random.choice(self._cluster.desks), self._choose_node()
        scope, others = self._random.choice(
            [(node.name, [node.address]), ("all", list(desk.plan.link_keys))]
        )
        return self._cut(f"{desk.name} and {scope}", [desk.address], others)

    def skew_clocks(self) -> Fault:
        """Disturb some detectors' clocks or a minority of a region's, half of the time for good."""
        nodes = self._random.choice(self._bad_clock_nodes)
        addresses = self._random.choice([self._choose_detectors(), [n.address for n in nodes]])
        description, stop, correct = disturb_clocks(self._cluster, self._random, addresses)
        return Fault(description, self._random.choice([stop, correct]))

    def skew_majority_clocks(self) -> Fault:
        """Disturb most or all clocks of a region alike, at times for longer than it resists."""
        random, nodes = self._random, self._choose_region_nodes()
        self._cluster.checker.regions[nodes[0].region].may_have_wrong_time = True
        count = random.choice([len(nodes) // 2 + 1, len(nodes)])
        addresses = [node.address for node in random.sample(nodes, count)]
        description, _, correct = disturb_clocks(self._cluster, random, addresses, is_alike=True)
        return Fault(description, correct, random.choice([0, 0, 100]))

    def forge_frames(self) -> Fault:
        inject_forged_frames(self._cluster, self._random, FORGED_FRAME_COUNT)
        return Fault(f"inject {FORGED_FRAME_COUNT} forged frames")

    def replace_node(self, random: Random, can_reload: bool) -> Fault | None:
        """Revise some peers, separate them from the others, and let the old node run again."""
        cluster = self._cluster
        nodes = random.choice(cluster.nodes)
        replaced = next(filter(self._can_lose_disk, [random.choice(nodes), *nodes]), None)
        if replaced is None:
            return None
        replacement = NodeReplacement(cluster, replaced, can_reload)
        self._lost_disks.append(replacement.successor)
        cut_links: set[tuple[int, int]] = set()
        random.choice([replaced.pause, replaced.kill, replaced.wake])()
        revised = random.sample(replacement.peers, random.randint(1, len(replacement.peers)))
        for peer in revised:
            cluster.schedule(random.uniform(0, 10), partial(replacement.revise_process, peer))
        cluster.schedule(random.uniform(0, 30), replacement.successor.start)

        def separate_plans() -> None:
            if len(revised) > len(replacement.peers) // 2:
                replacement.revert_node(revised[0])
            replaced.resume()
            start_if_dead(replaced)
            cut_links.update(replacement.partition_peers())

        def end() -> None:
            cluster.environment.cut_links -= cut_links
            replacement.complete_rollout()

        cluster.schedule(random.uniform(30, 70), separate_plans)
        names = ", ".join(peer.name for peer in revised)
        return Fault(f"replace {replaced.name}, revise {names}, partition the plans", end, 100)

    def _can_lose_disk(self, node: NodeProcess) -> bool:
        self._lost_disks = [
            other
            for other in self._lost_disks
            if not (other.replica and other.replica.is_caught_up)
        ]
        lost_count = sum(
            other is node or other in self._lost_disks or other.is_log_incomplete()
            for other in self._cluster.nodes[node.region]
        )
        return lost_count <= node.plan.replica_count // 2 and self._has_other_archive(node)

    def _has_other_archive(self, node: NodeProcess) -> bool:
        """Return whether another disk holds all entries that any replica skipped by a snapshot."""
        others = [other for other in self._cluster.nodes[node.region] if other is not node]
        gaps = [gap for other in others for gap in other.get_archive_gaps().log_indexes]
        skipped_index = max((last_index for _, last_index in gaps), default=0)
        return any(
            other not in self._lost_disks
            and not any(other.get_archive_gaps())
            and other.database.get_store(node.region).load()[0].commit_index >= skipped_index
            for other in others
        )

    def _choose_region_nodes(self) -> list[NodeProcess]:
        return self._random.choice(self._cluster.nodes)

    def _choose_node(self) -> NodeProcess:
        """Return a random node, with a bias towards leaders."""
        node = self._random.choice(self._choose_region_nodes())
        leader = self._cluster.find_leader(node.region)
        return leader if leader is not None and self._random.random() < 0.3 else node

    def _choose_detectors(self) -> list[int]:
        return _choose_detectors(self._cluster, self._random, self._choose_node().region)

    def _cut(self, sides: str, first: list[int], second: list[int]) -> Fault:
        direction = self._random.choice(["both ways", "both ways", "outbound", "inbound"])
        if direction == "inbound":
            first, second = second, first
        links = self._cluster.cut_links(first, second, is_one_way=direction != "both ways")
        cut_links = self._cluster.environment.cut_links
        return Fault(f"cut {sides}, {direction}", lambda: cut_links.difference_update(links))
