"""Reads the database of a stopped etcd member, and compares the databases of several members.

The file is a bbolt B+tree, in which only the two meta pages have a checksum. Its bucket `key` maps
each revision to a record that never changes, so members of one cluster must agree on it.
"""

from __future__ import annotations

import functools
import mmap
import struct
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

import google_crc32c
import msgspec

from layerpool.errors import LayerpoolError
from layerpool.store.etcd_log import decode_fields, iterate_fields
from layerpool.store.etcd_value import decode_value

_PAGE_HEADER = struct.Struct("<QHHI")  # page id, flags, element count, overflow page count
_META = struct.Struct("<8xI4xQ24xQQ")  # page size, root page id, transaction id, checksum
_BRANCH_ELEMENT = struct.Struct("<IIQ")  # key offset, key size, page id
_LEAF_ELEMENT = struct.Struct("<4xIII")  # key offset, key size, value size
_BRANCH_PAGE, _LEAF_PAGE = 1, 2
_BUCKET_HEADER_BYTES = 16
_REVISION = struct.Struct(">QxQ")  # a deletion's has one more byte
_PUT_REQUEST, _TRANSACTION_REQUEST = 4, 6  # fields of etcd's InternalRaftRequest


class CorruptDatabaseError(LayerpoolError):
    """The database is unreadable, or contradicts the member's own log."""


class RecordDigest(NamedTuple):
    revision: int
    operation_index: int
    checksum: int
    end_revision: int  # a compaction below this revision keeps the record
    is_logged: bool  # a request in the member's log has its key and value
    is_corrupt: bool  # its value fails its own checksum


class DatabaseSummary(msgspec.Struct):
    revision: int = 0
    compacted_revision: int = 0
    applied_index: int = 0
    records: list[RecordDigest] = msgspec.field(default_factory=list)


def read_database(etcd_directory: Path, recent_requests: Iterable[bytes]) -> DatabaseSummary:
    """Summarize the database, and verify its last records against the log's `recent_requests`."""
    path = etcd_directory / "member/snap/db"
    logged_puts: set[int] = set()
    for request in recent_requests:
        for number, value in iterate_fields(request):
            # A request of etcd's v2 API has the same field numbers, and its method in field 2.
            if number == 2:
                break
            if number in (_PUT_REQUEST, _TRANSACTION_REQUEST):
                puts = [value] if number == _PUT_REQUEST else _iterate_puts(value)
                logged_puts.update(hash((put[1], put.get(2))) for put in map(decode_fields, puts))
    try:
        with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data:
            return _summarize_tree(_Tree(data), logged_puts)
    except (
        FileNotFoundError,
        ValueError,
        LookupError,
        TypeError,
        RecursionError,
        struct.error,
    ) as error:
        raise CorruptDatabaseError(f"{path} is an invalid database: {error}") from error


def compare_databases(summaries: Mapping[str, DatabaseSummary]) -> tuple[set[str], set[str]]:
    """Vote on each record. Return the names that are outvoted, and those that are in a tie.

    A database abstains on a record that it has not received or may have compacted. A record that
    is also in the member's log breaks a tie, and a corrupt one has no weight.
    """
    checksums = {
        name: {record[:2]: record.checksum for record in summary.records}
        for name, summary in summaries.items()
    }
    logged_ids = {
        name: {record[:2] for record in summary.records if record.is_logged}
        for name, summary in summaries.items()
    }
    corrupt_ids = {
        name: {record[:2] for record in summary.records if record.is_corrupt}
        for name, summary in summaries.items()
    }
    end_revisions: dict[tuple[int, int], int] = {}
    for summary in sorted(summaries.values(), key=lambda summary: summary.revision):
        end_revisions.update((record[:2], record.end_revision) for record in summary.records)
    outvoted_names: set[str] = set()
    ties: list[dict[str, int | None]] = []
    for record_id, end_revision in end_revisions.items():
        votes = {
            name: checksums[name].get(record_id)
            for name, summary in summaries.items()
            if record_id in checksums[name]
            or (record_id[0] <= summary.revision and summary.compacted_revision < end_revision)
        }
        if len(set(votes.values())) == 1:
            continue
        weights: Counter[int | None] = Counter()
        for name, checksum in votes.items():
            weight = 3 if record_id in logged_ids[name] else 2
            weights[checksum] += 0 if record_id in corrupt_ids[name] else weight
        winners = [value for value, weight in weights.items() if weight == max(weights.values())]
        outvoted_names.update(name for name, checksum in votes.items() if checksum not in winners)
        if len(winners) > 1:
            ties.append(votes)
    tied_names: set[str] = set()
    for votes in ties:
        names = votes.keys() - outvoted_names
        if len({votes[name] for name in names}) > 1:
            tied_names |= names
    return outvoted_names, tied_names


def _iterate_puts(transaction: bytes) -> Iterator[bytes]:
    for number, operation in iterate_fields(transaction):
        if number in (2, 3):  # success, failure
            fields = decode_fields(operation)
            if 2 in fields:
                yield fields[2]
            elif 4 in fields:
                yield from _iterate_puts(fields[4])


