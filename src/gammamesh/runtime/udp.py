"""Runs the stations of one process on an asyncio loop and one UDP socket."""

import asyncio
import gc
import math
import os
import random
import signal
import socket
from collections import defaultdict
from collections.abc import Callable, Coroutine
from ipaddress import ip_address
from pathlib import Path

import msgspec
import uvloop

from gammamesh.model.errors import InputError
from gammamesh.model.plan import LinkKeys, ProcessPlan
from gammamesh.protocol.link.host import TICKS_PER_S, StationHost
from gammamesh.protocol.link.port import Radio, Station
from gammamesh.runtime.clock import SiteClock
from gammamesh.runtime.control import ControlDirectory, Faults
from gammamesh.runtime.datagram import pack_datagrams, unpack_datagram
from gammamesh.runtime.logs import log_event

SOCKET_BUFFER_BYTES = 8 << 20
RECEIVE_BYTES = 2048
MAX_DATAGRAMS_PER_READ = 2048
READ_DELAY_S = 0.003
TIMER_RESOLUTION_S = 0.001
FAULT_POLL_INTERVAL_S = 0.25
GC_THRESHOLDS = (20_000, 20, 100)


class UdpRunner:
    """Binds the plan's UDP port. Stations run while `run` is awaited.

    `faults` follows the control directory, if there is one.
    """

    def __init__(
        self, plan: ProcessPlan, clock: SiteClock, control_directory: Path | None = None
    ) -> None:
        self.clock = clock
        self.host = StationHost(plan.config.radio, random.Random())
        self.faults = Faults()
        self.sent_frame_count = self.sent_bytes = self.send_error_count = 0
        self._plan = plan
        self._control = None if control_directory is None else ControlDirectory(control_directory)
        self._socket = _bind_socket(plan)
        endpoints = {
            endpoint: _resolve_endpoint(*endpoint, self._socket.family)[1]
            for endpoint in set(plan.routes.values())
        }
        self._routes = {address: endpoints[endpoint] for address, endpoint in plan.routes.items()}
        self._failure: asyncio.Future[None] | None = None
        self._timer: asyncio.Handle | None = None
        self._timer_deadline = math.inf
        self._is_watching_socket = False
        self._refresh_faults()

    def create_radio(self, address: int, link_keys: LinkKeys) -> Radio:
        return Radio(address, link_keys, self._plan.config.radio, os.urandom)

    def create_clock_reader(self, address: int) -> Callable[[], float]:
        """Return the wall clock of the station `address`, as site time."""
        read_site_time = self.clock.read_site_time
        return lambda: read_site_time() + self.faults.clock_offsets_s.get(address, 0.0)

    def add_station(self, station: Station) -> None:
        self.host.add_station(station, self.clock.get_now())
        self.wake(station)

    def wake(self, *stations: Station) -> None:
        """Poll `stations` within a tick, since they changed outside `receive` and `poll`."""
        now = self.clock.get_now()
        for station in stations:
            self.host.wake(station, now)
        if self._is_watching_socket:
            self._schedule_timer()

    async def run(self) -> None:
        """Run until cancelled. An exception in a station ends the run and is raised here."""
        loop = asyncio.get_running_loop()
        self._failure = loop.create_future()
        self._watch_socket(True)
        self._schedule_timer()
        try:
            timeout_s = None if self._control is None else FAULT_POLL_INTERVAL_S
            while not self._failure.done():
                await asyncio.wait([self._failure], timeout=timeout_s)
                self._refresh_faults()
            self._failure.result()
        finally:
            self._failure = None
            if self._timer is not None:
                self._timer.cancel()
            loop.remove_reader(self._socket)
            self._socket.close()
            log_event(
                "radio_totals",
                sent_frame_count=self.sent_frame_count,
                sent_bytes=self.sent_bytes,
                send_error_count=self.send_error_count,
                unroutable_frame_count=self.host.unroutable_frame_count,
            )

    def _refresh_faults(self) -> None:
        try:
            faults = None if self._control is None else self._control.read_changed_faults()
        except msgspec.DecodeError as error:
            log_event("faults_ignored", error=str(error))
            return
        if faults is not None:
            self.faults = faults
            self.host.is_link_cut = faults.is_link_cut if faults.cuts else None

    def _call_guarded(self, handle_event: Callable[[], None]) -> None:
        if self._failure is None or self._failure.done():
            return
        try:
            handle_event()
        except Exception as error:
            self._failure.set_exception(error)

    def _handle_tick(self) -> None:
        """Send what is due. A busy process then lets the other senders' datagrams arrive."""
        self._timer, self._timer_deadline = None, math.inf
        self._send_frames(self.host.take_due_frames(self.clock.get_now()))
        if self._is_watching_socket:
            self._run_stations()
        else:
            delay_s = READ_DELAY_S / self.clock.speed
            asyncio.get_running_loop().call_later(delay_s, self._call_guarded, self._run_stations)

    def _run_stations(self) -> None:
        self._receive_frames()
        now = self.clock.get_now()
        self._send_frames(self.host.advance(now))
        self._schedule_timer()
        # A busy process reads once per tick: a wake-up per datagram costs more than its frames.
        self._watch_socket(self._timer_deadline - now > 1 / TICKS_PER_S)

    def _watch_socket(self, is_watching: bool) -> None:
        if is_watching != self._is_watching_socket:
            self._is_watching_socket = is_watching
            if is_watching:
                asyncio.get_running_loop().add_reader(
                    self._socket, self._call_guarded, self._run_stations
                )
            else:
                asyncio.get_running_loop().remove_reader(self._socket)

    def _receive_frames(self) -> None:
        receive_frame = self.host.receive_frame
        for _ in range(MAX_DATAGRAMS_PER_READ):
            try:
                datagram = self._socket.recv(RECEIVE_BYTES)
            except BlockingIOError:
                return
            now = self.clock.get_now()
            for frame in unpack_datagram(datagram):
                receive_frame(frame, now)

    def _send_frames(self, frames: list[tuple[int, bytes]]) -> None:
        batches: dict[tuple[str, int], list[bytes]] = defaultdict(list)
        routes = self._routes
        for destination, frame in frames:
            batches[routes[destination]].append(frame)
        self.sent_frame_count += len(frames)
        for endpoint, batch in batches.items():
            self.sent_bytes += sum(map(len, batch))
            for datagram in pack_datagrams(batch):
                try:
                    self._socket.sendto(datagram, endpoint)
                except OSError:
                    # To the protocol, a full buffer or an unreachable network is frame loss.
                    self.send_error_count += 1

    def _schedule_timer(self) -> None:
        deadline = self.host.get_deadline()
        if deadline >= self._timer_deadline or self._failure is None:
            return
        if self._timer is not None:
            self._timer.cancel()
        self._timer_deadline = deadline
        delay_s = (deadline - self.clock.get_now()) / self.clock.speed
        # uvloop rounds to the nearest millisecond; firing early would cost a second wake-up.
        delay_s = delay_s + TIMER_RESOLUTION_S if delay_s > 0 else 0
        self._timer = self._failure.get_loop().call_later(
            delay_s, self._call_guarded, self._handle_tick
        )


