"""TOML files that are validated against a msgspec schema."""

import tomllib
from pathlib import Path

import msgspec

from gammamesh.model.config import Config
from gammamesh.model.errors import InputError

MAX_SIZE_BYTES = 1 << 20


def read_config(path: Path | None) -> Config:
    """Return the configuration in `path`, or the defaults for None."""
    if path is None:
        return Config()
    try:
        if path.stat().st_size > MAX_SIZE_BYTES:
            raise InputError(f"{path}: larger than {MAX_SIZE_BYTES:,} bytes")
        text = path.read_text(encoding="utf-8-sig", errors="replace")
        return msgspec.convert(tomllib.loads(text), Config)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
    except (tomllib.TOMLDecodeError, msgspec.ValidationError) as error:
        raise InputError(f"{path}: {error}") from None
