"""After a coordinator's death, each stream finds its tokens, and the pipeline with its cache."""

import asyncio

import msgspec
import pytest
from layerpool.gateway.requests.recent_tokens import RECENT_TOKENS_PREFIX, RecentRun, RecentTokens
from layerpool.gateway.requests.request_store import RequestStore

from layerpool.gateway import router
from layerpool.gateway.requests import recent_tokens
from layerpool.protocol.messages import CoordinatorReport, LedPipeline
from layerpool.protocol.plans import PoolLayout
from layerpool.store.interface import StoreUnavailableError
from tests.gateway.fakes import wait_until
from tests.gateway.test_prefix_affinity import ignore_message, report_loads
from tests.gateway.test_resume import create_stream, resume_stream
from tests.scheduler.pipeline import MANIFEST, create_request


async def test_simultaneous_resumes_all_get_their_runs_from_one_read(store, monkeypatch):
    runs = {str(index): RecentRun(0, [index], 1, 0) for index in range(2000)}
    await store.commit({f"{RECENT_TOKENS_PREFIX}dead/0": msgspec.msgpack.encode(runs)})
    monkeypatch.setattr(recent_tokens, "READ_CACHE_TIME_S", 0.0)
    monkeypatch.setattr(recent_tokens, "MIN_WRITE_INTERVAL_S", 0.0)
    tokens = RecentTokens(store)
    saver = asyncio.create_task(tokens.save_forever(dict))
    loaded = await asyncio.gather(*map(tokens.load_runs, runs))
    saver.cancel()
    assert loaded == [[run] for run in runs.values()]


async def test_failed_read_of_the_runs_is_reported_and_not_cached(store, monkeypatch):
    async def fail_read(prefix):
        raise StoreUnavailableError("an election")

    tokens = RecentTokens(store)
    with monkeypatch.context() as patch, pytest.raises(StoreUnavailableError):
        patch.setattr(store, "get_prefix", fail_read)
        await tokens.load_runs("a")
    await asyncio.sleep(0.01)
    assert await tokens.load_runs("a") == []


@pytest.mark.parametrize(("is_new", "expected_pipeline_id"), [(True, 1), (False, 0)])
def test_resume_without_saved_tokens_waits_for_its_new_leader(is_new, expected_pipeline_id):
    pool_router = router.Router(MANIFEST, 100)
    report_loads(pool_router, (0, 0))
    stream = pool_router.open_stream(create_request("a"), [], 0, is_new)
    load = msgspec.structs.replace(pool_router.leaders[0].load, state="loading", waiting_count=300)
    pipelines = [LedPipeline(0, 1, load), LedPipeline(1, 1, pool_router.leaders[1].load)]
    pool_router.handle_coordinator_report(
        ignore_message, CoordinatorReport(pipelines, 1, frozenset())
    )
    pool_router.update_routing(PoolLayout())
    assert stream.pipeline_id == expected_pipeline_id


def test_resume_without_saved_tokens_follows_no_other_prompt():
    pool_router = router.Router(MANIFEST, 100)
    report_loads(pool_router, (0, 0))
    pool_router.open_stream(create_request("a", prompt_length=100, cache_group="group"), [], 1)
    request = create_request("b", prompt_length=200, cache_group="group")
    assert pool_router.open_stream(request, [], 0, is_new=False).pipeline_id == 0


async def test_move_before_the_first_token_is_stored(start_gateway, session, store):
    first, second = await start_gateway(), await start_gateway()
    first.backend.token_limit = 0
    async with create_stream(session, first) as response:
        request_id = response.headers["X-Request-Id"]
        first.backend.streams[0].pipeline_id = 3
        async with asyncio.timeout(30):
            while (await RequestStore(store).load_checkpoint(request_id)).pipeline_id != 3:
                await asyncio.sleep(0.05)
        await first.stop()
    async with resume_stream(session, second, request_id):
        await wait_until(lambda: second.backend.streams)
    assert second.backend.streams[0].pipeline_id == 3
