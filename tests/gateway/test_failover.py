"""After a coordinator's death, each stream finds its tokens, and the pipeline with its cache."""

import asyncio

import msgspec
import pytest

from layerpool.gateway import router
from layerpool.protocol.messages import CoordinatorReport, LedPipeline
from layerpool.protocol.plans import PoolLayout
from tests.gateway.events import join_text, read_events
from tests.gateway.fakes import get_expected_text, wait_until
from tests.gateway.stored_requests import (
    wait_for_state,
)
from tests.gateway.test_prefix_affinity import ignore_message, report_loads
from tests.gateway.test_resume import create_stream, resume_stream
from tests.scheduler.pipeline import MANIFEST, create_request


@pytest.mark.parametrize(("is_new", "expected_pipeline_id"), [(True, 1), (False, 0)])
def test_resume_without_saved_tokens_waits_for_its_new_leader(is_new, expected_pipeline_id):
    pool_router = router.Router(MANIFEST, 100)
    report_loads(pool_router, (0, 0))
    stream = pool_router.open_stream(create_request("a"), [], 0, is_new, 9, lambda: None)
    load = msgspec.structs.replace(pool_router.leaders[0].load, state="loading", waiting_count=300)
    pipelines = [LedPipeline(0, 1, load), LedPipeline(1, 1, pool_router.leaders[1].load)]
    pool_router.handle_coordinator_report(ignore_message, CoordinatorReport(pipelines, frozenset()))
    pool_router.update_routing(PoolLayout())
    assert stream.pipeline_id == expected_pipeline_id


def test_resume_without_saved_tokens_follows_no_other_prompt():
    pool_router = router.Router(MANIFEST, 100)
    report_loads(pool_router, (0, 0))
    pool_router.open_stream(
        create_request("a", prompt_length=100, cache_group="group"), [], 1, True, 9, lambda: None
    )
    request = create_request("b", prompt_length=200, cache_group="group")
    assert pool_router.open_stream(request, [], 0, False, 9, lambda: None).pipeline_id == 0


async def test_move_before_the_first_token_is_stored(start_gateway, session, store):
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit = 0
    async with create_stream(session, first) as response:
        request_id = response.headers["X-Request-Id"]
        first.backend.streams[0].pipeline_id = 3
        await wait_for_state(store, request_id, lambda state: state.pipeline_id == 3)
        await first.stop()
    async with resume_stream(session, second, request_id):
        await wait_until(lambda: second.backend.streams)
    assert second.backend.streams[0].pipeline_id == 3


async def test_simultaneous_resumes_all_get_their_stored_tokens(start_gateway, create_client):
    """No stream recomputes a token after the crash of the gateway that also ran the ledger."""
    first, second, client = await start_gateway(), await start_gateway(), await create_client()
    stream_count = 400
    streams = await asyncio.gather(
        *(client.open_stream(first, 5, max_tokens=6) for _ in range(stream_count))
    )
    await client.wait_for_usage(first, stream_count, 3 * stream_count, 5 * stream_count)
    await first.kill()
    results = await asyncio.gather(*(read_events(client.resume_stream(second, x)) for x in streams))
    assert {join_text(events[:-1]) for events in results} == {get_expected_text(1, 6)}
    assert [stream.known_count for stream in second.backend.streams] == [5] * stream_count
