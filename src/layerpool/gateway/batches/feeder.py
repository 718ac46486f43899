"""Admits the lines of batches at the pace at which the pool starts them."""

from __future__ import annotations

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Callable

from layerpool.errors import PoolUnavailableError, PromptTooLargeError
from layerpool.gateway.batches.layout import BatchRecord, WaitReason
from layerpool.gateway.batches.lines import Line
from layerpool.gateway.batches.preparation import PreparedLine, get_request_id, prepare_line
from layerpool.gateway.batches.space import FileSpace, StoreFullError
from layerpool.gateway.http import ApiError
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.gateway.keys.loop_share import REQUEST_COST
from layerpool.gateway.requests.admission import Admissions, create_choice
from layerpool.gateway.requests.records import RequestRecord, get_choice_id
from layerpool.gateway.requests.registry import GenerationRegistry
from layerpool.ledger.requests import Request
from layerpool.ledger.service import LedgerService
from layerpool.ledger.space import estimate_initial_bytes
from layerpool.protocol.ledger import NewChoice
from layerpool.settings import PoolSettings

# Of one key, for each pipeline. The leader starts lines while its cache has space for them.
MAX_QUEUED_LINE_COUNT = 64  # without a token
MAX_STARTED_LINE_COUNT = 1024
MAX_QUEUED_TOKEN_COUNT = 2**20  # in the prompts of the queued lines of one key
CAPACITY_POLL_INTERVAL_S = 0.02
LIMIT_INTERVAL_S = 0.25
SPACE_INTERVAL_S = 1.0
LINE_COST = 4 * REQUEST_COST  # of the event loop's time, with the start of its stream


