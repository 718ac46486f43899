import asyncio
import gzip
import json
import random

import aiohttp
import openai
import pytest

from layerpool.store.capacity import QUOTA_FRACTIONS
from tests.batches.client import check_answers, create_line, create_lines, encode_lines
from tests.gateway.key_client import wait_for_result

CLEAN_TEXT = encode_lines(create_lines(3, prompt='grüß "dich"\u2028')).decode()
QUOTED_TEXT = '"' + CLEAN_TEXT[:-1].replace('"', '""').replace("\n", '"\n"') + '"'
VARIANTS = {
    "bom": CLEAN_TEXT.encode("utf-8-sig"),
    "crlf": CLEAN_TEXT.replace("\n", "\r\n").encode(),
    "cr": CLEAN_TEXT.replace("\n", "\r").encode(),
    "utf-16": CLEAN_TEXT.replace("\n", "\r\n").encode("utf-16"),
    "utf-16-be": CLEAN_TEXT.encode("utf-16-be"),
    "blank lines": ("\n \n" + CLEAN_TEXT.replace("\n", "\t\n\n")).encode(),
    "no final newline": CLEAN_TEXT[:-1].encode(),
    "quoted cells": QUOTED_TEXT.encode(),
    "empty columns": (QUOTED_TEXT.replace("\n", ",,\r\n") + ",,\r\n,,\r\n").encode(),
    "empty columns with semicolons": (QUOTED_TEXT.replace("\n", ";\r\n") + ";").encode(),
    "concatenated by copy": CLEAN_TEXT.encode() + b"\x1a",
}


def create_large_file(line_count):
    generator = random.Random(1)
    lines = [create_line(i, user=generator.randbytes(5000).hex()) for i in range(line_count)]
    return encode_lines(lines)


async def wait_for_keys(store, prefix, expected):
    async def list_keys():
        return list(await store.list_revisions(prefix))

    await wait_for_result(list_keys, expected)


async def test_files_are_listed_read_and_deleted(user, create_user, gateway, store):
    data = create_large_file(100)
    files = [await user.upload_file(x) for x in (data, CLEAN_TEXT.encode(), CLEAN_TEXT.encode())]
    ids = [file.id for file in files]
    assert (files[0].bytes, files[0].filename, files[0].purpose) == (len(data), "in.jsonl", "batch")
    assert await user.sdk.files.retrieve(ids[0]) == files[0]
    assert (await user.sdk.files.content(ids[0])).content == data
    assert max(len(x.value) for x in (await store.get_prefix("files/")).values()) <= 2**16
    assert [file.id async for file in user.sdk.files.list(limit=2)] == ids[::-1]
    assert [file.id async for file in user.sdk.files.list(limit=1, order="asc")] == ids
    assert not (await user.sdk.files.list(purpose="batch_output")).data

    other = (await create_user(gateway)).sdk
    assert not (await other.files.list()).data
    for call in other.files.retrieve, other.files.content, other.files.delete:
        with pytest.raises(openai.NotFoundError):
            await call(ids[0])
    with pytest.raises(openai.NotFoundError):
        await other.batches.create(
            input_file_id=ids[0], endpoint="/v1/completions", completion_window="24h"
        )

    async for file in user.sdk.files.list(limit=1):  # each page follows a deleted file
        assert (await user.sdk.files.delete(file.id)).deleted
    await wait_for_keys(store, "files/", [])


async def test_files_of_other_programs_give_the_same_results(user):
    for name, data in VARIANTS.items():
        file = await user.upload_file(data)
        assert (await user.sdk.files.content(file.id)).content == data
        batch = await user.sdk.batches.create(
            input_file_id=file.id, endpoint="/v1/completions", completion_window="24h"
        )
        batch, answers, _ = await user.read_results(batch)
        assert len(answers) == 3, name
        check_answers(answers, 5)
        assert batch.usage.input_tokens == 3 * len('grüß "dich"\u2028'.encode())


