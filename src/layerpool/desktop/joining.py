"""The join token and the coordinator addresses with which a worker starts."""

from pathlib import Path
from typing import Literal

import msgspec

from layerpool.configuration import ConfigurationError
from layerpool.desktop.config import WorkerConfig
from layerpool.desktop.state_files import read_state, write_state
from layerpool.settings import Address

FILE_NAME = "join-addresses.json"


class SavedAddresses(msgspec.Struct):
    addresses: list[Address] = []
    format_version: Literal[1] = 1


def read_join_token(config: WorkerConfig) -> str | None:
    """Return the token, if any. A missing `join_file` is no error: it is needed only once."""
    if config.join is not None or config.join_file is None:
        return config.join
    try:
        return Path(config.join_file).read_text(encoding="utf-8-sig").strip()
    except FileNotFoundError:
        return None
    except (OSError, UnicodeDecodeError) as error:
        raise ConfigurationError(f"cannot read join_file {config.join_file}: {error}") from error


def read_saved_addresses(data_directory: Path) -> list[Address]:
    return read_state(data_directory / FILE_NAME, SavedAddresses).addresses


def save_addresses(data_directory: Path, addresses: list[Address]) -> None:
    write_state(data_directory / FILE_NAME, SavedAddresses(addresses))
