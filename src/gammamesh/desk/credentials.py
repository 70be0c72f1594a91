"""A desk's secrets, and the `desk.json` file through which local clients find it."""

import base64
import os
import secrets
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec

from gammamesh.model.errors import InputError
from gammamesh.runtime.files import write_json

CREDENTIALS_FILE_NAME = "credentials.json"
CONTACT_FILE_NAME = "desk.json"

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
        write_credentials(data_directory, create_credentials())
    credentials = read_json(path, Credentials)
    if credentials.viewer_token == credentials.operator_token:
        raise InputError(f"{path}: viewer_token and operator_token must differ")
    return credentials


def read_json(path: Path, document_type: type[Document]) -> Document:
    try:
        return msgspec.json.decode(path.read_bytes(), type=document_type)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"{path}: {error}") from error
