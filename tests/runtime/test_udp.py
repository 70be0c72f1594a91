"""The UDP runtime of a deployment, between two runners on loopback."""

import asyncio
import socket
import subprocess
import sys

import msgspec
import pytest
import uvloop

from gammamesh.model.config import Config
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.plan import ProcessPlan
from gammamesh.protocol.codec.frame import seal_handshake
from gammamesh.protocol.link.port import Priority
from gammamesh.runtime import endpoints
from gammamesh.runtime.clock import SiteClock
from gammamesh.runtime.resources import PortAllocator
from gammamesh.runtime.udp import UdpRunner
from gammamesh.simulator.control import ControlDirectory, Faults, LinkCut
from gammamesh.simulator.runner import SimulatedRunner
from tests.protocol.link.network import RecordingStation

CLOCK = SiteClock(speed=20)
TIMEOUT_S = 60
FIELD_COMMANDS = [
    "node",
    "detector",
    "desk",
    "plan",
    "coverage",
    "replay",
    "audit",
    "status",
    "watch",
    "decisions",
]


def build_plans(hosts=("127.0.0.1", "127.0.0.1"), loss_fraction=0.0):
    allocator = PortAllocator()
    routes = {i: (host, allocator.allocate_port(socket.SOCK_DGRAM)) for i, host in enumerate(hosts)}
    config = Config(radio=RadioConfig(loss_fraction=loss_fraction))
    return [
        ProcessPlan(name=host, role="node", host=host, udp_port=port, config=config, routes=routes)
        for host, port in routes.values()
    ]


def exchange_message(runners, timeout_s=TIMEOUT_S):
    """Return whether a message from station 0 reaches station 1 within `timeout_s`."""
    sender, receiver = stations = [
        RecordingStation(runner.create_radio(index, {1 - index: bytes(16)}))
        for index, runner in enumerate(runners)
    ]

    async def send_until_received():
        while not receiver.messages:
            sender.radio.send(1, b"count", Priority.FRESH, CLOCK.get_now())
            runners[0].wake(sender)
            await asyncio.sleep(0.02)

    async def run_runners():
        for runner, station in zip(runners, stations, strict=True):
            runner.add_station(station)
        tasks = [asyncio.create_task(runner.run()) for runner in runners]
        tasks.append(asyncio.create_task(send_until_received()))
        done, _ = await asyncio.wait(tasks, timeout=timeout_s, return_when="FIRST_COMPLETED")
        for task in done:
            task.result()

    uvloop.run(run_runners())
    return bool(receiver.messages)


@pytest.fixture
def name_server(monkeypatch):
    """Replaces the resolver. A name's answers are used in turn, and the last one repeats."""
    answers = {}

    def get_address_info(name, port, family=0, kind=0):
        queue = answers.get(name, [[]])
        addresses = queue.pop(0) if len(queue) > 1 else queue[0]
        results = [
            (socket.AF_INET6 if ":" in address else socket.AF_INET, kind, 0, "", (address, port))
            for address in addresses
        ]
        if results := [result for result in results if family in (0, result[0])]:
            return results
        raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")

    monkeypatch.setattr(socket, "getaddrinfo", get_address_info)
    monkeypatch.setattr(endpoints, "RETRY_INTERVAL_S", 0.01)
    monkeypatch.setattr(endpoints, "REFRESH_INTERVAL_S", 0.01)
    return answers


def test_only_a_simulated_site_applies_the_plans_loss(tmp_path):
    plans, control = build_plans(loss_fraction=1.0), ControlDirectory(tmp_path)
    assert exchange_message([UdpRunner(plan, CLOCK) for plan in plans])
    assert not exchange_message([SimulatedRunner(plan, CLOCK, control) for plan in plans], 1)


def test_a_process_logs_a_peer_of_another_version_once(monkeypatch, capsys):
    def seal_as_release_0_4_0(link_key, body):
        return seal_handshake(link_key, body[:8] + bytes(2) + body[10:])

    monkeypatch.setattr("gammamesh.protocol.link.handshake.seal_handshake", seal_as_release_0_4_0)
    monkeypatch.setattr("gammamesh.runtime.udp.REFUSAL_CHECK_INTERVAL_S", 0.05)
    assert not exchange_message([UdpRunner(plan, CLOCK) for plan in build_plans()], 2)
    log = capsys.readouterr().err
    assert log.count("runs release 0.4.0 or earlier. Upgrade the detector with address 0.") == 1


def test_simulated_site_follows_the_faults_file(tmp_path):
    plans, control = build_plans(), ControlDirectory(tmp_path)

    def create_runners():
        control.write_faults(Faults(cuts=(LinkCut(frozenset({0})),), clock_offsets_s={0: 1e9}))
        return [SimulatedRunner(plan, CLOCK, ControlDirectory(tmp_path)) for plan in plans]

    runners = create_runners()
    assert runners[0].create_clock_reader(0)(CLOCK.get_now()) > CLOCK.read_site_time() + 1e8
    assert not exchange_message(runners, 1)
    runners = create_runners()
    control.reset()
    assert exchange_message(runners)


def test_unresolvable_peer_is_logged_once_and_stops_no_other_link(name_server, capsys):
    plans = build_plans(("127.0.0.1", "127.0.0.1", "gone.invalid"))
    runners = [UdpRunner(plan, CLOCK) for plan in plans[:2]]
    station = RecordingStation(runners[0].create_radio(3, {2: bytes(16)}))
    station.radio.send(2, b"count", Priority.FRESH, CLOCK.get_now())
    runners[0].add_station(station)
    assert exchange_message(runners)
    assert capsys.readouterr().err.count('"host_unresolved","host":"gone.invalid"') == 2


@pytest.mark.parametrize(
    "answers",
    [
        [["::1", "127.0.0.1"]],
        [[], [], ["127.0.0.1"]],
        [["127.0.0.1"], []],
    ],
    ids=["ipv6-first", "resolves-later", "stops-resolving"],
)
@pytest.mark.parametrize("own_host", ["localhost", "gate.invalid"])
def test_host_names_reach_an_ipv4_peer(name_server, own_host, answers):
    name_server[own_host] = list(answers)
    plans = build_plans((own_host, "127.0.0.1"))
    plans[0] = msgspec.structs.replace(plans[0], routes={1: plans[0].routes[1]})
    assert exchange_message([UdpRunner(plan, CLOCK) for plan in plans])


def test_field_commands_load_neither_simulator_nor_evaluation():
    modules = ", ".join(f"gammamesh.cli.{name}" for name in ("main", *FIELD_COMMANDS))
    script = f"import sys, gammamesh.runtime.node, {modules}; print(*sys.modules)"
    names = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert "gammamesh.desk.process" in names
    assert {"gammamesh.simulator", "gammamesh.evaluation"}.isdisjoint(names)
