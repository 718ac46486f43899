"""The gateway's admission against the real router, while the store delays its commits."""

import asyncio
from collections import Counter
from unittest import mock

import pytest
from layerpool.gateway.keys.queue_slots import QUEUE_PREFIX

from layerpool.coordinator.leadership import PipelineLeader
from layerpool.errors import PoolOverloadedError
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.gateway.router import Router
from layerpool.models.interface import SamplingParameters
from layerpool.protocol.messages import CoordinatorReport, LedPipeline, TokenRun, Tokens
from layerpool.protocol.plans import PipelineMembers, PoolLayout
from layerpool.protocol.requests import GenerationRequest
from layerpool.protocol.status import PipelineLoad
from tests.gateway.conftest import create_session
from tests.gateway.fakes import FakeModel, wait_until
from tests.leader.test_requests import create_running_controller
from tests.scheduler.pipeline import Pipeline

POOL_LIMIT = 8
KEY_LIMIT = POOL_LIMIT // 2
BURST_REQUEST_COUNT = 20


class IdleLeader:
    """Connects a router to a pipeline that generates no tokens."""

    def __init__(self):
        self.router = Router(FakeModel().manifest, POOL_LIMIT)
        self.selection_count = 0
        self.reports_after_selection = False
        self.send_report()

    def send_report(self, waiting_count=0, key_counts=None):
        load = PipelineLoad(
            state="serving",
            running_count=0,
            waiting_count=waiting_count,
            cache_token_count=0,
            cache_token_capacity=1000,
            predicted_gap_s=0.1,
            capacity_tokens_per_s=100,
        )
        report = CoordinatorReport([LedPipeline(0, 1, load, key_counts or {})], 1, frozenset())
        self.router.handle_coordinator_report(self.receive_message, report)

    def receive_message(self, message):
        pass

    def select_pipeline(self, *arguments, **options):
        self.selection_count += 1
        try:
            return self.router.select_pipeline(*arguments, **options)
        finally:
            if self.reports_after_selection:
                self.send_report()


@pytest.fixture
def leader(gateway):
    leader = IdleLeader()
    gateway.backend.select_pipeline = leader.select_pipeline
    gateway.backend.open_stream = leader.router.open_stream
    return leader


async def send_burst(gateway, leader, api_keys):
    """Hold all commits until every request is selected; count responses by key and status."""

    async def send_request(api_key):
        # A background response stays in the queue after its connection closes.
        body = {"input": "a", "background": True}
        async with (
            create_session(api_key) as session,
            session.post(f"{gateway.url}/v1/responses", json=body) as response,
        ):
            return api_key, response.status

    expected_count = leader.selection_count + len(api_keys) * BURST_REQUEST_COUNT
    gateway.store.commits_allowed.clear()
    responses = asyncio.gather(*map(send_request, api_keys * BURST_REQUEST_COUNT))
    await wait_until(lambda: leader.selection_count == expected_count)
    gateway.store.commits_allowed.set()
    return Counter(await responses)


@pytest.fixture
async def api_keys(store):
    return [await ApiKeys(store).create_key(f"user-{index}") for index in range(3)]


@pytest.mark.parametrize("reports_after_selection", [False, True])
@pytest.mark.parametrize(("key_count", "expected_count"), [(1, KEY_LIMIT), (3, POOL_LIMIT)])
async def test_burst_stays_within_the_limits(
    api_keys, gateway, leader, key_count, expected_count, reports_after_selection
):
    leader.reports_after_selection = reports_after_selection
    api_keys = api_keys[:key_count]
    counts = await send_burst(gateway, leader, api_keys)
    assert {status for _, status in counts} == {200, 429}
    assert max(counts[api_key, 200] for api_key in api_keys) <= KEY_LIMIT
    assert sum(counts[api_key, 200] for api_key in api_keys) == expected_count

    leader.send_report()  # created before the leader received the requests
    counts = await send_burst(gateway, leader, api_keys)
    assert {status for _, status in counts} == {429}


async def test_requests_of_other_gateways_count_for_the_pool_limit(api_keys, gateway, leader):
    leader.send_report(waiting_count=POOL_LIMIT - KEY_LIMIT - 1)
    for api_key, expected_count in zip(api_keys, [KEY_LIMIT, 1, 0], strict=True):
        assert (await send_burst(gateway, leader, [api_key]))[api_key, 200] == expected_count


def test_key_that_waits_through_other_gateways_is_refused_and_displaces_no_other_key():
    leader = IdleLeader()
    leader.send_report(3 * POOL_LIMIT, {"busy": 3 * POOL_LIMIT})
    with pytest.raises(PoolOverloadedError, match="of this API key"):
        leader.select_pipeline("busy")
    assert leader.select_pipeline("other") == 0
    leader.send_report(4 * POOL_LIMIT, {"busy": 3 * POOL_LIMIT})
    with pytest.raises(PoolOverloadedError, match=f"{POOL_LIMIT} requests are already waiting"):
        leader.select_pipeline("other")


def test_unsaved_requests_beyond_the_half_of_a_key_displace_no_other_key():
    """They passed the check before the leader reported the key's requests of other gateways."""
    leader, unsaved_key_ids = IdleLeader(), ["busy"] * KEY_LIMIT
    leader.send_report(POOL_LIMIT - 1, {"busy": KEY_LIMIT})
    assert leader.select_pipeline("other", unsaved_key_ids) == 0
    with pytest.raises(PoolOverloadedError, match=f"{POOL_LIMIT} requests are already waiting"):
        leader.select_pipeline("other", [*unsaved_key_ids, "third"])