def run_process(name: str, *coroutines: Coroutine[None, None, None]) -> None:
    """Run `coroutines` until one of them ends, or until SIGTERM or SIGINT."""

    async def supervise() -> None:
        stop = asyncio.Event()
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, stop.set)
        tasks = [asyncio.create_task(coroutine) for coroutine in (*coroutines, stop.wait())]
        finished, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in finished:
            task.result()

    # Start-up objects are permanent, and most later ones are freed by reference counting.
    gc.freeze()
    gc.set_threshold(*GC_THRESHOLDS)
    log_event("started", process=name, pid=os.getpid())
    uvloop.run(supervise())
    log_event("stopped", process=name)


def _resolve_endpoint(host: str, port: int, family: int = 0) -> tuple[int, tuple[str, int]]:
    """Return (address family, numeric endpoint)."""
    try:
        family, _, _, _, address = socket.getaddrinfo(host, port, family, socket.SOCK_DGRAM)[0]
    except OSError as error:
        raise InputError(f"host {host!r} of the plan: {error.strerror}") from None
    return family, (str(address[0]), port)


def _bind_socket(plan: ProcessPlan) -> socket.socket:
    """Bind all interfaces unless the plan is local, since peers may reach this host through NAT."""
    family, endpoint = _resolve_endpoint(plan.host, plan.udp_port)
    is_loopback = plan.host in ("localhost", endpoint[0]) and ip_address(endpoint[0]).is_loopback
    udp_socket = socket.socket(family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):
        udp_socket.setsockopt(socket.SOL_SOCKET, option, SOCKET_BUFFER_BYTES)
    try:
        udp_socket.bind(endpoint if is_loopback else ("", plan.udp_port))
    except OSError as error:
        udp_socket.close()
        raise InputError(
            f"{plan.name} cannot bind UDP {plan.host}:{plan.udp_port}: {error.strerror}"
        ) from None
    return udp_socket
