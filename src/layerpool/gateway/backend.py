"""What the gateway needs from the coordinator in the same process."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Protocol

from layerpool.models.interface import TokenLogprobs
from layerpool.protocol.messages import TokenRun
from layerpool.protocol.requests import GenerationRequest
from layerpool.protocol.status import PoolStatus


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
    def is_finished(self) -> bool: ...

    @property
    def error(self) -> str | None:
        """Set, together with `is_finished`, if the request cannot complete."""

    @property
    def pipeline_id(self) -> int | None: ...

    async def wait_for_tokens(self, known_count: int) -> None:
        """Return once `len(token_ids) > known_count` or `is_finished`. Safe to cancel."""

    def close(self) -> None:
        """Stop the computation and set `is_finished`. The cache is freed after a grace period."""


class PoolBackend(Protocol):
    async def wait_for_silent_workers(self) -> None:
        """Call this before `select_pipeline`, so that a brief freeze causes no refusal."""

    def select_pipeline(
        self, api_key_id: str, unsaved_key_ids: Sequence[str] = (), prompt_token_count: int = 0
    ) -> int:
        """Raise `PoolUnavailableError`, `PoolOverloadedError` or `PromptTooLargeError` to refuse.

        `unsaved_key_ids` has the API key id of each request that was selected, and whose stream
        opens once it is saved. These requests count for the queue limits.
        """

    def get_queue_limit(self) -> int | None:
        """Return the queue length of all available pipelines, or None if there is none."""

    def get_max_queue_limit(self) -> int | None:
        """Return the same for all pipelines, available or not."""

    def check_queue(self, api_key_id: str, unsaved_key_ids: Sequence[str] = ()) -> None:
        """Raise the `PoolOverloadedError` that `select_pipeline` would raise."""

    def open_stream(
        self,
        request: GenerationRequest,
        known_token_ids: list[int],
        pipeline_id: int | None,
        is_new: bool = True,
    ) -> TokenStream:
        """Start or resume a durable request, preferably on `pipeline_id`. Never refuses.

        Without `is_new`, the leader of `pipeline_id` may have more tokens, and their cache.
        """

    def follow_prefix(self, request: GenerationRequest, pipeline_id: int) -> int:
        """Return the pipeline that may have a prefix of a new prompt, or else `pipeline_id`."""

    def pop_orphaned_outputs(self) -> list[TokenRun]:
        """Return each output whose gateway or previous leader has failed, once, from index 0."""

    def confirm_orphaned_outputs(self) -> None:
        """Call this once the store has the usage of all outputs that were popped."""

    def has_counted_outputs(self, since_s: float) -> bool:
        """Return whether each leader has reported after `since_s` that none is left to count."""

    def is_ready(self) -> bool: ...

    def is_admitting(self) -> bool:
        """Return whether new requests are accepted. Unless the pool is ready, they wait."""

    def is_only_gateway(self) -> bool:
        """Return whether no other gateway can use the store while this process runs."""

    def is_isolated(self) -> bool:
        """Return whether another coordinator may reach a leader or the store, unlike this one."""

    def is_leader_unreachable(self) -> bool:
        """Return whether a leader is out of reach here, and another coordinator may reach it."""

    async def get_status(self) -> PoolStatus: ...

    async def set_drained(self, node: str, is_drained: bool) -> None:
        """Raise `UnknownNodeError` for a node that is not in the status."""

    async def remove_node(self, node: str) -> None:
        """Forget a node and its drain. Raise `UnknownNodeError` or `NodeConnectedError`."""

    async def set_rebalancing(self, is_enabled: bool) -> None: ...
