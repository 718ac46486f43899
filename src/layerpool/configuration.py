"""Typed TOML files, and their merging with command-line options."""

import ipaddress
import os
import re
import tomllib
import unicodedata
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import TypeVar

import msgspec

from layerpool.errors import LayerpoolError

MAX_FILE_BYTES = 10_000_000

T = TypeVar("T")


class ConfigurationError(LayerpoolError):
    """A setting, or a file of settings, is invalid."""


def _explain_syntax_error(text: str, error: tomllib.TOMLDecodeError) -> str:
    """Name what a paste from a document or a chat has left at the position of `error`."""
    match = re.search(r"at line (\d+), column (\d+)", str(error))
    if match is None:
        return ""
    rest = text.split("\n")[int(match[1]) - 1][int(match[2]) - 1 :].removesuffix("\r")
    if rest.startswith(("```", "~~~")):
        return "; this line is a Markdown code fence: delete it, and the other fence"
    if rest and not rest[0].isascii():
        character = f"U+{ord(rest[0]):04X} {unicodedata.name(rest[0], '')}".rstrip()
        return f"; the character there is {character}: type spaces, quotes and signs in ASCII"
    return ""


def read_toml(path: Path, struct_type: type[T]) -> T:
    """Decode the UTF-8 file at `path`, which may have a BOM and CRLF line endings.

    Declare `struct_type` with `forbid_unknown_fields=True`, so that a misspelled key is an error.
    """
    try:
        with path.open("rb") as file:
            content = file.read(MAX_FILE_BYTES + 1)
        if len(content) > MAX_FILE_BYTES:
            raise ConfigurationError(f"{path}: the file exceeds {MAX_FILE_BYTES} bytes")
        text = content.decode("utf-8-sig")
        return msgspec.convert(tomllib.loads(text), struct_type)
    except OSError as error:
        raise ConfigurationError(f"{path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise ConfigurationError(
            f"{path}: invalid UTF-8 at byte {error.start}; save the file as UTF-8"
        ) from error
    except tomllib.TOMLDecodeError as error:
        raise ConfigurationError(f"{path}: {error}{_explain_syntax_error(text, error)}") from error
    except msgspec.ValidationError as error:
        raise ConfigurationError(f"{path}: {error}".replace("`$.", "`")) from error


def check_host_names(host: str, advertise_host: str | None) -> None:
    """Raise `ValueError` for a value that no resolver accepts, such as one with an empty label."""
    if advertise_host in ("0.0.0.0", "::"):
        raise ValueError(
            f"advertise_host {advertise_host!r} is no address that another machine can connect "
            "to; omit it, or pass this machine's address"
        )
    for key, value in {"host": host, "advertise_host": advertise_host}.items():
        try:
            (value or "").encode("idna")
            if value and re.search(r"[\s:/]", value):
                ipaddress.ip_address(value)
        except ValueError as error:
            raise ValueError(f"{key} {value!r} is not a host name or an IP address") from error


def check_utf8_text(value: object) -> None:
    """Raise `ConfigurationError` if a string in `value` is from an argument that is not UTF-8."""
    try:
        msgspec.json.encode(value)
    except UnicodeEncodeError as error:
        raise ConfigurationError(f"argument {error.object!a} is not valid UTF-8") from error


def load_config(
    config_type: type[T],
    config_path: Path | None,
    options: Mapping[str, object],
    path_keys: Collection[str],
    path_or_name_keys: Collection[str] = (),
) -> T:
    """Merge the defaults, the file at `config_path` and the `options` that are not None or empty.

    In the file, `path_keys` are relative to its directory. So are `path_or_name_keys`, if the
    resulting path exists. An invalid option raises `msgspec.ValidationError`.
    """
    values: dict[str, object] = {}
    if config_path is not None:
        values = msgspec.to_builtins(read_toml(config_path, config_type))
        for key in (*path_keys, *path_or_name_keys):
            if values[key] is not None:
                text = os.path.expanduser(str(values[key]))
                if "\0" in text or text.startswith("~"):
                    raise ConfigurationError(
                        f"{config_path}: {key} {text!r} has a NUL character or an unknown ~user"
                    )
                path = config_path.parent / text
                if key in path_keys or path.exists():
                    values[key] = str(path)
    for key, value in options.items():
        if value not in (None, (), []):
            values[key] = str(value) if isinstance(value, Path) else value
    return msgspec.convert(values, config_type)
