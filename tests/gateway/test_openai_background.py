"""The openai packages read each status of a background response from a pool of real processes."""

import contextlib
import json

import openai
import pytest

from layerpool.settings import RUNTIME_ALLOWANCE_BYTES
from tests.conftest import TINY_MODEL
from tests.desktop.test_pool_limits import set_pool_limits
from tests.gateway.test_third_party_clients import run_node_script
from tests.pool.test_context_limit import MAX_TOKEN_COUNT, wait_for_limit


@pytest.fixture
def pool(start_pool, stall_timeout_s):
    return start_pool(workers=1, coordinator_arguments=("--stall-timeout-s", str(stall_timeout_s)))


@pytest.fixture
def responses(pool):
    """It validates each object and each event against the package's types."""
    options = {"base_url": f"{pool.urls[0]}/v1", "api_key": pool.api_key, "max_retries": 0}
    with openai.OpenAI(**options, _strict_response_validation=True) as client:
        yield client.responses


def create_response(responses, **fields):
    fields |= {"background": True, "extra_body": {"ignore_eos": True}}
    return responses.create(model="default", input="Hello", **fields)


def read_events(stream):
    event_types = []
    try:
        with stream as events:
            event_types.extend(event.type for event in events)
    except openai.APIError as error:
        return {"last_type": event_types[-1], "error_code": error.code}
    return {"last_type": event_types[-1], "error_code": None}


def read_with_python(responses, response_id, mode):
    response = responses.retrieve(response_id)
    error = response.error and response.error.to_dict()
    result = {"status": response.status, "error": error, "output_text": response.output_text}
    if mode == "stream":
        result["stream"] = read_events(responses.retrieve(response_id, stream=True))
        result["helper"] = read_events(responses.stream(response_id=response_id))
    return result


def read_response(pool, responses, response_id, mode):
    """Return what Python's package reads, which must equal what Node's does, if it is installed."""
    result = read_with_python(responses, response_id, mode)
    arguments = (f"{pool.urls[0]}/v1", pool.api_key, response_id, mode)
    with contextlib.suppress(pytest.skip.Exception):
        assert json.loads(run_node_script("openai_background.cjs", *arguments)) == result
    return result


@pytest.mark.parametrize("stall_timeout_s", [600])
def test_failed_response(pool, responses, tmp_path):
    """The output outgrows the cache of the only worker, whose cap is not temporary."""
    manifest = pool.model.manifest
    cache_bytes = TINY_MODEL.layer_count * MAX_TOKEN_COUNT * manifest.cache_bytes_per_token
    memory_gb = (RUNTIME_ALLOWANCE_BYTES + manifest.weight_bytes + cache_bytes) / 1e9
    set_pool_limits(pool, tmp_path / "limits.toml", f"memory_gb = {memory_gb}")
    wait_for_limit(pool, MAX_TOKEN_COUNT)
    events = []
    with pytest.raises(openai.APIError, match="the pool's memory holds") as raised:
        events.extend(create_response(responses, max_output_tokens=4000, stream=True))
    assert [event.sequence_number for event in events] == list(range(len(events)))
    text = "".join(x.delta for x in events if x.type == "response.output_text.delta")
    assert text
    assert (events[-1].type, events[-1].response.output_text) == ("response.failed", text)
    expected_end = {"last_type": "response.failed", "error_code": "generation_failed"}
    assert read_response(pool, responses, events[0].response.id, "stream") == {
        "status": "failed",
        "error": {"code": "server_error", "message": raised.value.message},
        "output_text": text,
        "stream": expected_end,
        "helper": expected_end,
    }


@pytest.mark.parametrize("stall_timeout_s", [2])
def test_queued_response(pool, responses):
    response_id = create_response(responses, max_output_tokens=1000).id
    pool.wait_until(lambda: responses.retrieve(response_id).output_text, "the first token")
    pool.pause_host("desk-0")

    def wait_for_status(status):
        pool.wait_until(lambda: responses.retrieve(response_id).status == status, status)

    wait_for_status("queued")
    queued = read_response(pool, responses, response_id, "poll")
    assert (queued["status"], queued["error"]) == ("queued", None)
    pool.resume_host("desk-0")
    wait_for_status("incomplete")
    finished = read_response(pool, responses, response_id, "stream")
    assert finished["output_text"].startswith(queued["output_text"])
    expected_end = {"last_type": "response.incomplete", "error_code": None}
    assert finished["stream"] == finished["helper"] == expected_end
