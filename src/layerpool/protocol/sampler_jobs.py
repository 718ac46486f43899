"""What a leader exchanges with the samplers that derive each token's parameters."""

from __future__ import annotations

import msgspec

from layerpool.models.interface import SamplingParameters
from layerpool.protocol.requests import GenerationRequest


class SamplerId(msgspec.Struct, frozen=True, array_like=True, gc=False):
    pipeline_id: int
    request_id: str


class SamplerJob(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Asks for the parameters of the token at `token_index`. It replaces an earlier job."""

    sampler_id: SamplerId
    job_id: int  # never reused within a coordinator's process
    token_index: int
    token_ids: list[int]  # with `request`, all output tokens; otherwise those since the last job
    request: GenerationRequest | None = None
    draft_token_ids: list[int] = []


class SamplerRelease(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Frees a sampler, and drops its job."""

    sampler_id: SamplerId


class SamplerResult(msgspec.Struct, frozen=True, array_like=True):
    """Without `parameters` and `error`, the sampler was lost, and needs a job with `request`."""

    sampler_id: SamplerId
    job_id: int
    parameters: SamplingParameters | None = None
    error: str = ""
    is_constant: bool = False  # `parameters` also apply to all later tokens
    # After each draft token, up to the first that the grammar excludes.
    draft_parameters: list[SamplingParameters] = []


SamplerCommand = SamplerJob | SamplerRelease
