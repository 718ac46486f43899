"""The join token and the coordinator addresses with which a worker starts."""

import logging
from collections.abc import Iterator
from pathlib import Path

from layerpool.configuration import ConfigurationError
from layerpool.desktop.config import WorkerConfig
from layerpool.desktop.network import parse_coordinator_address
from layerpool.desktop.state_files import read_state, write_state
from layerpool.errors import LayerpoolError
from layerpool.security.credentials import CREDENTIALS_FILE_NAME
from layerpool.security.tokens import JoinToken
from layerpool.settings import Address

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


class CoordinatorAddresses:
    """Addresses from the options, the token, the file at `path` and discovery, in that order.

    A running worker replaces the file with the pool's current members, so each iteration reads it.
    """

    def __init__(self, config: WorkerConfig, token: JoinToken | None, path: Path) -> None:
        self._path = path
        self._configured = [parse_coordinator_address(text) for text in config.coordinators]
        self._configured += token.addresses if token else ()
        self._discovered: list[Address] = []

    def __iter__(self) -> Iterator[Address]:
        try:
            saved = read_state(self._path, list[Address])
        except LayerpoolError as error:
            logger.warning("ignoring the saved coordinator addresses: %s", error)
            saved = []
        return iter(dict.fromkeys(self._configured + saved + self._discovered))

    def add_discovered_address(self, address: Address) -> None:
        """Announcements are unauthenticated, so only the most recent ones are kept."""
        others = [other for other in self._discovered if other != address]
        self._discovered = [address, *others][:MAX_DISCOVERED_ADDRESS_COUNT]

    def save_addresses(self) -> None:
        """Let the worker start without its token, even if it has never connected."""
        try:
            write_state(self._path, list(self))
        except LayerpoolError as error:
            logger.warning("the coordinator addresses are not saved: %s", error)
