"""Typed TOML files."""

import tomllib
from pathlib import Path
from typing import TypeVar

import msgspec

from layerpool.errors import LayerpoolError

MAX_FILE_BYTES = 10_000_000

T = TypeVar("T")


class ConfigurationError(LayerpoolError):
    """A setting, or a file of settings, is invalid."""


def read_toml(path: Path, struct_type: type[T]) -> T:
    """Decode the UTF-8 file at `path`, which may have a BOM and CRLF line endings.

    Declare `struct_type` with `forbid_unknown_fields=True`, so that a misspelled key is an error.
    """
    try:
        with path.open("rb") as file:
            content = file.read(MAX_FILE_BYTES + 1)
        if len(content) > MAX_FILE_BYTES:
            raise ConfigurationError(f"{path}: the file exceeds {MAX_FILE_BYTES} bytes")
        return msgspec.convert(tomllib.loads(content.decode("utf-8-sig")), struct_type)
    except OSError as error:
        raise ConfigurationError(f"{path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise ConfigurationError(
            f"{path}: invalid UTF-8 at byte {error.start}; save the file as UTF-8"
        ) from error
    except (tomllib.TOMLDecodeError, msgspec.ValidationError) as error:
        raise ConfigurationError(f"{path}: {error}".replace("`$.", "`")) from error