class Feeder:
    """Serves all batches of one ledger. The batches of one key take turns."""

    def __init__(
        self,
        service: LedgerService,
        registry: GenerationRegistry,
        admissions: Admissions,
        api_keys: ApiKeys,
        settings: PoolSettings,
    ) -> None:
        # Batches that end early write one group of errors at a time, so that streams proceed.
        self.ending_lock = asyncio.Lock()
        self._service = service
        self._registry = registry
        self._admissions = admissions
        self._api_keys = api_keys
        self._settings = settings
        self._backend = registry.context.backend
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)  # by key id
        self._wait_reasons: dict[str, WaitReason] = {}  # by key id
        self._space = FileSpace(registry.context.store)

    def get_wait_reason(self, key_id: str) -> WaitReason | None:
        if not self._backend.is_ready():
            return "workers"
        account = self._service.ledger.accounts.by_key[key_id]
        if not (account.running and account.running[-1] in account.lines):
            if account.exhausted:
                return "daily_token_limit"
            if account.blocked:
                return "store_full"
        return None if account.lines else self._wait_reasons.get(key_id)

    async def load_requests(self, batch: BatchRecord, line_index: int) -> list[Request]:
        """Return the choices that the ledger has. They are always the first ones."""
        first_id, requests = get_request_id(batch, line_index), list[Request]()
        load_request = self._service.load_request
        while request := await load_request(get_choice_id(first_id, len(requests)), batch.key_id):
            requests.append(request)
        return requests

    async def has_all_choices(self, requests: list[Request]) -> bool:
        if not requests:
            return False
        record = await self._registry.read_record(requests[0].request_id, requests[0].state)
        return record.choice_count == len(requests)

    async def admit_lines(
        self,
        batch: BatchRecord,
        lines: list[tuple[Line, list[Request]]],
        handle_line: Callable[[Line, list[Request], ApiError | None], None],
    ) -> dict[int, int]:
        """Prepare and admit `lines`, and return the length of those that wait for memory, by index.

        Those hold nothing in the ledger. Each line comes with the requests of an earlier,
        incomplete admission.

        `handle_line` gets the requests of all its choices, or the error that is its result. One
        call of a thread prepares all lines, because each costs iterations of the event loop.
        """
        required_counts = {}
        async with self._locks[batch.key_id]:
            await self._wait_for_capacity(batch.key_id)
            key, model = await self._api_keys.find_key(batch.key_id), self._registry.context.model
            assert key is not None  # a revoked key stays in the store
            results = await self._admissions.threads.run_call(
                (key.id, "batch"),
                lambda: [prepare_line(batch, line, key, model) for line, _ in lines],
            )
            for (line, requests), result in zip(lines, results, strict=True):
                if isinstance(result, PreparedLine):
                    await self._wait_for_capacity(key.id)
                    limits, token_count = self._backend.get_context_limits(), result.token_count
                    if reason := limits.explain_permanent_shortage(token_count):
                        result = ApiError(400, "context_length_exceeded", reason)
                    elif limits.lacks_room_for(token_count) and not requests:
                        required_counts[line.line_index] = token_count
                        continue
                if isinstance(result, PreparedLine):
                    outcome = await self._admit_choices(key.id, result, len(requests))
                else:
                    outcome = await self._admit_error(key.id, result)
                if isinstance(outcome, ApiError):
                    handle_line(line, requests, outcome)
                else:
                    handle_line(line, requests + outcome, None)
        return required_counts

    async def _wait_for_capacity(self, key_id: str) -> None:
        await self._api_keys.loop_shares.wait_for_time(key_id, LINE_COST)
        while not self._has_capacity(key_id):
            await asyncio.sleep(CAPACITY_POLL_INTERVAL_S)

    def _has_capacity(self, key_id: str) -> bool:
        account = self._service.ledger.accounts.by_key[key_id]
        queue_limit = self._backend.get_max_queue_limit() or 0
        pipeline_count = max(queue_limit // self._settings.max_waiting_requests, 1)
        slot_count = self._api_keys.get_limits(key_id).max_concurrent_requests
        return (
            len(account.queued_lines) < MAX_QUEUED_LINE_COUNT * pipeline_count
            and len(account.lines) < MAX_STARTED_LINE_COUNT * pipeline_count
            and (slot_count is None or len(account.waiting) < slot_count)
            and sum(line.state.prompt_usage.prompt_token_count for line in account.queued_lines)
            < MAX_QUEUED_TOKEN_COUNT
        )

    def _has_exhausted_line(self, key_id: str) -> bool:
        return bool(self._service.ledger.accounts.by_key[key_id].exhausted)

    async def _admit_choices(
        self, key_id: str, line: PreparedLine, first_choice_index: int
    ) -> list[Request] | ApiError:
        service, gateway_id = self._service, self._backend.ledger.gateway_id
        choices = self._create_choices(line.records[first_choice_index:])
        for choice in choices:  # an earlier ledger may have had this gateway compute them
            self._registry.table.remove_generation(choice.request_id)
        size_bytes = sum(estimate_initial_bytes(choice, is_batch_line=True) for choice in choices)
        try:
            while True:
                count = self._compute_reservation(key_id, choices, line.has_token_limit)
                await self._wait_for_space(key_id, size_bytes)
                if not self._has_exhausted_line(key_id) and (
                    added := await service.admit_batch_line(gateway_id, key_id, choices, count)
                ):
                    for choice in choices:
                        prompt_count = choice.prompt_usage.prompt_token_count
                        self._registry.context.metrics.record_prompt(prompt_count)
                    return added
                self._wait_reasons[key_id] = "daily_token_limit"
                await asyncio.sleep(LIMIT_INTERVAL_S)
        except ApiError as error:
            return error.with_traceback(None)
        finally:
            self._wait_reasons.pop(key_id, None)

    async def _admit_error(self, key_id: str, error: ApiError) -> ApiError:
        """A batch has reserved its error file, but not for a different message in each line."""
        try:
            await self._wait_for_space(key_id, len(str(error)))
        finally:
            self._wait_reasons.pop(key_id, None)
        return error

    def _create_choices(self, records: list[tuple[RequestRecord, bytes]]) -> list[NewChoice]:
        """Return the choices of `records`, with a pipeline if one can hold them.

        Without a pipeline that can hold a line now, its stream selects one later.
        """
        with contextlib.suppress(PoolUnavailableError, PromptTooLargeError):
            return self._admissions.assign_pipelines(records)
        return [create_choice(record, value, None) for record, value in records]

    def _compute_reservation(
        self, key_id: str, choices: list[NewChoice], has_token_limit: bool
    ) -> int:
        """Return the output tokens that each choice reserves at its start.

        A line reserves its whole `max_tokens` if that fits a day, so that it ends on that day.
        """
        max_count = max(choice.max_tokens for choice in choices)
        step = self._service.ledger.accounts.get_reservation_step(key_id)
        if (limit := self._api_keys.get_limits(key_id).max_tokens_per_day) is None:
            return step
        prompt_count = sum(choice.prompt_usage.prompt_token_count for choice in choices)
        if (day_count := (limit - prompt_count) // len(choices)) < 1:
            message = f"the prompt has {prompt_count} tokens, but this API key has {limit} a day"
            raise ApiError(429, "daily_token_limit_exceeded", message)
        if has_token_limit and max_count <= day_count:
            return max_count
        return min(step, day_count)

    async def _wait_for_space(self, key_id: str, size_bytes: int) -> None:
        """The key's started requests get space first."""
        while True:
            with contextlib.suppress(StoreFullError):
                if not self._service.ledger.accounts.by_key[key_id].blocked:
                    return await self._space.reserve_space(key_id, size_bytes, "batch_line")
            self._wait_reasons[key_id] = "store_full"
            await asyncio.sleep(SPACE_INTERVAL_S)
