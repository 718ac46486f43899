"""Tells the mount point of an absent disk from the disk itself."""

import os
import re
from pathlib import Path

import psutil

from layerpool.desktop.disk import DiskError

FSTAB_PATH = "/etc/fstab"


def decode_mount_field(field: str) -> str:
    """Replace the octal escapes of fstab and mountinfo."""
    return re.sub(r"\\([0-7]{3})", lambda match: chr(int(match[1], 8)), field)


def check_mounts(directory: Path) -> None:
    """Raise `DiskError` if `directory` is on a file system in fstab that is not mounted."""
    try:
        lines = Path(FSTAB_PATH).read_text(errors="surrogateescape").splitlines()
    except OSError:
        return
    path = Path(os.path.realpath(directory))
    mounted_paths = {partition.mountpoint for partition in psutil.disk_partitions(all=True)}
    for fields in map(str.split, lines):
        if len(fields) < 2 or fields[0].startswith("#") or not fields[1].startswith("/"):
            continue
        mount_point = os.path.realpath(decode_mount_field(fields[1]))
        is_mounted = mount_point in mounted_paths or os.path.ismount(mount_point)
        if path.is_relative_to(mount_point) and not is_mounted:
            raise DiskError(
                f"{directory} is on {mount_point}, which is in {FSTAB_PATH} but is not mounted; "
                "mount its disk, or remove that entry if the disk is gone for good"
            )
