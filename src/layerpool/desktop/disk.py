"""Names the cause of a failed disk operation, and the remedy."""

import errno
import os
import shutil
import tempfile
from pathlib import Path

from layerpool.errors import LayerpoolError

_REMEDIES = {
    errno.ENOSPC: "free space on that disk",
    errno.EDQUOT: "free space within the account's disk quota, or raise it",
    errno.EFBIG: "raise the process's file size limit (ulimit -f)",
    errno.EROFS: "check the disk and mount it writable",
    errno.EACCES: "give this account access, or use the account that owns the path",
    errno.EPERM: "give this account access, or use the account that owns the path",
    errno.ENOENT: "mount its disk or move it back",
    errno.ENOTDIR: "a parent of the path must be a directory",
    errno.EISDIR: "the path must be a file; move the directory away",
    errno.EEXIST: "the path must be a directory; move the file away",
    errno.EIO: "the disk is failing; replace it",
}


class DiskError(LayerpoolError):
    """A file or directory cannot be used."""


def is_disk_error(error: BaseException) -> bool:
    return isinstance(error, OSError) and error.errno in _REMEDIES


def describe_disk_error(error: OSError, default_path: Path) -> str:
    """`default_path` is for errors without a path, such as those of `write`."""
    description = f"{error.filename or default_path}: {error.strerror or error}"
    return f"{description}; {_REMEDIES[error.errno]}" if error.errno in _REMEDIES else description


def find_remedy(message: str) -> str | None:
    """Return the remedy for a disk error that another program has printed."""
    matches = (text for code, text in _REMEDIES.items() if os.strerror(code).lower() in message)
    return next(matches, None)


def check_directory(directory: Path, required_bytes: int) -> None:
    """Raise `DiskError` unless `directory` is writable and has `required_bytes` free."""
    try:
        free_bytes = shutil.disk_usage(directory).free
        tempfile.TemporaryFile(dir=directory).close()
    except OSError as error:
        error.filename = directory  # instead of the random name of the temporary file
        raise DiskError(describe_disk_error(error, directory)) from error
    if free_bytes < required_bytes:
        raise DiskError(
            f"{directory}: the disk has less than the required {required_bytes / 1e6:.0f} MB "
            f"free; {_REMEDIES[errno.ENOSPC]}"
        )
