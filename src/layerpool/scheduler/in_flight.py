"""The microbatches that have been issued and not committed."""

from __future__ import annotations

from collections.abc import Collection

from layerpool.protocol.messages import AcceptedDraft
from layerpool.protocol.routes import Lane, Route
from layerpool.scheduler.microbatches import IssuedMicrobatch

MAX_IN_FLIGHT_HEADER_BYTES = 32 * 2**20
"""Of each route. A connection closes when its send buffer overflows."""
MAX_IN_FLIGHT_COUNT = 256
"""Of each route. Splits can double it, and a worker queues `MAX_QUEUED_MICROBATCH_COUNT`."""


class InFlightTable:
    """Issued microbatches have even ids. The part that a worker splits off gets the next id."""

    def __init__(self) -> None:
        self.batches: dict[int, IssuedMicrobatch] = {}  # in issue order
        self.next_microbatch_id = 0
        self.awaited_decode_count = 0  # microbatches of the decode route without a result
        self._short_s = 0.0  # the `bottleneck_s` of all short chunks so far

    def add_microbatch(self, batch: IssuedMicrobatch) -> None:
        self.batches[batch.microbatch_id] = batch
        batch.earlier_short_s = self._short_s
        self._short_s += batch.bottleneck_s * batch.is_short
        self.next_microbatch_id += 2
        self.awaited_decode_count += batch.route is Route.DECODE

    def split_microbatch(self, part_id: int) -> None:
        batch = self.batches.get(part_id - part_id % 2)
        if batch and 0 < batch.decode_row_count < len(batch.rows):
            deferred = batch.split_off_prompt_rows()
            self.batches[deferred.microbatch_id] = deferred

    def record_result(
        self, microbatch_id: int, end_layer: int, token_ids: list[int], route: Route
    ) -> IssuedMicrobatch | None:
        """Return None for a result that is unknown, repeated, incomplete or of another route."""
        batch = self.batches.get(microbatch_id)
        if (
            batch is None
            or batch.route is not route
            or batch.sampled_token_ids is not None
            or end_layer < max(row.exit_layer for row in batch.rows)
            or len(token_ids) != sum(row.sample_count for row in batch.rows)
        ):
            return None
        batch.sampled_token_ids = token_ids
        if route is Route.DECODE and not batch.is_deferred:
            self.awaited_decode_count -= 1
        return batch

    def discard_microbatches(self) -> None:
        self.batches.clear()
        self.awaited_decode_count = 0

    def discard_prompt_microbatches(self) -> None:
        self.batches = {
            key: batch for key, batch in self.batches.items() if batch.route is Route.DECODE
        }
        self.next_microbatch_id += 2  # so that each revocation raises the lowest valid id

    def get_awaited_prompt_s(self, is_short: bool) -> float:
        """Return the `bottleneck_s` of the chunks without a result, or of the short ones."""
        batches = (batch for batch in self.batches.values() if batch.is_short >= is_short)
        return sum(batch.bottleneck_s for batch in batches if batch.sampled_token_ids is None)

    def count_awaited_prompt_tokens(self, is_short: bool) -> int:
        """Count the tokens of the chunks without a result, or of the short ones."""
        return sum(
            len(batch.token_ids)
            for batch in self.batches.values()
            if batch.route is Route.PROMPT and batch.is_short >= is_short
            if batch.sampled_token_ids is None
        )

    def get_bypass_s(self) -> float:
        """Return the `bottleneck_s` of the short chunks after the oldest awaited long one."""
        if (microbatch_id := self.get_oldest_awaited_id(Lane.PROMPT)) is None:
            return 0.0
        return self._short_s - self.batches[microbatch_id].earlier_short_s

    def has_replay_chunks(self) -> bool:
        batches = (batch for batch in self.batches.values() if batch.route is Route.PROMPT)
        return any(batch.sequences[0].is_replay for batch in batches)

    def get_oldest_awaited_id(self, lane: Lane) -> int | None:
        batches = (batch for batch in self.batches.values() if batch.route + batch.is_short == lane)
        return min(
            (batch.microbatch_id for batch in batches if batch.sampled_token_ids is None),
            default=None,
        )

    def get_orphaned_ids(self, admitted_ids: Collection[int]) -> set[int]:
        """Return the extents that rows access for sequences that are not in `admitted_ids`."""
        sequence_ids: set[int] = set()
        for batch in self.batches.values():
            for row in batch.rows:
                if row.sequence_id not in admitted_ids:
                    sequence_ids.update((key for key, _ in row.prefix), [row.sequence_id])
        return sequence_ids

    def list_accepted_drafts(self) -> list[AcceptedDraft]:
        rows = (row for batch in self.batches.values() if batch.drafts for row in batch.rows)
        return [row.accepted_draft for row in rows if row.accepted_count]

    def has_deferred_rows(self) -> bool:
        return any(batch.is_deferred for batch in self.batches.values())

    def is_route_congested(self, route: Route) -> bool:
        sizes = [batch.header_bytes for batch in self.batches.values() if batch.route is route]
        return len(sizes) >= MAX_IN_FLIGHT_COUNT or sum(sizes) >= MAX_IN_FLIGHT_HEADER_BYTES
