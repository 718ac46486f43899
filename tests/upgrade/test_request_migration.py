"""Single cases of the move of old requests and local usage files into the ledger's keys."""

import msgspec
import pytest

from layerpool.coordinator.storage.control_state import LEDGER_KEY
from layerpool.gateway.openai.answer_parser import AnswerParser
from layerpool.gateway.requests.records import RequestRecord
from layerpool.ledger import layout
from layerpool.migrations.local_usage import import_local_usage
from layerpool.migrations.requests import UNKNOWN_TOKENIZER_DIGEST
from layerpool.migrations.runner import migrate_store
from layerpool.protocol.ledger import RequestPhase, Usage
from layerpool.store.sqlite import SqliteStore
from tests.store.damage import damage_value
from tests.upgrade.old_requests import (
    KEY_ID,
    create_counts,
    create_run,
    write_policy,
    write_request,
    write_usage_files,
)

DAY_INDEX = 20_000


@pytest.fixture
async def store(tmp_path):
    async with SqliteStore(tmp_path / "store.sqlite") as store:
        await write_policy(store, "pool")
        yield store


async def read_state(store, request_id):
    for prefix in (layout.ACTIVE_PREFIX, layout.INACTIVE_PREFIX):
        if entry := await store.get(prefix + request_id):
            return layout.decode_state(entry.value)
    return None


async def read_content(store, request_id):
    """Return the record and the chunks."""
    state = await read_state(store, request_id)
    values = [(await store.get(key)).value for key in layout.list_content_keys(request_id, state)]
    assert max(map(len, values)) <= 2**16
    record = msgspec.msgpack.decode(b"".join(values[: state.record_part_count]), type=RequestRecord)
    return record, [*map(layout.decode_chunk, values[state.record_part_count :]), state.tail]


async def test_output_is_the_longest_stored_prefix(store):
    values = {"checkpoints/": create_run(0, 10), "requests/sent/": create_run(8, 15)}
    await write_request(store, "resp_1", values, counts=create_counts(25))
    for index, (start, end) in enumerate([(12, 20), (21, 30)]):
        runs = {"resp_1": [start, [*range(start, end)], 4, 0]}
        await store.commit({f"requests/recent/v1/{index}/0": msgspec.msgpack.encode(runs)})
    await migrate_store(store, "")
    _, chunks = await read_content(store, "resp_1")
    assert [token_id for chunk in chunks for token_id in chunk.token_ids] == [*range(20)]
    state = await read_state(store, "resp_1")
    assert (state.phase, state.token_count, state.pipeline_id) == (RequestPhase.RUNNING, 20, 4)
    assert (state.charged_usage, [*state.lost_grants.values()]) == (Usage(1, 3, 0, 25), [25])
    assert not await store.get_prefix("requests/") | await store.get_prefix("checkpoints/")


@pytest.mark.parametrize("has_checksum", [False, True])
async def test_damaged_values_stop_no_upgrade(store, has_checksum):
    for request_id in "cmpl-1", "cmpl-2", "cmpl-3":
        await write_request(store, request_id, {"checkpoints/": create_run(0, 10)})
    shared_keys = "requests/recent/v1/0/0", "token-reservations/v2/key", "usage/key"
    for key in "requests/cmpl-1", "checkpoints/cmpl-2", *shared_keys:
        await store.commit({key: b"\x85damaged"})
        if has_checksum:
            await damage_value(store, key)
    await migrate_store(store, "")
    assert list(await store.get_prefix(layout.INACTIVE_PREFIX)) == ["ledger/inactive/cmpl-3"]
    assert not await store.list_revisions("requests/")


async def test_large_request_is_split_into_bounded_values(store):
    logprobs = [[-0.5, [index] * 20, [-1.5] * 20] for index in range(20_000)]
    outcome = create_run(0, 20_000, logprobs=logprobs, is_cancelled=False)
    metadata = {"text": "x" * 2_000_000}
    await write_request(store, "resp_1", {"requests/outcomes/": outcome}, 20_000, metadata=metadata)
    await migrate_store(store, "")
    record, chunks = await read_content(store, "resp_1")
    assert record.metadata == metadata
    assert [msgspec.msgpack.decode(x) for chunk in chunks for x in chunk.logprobs] == logprobs
    assert [x.first_token_index for x in chunks] == [0, *(x.end_token_index for x in chunks[:-1])]


async def test_each_old_state_has_its_phase(store):
    checkpoint = {"checkpoints/": create_run(0, 10)}
    marker = {"requests/cancelled/": 1}
    await write_request(store, "cmpl-stop", checkpoint, counts=create_counts(8, has_ended=True))
    await write_request(store, "cmpl-lag", checkpoint, counts=create_counts(12, has_ended=True))
    await write_request(store, "cmpl-reserved", checkpoint, counts=create_counts(10))
    await write_request(store, "cmpl-released", checkpoint | marker)
    await write_request(store, "cmpl-released-01", checkpoint, choice_index=1, choice_count=2)
    await write_request(store, "resp_cancelling", checkpoint | marker)
    await write_request(store, "resp_old", checkpoint, format_version=3)
    await store.commit({"requests/cmpl-corrupt": b"\x85damaged"})
    await store.commit({f"token-reservations/v2/{KEY_ID}": b'{"cmpl-reserved": [90, null]}'})
    await migrate_store(store, "")
    entries = await store.get_prefix(layout.ACTIVE_PREFIX)
    entries |= await store.get_prefix(layout.INACTIVE_PREFIX)
    states = {key.split("/")[-1]: layout.decode_state(x.value) for key, x in entries.items()}
    assert {k: (x.phase.value, x.token_count, x.reserved_count) for k, x in states.items()} == {
        "cmpl-stop": ("completed", 8, 0),
        "cmpl-lag": ("closed", 10, 0),
        "cmpl-reserved": ("closed", 10, 0),
        "resp_cancelling": ("cancelled", 10, 0),
        "resp_old": ("running", 10, 100),
    }
    assert len(await store.get_prefix(layout.EXPIRY_PREFIX)) == 4


