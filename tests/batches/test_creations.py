"""One call creates one file or batch, and the count of a key's batches is exact."""

import asyncio

import openai
import pytest

from layerpool.gateway.batches.layout import CREATION_PREFIX
from layerpool.store.interface import StoreUnavailableError
from tests.batches.client import create_lines, encode_lines
from tests.batches.test_files import wait_for_keys

PROXY_HEADERS = {"X-Proxy-Request-Id": "1"}
RETRY_HEADERS = {"X-Stainless-Retry-Count": "1"}


@pytest.fixture(params=["file", "batch"])
async def create_object(request, user):
    """Return a function that creates an object with equal parameters, unless `name` differs."""
    content = encode_lines(create_lines(3))
    file = await user.upload_file(content) if request.param == "batch" else None

    async def create(sdk=user.sdk, name="a", **options):
        if file is None:
            return await sdk.files.create(file=(name, content), purpose="batch", **options)
        options |= {"endpoint": file.endpoint, "completion_window": "1d", "metadata": {"a": name}}
        return await sdk.batches.create(input_file_id=file.id, **options)

    async def list_ids():
        page = await (user.sdk.batches if file else user.sdk.files).list()
        return [item.id for item in page.data]

    create.list_ids = list_ids
    return create


@pytest.mark.parametrize("outcome", ["applied", "lost", "late"])
async def test_default_retry_after_an_undecided_commit_creates_once(
    user, store, create_object, monkeypatch, outcome
):
    """A late commit reaches the store after that of the retry."""
    commit, undecided = store.commit, []

    async def commit_without_answer(puts, *arguments, **options):
        if undecided or not any(key.startswith(CREATION_PREFIX) for key in puts):
            return await commit(puts, *arguments, **options)
        undecided.append((puts, *arguments))
        if outcome == "applied":
            await commit(*undecided[0])
        raise StoreUnavailableError("timeout")

    monkeypatch.setattr(store, "commit", commit_without_answer)
    monkeypatch.setattr("layerpool.gateway.http.RETRY_AFTER_S", 0.01)
    created = await create_object(user.sdk.with_options(max_retries=openai.DEFAULT_MAX_RETRIES))
    if outcome == "late":
        await commit(*undecided[0])
    assert await create_object.list_ids() == [created.id]
    await wait_for_keys(store, "files/uploads/", [])
    if created.object == "batch":
        await user.check_usage(await user.wait_for_batch(created))


async def test_repeat_of_a_proxy_creates_once_on_any_gateway(user, create_object, start_gateway):
    other_sdk = user.sdk.with_options(base_url=f"{(await start_gateway()).url}/v1")
    objects = await asyncio.gather(
        *(create_object(sdk, extra_headers=PROXY_HEADERS) for sdk in [user.sdk, other_sdk] * 3)
    )
    assert {item.id for item in objects} == {*await create_object.list_ids()} == {objects[0].id}


async def test_id_of_a_client_precedes_that_of_its_proxy(create_object):
    ids = []
    for index, client_id in enumerate("aba"):
        headers = {"Idempotency-Key": client_id, "X-Proxy-Request-Id": str(index)} | RETRY_HEADERS
        ids.append((await create_object(extra_headers=headers)).id)
    assert ids[0] == ids[2] != ids[1]


async def test_separate_calls_create_separate_objects(create_object, gateway, monkeypatch):
    await create_object(extra_headers=PROXY_HEADERS)
    await create_object(extra_headers={"X-Proxy-Request-Id": "2"})
    await create_object()
    await create_object(name="b", extra_headers=RETRY_HEADERS | PROXY_HEADERS)
    later_s = gateway.backend.get_unix_time_s() + 3600
    monkeypatch.setattr(gateway.backend, "get_unix_time_s", lambda: later_s)
    await create_object(extra_headers=RETRY_HEADERS)
    assert len(await create_object.list_ids()) == 5


async def test_concurrent_creations_obey_the_limit(user, gateway, start_gateway, monkeypatch):
    monkeypatch.setattr("layerpool.gateway.batches.batches_api.MAX_KEY_BATCH_COUNT", 5)
    gateways = gateway, await start_gateway()
    for item in gateways:
        item.backend.token_limit = 0
    file = await user.upload_file(encode_lines(create_lines(1)))
    sdks = [user.sdk.with_options(base_url=f"{x.url}/v1", max_retries=2) for x in gateways] * 10
    body = {"input_file_id": file.id, "endpoint": file.endpoint, "completion_window": "1d"}
    results = await asyncio.gather(
        *(x.batches.create(**body) for x in sdks), return_exceptions=True
    )
    assert sum(isinstance(result, openai.RateLimitError) for result in results) == 15
    assert len((await user.sdk.batches.list()).data) == 5
