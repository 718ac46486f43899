"""Keeps a data directory usable by its account after a command that ran under `sudo`."""

import os
import stat
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from layerpool.coordinator.model_files.model_source import list_import_directories
from layerpool.desktop.operating_system import LOCK_FILE_NAME


@contextmanager
def inherit_directory_owner(directory: Path) -> Iterator[None]:
    """Give the owner of `directory` all that root creates in it during the block.

    The lock file and the imports are always included, since a killed command can have left them.
    """
    if sys.platform == "win32" or not _is_root_in_foreign_directory(directory):
        yield
        return
    owner = directory.stat()
    own_paths = [path.relative_to(directory) for path in list_import_directories(directory)]
    own_paths.append(Path(LOCK_FILE_NAME))
    previous_entries = {
        (path.name, inode)
        for _, path, inode in _iterate_root_entries(directory)
        if not any(path.is_relative_to(own) or own.is_relative_to(path) for own in own_paths)
    }
    try:
        yield
    finally:
        for descriptor, path, inode in _iterate_root_entries(directory):
            if (name := path.name, inode) not in previous_entries:
                os.chown(name, owner.st_uid, owner.st_gid, dir_fd=descriptor, follow_symlinks=False)


@contextmanager
def act_as_directory_owner(directory: Path) -> Iterator[None]:
    """Limit root to the file permissions of the owner of `directory` during the block."""
    if sys.platform == "win32" or not _is_root_in_foreign_directory(directory):
        yield
        return
    import pwd

    owner, group_id, group_ids = directory.stat(), os.getegid(), os.getgroups()
    os.setgroups([])
    with suppress(KeyError):  # a numeric user id needs no account
        account = pwd.getpwuid(owner.st_uid)
        os.initgroups(account.pw_name, account.pw_gid)
    os.setegid(owner.st_gid)
    os.seteuid(owner.st_uid)
    try:
        yield
    finally:
        os.seteuid(0)
        os.setegid(group_id)
        os.setgroups(group_ids)


def _is_root_in_foreign_directory(directory: Path) -> bool:
    return not os.geteuid() and directory.is_dir() and directory.stat().st_uid != 0


def _iterate_root_entries(directory: Path) -> Iterator[tuple[int, Path, int]]:
    """Yield the parent's descriptor, the path in `directory` and the inode. It follows no link."""
    directory = directory.resolve()
    for parent, directory_names, file_names, descriptor in os.fwalk(directory):
        for name in directory_names + file_names:
            with suppress(FileNotFoundError):  # a running coordinator has deleted it
                status = os.stat(name, dir_fd=descriptor, follow_symlinks=False)
                if status.st_uid == 0 and (stat.S_ISDIR(status.st_mode) or status.st_nlink == 1):
                    yield descriptor, Path(parent, name).relative_to(directory), status.st_ino