@pytest.mark.parametrize("is_reported", [False, True])
@pytest.mark.parametrize("is_closed", [False, True])
def test_request_frees_its_slot_before_the_next_report(is_closed, is_reported):
    leader = IdleLeader()
    for index in range(2 * POOL_LIMIT):
        request = GenerationRequest(
            request_id=str(index),
            api_key_id="key",
            prompt_token_ids=[1],
            max_tokens=2,
            ignore_eos=True,
            sampling=SamplingParameters(seed=0),
        )
        stream = leader.router.open_stream(request, [], leader.select_pipeline("key"))
        if is_reported:  # with those of other gateways, the key's half and the queue are full
            leader.send_report(POOL_LIMIT, {"key": KEY_LIMIT})
            with pytest.raises(PoolOverloadedError):
                leader.select_pipeline("key")
        if is_closed:
            stream.close()
        else:
            leader.router.handle_leader_message(Tokens([TokenRun(request.request_id, 0, [1])]))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the last report decides at once")
async def test_outdated_report_of_other_gateways_refuses_no_request(gateway, leader, session):
    leader.send_report(POOL_LIMIT)
    leader.reports_after_selection = True  # that report shows an empty queue
    body = {"input": "a", "background": True}
    async with session.post(f"{gateway.url}/v1/responses", json=body) as response:
        assert response.status == 200


@pytest.mark.parametrize(
    "is_recounted",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=PoolOverloadedError))],
)
def test_report_counts_no_request_that_has_its_first_token(is_recounted):
    """The scheduler recounts at an interval, so a report can precede its next count."""
    pipeline, controller = Pipeline(), create_running_controller()
    controller.scheduler = pipeline.scheduler
    for index in range(KEY_LIMIT):
        pipeline.submit_request(str(index), prompt_length=2, max_tokens=1)
    pipeline.run_step()
    assert len(pipeline.outputs) == KEY_LIMIT
    if is_recounted:
        pipeline.scheduler.refresh_budget(pipeline.now_s)
    led = PipelineLeader.describe_load(mock.Mock(controller=controller), is_counting_outputs=True)
    leader = IdleLeader()
    leader.send_report(led.load.waiting_count, led.key_waiting_counts)
    assert leader.select_pipeline("key") == 0


async def test_failed_save_releases_its_share_of_the_limits(api_key, gateway, leader, session):
    async with session.get(f"{gateway.url}/v1/models") as response:  # caches the key
        assert response.status == 200
    gateway.store.is_down = True
    counts = await send_burst(gateway, leader, [api_key])
    assert counts[api_key, 503] == KEY_LIMIT
    gateway.store.is_down = False
    assert (await send_burst(gateway, leader, [api_key]))[api_key, 200] == KEY_LIMIT


@pytest.mark.parametrize(("key_count", "expected_count"), [(1, KEY_LIMIT), (3, POOL_LIMIT)])
async def test_burst_on_several_gateways_fills_the_queue_exactly(
    api_keys, start_gateway, key_count, expected_count
):
    gateways = [await start_gateway() for _ in range(3)]
    directories = [gateway.api_keys.usage.gateways for gateway in gateways]
    await wait_until(lambda: all(len(x.other_day_indexes) == 2 for x in directories))

    async def send_request(gateway, api_key):
        body = {"input": "a", "background": True}
        async with (
            create_session(api_key) as session,
            session.post(f"{gateway.url}/v1/responses", json=body) as response,
        ):
            return api_key, response.status

    for _ in range(2):  # a first token frees a slot
        for gateway in gateways:
            gateway.backend.queue_limit, gateway.backend.token_limit = POOL_LIMIT, 0
        requests = [send_request(x, key) for x in gateways for key in api_keys[:key_count] * 4]
        counts = Counter(await asyncio.gather(*requests))
        assert {status for _, status in counts} == {200, 429}
        assert max(counts[api_key, 200] for api_key in api_keys) <= KEY_LIMIT
        assert sum(counts[api_key, 200] for api_key in api_keys) == expected_count
        for gateway in gateways:
            gateway.backend.token_limit = 1
        async with asyncio.timeout(15):
            while any(
                b"key-" in entry.value
                for entry in (await gateway.store.get_prefix(QUEUE_PREFIX)).values()
            ):
                await asyncio.sleep(0.02)


async def test_slots_of_a_failed_gateway_refuse_no_request(start_gateway, session):
    first, second = gateways = [await start_gateway() for _ in range(2)]
    await wait_until(lambda: all(x.api_keys.usage.gateways.other_day_indexes for x in gateways))
    for gateway in (first, second):
        gateway.backend.queue_limit, gateway.backend.token_limit = POOL_LIMIT, 0
        for _ in range(KEY_LIMIT):
            body = {"input": "a", "background": True}
            async with session.post(f"{gateway.url}/v1/responses", json=body) as response:
                assert response.status == 200
        gateway.store.is_down = True  # its counts stay until its lease expires


@pytest.mark.parametrize(
    ("pipeline_count", "choice_count", "expected_status"),
    [(1, KEY_LIMIT, 200), (1, KEY_LIMIT + 1, 400), (2, KEY_LIMIT + 1, 429)],
)
async def test_choices_that_never_fit_the_queue_get_no_429(
    gateway, leader, session, pipeline_count, choice_count, expected_status
):
    """Only the first pipeline is available."""
    pipelines = {index: PipelineMembers(()) for index in range(pipeline_count)}
    leader.router.update_routing(PoolLayout(version=1, pipelines=pipelines))
    gateway.backend.get_max_queue_limit = leader.router.get_max_queue_limit
    body = {"prompt": "a", "n": choice_count, "stream": True}
    async with session.post(f"{gateway.url}/v1/completions", json=body) as response:
        assert response.status == expected_status
