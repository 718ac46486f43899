"""A gateway trusts its cached keys for a bounded time, and a revoked key commits nothing."""

import asyncio
import json

import pytest

from layerpool.gateway.http import ApiError
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.security.key_digests import get_key_id
from tests.gateway.events import read_json
from tests.gateway.fakes import wait_until
from tests.store.damage import damage_value


@pytest.mark.parametrize("path", ["/v1/models", "/v1/files", "/admin/join", "/admin/status"])
async def test_gateway_without_the_store_answers_503_after_its_keys_expire(
    gateway, store, admin_key, admin_session, path
):
    await read_json(admin_session.get(f"{gateway.url}/v1/models"))
    gateway.store.is_down, gateway.store.can_confirm_keys = True, False
    await ApiKeys(store).create_key("successor", is_admin=True)
    await ApiKeys(store).revoke_key(get_key_id(admin_key))
    await wait_until(lambda: not gateway.api_keys.is_current)
    error = (await read_json(admin_session.get(gateway.url + path), 503))["error"]
    assert error["code"] == "store_unavailable"
    gateway.store.is_down = False
    await read_json(admin_session.get(gateway.url + path), 401)


async def test_unchanged_keys_on_sqlite_stay_current_without_a_read(store, api_key, monkeypatch):
    api_keys = ApiKeys(store)
    task = asyncio.create_task(api_keys.synchronize_forever())
    await wait_until(lambda: api_keys.is_current)
    for module in ("store.watch", "gateway.keys.api_keys"):
        monkeypatch.setattr(f"layerpool.{module}.get_boot_time_s", lambda: 1e12)
    await wait_until(lambda: api_keys.is_current)
    monkeypatch.setattr(store, "get_prefix", None)
    assert await api_keys.authenticate_key(api_key)
    task.cancel()


@pytest.mark.parametrize("method", ["POST", "PATCH", "DELETE"])
async def test_change_does_not_commit_after_its_key_was_revoked(
    gateway, store, api_key, admin_key, admin_session, method
):
    api_keys, commit = ApiKeys(store), gateway.store.commit
    await api_keys.create_key("successor", is_admin=True)

    async def revoke_and_commit(puts, *arguments, **options):
        if any(key.startswith("keys/") for key in puts):
            await api_keys.revoke_key(get_key_id(admin_key))
        return await commit(puts, *arguments, **options)

    gateway.store.commit = revoke_and_commit
    path = "/admin/keys" if method == "POST" else f"/admin/keys/{get_key_id(api_key)}"
    await read_json(admin_session.request(method, gateway.url + path, json={"name": "new"}), 401)
    names = {row["name"] for row in await api_keys.list_keys() if not row["is_revoked"]}
    assert names == {"user", "successor"}


async def test_commit_without_conditions_survives_a_change_of_its_key_but_no_revocation(
    store, api_key, monkeypatch
):
    api_keys, key_id, get_entry = ApiKeys(store), get_key_id(api_key), store.get
    changes = [api_keys.update_key(key_id, {"priority": "batch"})]

    async def get_and_change_key(key):
        entry = await get_entry(key)
        if changes:
            await changes.pop()
        return entry

    monkeypatch.setattr(store, "get", get_and_change_key)
    commit = api_keys.create_commit(key_id)
    assert await commit({"flag": b"first"})
    changes.append(api_keys.revoke_key(key_id))
    with pytest.raises(ApiError, match="revoked"):
        await commit({"flag": b"second"})
    assert (await store.get("flag")).value == b"first"


def post_after_change(gateway, session, path, body, change):
    """Send the body once `change` has followed the request's authentication."""
    is_authenticated, authenticate_key = asyncio.Event(), gateway.api_keys.authenticate_key

    async def record_authentication(secret):
        key = await authenticate_key(secret)
        is_authenticated.set()
        return key

    async def generate_body():
        yield b" "
        await is_authenticated.wait()
        await change
        yield json.dumps(body).encode()

    gateway.api_keys.authenticate_key = record_authentication
    return session.post(gateway.url + path, data=generate_body())


async def test_key_is_checked_again_after_a_slow_body(gateway, session, api_key):
    revocation = gateway.api_keys.revoke_key(get_key_id(api_key))
    response = post_after_change(gateway, session, "/tokenize", {"prompt": "a"}, revocation)
    await read_json(response, 401)


async def test_slow_body_does_not_keep_a_removed_cache_group(gateway, create_client):
    client = await create_client(cache_group="team")
    change = gateway.api_keys.update_key(client.key_id, {"cache_group": None})
    body = {"prompt": "a", "max_tokens": 1}
    await read_json(post_after_change(gateway, client.session, "/v1/completions", body, change))
    assert [stream.request.cache_group for stream in gateway.backend.streams] == [client.key_id]


async def test_resume_does_not_use_a_removed_cache_group(gateway, create_client):
    client = await create_client(cache_group="team")
    stream = await client.create_closed_stream(gateway, 2)
    await client.set_limits(gateway, cache_group=None)
    async with client.resume_stream(gateway, stream):
        await wait_until(lambda: len(gateway.backend.streams) == 2)
    groups = [stream.request.cache_group for stream in gateway.backend.streams]
    assert groups == ["group:team", client.key_id]


async def test_damaged_key_fails_only_itself(start_gateway, store, create_client):
    damaged, intact, revoked = [await create_client() for _ in range(3)]
    await damage_value(store, f"keys/{damaged.key_id}")
    gateway = await start_gateway()
    await read_json(damaged.post_completion(gateway, max_tokens=1), 401)
    await read_json(intact.post_completion(gateway, max_tokens=1))
    await ApiKeys(store).revoke_key(revoked.key_id)
    await wait_until(lambda: gateway.api_keys.is_revoked(revoked.key_id))
