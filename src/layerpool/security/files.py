"""Private state files that survive a power loss."""

from __future__ import annotations

import os
import sys
import tempfile
from pathlib import Path
from typing import ClassVar, TypeVar

import msgspec

from layerpool.durability import sync_directory as sync_directory
from layerpool.errors import LayerpoolError

FORMAT_VERSION = 1


class Document(msgspec.Struct, kw_only=True):
    """Base class of versioned JSON state."""

    max_format_version: ClassVar[int] = FORMAT_VERSION  # it also reads the earlier versions

    format_version: int = FORMAT_VERSION


DocumentT = TypeVar("DocumentT", bound=Document)


def write_private_file(path: Path, content: bytes, inherit_owner: bool = False) -> None:
    """Replace `path` atomically and durably with a file of mode 600.

    Its directory must exist: a data directory that was moved away must not return as an empty one.
    With `inherit_owner`, a file that root writes belongs to the owner of its directory.
    """
    descriptor, temporary_name = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    try:
        with os.fdopen(descriptor, "wb") as file:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        if inherit_owner and sys.platform != "win32" and os.geteuid() == 0:
            directory_status = path.parent.stat()
            os.chown(temporary_name, directory_status.st_uid, directory_status.st_gid)
        os.replace(temporary_name, path)
    finally:
        Path(temporary_name).unlink(missing_ok=True)
    sync_directory(path.parent)


def write_document(path: Path, document: Document) -> None:
    write_private_file(path, msgspec.json.format(msgspec.json.encode(document)) + b"\n")


def decode_document(content: bytes, document_type: type[DocumentT], source: object) -> DocumentT:
    """Decode `content`, or raise `LayerpoolError` if it is corrupt or too new.

    `source` names the origin of `content` in error messages.
    """
    try:
        version = msgspec.json.decode(content, type=Document).format_version
        if not 1 <= version <= (max_version := document_type.max_format_version):
            raise LayerpoolError(
                f"{source} has format version {version}; this release reads {max_version}"
            )
        return msgspec.json.decode(content, type=document_type)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise LayerpoolError(f"{source} is corrupt: {error}") from error


def read_document(path: Path, document_type: type[DocumentT]) -> DocumentT | None:
    """Return None if `path` does not exist."""
    return decode_document(path.read_bytes(), document_type, path) if path.exists() else None
