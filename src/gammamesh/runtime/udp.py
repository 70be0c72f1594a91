"""Runs the stations of one process on an asyncio loop and one UDP socket."""

import asyncio
import gc
import math
import os
import random
import signal
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine

import uvloop

from gammamesh.model.plan import LinkKeys, ProcessPlan
from gammamesh.protocol.codec.frame import ADDRESSES
from gammamesh.protocol.link.host import TICKS_PER_S, StationHost
from gammamesh.protocol.link.link import SESSION_TIMEOUT_S
from gammamesh.protocol.link.port import Radio, Station
from gammamesh.runtime.clock import SiteClock
from gammamesh.runtime.datagram import pack_datagrams, unpack_datagram
from gammamesh.runtime.endpoints import Endpoint, RouteTable, bind_socket
from gammamesh.runtime.logs import log_event
from gammamesh.runtime.turns import TurnMeter

RECEIVE_BYTES = 2048
MAX_DATAGRAMS_PER_READ = 2048
MAX_DESK_READ_S = 0.3
"""A desk's event loop also delivers what it has read, so a backlog must not take all its time."""
MAX_LEARNED_ROUTE_COUNT = 4096
READ_DELAY_S = 0.003
MAX_POLLING_CPU_S = 0.015
"""A node with many replicas polls the rest in its next turn."""
REFUSAL_CHECK_INTERVAL_S = 5.0
TIMER_RESOLUTION_S = 0.001
GC_THRESHOLDS = (20_000, 20, 100)


