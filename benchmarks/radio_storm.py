"""Simulates a storm, and prints each role's bytes by kind of message, and the delays.

    python benchmarks/radio_storm.py --first-seed 1 --detectors 400

A seed determines the run. `evaluation.simulation.storm` describes the scenario. The bytes are means
over the regions, for the 35 s that a node is away and for the time after its return.
"""

import random
from collections import Counter, defaultdict
from collections.abc import Sequence
from functools import partial
from typing import Annotated, Any

import typer

from gammamesh.cli.simulate import map_seeds, print_table
from gammamesh.consensus.messages import decode_message, split_generations
from gammamesh.evaluation.simulation.measurements import Samples
from gammamesh.evaluation.simulation.storm import (
    FAULT_END_S,
    FAULT_START_S,
    SCORING_METHODS,
    Storm,
    StormSpec,
)
from gammamesh.model.address import get_desk_address, is_desk, is_detector, is_replica
from gammamesh.protocol.codec.desk_messages import decode_replica_message
from gammamesh.protocol.codec.frame import MESSAGE
from gammamesh.protocol.link import port
from gammamesh.protocol.link.queue import UNNUMBERED, Item, SendQueue
from gammamesh.region import messages
from gammamesh.region.scoring.scorer import Scorer

KIND_NAMES = {value: name.lower() for name, value in vars(messages).items() if type(value) is bytes}
ROLES = ("leader", "follower", "victim")
Rates = dict[tuple[str, str, str], list[float]]
"""By phase, role and kind: B/s in each region."""


def classify_message(peers: Sequence[int], payload: bytes) -> str:
    if is_detector(peers[0]):
        return "mesh"
    if all(map(is_desk, peers)):
        message = decode_replica_message(payload, peers[0] - get_desk_address(0))
        return f"desk {type(message).__name__}"
    if payload[:1] not in (messages.RAFT, messages.OVERHEARD_RAFT):
        return KIND_NAMES.get(payload[:1], "unknown")
    name = type(decode_message(split_generations(payload[1:])[1])).__name__.removeprefix("Short")
    if payload[:1] == messages.OVERHEARD_RAFT:
        return "raft decision"
    return f"raft {name}"


def trace_messages() -> Counter[tuple[int, str]]:
    """Patch the link layer to count the payload that each replica transmits, by kind."""
    sent_bytes: Counter[tuple[int, str]] = Counter()
    kinds: dict[Item, str] = {}
    take_data, add_supplied = SendQueue.take_data, port._SuppliedFrame.add
    add_item, separate_links = SendQueue.add_item, SendQueue.separate_links
    addresses: dict[SendQueue, int] = {}
    get_transmitter = port.Radio._get_transmitter

    def trace_transmitter(radio: port.Radio, peer: int) -> Any:
        transmitter = get_transmitter(radio, peer)
        if is_replica(radio.address):
            addresses[transmitter.queue] = radio.address
        return transmitter

    def trace_item(queue: SendQueue, item: Item, priority: int) -> None:
        if queue in addresses and item.descriptor in (MESSAGE, UNNUMBERED):
            kinds[item] = classify_message([link.peer for link in item.links], item.data)
            if kinds[item] == "raft Append" and item.descriptor == UNNUMBERED:
                kinds[item] = "raft Append, reliable"
        add_item(queue, item, priority)

    def trace_copies(queue: SendQueue, priority: int, index: int, links: list[Any]) -> None:
        kind = kinds.get(queue.items[priority][index], "retransmissions")
        separate_links(queue, priority, index, links)
        for item in queue.items[priority][index : index + len(links) + 1]:
            if queue in addresses and item.descriptor in (MESSAGE, UNNUMBERED):
                kinds.setdefault(item, kind)

    def trace_data(queue: SendQueue, priority: int, index: int, size: int) -> bytes:
        item = queue.items[priority][index]
        data = take_data(queue, priority, index, size)
        if queue in addresses:
            sent_bytes[addresses[queue], kinds.get(item, "retransmissions")] += len(data)
        return data

    def trace_supplied(frame: Any, peers: Sequence[int], payload: bytes) -> bool:
        is_added = add_supplied(frame, peers, payload)
        if is_added and is_replica(frame._radio.address):
            sent_bytes[frame._radio.address, classify_message(peers, payload)] += len(payload)
        return is_added

    for owner, name, function in [
        (port.Radio, "_get_transmitter", trace_transmitter),
        (SendQueue, "add_item", trace_item),
        (SendQueue, "separate_links", trace_copies),
        (SendQueue, "take_data", trace_data),
        (port._SuppliedFrame, "add", trace_supplied),
    ]:
        setattr(owner, name, function)
    return sent_bytes


