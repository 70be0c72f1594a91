"""The rejected design of journal/scoring-in-slices.md: each node's engine in a worker process.

    PYTHONPATH=experiments/scoring_worker python benchmarks/slow_region.py

Python imports this file at every start. In a node, it replaces `RegionMonitor` by a proxy, whose
job waits for the worker instead of computing. The log, the lag and P1 are handled as in the
product. In the benchmark, it makes the CPU limit and the measurements include the workers.
It supports one replica a node.
"""

import asyncio
import ctypes
import itertools
import multiprocessing
import os
import signal
import sys
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

PR_SET_PDEATHSIG = 1
WORKER_NICENESS = 5


class RemoteGate:
    """The worker's view of a `LogGate`. Asking whether it is overtaken also holds the log."""

    def __init__(self, call_node, is_held):
        self._call_node, self._is_held = call_node, is_held

    @property
    def is_overtaken(self):
        return self._call_node("claim_gate")

    @property
    def is_held(self):
        return self._is_held

    @is_held.setter
    def is_held(self, is_held):
        self._is_held = is_held
        self._call_node("set_gate", is_held)


def serve_calls(connection):
    from gammamesh.engine import PAUSE_HANDLER, RegionMonitor

    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    os.nice(WORKER_NICENESS)
    monitors, steps = {}, []
    PAUSE_HANDLER.set(lambda: steps.append(None))

    def call_node(name, *arguments):
        connection.send((name, arguments))
        return connection.recv()

    while True:
        key, name, arguments = connection.recv()
        if name == "advance" and arguments[1] is not None:
            arguments = arguments[0], RemoteGate(call_node, arguments[1].is_held)
        elif name == "restore_context":
            arguments = (lambda *span_s: call_node("read_readings", *span_s),)
        if name == "create":
            monitors, result = {key: RegionMonitor(*arguments)}, None
        else:
            result = getattr(monitors[key], name)(*arguments)
        monitor = monitors[key]
        connection.send(("return", (result, monitor.time_s, monitor.resume_s, len(steps))))
        steps.clear()


def install_worker():
    from greenlet import GreenletExit

    from gammamesh.engine import PAUSE_HANDLER, offer_pause
    from gammamesh.region.scoring import scorer as scoring
    from gammamesh.runtime import node

    worker, keys = SimpleNamespace(connection=None, is_awaited=False), itertools.count()

    class WorkerScheduler(node.LoopScheduler):
        def __init__(self, runner):
            super().__init__(runner)
            worker.connection, other_end = multiprocessing.Pipe()
            if os.fork() == 0:
                runner._socket.close()
                serve_calls(other_end)

        def is_turn_over(self):
            return worker.is_awaited or super().is_turn_over()

        def _request_slice(self):
            if worker.is_awaited:
                asyncio.get_running_loop().add_reader(worker.connection, self._handle_answer)
                os.set_blocking(worker.connection.fileno(), True)  # uvloop has unset it.
            else:
                super()._request_slice()

        def _handle_answer(self):
            asyncio.get_running_loop().remove_reader(worker.connection)
            worker.is_awaited = False
            self._runner.run_turn(self._run_slice_and_wake)

    class RemoteMonitor:
        def __init__(self, *arguments):
            self._key = next(keys)
            self._call("create", *arguments)

        def __getattr__(self, name):
            return lambda *arguments: self._call(name, *arguments)

        def _call(self, name, *arguments):
            local = arguments[-1] if name in ("advance", "restore_context") else None
            sent = () if name == "restore_context" else arguments
            worker.connection.send((self._key, name, sent))
            is_slow = name.startswith(("advance", "catch_up", "export", "create"))
            try:
                return self._receive(local, can_pause=is_slow and PAUSE_HANDLER.get() is not None)
            except GreenletExit:
                worker.is_awaited = False
                self._receive(local, can_pause=False)
                raise

        def _receive(self, local, *, can_pause):
            while True:
                while can_pause and not worker.connection.poll():
                    worker.is_awaited = True
                    offer_pause()
                name, values = worker.connection.recv()
                if name == "return":
                    result, self.time_s, self.resume_s, step_count = values
                    for _ in range(step_count - 1 if can_pause else 0):
                        offer_pause()  # The count of steps decides when a checkpoint is due.
                    return result
                if name == "read_readings":
                    worker.connection.send(local(*values))
                else:
                    local.is_held = values[0] if name == "set_gate" else not local.is_overtaken
                    worker.connection.send(local.is_overtaken)

    node.LoopScheduler, scoring.RegionMonitor = WorkerScheduler, RemoteMonitor


def include_workers():
    """Make a node's CPU time, memory and signals those of it and its worker."""
    import psutil

    def list_workers(process):
        with suppress(OSError, psutil.NoSuchProcess):
            pids = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
            return [psutil.Process(int(pid)) for pid in pids]
        return []

    def extend_method(name, combine):
        method = getattr(psutil.Process, name)

        def call_all(process):
            return combine([method(item) for item in (process, *list_workers(process))])

        setattr(psutil.Process, name, call_all)

    for name in ("cpu_times", "memory_full_info"):
        extend_method(name, lambda rows: type(rows[0])(*map(sum, zip(*rows, strict=True))))
    for name in ("suspend", "resume"):
        extend_method(name, lambda _: None)


if {"node", "gammamesh.cli.fork_nodes"} & set(sys.orig_argv):
    install_worker()
elif any(argument.endswith("slow_region.py") for argument in sys.orig_argv):
    include_workers()
