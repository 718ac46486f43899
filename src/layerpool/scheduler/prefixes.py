"""The index of the cache blocks that sequences may share, and the eviction of unused ones.

A sequence's cache is its *prefix*, which is whole blocks of other sequences' extents, followed by
its own *extent*. Workers store and replicate each extent once, under its sequence's id. The design
is in journal/prefix-reuse.md.
"""

from __future__ import annotations

import bisect
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field

from layerpool.models.interface import BLOCK_TOKEN_COUNT
from layerpool.protocol.block_hashes import extend_block_hashes
from layerpool.protocol.messages import Prefix, TrustedCache
from layerpool.scheduler.sequences import Sequence

RETENTION_S = 545.0
"""An extent that no request has used for this long is evicted.

With the timeout of a worker that loses its leader, this is within the 10 minutes of docs/api.md.
"""
MAX_WAIT_RATIO = 4
"""A request waits for another's prompt if it shares 1 / this of what that has yet to compute."""
HIT_RATIO_TOKEN_COUNT = 50_000  # the prompt tokens over which `hit_ratio` is averaged
MAX_HIT_RATIO_WEIGHT = 0.1  # of one request in that average
MIN_RETAINED_RATIO = 0.05
MAX_RETAINED_CONTEXT_COUNT = 8


@dataclass(eq=False, slots=True)
class Extent:
    """The entries that one sequence computed. Lengths count from the end of its prefix."""

    sequence_id: int
    prefix: Prefix
    api_key_id: str = ""  # if only a previous leader knew the extent, that of its longest reader
    length: int = 0  # whole blocks that every owner of the decode route has
    block_hashes: list[bytes] = field(default_factory=list)  # empty until its tokens are known
    last_used_s: float = 0.0
    # The lengths that admitted sequences read, and those at which other extents continue it.
    reader_lengths: Counter[int] = field(default_factory=Counter)
    child_lengths: Counter[int] = field(default_factory=Counter)

    @property
    def pinned_length(self) -> int:
        return max(self.reader_lengths, default=0)


def _decrement_count(counter: Counter[int], key: int) -> None:
    counter[key] -= 1
    if not counter[key]:
        del counter[key]


