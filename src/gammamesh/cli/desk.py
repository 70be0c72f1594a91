"""`gammamesh desk`."""

import sys
from pathlib import Path
from typing import Annotated
from urllib.parse import urlsplit

import typer

from gammamesh.cli.node import (
    ControlOption,
    DataOption,
    NameOption,
    PlanOption,
    read_role_plan,
    select_runner,
)
from gammamesh.desk.certificates import read_certificate_expiries
from gammamesh.desk.client import check_url
from gammamesh.desk.credentials import load_credentials
from gammamesh.desk.geography import Geography
from gammamesh.desk.http.server import open_listener
from gammamesh.desk.outbound import load_tls_context
from gammamesh.desk.process import run_desk
from gammamesh.desk.service import DeskOptions
from gammamesh.desk.site_map import read_outlines
from gammamesh.importers.hosts_file import is_loopback
from gammamesh.model.config.desk import split_credentials
from gammamesh.model.errors import InputError
from gammamesh.planning.deployment.exercise import is_exercise_plan
from gammamesh.storage.errors import StorageError


def run_command(
    plan_directory: PlanOption,
    name: NameOption,
    data_directory: DataOption,
    port: Annotated[int, typer.Option(min=0, max=65535, help="0 picks a free one.")] = 8600,
    host: Annotated[str, typer.Option(help="Any address but loopback needs TLS.")] = "127.0.0.1",
    tls_certificate: Annotated[Path | None, typer.Option(help="PEM certificate chain.")] = None,
    tls_key: Annotated[Path | None, typer.Option(help="PEM private key.")] = None,
    peer: Annotated[
        list[str] | None, typer.Option(help="URL of another desk, whose operator records to copy.")
    ] = None,
    peer_ca: Annotated[
        Path | None, typer.Option(help="PEM certificates that peers' certificates chain to.")
    ] = None,
    webhook_ca: Annotated[
        Path | None, typer.Option(help="PEM certificates that the receiver's chains to.")
    ] = None,
    webhook_certificate: Annotated[
        Path | None, typer.Option(help="PEM client certificate for the webhook receiver.")
    ] = None,
    webhook_key: Annotated[Path | None, typer.Option(help="Its PEM private key.")] = None,
    tak_ca: Annotated[
        Path | None, typer.Option(help="PEM certificates that the TAK server's chains to.")
    ] = None,
    tak_certificate: Annotated[
        Path | None, typer.Option(help="PEM client certificate for the TAK server.")
    ] = None,
    tak_key: Annotated[Path | None, typer.Option(help="Its PEM private key.")] = None,
    public_url: Annotated[
        str | None, typer.Option(help="The URL at which phones reach this desk, for patrol links.")
    ] = None,
    outlines: Annotated[Path | None, typer.Option(help="GeoJSON to draw on the map.")] = None,
    drill: Annotated[bool, typer.Option("--drill", help="Mark all output as an exercise.")] = False,
    exercise: Annotated[
        Path | None, typer.Option(help="`demo` only: the file that exercise controls append to.")
    ] = None,
    credential_directory: Annotated[
        Path | None,
        typer.Option("--credentials", help="The directory of credentials.json. Default: --data."),
    ] = None,
    control_directory: ControlOption = None,
) -> None:
    """Run one desk: the decision mirror, HTTP API and console."""
    plan = read_role_plan(plan_directory, name, "desk")
    assert plan.desk is not None, "a process with the role desk has a desk plan"
    for url in peer or ():
        check_url(url, "--peer")
    if plan.config.desk.webhook_url is not None:
        check_url(split_credentials(plan.config.desk.webhook_url)[0], "[desk] webhook_url")
    if public_url is not None:
        check_url(public_url, "--public-url")
    tak_url = urlsplit(plan.config.desk.tak_url or "")
    if tak_url.scheme == "tcp" and not is_loopback(host_name := tak_url.hostname or ""):
        raise InputError(f"[desk] tak_url: only loopback may use tcp; use tls for {host_name}")
    listener = open_listener(host, port, tls_certificate, tls_key)
    geography = Geography(plan.desk.layouts, plan.desk.crs)
    options = DeskOptions(
        deployment_id=plan.deployment_id,
        credentials=load_credentials(credential_directory or data_directory),
        peer_urls=tuple(peer or ()),
        peer_tls_context=load_tls_context(peer_ca),
        webhook_tls_context=load_tls_context(webhook_ca, webhook_certificate, webhook_key),
        tak_tls_context=load_tls_context(tak_ca, tak_certificate, tak_key),
        listener_url=listener.url,
        public_url=public_url,
        exercise_path=exercise,
        is_drill=drill,
        has_simulated_detectors=control_directory is not None
        or is_exercise_plan(plan_directory, plan),
        outlines=[] if outlines is None else read_outlines(outlines, geography),
        certificate_expiries=read_certificate_expiries(
            {
                "--tls-certificate": tls_certificate,
                "--webhook-certificate": webhook_certificate,
                "--tak-certificate": tak_certificate,
            }
        ),
    )
    try:
        run_desk(
            plan, geography, options, listener, data_directory, select_runner(control_directory)
        )
    except* StorageError as errors:
        sys.exit(f"gammamesh: {errors.exceptions[0]}")
