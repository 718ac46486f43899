"""A generation request as the gateway hands it to a pipeline."""

from __future__ import annotations

import msgspec

from layerpool.models.interface import SamplingParameters


class GenerationRequest(msgspec.Struct, frozen=True, kw_only=True):
    """The tokens of a request follow from these fields and the model."""

    request_id: str
    api_key_id: str  # unit of fair queueing
    prompt_token_ids: list[int]
    max_tokens: int  # at least 1; prompt and output fit the context
    ignore_eos: bool
    sampling: SamplingParameters
    # These two affect only the order of service.
    is_batch: bool = False  # yields to interactive requests
    is_resumed: bool = False  # a client may have a token of it, so it precedes all new requests

    def is_finished(self, output_token_ids: list[int], end_token_ids: tuple[int, ...]) -> bool:
        if len(output_token_ids) >= self.max_tokens:
            return True
        return (
            not self.ignore_eos and bool(output_token_ids) and output_token_ids[-1] in end_token_ids
        )
