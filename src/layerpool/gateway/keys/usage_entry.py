"""The stored value that holds the usage of a key or of a request."""

from __future__ import annotations

from collections import Counter

import msgspec

from layerpool.store.interface import Entry


class StoredUsage(msgspec.Struct, kw_only=True):
    format_version: int = 1
    counters: dict[str, int] = {}
    has_ended: bool | msgspec.UnsetType = msgspec.UNSET  # only in a request's entry
    is_cancelled: bool | msgspec.UnsetType = msgspec.UNSET  # then `counters` are final

    def add_counts(self, increments: Counter[str]) -> None:
        self.counters = dict(Counter(self.counters) + increments)


def decode_usage(entry: Entry | None) -> Counter[str]:
    return Counter(decode_entry(entry).counters)


def decode_entry(entry: Entry | None) -> StoredUsage:
    return msgspec.json.decode(entry.value, type=StoredUsage) if entry else StoredUsage()
