"""A process's UDP socket, and its peers' addresses. Neither waits for a name server."""

import asyncio
import ipaddress
import socket
from collections import defaultdict

from gammamesh.importers.hosts_file import is_loopback
from gammamesh.model.errors import UnavailableError
from gammamesh.model.plan import ProcessPlan
from gammamesh.runtime.logs import log_event
from gammamesh.runtime.threads import run_in_daemon_thread

SOCKET_BUFFER_BYTES = 8 << 20
RETRY_INTERVAL_S = 5.0
REFRESH_INTERVAL_S = 300.0
MAX_LOOKUP_COUNT = 32

Endpoint = tuple[str, int]


def bind_socket(plan: ProcessPlan) -> socket.socket:
    """Bind all interfaces unless the plan is local, since peers may reach this host through NAT."""
    family, host = socket.AF_INET, ""
    if is_loopback(plan.host):
        host = "127.0.0.1" if plan.host == "localhost" else plan.host
    elif socket.has_dualstack_ipv6():
        family = socket.AF_INET6
    udp_socket = socket.socket(family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    if family == socket.AF_INET6:
        udp_socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
    for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):
        udp_socket.setsockopt(socket.SOL_SOCKET, option, SOCKET_BUFFER_BYTES)
    try:
        udp_socket.bind((host, plan.udp_port))
    except OSError as error:
        udp_socket.close()
        raise UnavailableError(
            f"{plan.name} cannot bind UDP {plan.host}:{plan.udp_port}: {error.strerror}"
        ) from None
    return udp_socket


class RouteTable:
    """`routes` maps a radio address to a numeric endpoint for a socket of `family`.

    A peer whose name has never resolved is absent, and one whose name stops resolving keeps its
    last address.
    """

    def __init__(self, planned_routes: dict[int, Endpoint], family: int) -> None:
        self.routes: dict[int, Endpoint] = {}
        self._family = family
        self._ports: dict[str, dict[int, int]] = defaultdict(dict)
        for address, (host, port) in planned_routes.items():
            self._ports[host][address] = port
        self._names = []
        for host in self._ports:
            try:
                self._set_routes(host, str(ipaddress.IPv4Address(host)))
            except ValueError:
                self._names.append(host)

    async def follow_names(self) -> None:
        """Keep resolving the peers' host names until cancelled. Returns if there are none."""
        lookups = asyncio.Semaphore(MAX_LOOKUP_COUNT)
        await asyncio.gather(*(self._follow_name(name, lookups) for name in self._names))

    async def _follow_name(self, name: str, lookups: asyncio.Semaphore) -> None:
        is_failing = False
        while True:
            try:
                async with lookups:
                    ip_address = await run_in_daemon_thread(lambda: self._resolve_name(name))
            except (OSError, UnicodeError) as error:
                if not is_failing:
                    log_event("host_unresolved", host=name, error=str(error))
                is_failing = True
            else:
                self._set_routes(name, ip_address)
                if is_failing:
                    log_event("host_resolved", host=name, address=ip_address)
                is_failing = False
            await asyncio.sleep(RETRY_INTERVAL_S if is_failing else REFRESH_INTERVAL_S)

    def _resolve_name(self, name: str) -> str:
        """Prefer IPv4, on which every process listens."""
        family = socket.AF_INET if self._family == socket.AF_INET else socket.AF_UNSPEC
        results = socket.getaddrinfo(name, None, family, socket.SOCK_DGRAM)
        return str(min(results, key=lambda result: result[0] != socket.AF_INET)[4][0])

    def _set_routes(self, host: str, ip_address: str) -> None:
        if self._family == socket.AF_INET6 and ":" not in ip_address:
            ip_address = f"::ffff:{ip_address}"
        for address, port in self._ports[host].items():
            self.routes[address] = (ip_address, port)
