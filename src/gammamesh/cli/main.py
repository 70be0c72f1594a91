"""Entry point. Imports only the requested command, so each process loads only what it runs."""

import importlib
import os
import sys
from importlib.metadata import version
from typing import Annotated

import typer

from gammamesh.model.errors import InputError, UnavailableError

COMMANDS = {
    "demo": "Run a live cluster on a generated site and plant a source.",
    "up": "Run a live cluster that plays a count file.",
    "console": "Open a finished run of `up` or `demo` in the console.",
    "generate": "Write the site, counts and truth of a simulated scenario.",
    "replay": "Run the detection engine offline on a count file.",
    "evaluate": "Measure detection against oracles and practical methods.",
    "campaign": "Check the engine's promises on random compositions of events.",
    "plan": "Turn a site file into per-process configuration, keys and systemd units.",
    "coverage": "Draw the weakest detectable source at each position.",
    "compile": "Compile the numerical kernels after an installation or upgrade.",
    "node": "Run one fusion node of a deployment.",
    "detectors": "Run one host of simulated detectors.",
    "detector": "Run one real detector that reads a counter or spectrometer.",
    "desk": "Run one desk: the decision mirror, HTTP API and console.",
    "status": "Print each region's status.",
    "watch": "Print decisions as the desk receives them.",
    "decisions": "Print a region's decision log.",
    "login": "Add, list or revoke personal logins.",
    "resume": "Have a region that waits at a log gap go on without the missing entries.",
    "audit": "Recompute an alarm from its archived readings.",
    "identify": "Tell a source's class from a spectrum file.",
    "backup": "Back up a node or desk, which may be running.",
    "restore": "Restore a stopped node or desk from a backup.",
    "package": "Write an incident's evidence as a zip file, with an N42 file.",
    "report": "Write the report of a shift or a month, as HTML and CSV.",
    "export": "Write archived counts in a form that `replay` reads.",
    "simulate": "Run seeded fault simulations of whole clusters on a virtual clock.",
    "chaos": "Inject faults into a live cluster and check the recorded history.",
}
"""Command name to summary. `gammamesh.cli.<name>.run_command` implements each."""


def print_version(is_requested: bool) -> None:
    if is_requested:
        typer.echo(f"gammamesh {version('gammamesh')}")
        raise typer.Exit


def read_global_options(
    is_version_requested: Annotated[
        bool,
        typer.Option("--version", callback=print_version, is_eager=True, help="Print the version."),
    ] = False,
) -> None:
    """A replicated network of gamma detectors that locates faint sources."""


def build_application(requested_name: str | None) -> typer.Typer:
    """Return the application, with options only for the command `requested_name`."""
    application = typer.Typer(
        add_completion=False, no_args_is_help=True, pretty_exceptions_enable=False
    )
    application.callback()(read_global_options)
    for name, summary in COMMANDS.items():
        if name == requested_name:
            module = importlib.import_module(f"gammamesh.cli.{name}")
            application.command(name)(module.run_command)
        else:
            application.command(name, help=summary)(lambda: None)
    return application


def main() -> None:
    # Parallelism is by process; BLAS threads only add contention and memory.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    arguments = [argument for argument in sys.argv[1:] if argument != "--"]
    try:
        build_application(arguments[0] if arguments else None)(prog_name="gammamesh")
    except InputError as error:
        print(f"gammamesh: {error}", file=sys.stderr)
        # A service manager sets this, to restart after such an error but not after a bad plan.
        status = os.environ.get("GAMMAMESH_UNAVAILABLE_STATUS", 2)
        sys.exit(int(status) if isinstance(error, UnavailableError) else 2)
