"""Records when a pool last started on a mounted disk, outside its data directory and inside it.

While that disk is absent, its mount point can expose an older copy of the data directory. A copy
that was made after the last start, or restored after it by any account, has no earlier time.
"""

import logging
import os
import time
from pathlib import Path
from typing import NamedTuple

from layerpool.desktop.directory_records import get_record_path
from layerpool.desktop.disk import DiskError, describe_disk_error
from layerpool.security.files import write_private_file

logger = logging.getLogger(__name__)

MOUNT_FILE_NAME = "mount.v1"
RECORD_DIRECTORY_NAME = "mounts.v1"


class _Record(NamedTuple):
    time_ns: int
    mount_point: str


def save_mount_record(data_directory: Path, is_restore: bool = False) -> None:
    path = get_record_path(RECORD_DIRECTORY_NAME, data_directory)
    copy_path, mount_point = data_directory / MOUNT_FILE_NAME, _find_mount_point(data_directory)
    is_on_same_disk = Path(os.path.realpath(path)).is_relative_to(mount_point)
    try:
        # The time increases also if the clock was set back.
        time_ns = max(time.time_ns(), *(_read_record(x).time_ns + 1 for x in (path, copy_path)))
        content = b"%d\n%s" % (time_ns, os.fsencode(mount_point))
        if is_restore or not is_on_same_disk:
            write_private_file(copy_path, content)
        if not is_on_same_disk:
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            write_private_file(path, content)
        elif os.path.exists(path):
            path.unlink()
    except OSError as error:
        logger.warning(
            "cannot write %s; without it, %s needs an entry in /etc/fstab",
            describe_disk_error(error, path),
            mount_point,
        )


def check_mount_record(data_directory: Path) -> None:
    """Raise `DiskError` if the pool in `data_directory` has started later on an absent disk."""
    path = get_record_path(RECORD_DIRECTORY_NAME, data_directory)
    time_ns, mount_point = _read_record(path)
    is_absent = bool(mount_point) and not os.path.ismount(mount_point)
    if is_absent and _read_record(data_directory / MOUNT_FILE_NAME).time_ns < time_ns:
        raise DiskError(
            f"the pool in {data_directory} last ran on {mount_point}, which is not mounted, and "
            f"this copy is older; mount that disk, or delete {path} to use this copy"
        )


def _read_record(path: Path) -> _Record:
    content = path.read_bytes() if os.access(path, os.R_OK) else b""
    digits, _, mount_point = content.partition(b"\n")
    return _Record(int(digits) if digits.isdigit() else 0, os.fsdecode(mount_point))


def _find_mount_point(directory: Path) -> Path:
    path = Path(os.path.realpath(directory))
    return next(filter(os.path.ismount, (path, *path.parents)), Path(path.anchor))
