"""Keeps a data directory usable by its account after a command that ran under `sudo`."""

import os
import stat
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path


@contextmanager
def inherit_directory_owner(directory: Path) -> Iterator[None]:
    """Give the owner of `directory` all that root creates in it during the block."""
    if (
        sys.platform == "win32"
        or os.geteuid()
        or not (directory.is_dir() and directory.stat().st_uid)
    ):
        yield
        return
    owner = directory.stat()
    previous_entries = {(name, inode) for _, name, inode in _iterate_root_entries(directory)}
    try:
        yield
    finally:
        for descriptor, name, inode in _iterate_root_entries(directory):
            if (name, inode) not in previous_entries:
                os.chown(name, owner.st_uid, owner.st_gid, dir_fd=descriptor, follow_symlinks=False)


def _iterate_root_entries(directory: Path) -> Iterator[tuple[int, str, int]]:
    """Yield the parent's descriptor, the name and the inode. No link leads out of `directory`."""
    for _, directory_names, file_names, descriptor in os.fwalk(directory.resolve()):
        for name in directory_names + file_names:
            with suppress(FileNotFoundError):  # a running coordinator has deleted it
                status = os.stat(name, dir_fd=descriptor, follow_symlinks=False)
                if status.st_uid == 0 and (stat.S_ISDIR(status.st_mode) or status.st_nlink == 1):
                    yield descriptor, name, status.st_ino