class PrefixCache:
    """An extent is *finished* once its sequence is no longer admitted.

    Its blocks are then *pinned* while an admitted sequence reads them, and *retained* otherwise.
    """

    def __init__(self, max_context_tokens: int, is_enabled: bool) -> None:
        self.extents: dict[int, Extent] = {}  # by sequence id
        self.finished: dict[int, Extent] = {}  # least recently used first
        self.finished_token_count = 0
        self.pinned_token_count = 0
        self.pinned_extent_count = 0
        self.hit_ratio = 0.0  # the recent share of prompt tokens that were not computed
        self._max_context_tokens = max_context_tokens
        self._is_enabled = is_enabled
        self._index: dict[bytes, list[Extent]] = {}  # by block hash, oldest first
        self._pending: dict[bytes, Sequence] = {}  # by the hash of the next block that it computes
        self._pending_hashes: dict[Sequence, bytes] = {}

    @property
    def retained_token_count(self) -> int:
        return self.finished_token_count - self.pinned_token_count

    def get_trusted_caches(self) -> list[TrustedCache]:
        return [TrustedCache(key, extent.length, ()) for key, extent in self.finished.items()]

    def get_retention_limit(self, used_token_count: int) -> int:
        """Return how many retained tokens are worth their share in every copy of a layer."""
        scale = max(used_token_count, MAX_RETAINED_CONTEXT_COUNT * self._max_context_tokens)
        return self._max_context_tokens + int(
            MIN_RETAINED_RATIO * used_token_count + self.hit_ratio * scale
        )

    # Waiting sequences.

    def match_prefix(self, sequence: Sequence) -> None:
        """Give a waiting sequence the longest cached prefix. It is valid until the next change."""
        hashes = sequence.block_hashes
        if sequence.length >= (len(hashes) + 1) * BLOCK_TOKEN_COUNT:
            self._extend_hashes(sequence, sequence.length)
        prefix: Prefix = ()
        if hashes and hashes[0] in self._index:
            max_count = min(len(hashes), (sequence.length - 1) // BLOCK_TOKEN_COUNT)
            # A block is indexed only while all blocks before it are.
            if count := bisect.bisect_left(
                hashes, True, hi=max_count, key=lambda block_hash: block_hash not in self._index
            ):
                extent = self._index[hashes[count - 1]][0]
                length = count * BLOCK_TOKEN_COUNT - sum(length for _, length in extent.prefix)
                prefix = (*extent.prefix, (extent.sequence_id, length))
        if prefix or sequence.prefix:
            sequence.set_prefix(prefix)
            sequence.committed_length = sequence.issued_length = sequence.prefix_length
            sequence.unpinned_token_count = sum(
                max(length - self.finished[key].pinned_length, 0)
                for key, length in prefix
                if key in self.finished
            )

    def is_prefix_pending(self, sequence: Sequence) -> bool:
        """Return whether a matched sequence should wait for blocks that another is computing."""
        hashes, start = sequence.block_hashes, sequence.prefix_length // BLOCK_TOKEN_COUNT
        other = self._pending.get(hashes[start]) if start < len(hashes) else None
        if other is None or other.is_detached or (other.is_batch and not sequence.is_batch):
            return False
        index = start + max(len(other.block_hashes) - start - 1, 0) // MAX_WAIT_RATIO
        max_count = min(len(hashes), (sequence.length - 1) // BLOCK_TOKEN_COUNT)
        return index < max_count and hashes[index] == other.block_hashes[index]

    # Admitted sequences.

    def add_sequence(self, now_s: float, sequence: Sequence) -> None:
        """Pin the prefix of a sequence that was admitted or adopted, and register its extent."""
        sequence.unpinned_token_count = 0
        for index, (key, length) in enumerate(sequence.prefix):
            if key not in self.extents:  # only a previous leader knew it
                self.finished[key] = self._create_extent(key, sequence.prefix[:index])
                self.finished[key].last_used_s = now_s
            extent = self.extents[key]
            if length > extent.length:
                self._set_length(extent, length)
                if key in self.finished:
                    extent.api_key_id = sequence.api_key_id
            self._count_pinned_blocks(extent, -1)
            extent.reader_lengths[length] += 1
            self._count_pinned_blocks(extent, 1)
        extent = self._create_extent(sequence.sequence_id, sequence.prefix)
        extent.api_key_id = sequence.api_key_id
        if sequence.request:
            weight = min(sequence.length / HIT_RATIO_TOKEN_COUNT, MAX_HIT_RATIO_WEIGHT)
            self.hit_ratio += weight * (sequence.prefix_length / sequence.length - self.hit_ratio)
            self._update_pending_block(sequence)

    def count_pinned_tokens(self, admitted: Iterable[Sequence]) -> int:
        """Return the entries of finished extents that the sequences of `admitted` read."""
        lengths: dict[int, int] = {}
        for sequence in admitted:
            for key, length in sequence.prefix:
                if key in self.finished:
                    lengths[key] = max(lengths.get(key, 0), length)
        return sum(lengths.values())

    def count_pinned_by_key(self, admitted: Iterable[Sequence]) -> Counter[str]:
        """Divide each pinned extent among its readers, in proportion to what they read."""
        readers: defaultdict[int, Counter[str]] = defaultdict(Counter)
        for sequence in admitted:
            for key, length in sequence.prefix:
                if key in self.finished:
                    readers[key][sequence.api_key_id] += length
        counts: Counter[str] = Counter()
        for key, lengths in readers.items():
            ratio = self.finished[key].pinned_length / max(lengths.total(), 1)
            counts.update({key_id: round(ratio * length) for key_id, length in lengths.items()})
        return counts

    def count_unpinned_tokens(
        self, sequence: Sequence, remaining_readers: dict[int, Counter[int]]
    ) -> int:
        """Return the entries that the release of the admitted `sequence` would unpin.

        `remaining_readers` starts empty, and carries the effect of earlier calls.
        """
        count = 0
        for key, length in sequence.prefix:
            if extent := self.finished.get(key):
                readers = remaining_readers.setdefault(key, extent.reader_lengths.copy())
                _decrement_count(readers, length)
                count += max(length - max(readers, default=0), 0)
        return count

    def index_adopted_sequence(self, sequence: Sequence) -> None:
        """Index the prefix of an adopted sequence, whose tokens are now known."""
        self._extend_hashes(sequence, sequence.length)
        start = 0
        for key, length in sequence.prefix:
            extent = self.extents[key]
            self._index_blocks(extent, sequence.block_hashes, start, min(length, extent.length))
            start += length

    def publish_blocks(self, sequence: Sequence) -> None:
        """Index the committed blocks. Every owner of the decode route must have them."""
        extent = self.extents[sequence.sequence_id]
        length = sequence.committed_length - sequence.prefix_length
        if length >= (len(extent.block_hashes) + 1) * BLOCK_TOKEN_COUNT and self._is_shared(
            sequence
        ):
            self._extend_hashes(sequence, sequence.committed_length)
            self._index_blocks(extent, sequence.block_hashes, sequence.prefix_length, length)
            self._update_pending_block(sequence)

    def release_sequence(self, now_s: float, sequence: Sequence) -> None:
        """Unpin the prefix of a sequence that is no longer admitted, and retain its extent."""
        self._remove_pending_block(sequence)
        extent = self.extents[sequence.sequence_id]
        self.finished[extent.sequence_id], extent.last_used_s = extent, now_s
        self.finished_token_count += extent.length
        self._count_pinned_blocks(extent, 1)
        for key, length in sequence.prefix:
            ancestor = self.extents[key]
            self._count_pinned_blocks(ancestor, -1)
            _decrement_count(ancestor.reader_lengths, length)
            self._count_pinned_blocks(ancestor, 1)
            # Otherwise the readers of a system prompt would keep the conversation that follows it.
            if length >= ancestor.length and key in self.finished:
                self.finished[key], ancestor.last_used_s = self.finished.pop(key), now_s
        if not extent.length and not extent.child_lengths:
            self._remove_extent(extent)

    # Loss and eviction.

    def truncate_lost_blocks(self, get_length: Callable[[int], int]) -> None:
        """Forget what the decode route lacks after a fence, and the extents that continue it."""
        for extent in self.extents.values():  # a parent precedes its children
            length = get_length(extent.sequence_id) if self.is_prefix_complete(extent.prefix) else 0
            self._set_length(extent, min(extent.length, length - length % BLOCK_TOKEN_COUNT))

    def is_prefix_complete(self, prefix: Prefix) -> bool:
        return all(self.extents[key].length >= length for key, length in prefix)

    def expire_revoked_extents(self, is_key_revoked: Callable[[str], bool]) -> None:
        """Make the next eviction take the finished extents that revoked API keys computed.

        That includes those with unknown tokens, once no adopted sequence can claim them.
        """
        expired = {
            key: extent
            for key, extent in self.finished.items()
            if is_key_revoked(extent.api_key_id)
            or not (extent.block_hashes or extent.reader_lengths)
        }
        for extent in expired.values():
            extent.last_used_s = -math.inf
        if expired:
            self.finished = expired | self.finished

    def evict_extents(
        self, now_s: float, max_token_count: int, max_extent_count: int, busy_ids: Collection[int]
    ) -> None:
        """Evict expired blocks, and the least recently used ones that exceed either maximum.

        Rows in flight still access the extents in `busy_ids`.
        """

        def needs_removal(extent: Extent) -> bool:
            is_expired = now_s - extent.last_used_s >= RETENTION_S
            return is_expired or len(self.finished) > max_extent_count

        def needs_eviction(extent: Extent) -> bool:
            return self.retained_token_count > max_token_count or needs_removal(extent)

        for oldest in list(self.finished.values()):
            if not needs_eviction(oldest):
                break
            # The ancestors that this pass has skipped may have lost their last child.
            ancestor_ids = (key for key, _ in reversed(oldest.prefix))
            for key in (oldest.sequence_id, *ancestor_ids):
                extent = self.finished.get(key)
                if extent is None or key in busy_ids or not needs_eviction(extent):
                    break
                length = max(extent.child_lengths, default=0)
                if not needs_removal(extent):  # a next turn then computes only the evicted end
                    excess_count = self.retained_token_count - max_token_count
                    kept_count = extent.length - excess_count
                    length = max(length, kept_count - kept_count % BLOCK_TOKEN_COUNT)
                self._set_length(extent, min(length, extent.length))
                if extent.child_lengths or extent.length:
                    break
                self._remove_extent(extent)

    def _create_extent(self, sequence_id: int, prefix: Prefix) -> Extent:
        extent = self.extents[sequence_id] = Extent(sequence_id, prefix)
        for key, length in prefix[-1:]:
            self.extents[key].child_lengths[length] += 1
        return extent

    def _remove_extent(self, extent: Extent) -> None:
        del self.extents[extent.sequence_id], self.finished[extent.sequence_id]
        for key, length in extent.prefix[-1:]:
            _decrement_count(self.extents[key].child_lengths, length)

    def _count_pinned_blocks(self, extent: Extent, sign: int) -> None:
        if extent.reader_lengths and extent.sequence_id in self.finished:
            self.pinned_token_count += sign * extent.pinned_length
            self.pinned_extent_count += sign

    def _set_length(self, extent: Extent, length: int) -> None:
        if extent.sequence_id in self.finished:
            self.finished_token_count += length - extent.length
        extent.length = length
        while len(extent.block_hashes) * BLOCK_TOKEN_COUNT > length:
            block_hash = extent.block_hashes.pop()
            self._index[block_hash].remove(extent)
            if not self._index[block_hash]:
                del self._index[block_hash]

    def _index_blocks(self, extent: Extent, hashes: list[bytes], start: int, length: int) -> None:
        """Index the first `length` entries of `extent`, which begins at the position `start`."""
        first_index = start // BLOCK_TOKEN_COUNT + len(extent.block_hashes)
        for block_hash in hashes[first_index : (start + length) // BLOCK_TOKEN_COUNT]:
            extent.block_hashes.append(block_hash)
            self._index.setdefault(block_hash, []).append(extent)
        self._set_length(extent, max(extent.length, len(extent.block_hashes) * BLOCK_TOKEN_COUNT))

    def _is_shared(self, sequence: Sequence) -> bool:
        return self._is_enabled and bool(sequence.request and sequence.request.cache_group)

    def _extend_hashes(self, sequence: Sequence, length: int) -> None:
        request, hashes = sequence.request, sequence.block_hashes
        if request and self._is_shared(sequence):
            token_ids = sequence.get_token_ids(len(hashes) * BLOCK_TOKEN_COUNT, length)
            extend_block_hashes(hashes, request.cache_group, token_ids)

    def _update_pending_block(self, sequence: Sequence) -> None:
        self._remove_pending_block(sequence)
        length = sequence.prefix_length + self.extents[sequence.sequence_id].length
        if (index := length // BLOCK_TOKEN_COUNT) < len(sequence.block_hashes):
            block_hash = sequence.block_hashes[index]
            if self._pending.setdefault(block_hash, sequence) is sequence:
                self._pending_hashes[sequence] = block_hash

    def _remove_pending_block(self, sequence: Sequence) -> None:
        if block_hash := self._pending_hashes.pop(sequence, None):
            del self._pending[block_hash]
