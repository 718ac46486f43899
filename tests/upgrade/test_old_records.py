"""Migrated requests on a gateway with scripted tokens, in cases that the fixtures lack."""

import asyncio

import msgspec
import pytest

from layerpool.errors import PoolUnavailableError
from layerpool.migrations.runner import migrate_store
from layerpool.protocol.ledger import GRANT_TOKEN_COUNT
from layerpool.security.key_digests import get_key_id
from tests.gateway.conftest import admin_key, admin_session, api_key, session, start_gateway, store
from tests.gateway.events import join_text, read_events, read_json
from tests.gateway.fakes import FakeModel, get_expected_text, get_expected_token
from tests.gateway.key_client import set_token_limit, wait_for_result
from tests.models.tokenizer_files import create_document, write_tokenizer
from tests.upgrade.old_requests import write_policy, write_request

pytestmark = pytest.mark.simulated

__all__ = ["admin_key", "admin_session", "api_key", "session", "start_gateway", "store"]

COMPLETION_ID, CHAT_ID, RESPONSE_ID = (x + "0" * 32 for x in ("cmpl-", "chatcmpl-", "resp_"))
SEED = 7


@pytest.fixture
def upgrade_gateway(store, api_key, start_gateway):
    """Store one request, migrate the store, and start a gateway."""

    async def upgrade_gateway(request_id, request, model=None, stall_timeout_s=60, **options):
        model = model or FakeModel()
        await write_policy(store, model.tokenizer_digest)
        request = {"api_key_id": get_key_id(api_key), "ignore_eos": False} | request
        digest = model.manifest.digest
        await write_request(store, request_id, request=request, model_digest=digest, **options)
        await migrate_store(store, model.tokenizer_digest)
        return await start_gateway(model=model, stall_timeout_s=stall_timeout_s)

    return upgrade_gateway


def create_model(directory, family):
    model = FakeModel()
    model.tokenizer = write_tokenizer(directory, create_document(family))
    model.manifest = msgspec.structs.replace(model.manifest, vocabulary_size=400)
    return model


def create_checkpoint(token_count):
    token_ids = [get_expected_token(SEED, index) for index in range(token_count)]
    return {"checkpoints/": {"format_version": 1, "token_ids": token_ids, "pipeline_id": 0}}


@pytest.mark.parametrize("has_changed_model", [False, True])
async def test_record_of_version_1_keeps_its_tokens_and_text(
    upgrade_gateway, session, store, tmp_path, has_changed_model
):
    if has_changed_model:
        await store.commit({"requests/model-changed": b"1"})
    model = create_model(tmp_path, "byte_fallback")
    request = {"prompt_token_ids": [9], "max_tokens": 4}
    fields = {"format_version": 1, "api": "completion", "stop_strings": ["<|im_end|>"]}
    gateway = await upgrade_gateway(COMPLETION_ID, request, model, **fields)
    gateway.backend.script = model.tokenizer.encode("a<|im_end|>b")
    pending = session.get(f"{gateway.url}/v1/streams/{COMPLETION_ID}")
    if has_changed_model:
        await read_json(pending, 410)
    else:
        assert join_text((await read_events(pending))[:-1]) == "a b"


async def test_record_of_version_2_keeps_its_chunks(upgrade_gateway, session, tmp_path):
    """Release 0.2.0 found a call in any text, and sent no opening chunk and no reasoning."""
    answer = '<think>a</think> [{"name": "add", "arguments": {"a": 1}}, '
    answer += '{"name": "add", "arguments": {}}]'
    model = create_model(tmp_path, "byte_level")
    request = {"max_tokens": 200, "sampling_options": {"top_logprob_count": 0}}
    fields = {"format_version": 2, "call_heads": {' [{"name": "add", "arguments": ': "add"}}
    gateway = await upgrade_gateway(CHAT_ID, request, model, **fields)
    gateway.backend.script = model.tokenizer.encode(answer)
    chunks = await read_events(session.get(f"{gateway.url}/v1/streams/{CHAT_ID}"))
    deltas = [chunk["choices"][0]["delta"] for chunk in chunks[:-1]]
    assert deltas[0] == {"content": "<", "role": "assistant"}
    assert "".join(delta["content"] for delta in deltas) == "<think>a</think>"
    calls = [(i, call) for i, delta in enumerate(deltas) for call in delta.get("tool_calls", ())]
    assert [index for index, call in calls if "id" in call] == [46, 86]
    assert "".join(call["function"]["arguments"] for _, call in calls) == '{"a": 1}{}'


