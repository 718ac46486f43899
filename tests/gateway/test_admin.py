import asyncio
import re
import shutil
import subprocess

import aiohttp
import pytest
from prometheus_client.parser import text_string_to_metric_families

from layerpool.errors import LayerpoolError, PoolUnavailableError
from layerpool.gateway import server
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.ledger.reading import read_usage
from layerpool.protocol.ledger import Usage
from layerpool.security.key_digests import get_key_id
from layerpool.settings import Address
from tests.gateway.events import read_event, read_json
from tests.gateway.fakes import MARKUP_NODE_NAME, wait_until
from tests.gateway.stored_requests import wait_for_stored_tokens


def create_headers(key):
    return {"Authorization": f"Bearer {key}"}


async def test_routes_need_the_right_key(start_gateway, api_key, admin_key):
    gateway = await start_gateway()
    expected_statuses = {
        "/health": [200, 200, 200, 200],
        "/": [200, 200, 200, 200],
        "/v1/models": [401, 401, 200, 200],
        "/admin/status": [401, 401, 403, 200],
        "/admin/traffic": [401, 401, 403, 200],
        "/admin/history": [401, 401, 403, 200],
        "/admin/keys": [401, 401, 403, 200],
        "/v1/unknown": [404, 404, 404, 404],
    }
    headers = [{}, *map(create_headers, ["wrong-é", api_key, admin_key])]
    async with aiohttp.ClientSession(gateway.url) as session:
        for path, statuses in expected_statuses.items():
            for header, status in zip(headers, statuses, strict=True):
                async with session.get(path, headers=header) as response:
                    assert response.status == status, path


async def test_metrics_need_a_key_off_loopback(start_gateway, session, monkeypatch):
    assert not any(map(server.is_loopback, ["", "0.0.0.0", "::", "10.0.0.1", "desk-1"]))
    local_gateway = await start_gateway()
    monkeypatch.setattr(server, "is_loopback", lambda host: False)
    remote_gateway = await start_gateway()
    async with aiohttp.ClientSession() as anonymous:
        assert (await anonymous.get(f"{local_gateway.url}/metrics")).status == 200
        assert (await anonymous.get(f"{remote_gateway.url}/metrics")).status == 401
    assert (await session.get(f"{remote_gateway.url}/metrics")).status == 200


async def test_key_life_cycle_across_gateways(start_gateway, admin_session, store):
    first, second = await start_gateway(), await start_gateway()
    created = await read_json(admin_session.post(f"{first.url}/admin/keys", json={"name": "ana"}))
    stored_values = b"".join(entry.value for entry in (await store.get_prefix("")).values())
    assert created["key"].encode() not in stored_values

    second.backend.token_limit = 0
    async with aiohttp.ClientSession(second.url, headers=create_headers(created["key"])) as session:
        async with session.post("/v1/completions", json={"prompt": "a", "stream": True}) as stream:
            assert stream.status == 200
            await read_json(admin_session.delete(f"{first.url}/admin/keys/{created['id']}"))
            assert (await read_event(stream))["error"]["code"] == "invalid_api_key"
        await read_json(session.get("/v1/models"), 401)


async def test_last_admin_key_cannot_be_revoked(gateway, admin_session, admin_key):
    url = f"{gateway.url}/admin/keys"
    await read_json(admin_session.delete(f"{url}/key-unknown"), 404)
    await read_json(admin_session.delete(f"{url}/{get_key_id(admin_key)}"), 400)
    await read_json(admin_session.post(url, json={"name": "second", "is_admin": True}))
    await read_json(admin_session.delete(f"{url}/{get_key_id(admin_key)}"))
    await read_json(admin_session.get(url), 401)


async def test_unknown_keys_share_store_reads(gateway, session):
    read_count = gateway.store.read_count
    start_s = asyncio.get_running_loop().time()
    url = f"{gateway.url}/v1/models"
    await asyncio.gather(
        *(read_json(session.get(url, headers=create_headers(index)), 401) for index in range(300))
    )
    elapsed_s = asyncio.get_running_loop().time() - start_s
    assert gateway.store.read_count - read_count <= 10 * elapsed_s + 3


async def test_only_cached_keys_work_while_the_store_is_down(gateway, session):
    url = f"{gateway.url}/v1/models"
    await read_json(session.get(url))
    gateway.store.is_down = True
    await read_json(session.get(url, headers=create_headers("unknown")), 503)
    await read_json(session.get(url))


