"""The ledger's writes, in order. The store always holds a prefix of them. No I/O."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from layerpool.store.interface import Page

MAX_BATCH_OPERATION_COUNT = 500  # below `MAX_NESTED_WRITE_COUNT`, which also counts the head
MAX_DELETE_COUNT = 120  # of one transaction


@dataclass(eq=False, slots=True)
class Transaction:
    """Writes that take a consistent store to another consistent state."""

    writes: Page = field(default_factory=dict)
    handle_commit: Callable[[], None] | None = None
    size_bytes: int = field(init=False)

    def __post_init__(self) -> None:
        values = filter(None, self.writes.values())
        self.size_bytes = sum(map(len, self.writes)) + sum(map(len, values))


class WriteLog:
    def __init__(self) -> None:
        self.appended_count = 0
        self.committed_count = 0
        self._transactions: deque[Transaction] = deque()

    def __len__(self) -> int:
        return len(self._transactions)

    def append_transaction(self, transaction: Transaction) -> None:
        self._transactions.append(transaction)
        self.appended_count += 1

    def append_deletes(self, store_keys: list[str]) -> None:
        """Append deletions that need not be atomic."""
        for start in range(0, len(store_keys), MAX_DELETE_COUNT):
            batch = store_keys[start : start + MAX_DELETE_COUNT]
            self.append_transaction(Transaction(dict.fromkeys(batch)))

    def merge_batch(self, max_bytes: int) -> tuple[Page, int]:
        """Return the merged writes of the oldest transactions, and the number of those."""
        writes: Page = {}
        size_bytes = transaction_count = 0
        for transaction in self._transactions:
            size_bytes += transaction.size_bytes
            operation_count = len(writes) + sum(key not in writes for key in transaction.writes)
            if writes and (size_bytes > max_bytes or operation_count > MAX_BATCH_OPERATION_COUNT):
                break
            writes |= transaction.writes
            transaction_count += 1
        return writes, transaction_count

    def clear_value(self, store_key: str) -> None:
        """Make the oldest write of `store_key` store an empty value."""
        next(item for item in self._transactions if store_key in item.writes).writes[store_key] = (
            b""
        )

    def confirm_batch(self, transaction_count: int) -> None:
        """Call this once the store has the result of `merge_batch`."""
        for _ in range(transaction_count):
            transaction = self._transactions.popleft()
            self.committed_count += 1
            if transaction.handle_commit:
                transaction.handle_commit()