async def test_a_bad_line_is_named(user, store, monkeypatch):
    monkeypatch.setattr("layerpool.gateway.batches.lines.MAX_LINE_COUNT", 41)
    start = create_large_file(40) + b"\r\n"
    for line, expected in [
        (b'{"custom_id": ', "line 42: Input data was truncated"),
        (b"[1]", "line 42: Expected `object`"),
        (create_line(7), "line 42: custom_id 'r7' is also that of line 8"),
        (create_line(50, "/v1/embeddings"), "line 42: url is '/v1/embeddings'"),
        (create_line(50, "/v1/responses"), "line 42: .* earlier lines have '/v1/completions'"),
        (create_line(50, stream=True), "line 42: body.stream"),
        (create_line(50) | {"body": 3}, "line 42: body: Expected `object`"),
        (create_line(50) | {"method": "GET"}, "line 42: .*method"),
        (create_line(50, prompt="x" * 2**22), "line 42: larger than"),
        ('{"custom_id": "ü"}'.encode("cp1252"), "line 42: character 16 is not valid UTF-8"),
        (encode_lines([create_line(50), create_line(51)]), "line 43: .* more than 41 requests"),
    ]:
        with pytest.raises(openai.BadRequestError, match=expected):
            await user.upload_file(
                start + (line if isinstance(line, bytes) else json.dumps(line).encode())
            )
    for data in b"", b"\xef\xbb\xbf\r\n":
        with pytest.raises(openai.BadRequestError, match="has no request"):
            await user.upload_file(data)
    with pytest.raises(openai.BadRequestError, match="is a workbook or an archive"):
        await user.upload_file(gzip.compress(start))
    with pytest.raises(openai.BadRequestError, match="only 'batch'"):
        await user.sdk.files.create(file=start, purpose="fine-tune")
    await wait_for_keys(store, "files/", [])


async def test_large_files_are_refused(user, store, monkeypatch):
    data = create_large_file(100)
    store._capacity.record_measurement(200_000, 10**6)
    with pytest.raises(openai.APIStatusError, match="the store is full") as caught:
        await user.upload_file(data)
    assert caught.value.status_code == 507
    store._capacity.record_measurement(0, 10**9)
    for size_bytes in len(data) // 2, len(data) - 1:  # by Content-Length, and by the count
        monkeypatch.setattr("layerpool.gateway.batches.upload.MAX_FILE_BYTES", size_bytes)
        with pytest.raises(openai.BadRequestError, match="file: larger than"):
            await user.upload_file(data)
    await wait_for_keys(store, "files/", [])


async def test_one_key_leaves_space_for_the_files_of_others(
    user, create_user, gateway, store, monkeypatch
):
    """Uploads have 1 MB, and each file takes about 0.29 MB."""
    data, record_measurement = create_large_file(50), store._capacity.record_measurement
    store._capacity.record_measurement = lambda *_: None
    record_measurement(0, 4 * 10**6)
    monkeypatch.setitem(QUOTA_FRACTIONS, "batch_line", 0)  # no line starts and takes space
    file = await user.upload_file(data)
    batch = await user.sdk.batches.create(
        input_file_id=file.id, endpoint="/v1/completions", completion_window="24h"
    )
    await user.sdk.files.delete(file.id)  # it counts until its batch ends
    with pytest.raises(openai.APIStatusError, match="full for this API key") as caught:
        await user.upload_file(data)
    assert caught.value.status_code == 507
    await wait_for_keys(store, "files/garbage/", [f"files/garbage/{file.id}"])
    record_measurement(300_000, 4 * 10**6)
    await (await create_user(gateway)).upload_file(data)

    await user.sdk.batches.cancel(batch.id)
    await user.wait_for_batch(batch)
    record_measurement(300_000, 4 * 10**6)
    await user.upload_file(data)


async def test_the_upload_of_a_killed_gateway_is_deleted(
    start_gateway, create_user, store, monkeypatch
):
    monkeypatch.setattr("layerpool.gateway.batches.collector.UPLOAD_TIMEOUT_S", 0.3)
    gateway = await start_gateway()
    user = await create_user(gateway)

    async def send_half():
        yield create_large_file(100)
        await asyncio.Future()

    form = aiohttp.FormData({"purpose": "batch"})
    form.add_field("file", send_half(), filename="in.jsonl")
    upload = asyncio.ensure_future(user.key.session.post(f"{gateway.url}/v1/files", data=form))
    while not await store.get_prefix("files/parts/", 1):
        await asyncio.sleep(0.01)
    await gateway.kill()
    upload.cancel()
    await asyncio.gather(upload, return_exceptions=True)
    assert await store.get_prefix("files/uploads/")
    await start_gateway(result_retention_days=1 / 86400)
    await wait_for_keys(store, "files/", [])


async def test_only_ended_batches_expire(start_gateway, create_user, store):
    gateway = await start_gateway(result_retention_days=1 / 86400)
    user = await create_user(gateway)
    gateway.backend.token_limit = 0
    batch, unused_file = (
        await user.create_batch(create_lines(3)),
        await user.upload_file(VARIANTS["bom"]),
    )
    await wait_for_keys(store, f"files/records/{user.key.key_id}/{unused_file.id}", [])
    await user.sdk.files.retrieve(batch.input_file_id)
    gateway.backend.token_limit = 10
    assert len((await user.read_results(batch))[1]) == 3
    for prefix in "files/", "batches/":
        await wait_for_keys(store, prefix, [])
