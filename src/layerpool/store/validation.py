"""Limits that both stores enforce, so that code tested on SQLite also runs on etcd."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from types import MappingProxyType
from typing import Any

from layerpool.errors import LayerpoolError

# etcd's default `--max-txn-ops` is 128. `EtcdStore` needs one for its marker, and one for nesting.
MAX_OPERATION_COUNT = 126
# A commit with few conditions may have more writes, which `EtcdStore` puts in nested transactions.
MAX_NESTED_WRITE_COUNT, MAX_NESTED_CONDITION_COUNT = 512, 16
# etcd 3.4 acknowledges a log entry of 10 MiB, but then cannot start from that log.
MAX_COMMIT_BYTES = 8 * 2**20
EMPTY_MAPPING: Mapping[str, Any] = MappingProxyType({})


class CommitTooLargeError(LayerpoolError):
    """The commit exceeds `MAX_COMMIT_BYTES` or etcd's `--max-request-bytes`. A retry fails too."""


def validate_commit(
    puts: Mapping[str, bytes], deletes: Sequence[str], expected_revisions: Mapping[str, int]
) -> None:
    """Raise `CommitTooLargeError`, or `ValueError` for too many or conflicting operations."""
    operation_count = max(len(puts) + len(deletes), len(expected_revisions))
    can_nest = len(expected_revisions) <= MAX_NESTED_CONDITION_COUNT
    max_count = MAX_NESTED_WRITE_COUNT if can_nest else MAX_OPERATION_COUNT
    if operation_count > max_count:
        raise ValueError(f"commit has {operation_count} operations; limit {max_count}")
    size_bytes = sum(len(key) + len(value) for key, value in puts.items())
    if size_bytes > MAX_COMMIT_BYTES:
        raise CommitTooLargeError(f"commit has {size_bytes} bytes; limit {MAX_COMMIT_BYTES}")
    if duplicates := [key for key in deletes if key in puts]:
        raise ValueError(f"keys {duplicates} are in both puts and deletes")


def get_prefix_end(prefix: str) -> bytes:
    """Return the exclusive upper bound of the UTF-8 keys that start with `prefix`."""
    return prefix.encode() + b"\xff"  # 0xff does not occur in UTF-8
