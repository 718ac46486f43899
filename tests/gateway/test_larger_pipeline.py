"""A stream that one pipeline's memory cannot hold continues on any that can."""

import pytest
from msgspec.structs import replace

from layerpool.gateway.router import Router
from layerpool.protocol.messages import RequestFailure, Submit
from tests.gateway.test_prefix_affinity import report_loads
from tests.scheduler.pipeline import MANIFEST, create_request

pytestmark = pytest.mark.unit


def refuse_until_failure(context_limits, is_memory_shortage=True):
    """Return the pipelines that get a stream of 102 tokens, if each of them refuses it."""
    router, messages = Router(MANIFEST, 100), []
    report_loads(router, [0] * len(context_limits))
    for leader, token_count in zip(router.leaders.values(), context_limits, strict=True):
        leader.load = replace(leader.load, max_prompt_token_count=token_count)
        leader.link = messages.append
    request = create_request("long", prompt_length=100, max_tokens=9)
    stream = router.open_stream(request, [1, 2], 0, False, 9, lambda: None)
    for _ in context_limits:
        failure = RequestFailure(stream.request.request_id, "refused", is_memory_shortage)
        router.handle_leader_message(failure)
    assert stream.failure == failure
    submissions = [message for message in messages if isinstance(message, Submit)]
    assert all(message.known_token_ids == [1, 2] for message in submissions)
    return [message.pipeline_id for message in submissions]


def test_each_pipeline_that_holds_the_stream_gets_it_once():
    assert refuse_until_failure([64, 101, 102, None]) == [0, 2, 3]


def test_other_failures_are_final():
    assert refuse_until_failure([None, None], is_memory_shortage=False) == [0]
