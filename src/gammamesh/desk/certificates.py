"""When the certificates that a desk has loaded expire."""

from collections.abc import Mapping
from pathlib import Path

from cryptography import x509

from gammamesh.runtime.logs import log_event


def read_certificate_expiries(paths: Mapping[str, Path | None]) -> dict[str, float]:
    """Return, by option, the Unix time at which the first certificate in its PEM file expires."""
    expiries = {}
    for option, path in paths.items():
        if path is None:
            continue
        try:
            certificates = x509.load_pem_x509_certificates(path.read_bytes())
            expiries[option] = min(item.not_valid_after_utc.timestamp() for item in certificates)
        except (OSError, ValueError) as error:  # OpenSSL has accepted it, so the desk can run.
            log_event("certificate_expiry_unknown", option=option, error=str(error))
    return expiries