def _summarize_tree(tree: _Tree, logged_puts: set[int]) -> DatabaseSummary:
    buckets = dict(tree.iterate_items(tree.root_page))
    metadata = dict(tree.iterate_bucket(buckets[b"meta"]))
    summary = DatabaseSummary(applied_index=int.from_bytes(metadata.get(b"consistent_index", b"")))
    summary.compacted_revision = int.from_bytes(metadata.get(b"scheduledCompactRev", b"")[:8])
    records = summary.records
    live_indexes: dict[bytes, int] = {}  # by key: the index of its last record
    is_revision_logged = True
    for record_id, content in tree.iterate_bucket(buckets[b"key"]):
        revision, operation_index = _REVISION.unpack_from(record_id)
        if records and (revision, operation_index) <= records[-1][:2]:
            raise ValueError(f"revision {revision} is out of order")
        if revision > max(summary.revision, summary.compacted_revision, 1) + 1:
            raise ValueError(f"revision {revision - 1} is missing")
        if revision != summary.revision:
            summary.revision, is_revision_logged = revision, True
        fields = decode_fields(content)
        key = fields[1]
        if (index := live_indexes.pop(key, None)) is not None:
            records[index] = records[index]._replace(end_revision=revision)
        if len(record_id) == _REVISION.size:
            live_indexes[key] = len(records)
        is_logged = hash((key, fields.get(5))) in logged_puts
        is_revision_logged &= is_logged or key not in live_indexes
        # A commit's marker is unique and written last, so its request has the revision's records.
        # That request may be a late retry, so it proves nothing about other revisions.
        if is_logged and _is_commit_marker(key) and not is_revision_logged:
            raise ValueError(f"a record of revision {revision} is not in the log")
        checksum = google_crc32c.extend(google_crc32c.value(record_id), content)
        is_corrupt = decode_value(key, fields.get(5, b"")) is None
        records.append(
            RecordDigest(revision, operation_index, checksum, revision, is_logged, is_corrupt)
        )
    summary.revision = max(summary.revision, summary.compacted_revision)
    for index in live_indexes.values():
        records[index] = records[index]._replace(end_revision=summary.revision + 1)
    return summary


def _is_commit_marker(key: bytes) -> bool:
    return key.split(b"/")[2:3] == [b"commits"]


class _Tree:
    def __init__(self, data: mmap.mmap) -> None:
        self._data = data
        first = self._read_meta_page(0)
        second = self._read_meta_page(first[1] if first else mmap.PAGESIZE)
        if not (first or second):
            raise ValueError("both meta pages have a wrong checksum")
        _, self._page_bytes, root_id = max(filter(None, (first, second)))
        self.root_page = self._read_page(root_id)

    def iterate_bucket(self, bucket: bytes) -> Iterator[tuple[bytes, bytes]]:
        page_id = int.from_bytes(bucket[:8], "little")  # 0 if the page follows the header
        page = self._read_page(page_id) if page_id else bucket[_BUCKET_HEADER_BYTES:]
        return self.iterate_items(page)

    def iterate_items(self, page: bytes) -> Iterator[tuple[bytes, bytes]]:
        page_id, flags, element_count, _ = _PAGE_HEADER.unpack_from(page)
        if flags not in (_BRANCH_PAGE, _LEAF_PAGE):
            raise ValueError(f"page {page_id} has flags {flags}")
        for index in range(element_count):
            offset = _PAGE_HEADER.size + index * _LEAF_ELEMENT.size
            if flags == _BRANCH_PAGE:
                child_id = _BRANCH_ELEMENT.unpack_from(page, offset)[2]
                yield from self.iterate_items(self._read_page(child_id))
            else:
                key_offset, key_bytes, value_bytes = _LEAF_ELEMENT.unpack_from(page, offset)
                key_end = offset + key_offset + key_bytes
                if key_end + value_bytes > len(page):
                    raise ValueError(f"element {index} exceeds page {page_id}")
                yield page[key_end - key_bytes : key_end], page[key_end : key_end + value_bytes]

    def _read_meta_page(self, offset: int) -> tuple[int, int, int] | None:
        """Return the transaction id, page size and root page id, if the FNV-1a checksum matches."""
        start = offset + _PAGE_HEADER.size
        content = self._data[start : start + _META.size]
        page_bytes, root_id, transaction_id, checksum = _META.unpack(content)
        expected = functools.reduce(
            lambda value, byte: (value ^ byte) * 0x100000001B3 % 2**64,
            content[:-8],
            0xCBF29CE484222325,
        )
        return (transaction_id, page_bytes, root_id) if checksum == expected else None

    def _read_page(self, page_id: int) -> bytes:
        start = page_id * self._page_bytes
        header = self._data[start : start + _PAGE_HEADER.size]
        stored_id, _, _, overflow_count = _PAGE_HEADER.unpack(header)
        if stored_id != page_id:
            raise ValueError(f"page {page_id} has id {stored_id}")
        return self._data[start : start + (1 + overflow_count) * self._page_bytes]