@pytest.mark.parametrize("version", [1, 2, 3, 4])
async def test_record_keeps_the_behavior_of_its_version(store, version):
    counts = create_counts(4) if version > 2 else None
    values = {"checkpoints/": create_run(0, 10)}
    await write_request(
        store, "cmpl-1", values, 100, counts, format_version=version, choice_count=2
    )
    await migrate_store(store, "")
    record, _ = await read_content(store, "cmpl-1")
    assert (record.continues_prompt_text, record.has_opening_chunk) == (version > 1, version > 2)
    assert record.tokenizer_digest == "pool"
    expected_usage = Usage(1, 3, 0, 4 if version > 2 else 10)
    assert (await read_state(store, "cmpl-1")).charged_usage == expected_usage


async def test_record_without_a_tokenizer_does_not_resume_after_a_model_change(store):
    await write_request(store, "cmpl-1", format_version=2)
    await store.commit({"requests/model-changed": b"1"})
    await migrate_store(store, "")
    assert (await read_content(store, "cmpl-1"))[0].tokenizer_digest == UNKNOWN_TOKENIZER_DIGEST


@pytest.mark.multiprocess
async def test_old_answer_syntaxes_find_the_same_calls(store):
    call_heads = {' [{"name": "add", "arguments": ': "add"}
    await write_request(store, "cmpl-2", format_version=2, call_heads=call_heads)
    syntax = {"tool_names": ["add"], "argument_schemas": {"add": {"required": ["a"]}}}
    syntax["initial_head"] = r'\{"name": "(?P<name>\w+)", "parameters": '
    await write_request(store, "cmpl-3", format_version=3, answer_syntax=syntax)
    await migrate_store(store, "")
    for request_id, text, call_count in [
        ("cmpl-2", ' [{"name": "add", "arguments": {}}, {"name": "add", "arguments": {}}]', 2),
        ("cmpl-3", '{"name": "add", "parameters": {"a": 1}}', 1),
        ("cmpl-3", '{"name": "add", "parameters": {}}', 0),
    ]:
        parser = AnswerParser("id", (await read_content(store, request_id))[0].answer_syntax)
        parser.parse_next(text, is_last=True)
        assert len(parser.calls) == call_count


async def read_output_counts(store):
    entries = await store.get_prefix("usage/") | await store.get_prefix("daily-usage/")
    return [layout.decode_usage(entry.value).completion_token_count for entry in entries.values()]


async def test_local_usage_is_charged_once_and_on_its_days(store, tmp_path):
    checkpoint = {"checkpoints/": create_run(0, 10)}
    request_ids = [f"cmpl-{index}" for index in range(100)]
    for request_id in request_ids:
        await write_request(store, request_id, checkpoint, counts=create_counts(10))
    outcome = {"requests/outcomes/": create_run(0, 10, is_cancelled=True)}
    await write_request(store, "resp_1", outcome, counts=create_counts(9))
    await migrate_store(store, "")
    for _ in range(2):  # as after a kill before the files' deletion
        snapshot_counts = {(request_id, DAY_INDEX): 12 for request_id in request_ids}
        log_counts = {("cmpl-0", DAY_INDEX + 1): 17, ("cmpl-expired", DAY_INDEX): 50}
        write_usage_files(tmp_path, snapshot_counts, log_counts | {("resp_1", DAY_INDEX): 30})
        await import_local_usage(store, tmp_path)
        assert await read_output_counts(store) == [206, 201, 5]
        assert not [*tmp_path.glob("*usage*")]
    state = await read_state(store, "cmpl-0")
    assert (state.charged_usage, [*state.lost_grants.values()]) == (Usage(1, 3, 0, 17), [17])


async def test_import_that_has_lost_its_claim_overwrites_nothing(store, tmp_path, monkeypatch):
    await write_request(store, "cmpl-1", counts=create_counts(10))
    await migrate_store(store, "")
    write_usage_files(tmp_path, {("cmpl-1", DAY_INDEX): 12}, {})
    commit, usage_key = store.commit, f"usage/{KEY_ID}"

    async def commit_after_a_new_ledger(puts, *arguments):
        if usage_key in puts:
            monkeypatch.undo()
            usage = layout.encode_usage(Usage(completion_token_count=1000))
            await commit({LEDGER_KEY: b"c1 1", usage_key: usage})
        return await commit(puts, *arguments)

    monkeypatch.setattr(store, "commit", commit_after_a_new_ledger)
    await import_local_usage(store, tmp_path)
    assert await read_output_counts(store) == [1002, 2]
    assert await store.get(LEDGER_KEY) is None
