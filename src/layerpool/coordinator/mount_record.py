"""Records on which mounted disk a pool last started, outside its data directory and inside it.

While that disk is absent, its mount point can expose an older copy of the data directory. Only a
copy that was made after the last start has the same record.
"""

import logging
import os
import secrets
from pathlib import Path

from layerpool.desktop.directory_records import get_record_path
from layerpool.desktop.disk import DiskError, describe_disk_error
from layerpool.security.files import write_private_file

logger = logging.getLogger(__name__)

MOUNT_FILE_NAME = "mount.v1"
RECORD_DIRECTORY_NAME = "mounts.v1"


def save_mount_record(data_directory: Path) -> None:
    path = get_record_path(RECORD_DIRECTORY_NAME, data_directory)
    mount_point = _find_mount_point(data_directory)
    try:
        if Path(os.path.realpath(path)).is_relative_to(mount_point):  # absent with that disk
            if os.path.exists(path):
                path.unlink()
            return
        content = secrets.token_hex(8).encode() + b"\n" + os.fsencode(mount_point)
        write_private_file(data_directory / MOUNT_FILE_NAME, content)
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_private_file(path, content)
    except OSError as error:
        logger.warning(
            "cannot write %s; without it, %s needs an entry in /etc/fstab",
            describe_disk_error(error, path),
            mount_point,
        )


def check_mount_record(data_directory: Path) -> None:
    """Raise `DiskError` if the pool in `data_directory` has started later on an absent disk."""
    path = get_record_path(RECORD_DIRECTORY_NAME, data_directory)
    content = _read_record(path)
    mount_point = os.fsdecode(content.partition(b"\n")[2])
    is_absent = bool(mount_point) and not os.path.ismount(mount_point)
    if is_absent and content != _read_record(data_directory / MOUNT_FILE_NAME):
        raise DiskError(
            f"the pool in {data_directory} last ran on {mount_point}, which is not mounted, and "
            f"this copy is older; mount that disk, or delete {path} to use this copy"
        )


def _read_record(path: Path) -> bytes:
    return path.read_bytes() if os.access(path, os.R_OK) else b""


def _find_mount_point(directory: Path) -> Path:
    path = Path(os.path.realpath(directory))
    return next(filter(os.path.ismount, (path, *path.parents)), Path(path.anchor))