PAYLOAD_BYTES = trace_messages()


def measure_phase(storm: Storm, phase: str, duration_s: int) -> Rates:
    """Attribute each second's bytes to the role that a node has at its start."""
    cluster, totals = storm.cluster, defaultdict[tuple[int, str], Counter[str]](Counter)
    seconds: Counter[tuple[int, str]] = Counter()
    for _ in range(duration_s):
        roles = {}
        for region, nodes in enumerate(cluster.nodes):
            for node in (node for node in nodes if node.is_running):
                role = "victim" if node in storm.victims else "follower"
                roles[node.address] = (
                    region,
                    "leader" if node is cluster.find_leader(region) else role,
                )
        PAYLOAD_BYTES.clear()
        earlier_bytes = {address: cluster.sent_bytes[address] for address in roles}
        storm.run_for(1)
        seconds.update(roles.values())
        for address, key in roles.items():
            totals[key]["TOTAL"] += cluster.sent_bytes[address] - earlier_bytes[address]
        for (address, kind), byte_count in PAYLOAD_BYTES.items():
            if address in roles:
                totals[roles[address]][kind] += byte_count
    rates: Rates = defaultdict(list)
    for (region, role), counts in totals.items():
        counts["headers, tags, handshakes"] = 2 * counts["TOTAL"] - counts.total()
        for kind, byte_count in counts.items():
            rates[phase, role, kind].append(byte_count / seconds[region, role])
    return rates


def disable_engine() -> None:
    for name in SCORING_METHODS:
        setattr(Scorer, name, lambda *_: [])


def run_trial(
    spec: StormSpec, duration_s: int, has_engine: bool, seed: int
) -> tuple[Rates, Samples]:
    if not has_engine:
        disable_engine()
    storm = Storm(spec, seed)
    rates = measure_phase(storm, "away", FAULT_END_S - FAULT_START_S)
    rates |= measure_phase(storm, "back", duration_s)
    busiest = {f"{key[0]}_{key[1]}_bytes_per_s": rates[key] for key in rates if key[2] == "TOTAL"}
    return rates, storm.measure_outcome() | busiest


def print_rates(trials: list[Rates]) -> None:
    pooled: Rates = defaultdict(list)
    for rates in trials:
        for key, values in rates.items():
            pooled[key] += values
    columns = [(phase, role) for phase in ("away", "back") for role in ROLES]
    columns = [column for column in columns if (*column, "TOTAL") in pooled]
    print(f"{'B/s':30}", *(f"{' '.join(column):>14}" for column in columns))
    for kind in sorted({key[2] for key in pooled}, key=lambda name: (name == "TOTAL", name)):
        means = [sum(pooled[*item, kind]) / len(pooled[*item, "TOTAL"]) for item in columns]
        if max(means) >= 0.3:
            print(f"{kind:30}", *(f"{mean:14.1f}" for mean in means))


def run_benchmark(
    trials: Annotated[int, typer.Option(min=1)] = 1,
    first_seed: Annotated[int | None, typer.Option(help="Default: a fresh seed.")] = None,
    detectors: int = 900,
    loss: float = 0.1,
    rain: bool = True,
    traffic: bool = True,
    fault: bool = True,
    empty_disks: bool = False,
    spread_nodes: bool = False,
    engine: Annotated[bool, typer.Option(help="Without it: faster, and no decisions.")] = True,
    duration_s: Annotated[int, typer.Option(help="After the nodes' return.")] = 150,
    workers: int | None = None,
) -> None:
    first_seed = random.randrange(10**9) if first_seed is None else first_seed
    spec = StormSpec(detectors, loss, rain, traffic, fault, empty_disks, spread_nodes)
    seeds = range(first_seed, first_seed + trials)
    results = list(map_seeds(partial(run_trial, spec, duration_s, engine), seeds, workers))
    print_rates([rates for rates, _ in results])
    print_table(f"Seeds from {first_seed}", [samples for _, samples in results])


if __name__ == "__main__":
    typer.run(run_benchmark)