async def test_usage_adds_up_over_gateways(start_gateway, session, store):
    gateways = [await start_gateway() for _ in range(2)]
    for gateway in gateways:
        body = {"prompt": "abc", "max_tokens": 5}
        completion = await read_json(session.post(f"{gateway.url}/v1/completions", json=body))
    await wait_for_stored_tokens(store, completion["id"], 5)
    await (
        await session.get(f"{gateways[0].url}/v1/streams/{completion['id']}?starting_after=4")
    ).read()
    await asyncio.gather(*(gateway.stop() for gateway in gateways))
    [key] = await ApiKeys(store).list_keys()
    assert "digest" not in key
    assert await read_usage(store) == {key["id"]: Usage(2, 6, 0, 10)}


async def test_drain_rebalancing_and_health(gateway, admin_session):
    def post(path, **body):
        return admin_session.post(f"{gateway.url}/admin/{path}", json=body)

    await read_json(post("drain", node="desk-1", drained=True))
    await read_json(post("drain", node="desk-2", drained=True), 404)
    await read_json(post("drain", node="desk-1", drain=False), 400)
    await read_json(post("rebalancing", enabled=False))
    await read_json(post("keys", name="a\nb"), 400)
    assert gateway.backend.drained_nodes == {"desk-1"}
    status = await read_json(admin_session.get(f"{gateway.url}/admin/status"))
    assert status["is_rebalancing_enabled"] is False
    assert status["pipelines"][0]["stages"][0] == {
        "node": "desk-1",
        "start_layer": 0,
        "end_layer": 5,
    }
    gateway.backend.refusal = PoolUnavailableError("no memory")
    await read_json(admin_session.get(f"{gateway.url}/health"), 503)


async def test_metrics(gateway, session):
    gateway.backend.token_limit = 1
    body = {"prompt": "abc", "max_tokens": 2, "stream": True}
    async with session.post(f"{gateway.url}/v1/completions", json=body) as response:
        await read_event(response)
        gateway.backend.token_limit = 2
        await wait_until(lambda: gateway.backend.streams[0].is_closed)
    text = await (await session.get(f"{gateway.url}/metrics")).text()
    values = {
        (sample.name.removeprefix("layerpool_"), sample.labels.get("node")): sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }
    expected = {
        ("prompt_tokens_total", None): 3,
        ("generation_tokens_total", None): 2,
        ("request_success_total", None): 1,
        ("time_to_first_token_seconds_count", None): 1,
        ("inter_token_latency_seconds_count", None): 1,
        ("requests_running", None): 3,
        ("kv_cache_usage_ratio", None): 0.25,
        ("node_speed", MARKUP_NODE_NAME): 0.3,
    }
    assert {key: values[key] for key in expected} == expected


async def test_port_in_use_is_reported(gateway, store):
    address = Address("127.0.0.1", gateway.port)
    with pytest.raises(LayerpoolError, match=f"cannot listen for HTTP on {address}"):
        await server.serve_gateway(
            gateway.backend,
            store,
            gateway.model,
            ApiKeys(store),
            address,
            server.HttpsSettings(),
            gateway.settings,
            gateway.data_directory,
        )


async def test_metric_names_are_standard(gateway, session):
    text = await (await session.get(f"{gateway.url}/metrics")).text()
    for family in text_string_to_metric_families(text):
        assert re.fullmatch(r"layerpool(_[a-z0-9]+)+", family.name)
    if not shutil.which("promtool"):
        pytest.skip("promtool is not installed")
    command = ["promtool", "check", "metrics"]
    result = subprocess.run(command, input=text, capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (0, "")


async def test_names_of_keys_are_unique_across_gateways(start_gateway, admin_session, admin_key):
    urls = [f"{(await start_gateway()).url}/admin/keys" for _ in range(2)]
    requests = [admin_session.post(url, json={"name": "ana"}) for url in urls * 2]
    created = {x["name"]: x["id"] for x in await asyncio.gather(*map(read_json, requests))}
    assert sorted(created) == ["ana", "ana (2)", "ana (3)", "ana (4)"]
    second_url = f"{urls[0]}/{created['ana (2)']}"
    refusal = await read_json(admin_session.patch(second_url, json={"name": " Ana"}), 409)
    assert refusal["error"]["code"] == "key_name_taken"
    await read_json(admin_session.delete(f"{urls[1]}/{created['ana']}"))
    await read_json(admin_session.patch(second_url, json={"name": "ana"}))
    listing = await read_json(admin_session.get(urls[0]))
    assert listing["current_key_id"] == get_key_id(admin_key)
