"""Records where a worker was enrolled, to recognize its data directory on a cloned disk."""

import logging
from pathlib import Path

import msgspec

from layerpool.desktop.config import get_default_name
from layerpool.desktop.state_files import read_state, write_state_in_background
from layerpool.errors import LayerpoolError

ENROLLMENT_FILE_NAME = "enrollment.v1.json"

logger = logging.getLogger(__name__)


class Enrollment(msgspec.Struct, frozen=True):
    node_name: str = ""
    default_name: str = ""  # from the host name at that time


class EnrollmentFile:
    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / ENROLLMENT_FILE_NAME
        self._enrollment = Enrollment()
        try:
            self._enrollment = read_state(self._path, Enrollment)
        except LayerpoolError as error:
            logger.warning("ignoring the saved host name: %s", error)

    @property
    def is_from_another_host(self) -> bool:
        return self._enrollment.default_name not in ("", get_default_name("worker"))

    def record_node_name(self, node_name: str) -> None:
        """Store a new `node_name`, together with the current host name."""
        if node_name != self._enrollment.node_name:
            self._enrollment = Enrollment(node_name, get_default_name("worker"))
            write_state_in_background(self._path, self._enrollment)
