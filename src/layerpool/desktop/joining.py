"""The join token and the coordinator addresses with which a worker starts."""

import logging
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

import msgspec

from layerpool.configuration import ConfigurationError
from layerpool.desktop.config import WorkerConfig
from layerpool.desktop.network import parse_coordinator_address
from layerpool.desktop.state_files import read_state, write_state
from layerpool.errors import LayerpoolError
from layerpool.security.credentials import CREDENTIALS_FILE_NAME
from layerpool.security.tokens import JoinToken
from layerpool.settings import Address

FILE_NAME = "join-addresses.json"
MAX_DISCOVERED_ADDRESS_COUNT = 16

logger = logging.getLogger(__name__)


def read_join_token(config: WorkerConfig) -> str | None:
    """Return the token, if any. `join_file` may be deleted once the worker is enrolled."""
    if config.join is not None or config.join_file is None:
        return config.join
    try:
        return Path(config.join_file).read_text(encoding="utf-8-sig").strip()
    except (OSError, UnicodeDecodeError) as error:
        is_enrolled = Path(config.data_directory, CREDENTIALS_FILE_NAME).exists()
        if is_enrolled and isinstance(error, FileNotFoundError):
            return None
        raise ConfigurationError(f"cannot read join_file {config.join_file}: {error}") from error


class _SavedAddresses(msgspec.Struct):
    pool_id: str = ""
    addresses: list[Address] = []
    format_version: Literal[1] = 1


class CoordinatorAddresses:
    """Addresses from the options, the token, earlier runs and discovery, in that order."""

    def __init__(self, config: WorkerConfig, token: JoinToken | None) -> None:
        self._path = Path(config.data_directory, FILE_NAME)
        self._discovered: list[Address] = []
        addresses = [parse_coordinator_address(text) for text in config.coordinators]
        try:
            self._saved = read_state(self._path, _SavedAddresses)
        except LayerpoolError as error:
            logger.warning("ignoring the saved coordinator addresses: %s", error)
            self._saved = _SavedAddresses()
        if token is not None:
            if token.pool_id != self._saved.pool_id:
                self._saved = _SavedAddresses(token.pool_id)
            addresses += token.addresses
        self._saved.addresses = list(dict.fromkeys(addresses + self._saved.addresses))

    def __iter__(self) -> Iterator[Address]:
        return iter(dict.fromkeys(self._saved.addresses + self._discovered))

    def add_discovered_address(self, address: Address) -> None:
        """Announcements are unauthenticated, so they are bounded in number and never saved."""
        others = [other for other in self._discovered if other != address]
        self._discovered = [address, *others][:MAX_DISCOVERED_ADDRESS_COUNT]

    def save_addresses(self) -> None:
        try:
            write_state(self._path, self._saved)
        except LayerpoolError as error:
            logger.warning("the coordinator addresses are not saved: %s", error)
