# Unread connections took memory without a bound

**Found by** the project's measurement of unread responses.

**How it showed.** Each cost about 60 kB, up to the limit of file descriptors. One that sent no request was never
closed.

**Cause.** Only blocked responses counted against a limit.

**Fix.** A desk holds 800 connections. A further one replaces the longest blocked, or else the oldest of the larger
group, with or without a request. So silent connections displace no stream while they are the majority, and nothing
locks the operator out, as refusing would (unread-responses.md).

**Cost.** More than 800 simultaneous readers displace each other.

**TLS.** At first a connection counted only after its handshake, for which it has 60 s. The desk now accepts TLS
connections itself. A new one replaces the oldest handshake while those are the majority.

**Tests.** `tests/desk/test_slow_clients.py`: the two `test_connections` tests. `tests/desk/test_transport.py`:
`test_unfinished_handshakes_are_bounded_and_displace_no_stream`.
