"""What the gateway needs from the coordinator in the same process."""

from __future__ import annotations

from collections.abc import Callable
from typing import Protocol

from layerpool.desktop.pool_limits import PoolLimits
from layerpool.history.database import HistoryDatabase
from layerpool.history.recorder import Observation
from layerpool.ledger.client import LedgerClient
from layerpool.ledger.service import LedgerService
from layerpool.models.interface import ModelManifest, TokenLogprobs
from layerpool.protocol.capacity import PoolCapacity
from layerpool.protocol.context_limits import ContextLimits
from layerpool.protocol.messages import RequestFailure
from layerpool.protocol.requests import GenerationRequest
from layerpool.protocol.status import PoolStatus
from layerpool.store.interface import Commit


class TokenStream(Protocol):
    """The output of one request. It continues across leader changes and pipeline changes."""

    @property
    def token_ids(self) -> list[int]:
        """Append-only output from index 0, including a final end token."""

    @property
    def logprobs(self) -> dict[int, TokenLogprobs]:
        """By token index, for each new token of a request with logprobs. The reader pops them."""

    @property
    def cached_token_count(self) -> int:
        """The prompt tokens that were not computed. It arrives with the first token."""

    @property
    def repeated_token_count(self) -> int:
        """The length of the prefix that the leader has also sent to another gateway."""

    @property
    def failure(self) -> RequestFailure | None:
        """Set if the request cannot complete."""

    @property
    def pipeline_id(self) -> int | None: ...

    def set_grant(self, granted_count: int) -> None:
        """Let the leader generate up to `granted_count` tokens."""

    def close(self) -> None:
        """Stop the computation. The cache is freed after a grace period."""


class PoolBackend(Protocol):
    @property
    def ledger(self) -> LedgerClient: ...

    def get_local_ledger(self) -> LedgerService | None:
        """Return the ledger while it runs on this coordinator."""

    async def wait_for_unresponsive_workers(self) -> None:
        """Call this before `select_pipeline`, so that a brief freeze causes no refusal."""

    def select_pipeline(self, prompt_token_count: int = 0) -> int:
        """Raise `PoolUnavailableError` or `PromptTooLargeError` to refuse."""

    def get_context_limits(self) -> ContextLimits: ...

    def get_queue_limit(self) -> int | None:
        """Return the queue length of all available pipelines, or None if there is none."""

    def get_max_queue_limit(self) -> int | None:
        """Return the same for all pipelines, available or not."""

    def open_stream(
        self,
        request: GenerationRequest,
        known_token_ids: list[int],
        pipeline_id: int | None,
        is_new: bool,
        granted_count: int,
        handle_change: Callable[[], None],
    ) -> TokenStream:
        """Start or resume a durable request, preferably on `pipeline_id`. Never refuses.

        Without `is_new`, the leader of `pipeline_id` may have more tokens, and their cache.
        `handle_change` is called after new tokens, a failure, and the progress of a prefill.
        """

    def follow_prefix(self, request: GenerationRequest, pipeline_id: int) -> int:
        """Return the pipeline that may have a prefix of a new prompt, or else `pipeline_id`."""

    def is_ready(self) -> bool: ...

    def is_admitting(self) -> bool:
        """Return whether new requests are accepted. Unless the pool is ready, they wait."""

    def get_unix_time_s(self) -> float:
        """Return the time of the majority of the coordinators."""

    def observe_pool(self) -> Observation:
        """Describe the pool for its history, with the moves since the previous call."""

    async def replicate_history(self, database: HistoryDatabase) -> None:
        """Exchange the history with the other coordinators, until cancelled."""

    def get_day_index(self) -> int:
        """Return the whole UTC days since the Unix epoch, by the majority of the coordinators."""

    def is_isolated(self) -> bool:
        """Return whether another coordinator may reach a leader or the store, unlike this one."""

    def is_leader_unreachable(self) -> bool:
        """Return whether a leader is out of reach here, and another coordinator may reach it."""

    async def get_status(self) -> PoolStatus: ...

    async def probe_model(self, manifest: ModelManifest) -> PoolCapacity:
        """Have each usable worker time a layer of `manifest`. Needs no weights."""

    # An administrator's changes write through `commit`.

    async def set_drained(self, node: str, is_drained: bool, commit: Commit) -> None:
        """Raise `UnknownNodeError` for a node that is not in the status."""

    async def remove_node(self, node: str, commit: Commit) -> None:
        """Forget a node and its drain. Raise `UnknownNodeError` or `NodeConnectedError`."""

    async def get_pool_limits(self) -> PoolLimits: ...

    async def set_pool_limits(self, limits: PoolLimits, commit: Commit) -> None: ...

    async def set_rebalancing(self, is_enabled: bool, commit: Commit) -> None: ...
