"""Admission, lookup and supervision of the generations on one gateway."""

from __future__ import annotations

import asyncio
import contextlib
import re
from collections import OrderedDict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from layerpool.environment import get_random, get_time_s, get_unix_time_s
from layerpool.errors import PoolOverloadedError, PoolUnavailableError
from layerpool.gateway.api_keys import ApiKey, ApiKeys
from layerpool.gateway.backend import PoolBackend
from layerpool.gateway.expiry import get_mark_interval_s
from layerpool.gateway.generation import Generation
from layerpool.gateway.http import ApiError
from layerpool.gateway.metrics import Metrics
from layerpool.gateway.parameters import GenerationBody, ResponseBody, encode_prompt
from layerpool.gateway.request_store import (
    Api,
    Outcome,
    RequestNotFoundError,
    RequestRecord,
    RequestStore,
)
from layerpool.models.interface import Model
from layerpool.protocol.requests import GenerationRequest
from layerpool.store.interface import StoreUnavailableError

CHECKPOINT_TOKEN_COUNT = 128
SUPERVISION_INTERVAL_S = 0.5
SUPERVISION_BATCH_SIZE = 256  # generations between yields to the event loop
CANCELLATION_INTERVAL_S = 1.0
OUTCOME_RETRY_INTERVAL_S = 0.5
IDLE_CACHE_TIME_S = 300.0
IDLE_CACHE_TOKEN_COUNT = 1_000_000

_ID_PREFIXES: dict[Api, str] = {"completion": "cmpl-", "chat": "chatcmpl-", "response": "resp_"}
_ID_PATTERN = re.compile(f"({'|'.join(_ID_PREFIXES.values())})[0-9a-f]{{32}}")