async def test_request_of_version_2_is_not_counted_again(upgrade_gateway, session, admin_session):
    values = create_checkpoint(20)
    gateway = await upgrade_gateway(CHAT_ID, {"max_tokens": 50}, values=values, format_version=2)
    await read_events(session.get(f"{gateway.url}/v1/streams/{CHAT_ID}"))
    keys = (await read_json(admin_session.get(f"{gateway.url}/admin/keys")))["keys"]
    names = ("request_count", "prompt_token_count", "completion_token_count")
    assert [sum(key[name] for key in keys) for name in names] == [0, 0, 30]


async def test_cancellation_stops_a_response_from_before_an_upgrade(upgrade_gateway, session):
    """Without workers. Version 4 has stored how many tokens were sent."""
    fields = {"format_version": 4, "api": "response", "values": create_checkpoint(9)}
    gateway = await upgrade_gateway(RESPONSE_ID, {"max_tokens": 900}, None, 3600, **fields)
    gateway.backend.token_limit = 0
    body = await read_json(session.post(f"{gateway.url}/v1/responses/{RESPONSE_ID}/cancel"))
    assert body["status"] == "cancelled"
    assert body["output"][0]["content"][0]["text"] == get_expected_text(SEED, 9)


@pytest.mark.parametrize(("version", "is_stalled"), [(1, True), (3, True), (3, False)])
async def test_cancellation_without_workers_returns_and_loses_no_sent_token(
    upgrade_gateway, start_gateway, session, monkeypatch, version, is_stalled
):
    async def read_result():
        body = await read_json(session.get(f"{gateway.url}/v1/responses/{RESPONSE_ID}"))
        return body["status"], body["output"][0]["content"][0]["text"]

    monkeypatch.setattr("layerpool.gateway.requests.registry.RESTORE_TIMEOUT_S", 0.1)
    fields = {"format_version": version, "api": "response", "values": create_checkpoint(9)}
    stall_timeout_s = 1 if is_stalled else 3600
    gateway = await upgrade_gateway(
        RESPONSE_ID, {"max_tokens": 900}, None, stall_timeout_s, **fields
    )
    gateway.backend.token_limit = 0
    gateway.backend.refusal = None if is_stalled else PoolUnavailableError("no worker")
    body = await read_json(session.post(f"{gateway.url}/v1/responses/{RESPONSE_ID}/cancel"))
    assert body["status"] == "in_progress"
    await gateway.kill()
    gateway = await start_gateway()
    gateway.backend.token_limit = 9 + GRANT_TOKEN_COUNT
    await wait_for_result(
        read_result, ("cancelled", get_expected_text(SEED, 9 + GRANT_TOKEN_COUNT))
    )


@pytest.mark.xfail(strict=True, reason="version 3 has no count of the tokens that were sent")
async def test_cancellation_keeps_over_a_grant_of_unstored_tokens(upgrade_gateway, session):
    """The store has failed while the client received 600 tokens."""
    fields = {"format_version": 3, "api": "response", "values": create_checkpoint(9)}
    gateway = await upgrade_gateway(RESPONSE_ID, {"max_tokens": 900}, **fields)
    gateway.backend.token_limit = 9 + GRANT_TOKEN_COUNT
    body = await read_json(session.post(f"{gateway.url}/v1/responses/{RESPONSE_ID}/cancel"))
    assert body["usage"]["output_tokens"] >= 600


async def test_cancellation_after_an_upgrade_from_version_3_waits_for_only_one_grant(
    upgrade_gateway, session
):
    fields = {"format_version": 3, "api": "response", "values": create_checkpoint(9)}
    gateway = await upgrade_gateway(RESPONSE_ID, {"max_tokens": 900}, None, 3600, **fields)
    gateway.backend.token_limit = 9 + GRANT_TOKEN_COUNT
    body = await read_json(session.post(f"{gateway.url}/v1/responses/{RESPONSE_ID}/cancel"))
    assert (body["status"], body["usage"]["output_tokens"]) == ("cancelled", 9 + GRANT_TOKEN_COUNT)


@pytest.mark.parametrize("version", [3, 4])
async def test_cancellation_keeps_tokens_that_were_sent_before_an_upgrade(
    upgrade_gateway, session, version
):
    """The client has 30 tokens. 0.4.0 stored only their count after a full disk; 0.3.0 nothing."""
    values = create_checkpoint(9)
    if version == 4:
        sent = {"first_token_index": 30, "token_ids": [], "pipeline_id": None}
        values["requests/sent/"] = {"format_version": 1} | sent
    fields = {"format_version": version, "api": "response", "values": values}
    gateway = await upgrade_gateway(RESPONSE_ID, {"max_tokens": 40}, **fields)
    gateway.backend.token_limit = 0
    asyncio.get_running_loop().call_later(1, set_token_limit, 40, gateway)
    body = await read_json(session.post(f"{gateway.url}/v1/responses/{RESPONSE_ID}/cancel"))
    assert body["output"][0]["content"][0]["text"][:30] == get_expected_text(SEED, 30)
