"""The last generation of the pool's store that a node has witnessed, as a coordinator signed it."""

import asyncio
import logging
from pathlib import Path

from layerpool.desktop.state_files import read_state, write_state_in_background
from layerpool.errors import LayerpoolError

GENERATION_FILE_NAME = "store-generation.v1.json"

logger = logging.getLogger(__name__)


class GenerationFile:
    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / GENERATION_FILE_NAME
        self.content = b""
        try:
            self.content = read_state(self._path, bytes)
        except LayerpoolError as error:
            logger.warning("ignoring the saved generation of the store: %s", error)

    def save_content(self, content: bytes) -> asyncio.Future[None]:
        """Replace `content` at once. The result is done when the write has ended."""
        self.content = content
        return asyncio.wrap_future(write_state_in_background(self._path, content))