class GenerationRegistry:
    """Holds at most one `Generation` per request.

    A generation is active while it has readers or runs in the background. It then stays cached for
    some minutes, so that its client can resume here even while the store is unavailable.
    """

    def __init__(
        self,
        backend: PoolBackend,
        requests: RequestStore,
        model: Model,
        api_keys: ApiKeys,
        metrics: Metrics,
        stall_timeout_s: float,
        retention_s: float,
    ) -> None:
        self._backend = backend
        self._requests = requests
        self._model = model
        self._api_keys = api_keys
        self._metrics = metrics
        self._stall_timeout_s = stall_timeout_s
        self._idle_cache_time_s = min(IDLE_CACHE_TIME_S, retention_s)
        self._renewal_interval_s = get_mark_interval_s(retention_s)
        self._unsaved_key_ids: list[str] = []  # one per request that `admit` is saving
        self._active: dict[str, Generation] = {}
        self._idle: OrderedDict[str, tuple[Generation, float, int]] = OrderedDict()
        self._idle_token_count = 0
        self._tokenizer_threads = ThreadPoolExecutor(2, thread_name_prefix="tokenizer")

    async def admit_request(self, api: Api, body: GenerationBody, key: ApiKey) -> Generation:
        """Validate a request, reserve a pipeline and make the request durable, in that order."""
        manifest = self._model.manifest
        prompt_token_ids, max_tokens = await asyncio.get_running_loop().run_in_executor(
            self._tokenizer_threads, lambda: encode_prompt(body, self._model.tokenizer, manifest)
        )
        request = GenerationRequest(
            request_id=_ID_PREFIXES[api] + get_random().randbytes(16).hex(),
            api_key_id=key.id,
            prompt_token_ids=prompt_token_ids,
            max_tokens=max_tokens,
            ignore_eos=body.ignore_eos,
            sampling=body.create_sampling_parameters(),
        )
        try:
            record = RequestRecord(
                api=api,
                request=request,
                model_name=manifest.name,
                model_digest=manifest.digest,
                pipeline_id=self._backend.select_pipeline(key.id, self._unsaved_key_ids),
                created_unix_s=int(get_unix_time_s()),
                stop_strings=body.get_stop_strings(),
                includes_usage=bool(body.stream_options.include_usage),
                returns_token_ids=body.return_token_ids,
                is_background=isinstance(body, ResponseBody) and body.background,
                metadata=body.metadata,
            )
            self._unsaved_key_ids.append(key.id)
            try:
                await self._save_now(record)
            finally:
                self._unsaved_key_ids.remove(key.id)
        except (PoolUnavailableError, PoolOverloadedError, StoreUnavailableError):
            self._metrics.record_rejection()
            raise
        self._metrics.record_prompt(len(prompt_token_ids))
        self._api_keys.add_usage(key.id, "request_count", 1)
        self._api_keys.add_usage(key.id, "prompt_token_count", len(prompt_token_ids))
        generation = self._activate_generation(record)
        generation.saved_s = get_time_s()
        generation.start_computation()
        return generation

    async def find_generation(
        self, request_id: str, key: ApiKey, apis: tuple[Api, ...], is_streamed: bool = True
    ) -> Generation:
        """Return a request of `key`. Requests of other keys appear not to exist.

        Without `is_streamed`, a background response has any outcome that was stored before the
        call. A stream needs the outcome only at its end, so it can resume without the store.
        """
        generation = self._get_cached_generation(request_id)
        checkpoint, outcome = None, None
        record = None if generation is None else generation.record
        if record is None and _ID_PATTERN.fullmatch(request_id):
            record, checkpoint = await asyncio.gather(
                self._requests.load_record(request_id), self._requests.load_checkpoint(request_id)
            )
        if record is None or record.request.api_key_id != key.id or record.api not in apis:
            raise RequestNotFoundError(request_id)
        if record.model_digest != self._model.manifest.digest:
            message = f"{request_id} needs model {record.model_name!r} ({record.model_digest})"
            raise ApiError(410, "model_changed", f"{message}, which this pool no longer serves")
        if record.is_background and not (generation and generation.outcome):
            # Another gateway may have continued, finished or cancelled it.
            is_local = generation and (generation.is_running or generation.is_complete)
            if not (is_local and is_streamed):
                outcome = await self._requests.load_outcome(request_id)
            if not (is_local or outcome or checkpoint):
                checkpoint = await self._requests.load_checkpoint(request_id)
        generation = self._activate_generation(record)
        if outcome is not None:
            generation.apply_outcome(outcome)
        if generation.outcome is None:
            if checkpoint is not None:
                generation.restore(checkpoint)
            if generation.reader_count == 0:
                generation.error = None  # a failed request may be tried again
        return generation

    async def decide_outcome(self, generation: Generation) -> None:
        """End a background response: as finished if it is complete, otherwise as cancelled.

        An outcome that any gateway has stored earlier takes precedence.
        """
        if generation.outcome is None:
            proposal = Outcome(
                is_cancelled=not generation.is_complete, token_ids=list(generation.token_ids)
            )
            outcome = await self._requests.propose_outcome(generation.request_id, proposal)
            generation.apply_outcome(outcome)

    async def confirm_completion(self, generation: Generation) -> None:
        """Wait until a complete background response is stored as finished, or raise `ApiError`."""
        deadline_s = get_time_s() + self._stall_timeout_s
        while generation.outcome is None:
            try:
                await self.decide_outcome(generation)
            except StoreUnavailableError as error:
                if get_time_s() > deadline_s:
                    raise ApiError(503, "store_unavailable", str(error)) from None
                await asyncio.sleep(OUTCOME_RETRY_INTERVAL_S)
        if generation.error is not None:
            raise generation.error

    @contextlib.contextmanager
    def attach_reader(self, generation: Generation) -> Iterator[None]:
        """Enter without an `await` after `admit` or `find`, or the generation may become idle."""
        generation.reader_count += 1
        try:
            yield
        finally:
            generation.reader_count -= 1
            if generation.reader_count == 0 and not generation.record.is_background:
                generation.stop()

    async def supervise_forever(self) -> None:
        while True:
            await asyncio.sleep(SUPERVISION_INTERVAL_S)
            for index, generation in enumerate(list(self._active.values()), 1):
                self._supervise_generation(generation)
                if index % SUPERVISION_BATCH_SIZE == 0:
                    await asyncio.sleep(0)
            self._evict_idle_generations()

    async def follow_cancellations_forever(self) -> None:
        """Stop background responses that were cancelled through another gateway."""
        while True:
            await asyncio.sleep(CANCELLATION_INTERVAL_S)
            if any(item.record.is_background for item in self._active.values()):
                with contextlib.suppress(StoreUnavailableError):
                    for request_id in await self._requests.load_cancelled_ids():
                        generation = self._active.get(request_id)
                        if generation is None or generation.outcome is not None:
                            continue
                        if outcome := await self._requests.load_outcome(request_id):
                            generation.apply_outcome(outcome)

    def close(self) -> None:
        for generation in self._active.values():
            generation.stop()
        self._tokenizer_threads.shutdown(wait=False, cancel_futures=True)

    async def _save_now(self, record: RequestRecord) -> None:
        if not await self._requests.save(record.request.request_id, record=record, is_urgent=True):
            raise StoreUnavailableError("the request cannot be saved: the store is unavailable")

    def _get_cached_generation(self, request_id: str) -> Generation | None:
        if request_id in self._idle:
            return self._idle[request_id][0]
        return self._active.get(request_id)

    def _activate_generation(self, record: RequestRecord) -> Generation:
        request_id = record.request.request_id
        generation = self._get_cached_generation(request_id) or Generation(
            record, self._backend, self._model, self._api_keys, self._metrics
        )
        if request_id in self._idle:
            self._idle_token_count -= self._idle.pop(request_id)[2]
        self._active[request_id] = generation
        return generation

    def _supervise_generation(self, generation: Generation) -> None:
        generation.poll()
        now_s = get_time_s()
        if generation.is_running:
            if now_s - generation.progress_s > self._stall_timeout_s:
                message = f"no token was generated for {self._stall_timeout_s:g} s"
                generation.fail(ApiError(503, "stream_stalled", message))
            elif self._api_keys.is_revoked(generation.record.request.api_key_id):
                generation.fail(ApiError(401, "invalid_api_key", "the API key was revoked"))
        if generation.is_saving:
            return
        unsaved_count = len(generation.token_ids) - generation.saved_token_count
        # A resume on the stored pipeline would find no cache if the request has left it.
        may_wait = generation.is_running and generation.pipeline_id == generation.saved_pipeline_id
        if (
            unsaved_count >= (CHECKPOINT_TOKEN_COUNT if may_wait else 1)
            or now_s - generation.saved_s > self._renewal_interval_s
        ):
            self._save_checkpoint(generation)
        if not generation.is_running and generation.reader_count == 0:
            token_count = len(generation.record.request.prompt_token_ids) + len(
                generation.token_ids
            )
            del self._active[generation.request_id]
            self._idle[generation.request_id] = (generation, now_s, token_count)
            self._idle_token_count += token_count

    def _save_checkpoint(self, generation: Generation) -> None:
        checkpoint = generation.create_checkpoint()
        token_count, now_s = len(checkpoint.token_ids), get_time_s()

        def finish_write(is_saved: asyncio.Future[bool]) -> None:
            generation.is_saving = False
            if is_saved.result():
                generation.saved_token_count, generation.saved_s = token_count, now_s
                if has_new_tokens:
                    generation.saved_pipeline_id = checkpoint.pipeline_id

        generation.is_saving = True
        # Without new tokens only the retention time restarts: another gateway may be ahead.
        has_new_tokens = token_count > generation.saved_token_count
        self._requests.save(
            generation.request_id, checkpoint=checkpoint if has_new_tokens else None
        ).add_done_callback(finish_write)

    def _evict_idle_generations(self) -> None:
        oldest_s = get_time_s() - self._idle_cache_time_s
        while self._idle:
            request_id, (_, idle_since_s, token_count) = next(iter(self._idle.items()))
            if idle_since_s > oldest_s and self._idle_token_count <= IDLE_CACHE_TOKEN_COUNT:
                break
            del self._idle[request_id]
            self._idle_token_count -= token_count
