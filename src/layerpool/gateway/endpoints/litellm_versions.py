"""Recognizes the LiteLLM calls that take a cut for an answer's end (journal/litellm-1-116.md)."""

from __future__ import annotations

import re

from aiohttp import hdrs, web

from layerpool.gateway.http import ApiError

MIN_VERSION = (1, 94)  # the first whose asynchronous transport raises an error at a cut

_USER_AGENT_PATTERN = re.compile(r"litellm/(\d{1,9})\.(\d{1,9})")


def is_litellm(request: web.Request) -> bool:
    """The result is False for its `openai/` provider, which has the openai package's headers."""
    return request.headers.get(hdrs.USER_AGENT, "").startswith("litellm/")


def ignores_cut_after_finish(request: web.Request) -> bool:
    """Return whether the client may be LiteLLM, which ignores a cut after any `finish_reason`.

    Its `openai/` provider does so only with version 2 of the openai package.
    """
    is_raw = request.headers.get("X-Stainless-Raw-Response") == "true"
    is_openai_2 = request.headers.get(hdrs.USER_AGENT, "").startswith("AsyncOpenAI/Python 2.")
    return is_litellm(request) or (is_raw and is_openai_2)


def check_litellm_version(request: web.Request) -> None:
    match = _USER_AGENT_PATTERN.match(request.headers.get(hdrs.USER_AGENT, ""))
    if match and (int(match[1]), int(match[2])) < MIN_VERSION:
        message = (
            f"LiteLLM {match[1]}.{match[2]} returns an answer whose connection was lost as a "
            "complete one; upgrade to LiteLLM 1.116 or later"
        )
        raise ApiError(400, "unsupported_client", message)
