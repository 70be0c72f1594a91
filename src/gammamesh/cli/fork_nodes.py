"""Starts many nodes from one loaded interpreter, so that they share its start-up time and memory.

`ProcessGroup` runs this module. It reads a JSON list of `ForkRequest` from stdin,
prints the pids as a JSON list, and exits. It never holds a plan, so a node has only its own keys.
"""

import gc
import importlib
import os
import sys
from pathlib import Path

import msgspec

from gammamesh.cli.main import main
from gammamesh.runtime.kernels import load_kernels
from gammamesh.simulator.processes import ForkRequest


def run_child(request: ForkRequest) -> None:
    """Become the process that running the request's command would have started."""
    os.setpgid(0, 0)
    with open(request.log_path, "ab") as log:
        os.dup2(log.fileno(), sys.stdout.fileno())
        os.dup2(log.fileno(), sys.stderr.fileno())
    Path("/proc/self/comm").write_text(request.name)
    sys.argv[1:] = request.arguments
    main()


def fork_nodes() -> None:
    requests = msgspec.json.decode(sys.stdin.buffer.read(), type=list[ForkRequest])
    importlib.import_module("gammamesh.cli.node")
    importlib.import_module("gammamesh.runtime.node")
    importlib.import_module("gammamesh.simulator.runner")
    load_kernels()
    # A collection writes to every object that it visits, which would unshare its page.
    gc.freeze()
    pids = []
    for request in requests:
        pids.append(os.fork())
        if pids[-1] == 0:
            return run_child(request)
    print(pids)


if __name__ == "__main__":
    fork_nodes()
