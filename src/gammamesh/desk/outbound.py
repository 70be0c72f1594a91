"""The desk's outgoing HTTP requests. No failure of a receiver, proxy or TLS ends the desk."""

import asyncio
import re
import ssl
import time
from datetime import UTC
from email.utils import parsedate_to_datetime
from pathlib import Path
from typing import Any, NoReturn, Self

import httpx

from gammamesh.model.errors import InputError

MAX_BODY_BYTES = 256 << 20
GATEWAY_STATUS_CODES = (httpx.codes.BAD_GATEWAY, httpx.codes.GATEWAY_TIMEOUT)
"""A proxy answers these when the server behind it has not."""
UNANSWERED_ERRORS = (httpx.ReadError, httpx.WriteError, httpx.RemoteProtocolError)


class RequestError(Exception):
    """A request failed. The message is short and omits the URL, which may contain a secret.

    `may_have_arrived`: the server may have processed it. `is_pause_requested`: the server asks for
    no further request, for `retry_after_s` if it said how long.
    """

    may_have_arrived = False
    is_pause_requested = False
    retry_after_s: float | None = None


class UnansweredError(RequestError):
    may_have_arrived = True


class StatusError(RequestError):
    def __init__(self, response: httpx.Response) -> None:
        status_code = self.status_code = response.status_code
        self.may_have_arrived = status_code in GATEWAY_STATUS_CODES
        self.retry_after_s = parse_retry_after(response.headers.get("Retry-After", ""), time.time())
        self.is_pause_requested = (
            self.retry_after_s is not None or status_code == httpx.codes.TOO_MANY_REQUESTS
        )
        text = "" if self.retry_after_s is None else f", Retry-After {self.retry_after_s:.0f} s"
        super().__init__(f"HTTP {status_code}{text}")


def parse_retry_after(text: str, unix_time: float) -> float | None:
    """Return the seconds to wait, from a number or an HTTP date, or None if `text` is neither."""
    if re.fullmatch(r"[0-9]+(\.[0-9]+)?", text):
        return float(text)
    try:
        date = parsedate_to_datetime(text)
        return max(0.0, date.replace(tzinfo=date.tzinfo or UTC).timestamp() - unix_time)
    except (ValueError, OverflowError):
        return None


class OutboundClient:
    """An async context manager. Without `tls_context` it trusts SSL_CERT_FILE or public roots."""

    def __init__(
        self, tls_context: ssl.SSLContext | None, timeout_s: float, *, use_proxy: bool = False
    ) -> None:
        self._tls_context = tls_context
        self._timeout_s = timeout_s
        self._use_proxy = use_proxy
        self._client: httpx.AsyncClient | None = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        if self._client is not None:
            await self._client.aclose()

    async def send_request(
        self, method: str, url: str, *, read_body: bool = True, **options: Any
    ) -> bytes:
        """Return the body of a 2xx response, or raise RequestError. `options` are httpx's."""
        try:
            async with (
                asyncio.timeout(self._timeout_s),
                self._get_client().stream(method, url, **options) as response,
            ):
                if not response.is_success:
                    raise StatusError(response)
                return await _read_body(response) if read_body else b""
        except RequestError:
            raise
        except TimeoutError:
            raise UnansweredError(f"no response within {self._timeout_s:g} s") from None
        except UNANSWERED_ERRORS as error:
            raise UnansweredError(str(error) or type(error).__name__) from error
        except Exception as error:
            # httpx does not wrap all errors: ssl.SSLError for an alert after a TLS 1.3 handshake,
            # ImportError for a SOCKS proxy, OverflowError for a port and UnicodeError for a host.
            raise RequestError(str(error) or type(error).__name__) from error

    def _get_client(self) -> httpx.AsyncClient:
        """Create the client at its first use, since a bad environment variable makes that fail."""
        if self._client is None:
            self._client = httpx.AsyncClient(
                verify=self._tls_context or httpx.create_ssl_context(),
                timeout=httpx.Timeout(None, connect=self._timeout_s / 2),
                limits=httpx.Limits(max_connections=None),  # The callers limit their requests.
                trust_env=self._use_proxy,
            )
        return self._client


async def _read_body(response: httpx.Response) -> bytes:
    body = bytearray()
    async for chunk in response.aiter_bytes():
        body += chunk
        if len(body) > MAX_BODY_BYTES:
            raise RequestError(f"the response exceeds {MAX_BODY_BYTES:,} bytes")
    return bytes(body)


def load_tls_context(
    authority_path: Path | None, certificate_path: Path | None = None, key_path: Path | None = None
) -> ssl.SSLContext | None:
    """Return a client context for the given PEM files, or None if there are none."""
    if key_path is not None and certificate_path is None:
        raise InputError(f"{key_path}: a client key needs its certificate")
    if authority_path is None and certificate_path is None:
        return None
    try:
        if authority_path is None:
            context = httpx.create_ssl_context()
        else:
            context = ssl.create_default_context(cafile=authority_path)
    except OSError as error:
        path = authority_path or "SSL_CERT_FILE"
        raise InputError(f"{path}: no usable certificate: {error}") from None
    if certificate_path is not None:
        load_certificate(context, certificate_path, key_path)
    return context


def load_certificate(
    context: ssl.SSLContext, certificate_path: Path, key_path: Path | None
) -> None:
    def refuse_passphrase() -> NoReturn:
        path = key_path or certificate_path
        raise InputError(f"{path}: the key has a passphrase; remove it with `openssl pkey`")

    try:
        context.load_cert_chain(certificate_path, key_path, refuse_passphrase)
    except OSError as error:
        raise InputError(f"{certificate_path}: no usable certificate and key: {error}") from None
