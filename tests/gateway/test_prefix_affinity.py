"""The choice of a pipeline for a conversation's next turn."""

import msgspec
import pytest

from layerpool.errors import PromptTooLargeError
from layerpool.gateway.router import Router
from layerpool.protocol.messages import CoordinatorReport, LedPipeline
from layerpool.protocol.status import PipelineLoad
from tests.gateway.events import read_json
from tests.scheduler.pipeline import MANIFEST, create_request

pytestmark = pytest.mark.unit


def ignore_message(message):
    pass


def report_loads(router, running_counts):
    pipelines = [
        LedPipeline(
            pipeline_id,
            1,
            PipelineLoad(
                state="serving",
                running_count=running_count,
                waiting_count=0,
                cache_token_count=0,
                cache_token_capacity=1000,
                predicted_gap_s=0.1,
                capacity_tokens_per_s=100,
            ),
        )
        for pipeline_id, running_count in enumerate(running_counts)
    ]
    router.handle_coordinator_report(ignore_message, CoordinatorReport(pipelines, frozenset()))


@pytest.mark.parametrize(
    ("running_counts", "cache_group", "expected_pipeline_id"),
    [((30, 20), "group", 0), ((60, 20), "group", 1), ((30, 20), "other group", 1)],
)
def test_next_turn_follows_its_prefix_unless_that_pipeline_is_overloaded(
    running_counts, cache_group, expected_pipeline_id
):
    router = Router(MANIFEST, 100)
    report_loads(router, (0, 20))
    first = create_request("first", prompt_length=100, cache_group="group")
    assert router.follow_prefix(first, router.select_pipeline()) == 0
    report_loads(router, running_counts)
    second = msgspec.structs.replace(
        first, request_id="second", prompt_token_ids=list(range(200)), cache_group=cache_group
    )
    assert router.follow_prefix(second, router.select_pipeline()) == expected_pipeline_id


def test_long_prompt_goes_to_a_pipeline_that_holds_it():
    router = Router(MANIFEST, 100)
    report_loads(router, (0, 50))
    for leader, token_count in zip(router.leaders.values(), (128, 256), strict=True):
        leader.load = msgspec.structs.replace(leader.load, max_prompt_token_count=token_count)
    first = create_request("first", prompt_length=128, cache_group="group")
    assert router.follow_prefix(first, router.select_pipeline(128)) == 0
    second = msgspec.structs.replace(first, request_id="second", prompt_token_ids=list(range(129)))
    assert router.follow_prefix(second, router.select_pipeline(129)) == 1
    with pytest.raises(PromptTooLargeError, match=r"has 257 tokens.* the cache of 256"):
        router.select_pipeline(257)


async def test_gateway_opens_each_choice_on_the_pipeline_of_its_prefix(gateway, session):
    router = Router(MANIFEST, 100)
    gateway.backend.select_pipeline = router.select_pipeline
    gateway.backend.follow_prefix = router.follow_prefix
    for running_counts, prompt in [((0, 20), "a" * 100), ((30, 20), "a" * 200), ((30, 20), "b")]:
        report_loads(router, running_counts)
        body = {"prompt": prompt, "max_tokens": 1, "n": 2}
        await read_json(session.post(f"{gateway.url}/v1/completions", json=body))
    assert [stream.pipeline_id for stream in gateway.backend.streams] == [0, 0, 0, 0, 1, 1]
