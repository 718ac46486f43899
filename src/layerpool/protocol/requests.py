"""A generation request as the gateway hands it to a pipeline."""

from __future__ import annotations

import hashlib

import msgspec

from layerpool.models.interface import SamplingOptions, SamplingParameters


def count_values_per_token(top_logprob_count: int | None) -> int:
    """Count an output token and its log probabilities."""
    return 1 if top_logprob_count is None else 2 + top_logprob_count


class GenerationRequest(msgspec.Struct, frozen=True, kw_only=True):
    """The tokens of a request follow from these fields and the model."""

    request_id: str
    api_key_id: str  # unit of fair queueing
    prompt_token_ids: list[int]
    max_tokens: int  # at least 1; prompt and output fit the context
    ignore_eos: bool
    sampling: SamplingParameters
    sampling_options: SamplingOptions | None = None
    stop_token_ids: tuple[int, ...] = ()  # end the output, with or without `ignore_eos`
    cache_group: str = ""  # requests share cached prefixes within one group; "" shares nothing
    # These two affect only the order of service.
    is_batch: bool = False  # yields to interactive requests
    is_resumed: bool = False  # a client may have a token of it, so it precedes all new requests

    def compute_content_id(self) -> str:
        """Return `request_id` with a digest of the prompt and of all else that selects tokens.

        One `request_id` can name two prompts, as after the restore of a backup.
        """
        content = msgspec.structs.replace(self, max_tokens=0, is_batch=False, is_resumed=False)
        digest = hashlib.blake2b(msgspec.msgpack.encode(content), digest_size=8).hexdigest()
        return f"{self.request_id}@{digest}"

    def is_finished(self, output_token_ids: list[int], end_token_ids: tuple[int, ...]) -> bool:
        if len(output_token_ids) >= self.max_tokens:
            return True
        if not output_token_ids:
            return False
        token_id = output_token_ids[-1]
        return token_id in self.stop_token_ids or (
            token_id in end_token_ids and not self.ignore_eos
        )

    def get_final_token_ids(self, end_token_ids: tuple[int, ...]) -> tuple[int, ...]:
        """Return the tokens that end the output, given the manifest's `end_token_ids`."""
        return self.stop_token_ids if self.ignore_eos else end_token_ids + self.stop_token_ids

    @property
    def values_per_token(self) -> int:
        options = self.sampling_options
        return count_values_per_token(options.top_logprob_count if options else None)

    @property
    def has_logprobs(self) -> bool:
        options = self.sampling_options
        return options is not None and options.top_logprob_count is not None
