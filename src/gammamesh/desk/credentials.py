"""A desk's secrets, and the `desk.json` file through which local clients find it."""

import base64
import hashlib
import os
import secrets
from contextlib import suppress
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec

from gammamesh.model.errors import InputError
from gammamesh.model.plan import DeskPlan
from gammamesh.runtime.files import write_json

CREDENTIALS_FILE_NAME = "credentials.json"
CONTACT_FILE_NAME = "desk.json"
GENERATED_FILE_NAME = "credentials.generated"
"""Holds the digest of the credentials that a desk drew for itself. No backup has this file."""

Token = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9_-]{20,}$")]
Document = TypeVar("Document")


class Credentials(msgspec.Struct, frozen=True):
    """All desks of a site share these. `webhook_secret` has the Standard Webhooks form."""

    viewer_token: Token
    operator_token: Token
    webhook_secret: Annotated[str, msgspec.Meta(pattern=r"^whsec_([A-Za-z0-9+/]{4}){6,}$")]


class DeskContact(msgspec.Struct, frozen=True):
    url: str
    viewer_token: str
    operator_token: str


def create_credentials() -> Credentials:
    return Credentials(
        viewer_token=secrets.token_hex(20),
        operator_token=secrets.token_hex(20),
        webhook_secret="whsec_" + base64.b64encode(secrets.token_bytes(30)).decode(),
    )


def derive_signing_secret(credentials: Credentials, plan: DeskPlan) -> str:
    """Return the secret of sessions and patrol links. Rotating the operator token changes it.

    It must include a key that no client can read. Without a `signing_key` that is the desk's own
    link keys, so the other desk then refuses what this one has signed.
    """
    key = plan.signing_key or b"".join(plan.link_keys.values())
    return credentials.operator_token + hashlib.sha256(key).hexdigest()


def write_credentials(data_directory: Path, credentials: Credentials) -> None:
    path = data_directory / CREDENTIALS_FILE_NAME
    try:
        data_directory.mkdir(parents=True, exist_ok=True)
        write_json(path, credentials)
        with path.open("rb") as file:
            os.fsync(file.fileno())
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error


def load_credentials(data_directory: Path) -> Credentials:
    """Read the credentials in `data_directory`, or create them at the first start."""
    path = data_directory / CREDENTIALS_FILE_NAME
    if not path.exists():
        write_credentials(data_directory, credentials := create_credentials())
        with suppress(OSError):  # `restore` then reports that it has kept the credentials.
            write_json(data_directory / GENERATED_FILE_NAME, _compute_digest(credentials))
    credentials = read_json(path, Credentials)
    if credentials.viewer_token == credentials.operator_token:
        raise InputError(f"{path}: viewer_token and operator_token must differ")
    return credentials


def reconcile_credentials(restored: Path, present: Path) -> bool:
    """Only credentials that a person has installed or edited outlast a restore.

    They may replace leaked ones. Those that a desk drew on an empty disk are not the site's.
    """
    if find_document(restored, Credentials) is None:
        return False
    credentials = find_document(present, Credentials)
    generated_digest = find_document(present.with_name(GENERATED_FILE_NAME), str)
    return credentials is None or _compute_digest(credentials) == generated_digest


def _compute_digest(credentials: Credentials) -> str:
    return hashlib.sha256(msgspec.json.encode(credentials)).hexdigest()


def find_document(path: Path, document_type: type[Document]) -> Document | None:
    """Return None if the file is absent or damaged."""
    with suppress(InputError):
        return read_json(path, document_type)
    return None


def read_json(path: Path, document_type: type[Document]) -> Document:
    try:
        return msgspec.json.decode(path.read_bytes(), type=document_type)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"{path}: {error}") from error
