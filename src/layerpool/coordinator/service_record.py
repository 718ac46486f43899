"""Records outside a data directory that a service has had a pool there.

A service starts unattended, so it must not take an absent disk for a first start. A command in a
terminal ignores the record, since its operator may have deleted the directory.
"""

import logging
import os
import sys
from pathlib import Path

from layerpool.coordinator.state import STATE_FILE_NAME
from layerpool.desktop.directory_records import get_record_path
from layerpool.desktop.disk import describe_disk_error
from layerpool.errors import LayerpoolError
from layerpool.security.files import write_private_file

RECORD_DIRECTORY_NAME = "service-pools.v1"

logger = logging.getLogger(__name__)


def save_service_record(data_directory: Path) -> None:
    path = get_record_path(RECORD_DIRECTORY_NAME, data_directory)
    if not _is_service() or os.path.exists(path):
        return
    try:
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_private_file(path, os.fsencode(data_directory.absolute()) + b"\n")
    except OSError as error:
        logger.warning(
            "cannot write %s; without it, this service needs --require-pool",
            describe_disk_error(error, path),
        )


def check_service_record(data_directory: Path) -> None:
    """Raise `LayerpoolError` if a service must not create a pool in `data_directory`."""
    path = get_record_path(RECORD_DIRECTORY_NAME, data_directory)
    if _is_service() and os.path.exists(path):
        raise LayerpoolError(
            f"{data_directory} had a pool, but has no accessible {STATE_FILE_NAME}; mount its "
            f"disk, restore a backup, or delete {path} to create a new pool"
        )


def _is_service() -> bool:
    """True under each definition of `layerpool service`, and as any systemd unit's own process."""
    pid = str(os.getpid())
    is_unit = "INVOCATION_ID" in os.environ and os.environ.get("SYSTEMD_EXEC_PID", pid) == pid
    return is_unit or sys.orig_argv[1:2] == ["-P"]
