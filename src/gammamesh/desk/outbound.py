"""The desk's outgoing HTTP requests. No failure of a receiver, proxy or TLS ends the desk."""

import asyncio
import ssl
from pathlib import Path
from typing import Any, Self

import httpx

from gammamesh.model.errors import InputError

MAX_BODY_BYTES = 256 << 20


class RequestError(Exception):
    """A request failed. The message is short and omits the URL, which may contain a secret."""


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
                    raise RequestError(f"HTTP {response.status_code}")
                return await _read_body(response) if read_body else b""
        except RequestError:
            raise
        except TimeoutError:
            raise RequestError(f"no response within {self._timeout_s:g} s") from None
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
        try:
            context.load_cert_chain(certificate_path, key_path, "")
        except OSError as error:
            raise InputError(
                f"{certificate_path}: no usable certificate and key: {error}"
            ) from None
    return context
