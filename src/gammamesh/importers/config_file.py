"""The configuration file: TOML that is validated against `Config`."""

import re
import tomllib
from difflib import get_close_matches
from pathlib import Path
from typing import Any

import msgspec

from gammamesh.model.config import Config
from gammamesh.model.config.desk import DeskConfig
from gammamesh.model.errors import InputError

MAX_SIZE_BYTES = 1 << 20
MAX_LINE_DOT_COUNT = 100
"""tomllib's time and memory are quadratic in the parts of a dotted key, which is on one line."""
KEY_DOT = re.compile(r"\.(?!\.)")
MAX_KEY_LENGTH = 60
CONTROL_CHARACTER = re.compile(r"[\x00-\x08\x0b\x0c\x0e-\x1f\x7f-\x9f\ufffe\uffff]")


def read_config(path: Path | None, base: Config | None = None) -> Config:
    """Return the configuration in `path`, or the defaults for None.

    The keys that `path` omits have the values of `base`, or else their defaults.
    """
    if path is None:
        return Config()
    try:
        with path.open(encoding="utf-8-sig", errors="replace") as file:
            text = file.read(MAX_SIZE_BYTES + 1)
        if len(text) > MAX_SIZE_BYTES:
            raise InputError(f"{path}: larger than {MAX_SIZE_BYTES:,} bytes")
        for number, line in enumerate(text.split("\n"), 1):
            if len(KEY_DOT.findall(line)) > MAX_LINE_DOT_COUNT:
                raise InputError(f"{path}, line {number}: more than {MAX_LINE_DOT_COUNT} dots")
        tables = tomllib.loads(text)
        _check_characters(tables)
        for name, values in msgspec.to_builtins(base or {}).items():
            if isinstance(stated := tables.get(name, {}), dict):
                tables[name] = values | stated
        return msgspec.convert(tables, Config)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
    except msgspec.ValidationError as error:
        raise _explain_validation_error(path, text, str(error)) from None
    except (ValueError, RecursionError) as error:
        raise InputError(f"{path}: invalid TOML: {error}") from None


def _check_characters(tables: dict[str, Any]) -> None:
    """`Config` itself must allow control characters, since a stored plan may have them."""
    desk = tables.get("desk")
    for key in DeskConfig.__struct_fields__ if isinstance(desk, dict) else ():
        value = tables["desk"].get(key)
        if isinstance(value, str) and "\N{REPLACEMENT CHARACTER}" in value:
            raise msgspec.ValidationError(
                f"is not UTF-8; save the file as UTF-8 - at `$.desk.{key}`"
            )
        if isinstance(value, str) and (match := CONTROL_CHARACTER.search(value)):
            raise msgspec.ValidationError(
                f"has the control character U+{ord(match[0]):04X}. "
                f"For a backslash, write two, or use single quotes - at `$.desk.{key}`"
            )


def _explain_validation_error(path: Path, text: str, message: str) -> InputError:
    """Replace msgspec's JSON path with the key's line, and suggest a key for an unknown one."""
    cause, _, json_path = message.partition(" - at `$.")
    keys = re.findall(r"[a-z_]\w*", json_path)
    if unknown := re.fullmatch("Object contains unknown field `(.*)`", cause, re.DOTALL):
        keys.append(unknown[1][:MAX_KEY_LENGTH])
        known_names = {
            key: f"[{table}] {key}"
            for table, section in msgspec.structs.asdict(Config()).items()
            for key in section.__struct_fields__
        } | {table: f"[{table}]" for table in Config.__struct_fields__}
        matches = get_close_matches(keys[-1], known_names, n=1)
        cause = "unknown key" + (f"; did you mean {known_names[matches[0]]}?" if matches else "")
    elif named := re.fullmatch(r"(\w+): (.*)", cause):  # From a section's own check.
        keys.append(named[1])
        cause = named[2]
    offset = 0
    for key in keys:
        pattern = re.compile(rf"^[^#\n]*\b{re.escape(key)}[\"']?[ \t]*[=\].]", re.MULTILINE)
        if match := pattern.search(text, offset):
            offset = match.start()
    line = text.count("\n", 0, offset) + 1
    return InputError(f"{path}, line {line}: {'.'.join(keys)}: {cause}")
