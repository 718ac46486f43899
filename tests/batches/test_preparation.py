"""A line gives the same requests in each attempt."""

import time

from layerpool.gateway.batches.layout import read_batch
from layerpool.gateway.batches.lines import Line
from layerpool.gateway.batches.preparation import prepare_line
from tests.batches.client import create_line, encode_lines
from tests.gateway.test_answers import MESSAGES, start_scripted  # noqa: F401


async def test_prompt_ignores_the_time_and_the_zone_of_its_preparation(
    start_scripted,  # noqa: F811
    create_user,
    store,
    monkeypatch,
):
    gateway = await start_scripted("a", chat_template="{{ strftime_now('%d %H:%M:%S') }}")
    user = await create_user(gateway)
    line = create_line(0, "/v1/chat/completions", messages=MESSAGES)
    batch = await user.wait_for_batch(await user.create_batch([line]))
    [stream] = gateway.backend.streams
    prompt = gateway.model.tokenizer.decode(stream.request.prompt_token_ids)
    assert time.strftime("%d %H:%M:%S", time.localtime(batch.created_at)) in prompt

    record = await read_batch(store, user.key.key_id, batch.id)
    key = await gateway.api_keys.find_key(user.key.key_id)
    with monkeypatch.context() as patch:
        patch.setattr("layerpool.environment.Environment.get_unix_time_s", lambda _: 4e9)
        patch.setenv("TZ", "XXX-13:17")
        time.tzset()
        text = encode_lines([line]).decode()
        prepared = prepare_line(record, Line(0, 1, text), key, gateway.model)
    time.tzset()
    assert prepared.records[0][0].request == stream.request
