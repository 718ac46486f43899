"""What a gateway stores of a background response before a client sees it.

Any other request can be computed again up to its end, but a cancellation fixes a response's length.
`Generation.sent_token_count` is therefore durable before a client sees that many tokens
(`confirm_tokens`), and no cancelled outcome is shorter than it (`decide_outcome`).
"""

from __future__ import annotations

import asyncio
import contextlib

from layerpool.environment import get_time_s
from layerpool.gateway.http import ApiError
from layerpool.gateway.metrics import Metrics
from layerpool.gateway.requests.generation import Generation
from layerpool.gateway.requests.request_store import RequestStore
from layerpool.gateway.requests.sent_counts import SentCountFile
from layerpool.store.interface import StoreUnavailableError

RETRY_INTERVAL_S = 0.5
MIN_SAVE_INTERVAL_S, MAX_SAVE_INTERVAL_S = 0.1, 1.5  # of one response; they override the rate
MAX_SAVED_VALUES_PER_S = 100_000  # tokens and log probabilities of all responses: about 0.6 MB/s
SAVE_OVERHEAD_VALUE_COUNT = 50
# The timeout of a save counts intervals, so that a suspension of the process does not expire it.
SAVE_POLL_INTERVAL_S, SAVE_TIMEOUT_INTERVAL_COUNT = 0.1, 20


class BackgroundResponses:
    def __init__(
        self,
        requests: RequestStore,
        sent_counts: SentCountFile | None,
        is_only_gateway: bool,
        metrics: Metrics,
        stall_timeout_s: float,
    ) -> None:
        self._requests = requests
        self._sent_counts = sent_counts
        self._is_only_gateway = is_only_gateway
        self._metrics = metrics
        self._stall_timeout_s = stall_timeout_s
        self._save_tasks: dict[Generation, asyncio.Task[None]] = {}

    def get_local_sent_count(self, request_id: str) -> int:
        """Call this before a read of the stored count, since a count moves to the store."""
        return self._sent_counts.get_durable_count(request_id) if self._sent_counts else 0

    async def restore_sent_tokens(self, generation: Generation) -> None:
        """Wait for the tokens of which only the count has survived a crash, or raise `ApiError`."""
        is_count_exact = not generation.record.initial_sent_token_count
        if is_count_exact and not generation.is_ending:
            await generation.compute_tokens(generation.sent_token_count)

    async def save_tokens(self, generation: Generation, token_count: int) -> bool:
        """Store the first `token_count` tokens and any failure. Returns False after a timeout."""
        interval_count = 0
        while not generation.is_sendable(token_count):
            if generation.is_ending:
                await self.wait_for_outcome(generation)
            elif interval_count == SAVE_TIMEOUT_INTERVAL_COUNT:
                return False
            else:
                await asyncio.wait([self.start_save(generation)], timeout=SAVE_POLL_INTERVAL_S)
                interval_count += get_time_s() >= generation.sent_save_s
        return True

    async def confirm_tokens(self, generation: Generation, token_count: int) -> None:
        """Wait until a stream may send `token_count` tokens, or the response has an outcome.

        Raises `ApiError` if the count is not durable within `stall_timeout_s`.
        """
        try:
            async with asyncio.timeout(self._stall_timeout_s):
                while generation.visible_token_count < min(token_count, len(generation.token_ids)):
                    if generation.is_store_bypassed and await self._save_count_locally(generation):
                        self.start_save(generation)
                    elif not await self.save_tokens(generation, token_count):
                        generation.is_store_bypassed = True
        except TimeoutError:
            message = f"the next token was not saved within {self._stall_timeout_s:g} s"
            raise ApiError(503, "store_unavailable", message) from None

    def start_save(self, generation: Generation) -> asyncio.Task[None]:
        if generation not in self._save_tasks:
            self._save_tasks[generation] = asyncio.create_task(self._save_sent_tokens(generation))
        return self._save_tasks[generation]

    async def decide_outcome(self, generation: Generation) -> None:
        """End a response: as finished if it is complete, otherwise as cancelled.

        An outcome that any gateway has stored earlier takes precedence.
        """
        request_id = generation.request_id
        while generation.outcome is None:
            sent_revision = 0
            if not generation.is_complete:
                local_count = self._sent_counts.get_count(request_id) if self._sent_counts else 0
                progress = await self._requests.load_checkpoint(request_id)
                generation.restore_checkpoint(progress)
                await generation.find_stop_string()
                await generation.compute_tokens(max(local_count, generation.sent_token_count))
                sent_revision = progress.sent_revision
            proposal = generation.propose_outcome()
            outcome = await self._requests.propose_outcome(request_id, proposal, sent_revision)
            if outcome is None:  # another gateway has sent further tokens
                await self._requests.block_sent_tokens(request_id)
                continue
            if outcome is proposal and outcome.is_cancelled:
                self._metrics.record_stream_error("cancelled")
            generation.apply_outcome(outcome)

    async def wait_for_outcome(self, generation: Generation) -> None:
        """Repeat `decide_outcome` for up to `stall_timeout_s`, or raise `ApiError`."""
        deadline_s = get_time_s() + self._stall_timeout_s
        while generation.outcome is None:
            try:
                await self.decide_outcome(generation)
            except StoreUnavailableError as error:
                if get_time_s() > deadline_s:
                    raise ApiError(503, "store_unavailable", str(error)) from None
                await asyncio.sleep(RETRY_INTERVAL_S)

    def close(self) -> None:
        for task in self._save_tasks.values():
            task.cancel()

    async def _save_count_locally(self, generation: Generation) -> bool:
        """Return False if another gateway could take a cancellation, or the disk fails too."""
        if self._sent_counts is None or not self._is_only_gateway:
            return False
        token_count = len(generation.token_ids)
        is_saved = await self._sent_counts.save_count(generation.request_id, token_count)
        if is_saved:
            generation.sent_token_count = max(generation.sent_token_count, token_count)
        return is_saved

    async def _save_sent_tokens(self, generation: Generation) -> None:
        """Repeat the write until the store answers, or for `stall_timeout_s`."""
        try:
            await self._wait_for_rate_limit(generation)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._stall_timeout_s):
                    while not await self._try_save(generation):
                        await asyncio.sleep(RETRY_INTERVAL_S)
        finally:
            del self._save_tasks[generation]

    async def _wait_for_rate_limit(self, generation: Generation) -> None:
        """Each response has an equal share of the rate, so large saves delay no small one."""
        unsaved_count = len(generation.token_ids) - generation.saved_token_count
        value_count = max(unsaved_count, 0) * generation.record.request.values_per_token
        duration_s = (SAVE_OVERHEAD_VALUE_COUNT + value_count) / MAX_SAVED_VALUES_PER_S
        interval_s = max(duration_s * len(self._save_tasks), MIN_SAVE_INTERVAL_S)
        interval_s = min(interval_s, MAX_SAVE_INTERVAL_S)
        generation.sent_save_s = max(get_time_s(), generation.sent_save_s + interval_s)
        await asyncio.sleep(generation.sent_save_s - get_time_s())

    async def _try_save(self, generation: Generation) -> bool:
        sent = generation.create_sent_tokens()
        result = await self._requests.save_sent_tokens(generation.request_id, sent)
        if result == "refused":
            generation.is_ending = True
        elif result in ("saved", "superseded"):
            generation.sent_token_count = max(generation.sent_token_count, sent.token_count)
            generation.saved_failure, generation.is_store_bypassed = sent.failure, False
            if sent.failure and result == "saved":
                self._metrics.record_stream_error(sent.failure.code)
        else:
            return False
        return True