class UdpRunner:
    """Binds the plan's UDP port. Stations run while `run` is awaited.

    The defaults are those of a deployment: site time is Unix time, and no frame is dropped.
    """

    def __init__(
        self, plan: ProcessPlan, clock: SiteClock | None = None, host: StationHost | None = None
    ) -> None:
        self.clock = clock or SiteClock()
        self.host = host or StationHost(random.Random())
        self.send_error_count = 0
        self.turns = TurnMeter()
        self.handle_turn_start: Callable[[], None] = lambda: None
        self._plan = plan
        self._is_packed = len(plan.replicas) > 1
        self._socket = bind_socket(plan)
        self._route_table = RouteTable(plan.routes, self._socket.family)
        self._routes = self._route_table.routes
        self._has_new_routes = asyncio.Event()
        self._learned_routes: dict[int, tuple[str, int]] = {}
        self._failure: asyncio.Future[None] | None = None
        self._timer: asyncio.Handle | None = None
        self._timer_deadline = math.inf
        self._is_watching_socket = False

    def create_radio(
        self, address: int, link_keys: LinkKeys, retired_addresses: tuple[int, ...] = ()
    ) -> Radio:
        return Radio(address, link_keys, self._plan.config.radio, os.urandom, retired_addresses)

    def create_clock_reader(self, address: int) -> Callable[[float], float]:
        """Return the wall clock of the station `address`: the site time at a monotonic time."""
        return self.clock.convert_monotonic_time

    def replace_routes(self, planned_routes: dict[int, Endpoint]) -> None:
        """A peer with a host name keeps its address until that name is resolved."""
        self._route_table = RouteTable(planned_routes, self._socket.family)
        self._routes = self._route_table.routes = self._routes | self._route_table.routes
        self._has_new_routes.set()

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
        maintenance = asyncio.create_task(self._maintain())
        try:
            await asyncio.gather(self._failure, maintenance)
        finally:
            maintenance.cancel()
            self._failure = None
            if self._timer is not None:
                self._timer.cancel()
            loop.remove_reader(self._socket)
            self._socket.close()
            log_event(
                "radio_totals",
                sent_frame_count=self.host.sent_frame_count,
                sent_bytes=self.host.sent_bytes,
                send_error_count=self.send_error_count,
                unroutable_frame_count=self.host.unroutable_frame_count,
            )
            log_event(
                "turn_totals",
                turn_count=self.turns.counts.total(),
                p999_ms=self.turns.compute_quantile_ms(0.999),
                longest_ms=max(self.turns.counts, default=0),
            )

    def run_turn(self, handle_event: Callable[[], None]) -> None:
        """Call `handle_event` and record its CPU time. An exception in it ends `run`."""
        if self._failure is None or self._failure.done():
            return
        started_s = time.thread_time()
        self.handle_turn_start()
        try:
            handle_event()
        except Exception as error:
            self._failure.set_exception(error)
        self.turns.record_turn(time.thread_time() - started_s, time.monotonic())

    async def _maintain(self) -> None:
        """Do the background work of `run`."""
        await asyncio.gather(self._follow_names(), self._log_refusals())

    async def _follow_names(self) -> None:
        while True:
            async with asyncio.TaskGroup() as group:
                task = group.create_task(self._route_table.follow_names())
                await self._has_new_routes.wait()
                self._has_new_routes.clear()
                task.cancel()

    async def _log_refusals(self) -> None:
        """Log each refusal of a peer's protocol version once, when it begins."""
        logged: set[str] = set()
        while True:
            await asyncio.sleep(REFUSAL_CHECK_INTERVAL_S)
            messages = set(self.host.describe_refusals(self.clock.get_now()))
            for message in sorted(messages - logged):
                log_event("peer_refused", message=message)
            logged = messages

    def _handle_tick(self) -> None:
        """Send what is due. A busy process then lets the other senders' datagrams arrive."""
        self._timer, self._timer_deadline = None, math.inf
        self._send_frames(self.host.take_due_frames(self.clock.get_now()))
        if self._is_watching_socket:
            self._run_stations()
        else:
            delay_s = READ_DELAY_S / self.clock.speed
            asyncio.get_running_loop().call_later(delay_s, self.run_turn, self._run_stations)

    def _run_stations(self) -> None:
        self._receive_frames()
        now = self.clock.get_now()
        deadline = time.thread_time() + MAX_POLLING_CPU_S
        is_turn_over = (lambda: time.thread_time() >= deadline) if self._is_packed else None
        self._send_frames(self.host.advance(now, is_turn_over))
        self._schedule_timer()
        # A busy process reads once per tick: a wake-up per datagram costs more than its frames.
        self._watch_socket(self._timer_deadline - now > 1 / TICKS_PER_S)

    def _watch_socket(self, is_watching: bool) -> None:
        if is_watching != self._is_watching_socket:
            self._is_watching_socket = is_watching
            if is_watching:
                asyncio.get_running_loop().add_reader(
                    self._socket, self.run_turn, self._run_stations
                )
            else:
                asyncio.get_running_loop().remove_reader(self._socket)

    def _receive_frames(self) -> None:
        receive_frame = self.host.receive_frame
        deadline = math.inf if self._plan.desk is None else time.monotonic() + MAX_DESK_READ_S
        for _ in range(MAX_DATAGRAMS_PER_READ):
            if time.monotonic() >= deadline:
                return
            try:
                datagram, origin = self._socket.recvfrom(RECEIVE_BYTES)
            except BlockingIOError:
                return
            now = self.clock.get_now()
            for frame in unpack_datagram(datagram):
                receive_frame(frame, now)
                if self._plan.detectors and len(frame) >= ADDRESSES.size:
                    destination, source = ADDRESSES.unpack_from(frame)
                    if source not in self._plan.routes:
                        self._learn_route(destination, source, origin, now)

    def _learn_route(
        self, destination: int, source: int, origin: tuple[str, int], now: float
    ) -> None:
        """A detector that joined after this plan is reached where its frames come from.

        While it is heard, only an authentic frame changes its route. Otherwise any frame does,
        because a relay that has restarted must answer a session that it cannot authenticate.
        """
        silent_s = now - self.host.get_last_heard(destination, source)
        if silent_s == 0 or silent_s > SESSION_TIMEOUT_S:
            routes = self._learned_routes
            routes.pop(source, None)
            routes[source] = origin
            if len(routes) > MAX_LEARNED_ROUTE_COUNT:
                del routes[next(iter(routes))]

    def _send_frames(self, frames: list[tuple[int, bytes]]) -> None:
        batches: dict[tuple[str, int], list[bytes]] = defaultdict(list)
        routes = self._routes
        for destination, frame in frames:
            if endpoint := routes.get(destination) or self._learned_routes.get(destination):
                batches[endpoint].append(frame)
        for endpoint, batch in batches.items():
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
        self._timer = self._failure.get_loop().call_later(delay_s, self.run_turn, self._handle_tick)


RunnerFactory = Callable[[ProcessPlan], UdpRunner]
"""Called once a process has loaded. A simulated site's factory blocks until its clock starts."""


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
