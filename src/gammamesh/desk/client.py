"""A client of the HTTP API, for the CLI and the launcher."""

import contextlib
import json
import time
from collections.abc import Callable, Iterator
from typing import Any
from urllib.parse import urlsplit

import httpx

from gammamesh.desk.outbound import GATEWAY_STATUS_CODES
from gammamesh.importers.hosts_file import is_loopback
from gammamesh.model.errors import InputError
from gammamesh.model.version import PROTOCOL_VERSION, describe_version_mismatch

TIMEOUT_S = 30.0
STREAM_TIMEOUT_S = 10.0
RECONNECT_INTERVAL_S = 0.5
RESTART_STATUS_CODES = (httpx.codes.SERVICE_UNAVAILABLE, *GATEWAY_STATUS_CODES)
VERSION_HEADER = "x-protocol-version"
API_CONTENT_TYPES = ("application/json", "text/event-stream")


class DeskError(InputError):
    """The desk is unreachable or refused a request. `status_code` is None if unreachable."""

    def __init__(self, message: str, status_code: int | None = None) -> None:
        super().__init__(message)
        self.status_code = status_code


def check_url(url: str, option_name: str) -> None:
    """Refuse a URL through which a secret would leave this machine unencrypted.

    A message never quotes the URL, which may contain a secret.
    """
    try:
        parts = urlsplit(url)
        host, _ = parts.hostname, parts.port
    except ValueError:
        raise InputError(f"{option_name}: the URL has an invalid host or port") from None
    if not host or parts.scheme not in ("http", "https"):
        raise InputError(f"{option_name}: expected a URL such as https://HOST:PORT")
    if parts.username is not None:
        raise InputError(f"{option_name}: remove user:password@, since a desk takes only a token")
    if parts.scheme == "http" and not is_loopback(host):
        raise InputError(f"{option_name}: only loopback may use http; use https for {host}")


class DeskClient:
    """TLS certificates are checked against the file in SSL_CERT_FILE, if that is set."""

    def __init__(self, url: str, token: str) -> None:
        self.url = url.rstrip("/")
        try:
            transport = httpx.HTTPTransport()  # An explicit transport ignores proxy variables.
        except OSError as error:
            raise InputError(f"SSL_CERT_FILE: no usable certificate: {error}") from None
        self._client = httpx.Client(
            headers={"Authorization": f"Bearer {token}"}, transport=transport, timeout=TIMEOUT_S
        )

    def close(self) -> None:
        self._client.close()

    def get_json(self, path: str, *, timeout_s: float = TIMEOUT_S, **parameters: Any) -> Any:
        return self._request("GET", path, params=parameters, timeout=timeout_s)[0]

    def post_action(self, path: str, **fields: Any) -> tuple[Any, bool]:
        """Return the body, and whether another desk has stored the record too."""
        self.get_json("/api/session")  # A desk of another version must not perform the action.
        body, status_code = self._request("POST", path, json=fields)
        return body, status_code == httpx.codes.OK

    def fetch_file(self, path: str, timeout_s: float, parameters: dict[str, Any]) -> httpx.Response:
        """Return a successful response, with its whole body."""
        with self._convert_errors():
            response = self._client.get(self.url + path, params=parameters, timeout=timeout_s)
            self._check_status(response)
            return response

    def _request(self, method: str, path: str, **options: Any) -> tuple[Any, int]:
        with self._convert_errors():
            response = self._client.request(method, self.url + path, **options)
            self._check_status(response)
            return response.json(), response.status_code

    @contextlib.contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except (httpx.TransportError, httpx.InvalidURL, ValueError) as error:
            raise DeskError(f"{self.url}: no answer from a desk: {error}") from error

    def _check_version(self, response: httpx.Response) -> None:
        """Another version may lack a field or a route. Any other error may be a proxy's."""
        is_answer = response.is_success or response.status_code == httpx.codes.NOT_FOUND
        if is_answer and response.headers.get("content-type", "").startswith(API_CONTENT_TYPES):
            text = response.headers.get(VERSION_HEADER)
            if text != str(PROTOCOL_VERSION):
                version = int(text) if text and text.isdecimal() else None
                message = describe_version_mismatch(
                    f"the desk at {self.url}", version, "this command"
                )
                raise DeskError(message, response.status_code)

    def _check_status(self, response: httpx.Response) -> None:
        self._check_version(response)
        if not response.is_success:
            response.read()
            is_json = response.headers.get("content-type") == "application/json"
            detail = response.json().get("detail") if is_json else response.reason_phrase
            message = f"{self.url}: HTTP {response.status_code}: {detail}"
            raise DeskError(message, response.status_code)

    def follow_decisions(self, start: str = "beginning") -> Iterator[dict[str, Any]]:
        """Yield each decision exactly once, through disconnections and desk restarts."""
        for name, record in self.follow_events(lambda error: None, start=start):
            if name == "decision":
                yield record

    def follow_events(
        self,
        handle_disconnection: Callable[[str], None],
        find_url: Callable[[], str] | None = None,
        **parameters: Any,
    ) -> Iterator[tuple[str, dict[str, Any]]]:
        """Yield (event name, data) without end. `handle_disconnection` runs once per outage,
        and once more if the desk then refuses the token.

        `find_url` runs before each retry, because a desk that restarts may change its URL.
        """
        headers: dict[str, str] = {}
        reported_refusals: set[bool] = set()
        while True:
            try:
                with self._client.stream(
                    "GET",
                    self.url + "/api/events",
                    params=parameters,
                    headers=headers,
                    timeout=STREAM_TIMEOUT_S,
                ) as response:
                    self._check_status(response)
                    for fields in parse_events(response.iter_bytes()):
                        reported_refusals.clear()
                        if "id" in fields:
                            headers["Last-Event-ID"] = fields["id"]
                        if "data" in fields:
                            yield fields["event"], json.loads(fields["data"])
            except (httpx.TransportError, DeskError) as error:
                status_code = error.status_code if isinstance(error, DeskError) else None
                # A desk that restarts with an empty disk refuses a login until it has copied it.
                is_refusal = status_code == httpx.codes.UNAUTHORIZED and bool(headers)
                if status_code not in (None, *RESTART_STATUS_CODES) and not is_refusal:
                    raise
                if is_refusal not in reported_refusals:
                    handle_disconnection(str(error) or type(error).__name__)
                reported_refusals.add(is_refusal)
            time.sleep(RECONNECT_INTERVAL_S)
            if find_url is not None:
                with contextlib.suppress(InputError):
                    self.url = find_url()


def parse_events(chunks: Iterator[bytes]) -> Iterator[dict[str, str]]:
    """Yield the fields of each complete event of the desk's stream."""
    buffer = b""
    for chunk in chunks:
        *blocks, buffer = (buffer + chunk).split(b"\n\n")
        for block in blocks:
            lines = (line.partition(": ") for line in block.decode().split("\n"))
            yield {name: value for name, _, value in lines}
