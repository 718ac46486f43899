import asyncio
import json
import re
from unittest import mock

import pytest
import typer
from typer.testing import CliRunner

from layerpool.cli import admin, chat
from layerpool.cli.tables import print_status
from layerpool.errors import LayerpoolError
from layerpool.gateway.metrics import Metrics
from layerpool.gateway.requests.registry import GenerationRegistry
from layerpool.protocol.plans import create_stages
from layerpool.protocol.status import Diagnosis, format_layers
from layerpool.store.interface import StoreUnavailableError
from tests.gateway.fakes import MARKUP_NODE_NAME, find_free_port


@pytest.fixture
def run_command(gateway, api_key, admin_key, tmp_path, monkeypatch):
    urls = [f"http://127.0.0.1:{find_free_port()}", gateway.url]
    coordinators = {f"coordinator-{index}": {"url": url} for index, url in enumerate(urls)}
    cluster = {"api_key": api_key, "admin_key": admin_key, "coordinators": coordinators}
    (tmp_path / ".layerpool").mkdir()
    (tmp_path / ".layerpool/cluster.json").write_text(json.dumps(cluster), encoding="utf-8-sig")
    monkeypatch.chdir(tmp_path)
    app = typer.Typer()
    admin.register_commands(app)
    chat.register_commands(app)

    async def run(*arguments, **options):
        invoke = CliRunner().invoke
        result = await asyncio.to_thread(invoke, app, arguments, catch_exceptions=False, **options)
        assert result.exit_code == 0, result.output
        return result.stdout

    return run


def test_format_layers():
    assert format_layers([7, 0, 1, 2, 9, 10]) == "0-2,7,9-10"


async def test_status(run_command):
    text = await run_command("status")
    for expected in (
        "fake: ready",
        f"{MARKUP_NODE_NAME} slowed to 30%",
        "5-7",
        "weights of layer 6",
    ):
        assert expected in text
    assert json.loads(await run_command("status", "--json"))["pipelines"][0]["epoch"] == 2


async def test_drain(run_command, gateway):
    await run_command("drain", "desk-1")
    assert gateway.backend.drained_nodes == {"desk-1"}
    await run_command("drain", "desk-1", "--undo")
    assert not gateway.backend.drained_nodes
    with pytest.raises(LayerpoolError, match="no node is named 'desk-9'"):
        await run_command("drain", "desk-9")


async def test_keys_and_chat(run_command, gateway):
    gateway.backend.script = "né"
    key = (await run_command("key", "create", "ana")).strip()
    assert await run_command("chat", "--key", key, input="one\n\ntwo\n") == "né\nné\n"
    prompt = bytes(gateway.backend.streams[1].request.prompt_token_ids).decode()
    assert prompt == "user: one\nassistant: né\nuser: two\n"
    rows = {row["name"]: row for row in json.loads(await run_command("key", "list", "--json"))}
    assert rows["ana"]["request_count"] == 2
    await run_command("key", "revoke", rows["ana"]["id"])
    assert "revoked" in await run_command("key", "list")
    with pytest.raises(LayerpoolError, match="revoked"):
        await run_command("chat", "hi", "--key", key)


async def test_chat_releases_the_daily_tokens_of_a_stopped_answer(run_command, gateway):
    key = (await run_command("key", "create", "ana", "--max-tokens-per-day", "500")).strip()
    gateway.backend.token_limit = 2
    for _ in range(6):
        await run_command("chat", "a", "--key", key, "--max-tokens", "2")
    prompt_count = len("user: a\n")
    expected_count = 500 - 5 * (prompt_count + 2) - prompt_count
    assert gateway.backend.streams[-1].request.max_tokens == expected_count


async def test_next_chat_repeats_a_release_that_has_failed(
    run_command, gateway, tmp_path, monkeypatch
):
    async def raise_outage(*arguments):
        raise StoreUnavailableError("the store is down")

    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    key = (await run_command("key", "create", "ana", "--max-tokens-per-day", "500")).strip()
    gateway.backend.token_limit, gateway.backend.is_isolated = 2, lambda: True
    with mock.patch.object(GenerationRegistry, "release_stream", raise_outage):
        await run_command("chat", "a", "--key", key, "--max-tokens", "2")
    assert await run_command("chat", "a", "--key", key, "--max-tokens", "2")
    assert not list(tmp_path.glob("state/**/chatcmpl-*"))


async def test_finding_the_pool(run_command, gateway, admin_key, tmp_path):
    environment = {"LAYERPOOL_URL": gateway.url, "LAYERPOOL_ADMIN_KEY": admin_key}
    assert "fake: ready" in await run_command("status", env=environment)
    (tmp_path / "access.json").write_text(json.dumps({"url": gateway.url, "admin_key": admin_key}))
    assert "fake: ready" in await run_command("status", "--cluster", ".")
    with pytest.raises(LayerpoolError, match="pass --key"):
        await run_command("status", "--url", gateway.url)
    with pytest.raises(LayerpoolError, match=r"other\.json does not exist"):
        await run_command("status", "--cluster", "other.json")


async def test_default_is_the_local_coordinator(run_command, gateway, admin_key, tmp_path):
    (tmp_path / ".layerpool/cluster.json").unlink()
    (tmp_path / "coordinator.toml").write_text('data_directory = "data"')
    environment = {"LAYERPOOL_COORDINATOR_CONFIG": "coordinator.toml"}
    with pytest.raises(LayerpoolError, match=r"nor data/access\.json exists"):
        await run_command("status", env=environment)
    (tmp_path / "data").mkdir()
    access = {"url": gateway.url, "admin_key": admin_key}
    (tmp_path / "data/access.json").write_text(json.dumps(access))
    assert "fake: ready" in await run_command("status", env=environment)


async def test_status_explains_what_the_pool_waits_for(gateway, capsys):
    def format_status():
        print_status(status)
        return capsys.readouterr().out

    status = await gateway.backend.get_status()
    status.nodes[0].state, status.nodes[0].drain_reasons = "draining", ["administrator"]
    assert "keeps its layers" not in format_status()  # a transfer is running
    status.nodes[0].transfers = []
    assert "desk-1 keeps its layers" in format_status()
    status.outage = Diagnosis("no_workers", "No worker has joined.", "Start one.")
    assert "No worker has joined" in format_status()


async def test_key_settings_and_usage(run_command, gateway):
    async def get_row():
        rows = json.loads(await run_command("key", "list", "--json"))
        return next(row for row in rows if row["name"] == "ana")

    options = ("--priority", "batch", "--cache-group", "sales", "--max-tokens-per-day", "500")
    key = (await run_command("key", "create", "ana", *options)).strip()
    row = await get_row()
    assert (row["priority"], row["cache_group"], row["max_tokens_per_day"]) == (
        "batch",
        "sales",
        500,
    )
    options = ("--cache-group", "", "--max-tokens-per-day", "0", "--max-concurrent-requests", "2")
    await run_command("key", "update", row["id"], *options)
    changes = {"cache_group": None, "max_tokens_per_day": None, "max_concurrent_requests": 2}
    assert await get_row() == row | changes
    gateway.backend.script = "né"
    await run_command("chat", "hi", "--key", key)
    columns = (await run_command("key", "usage")).splitlines()[-1].split()
    assert columns[1:] == [row["id"], "ana", "1", "9", "0", "4"]


async def test_keys_are_selected_by_name(run_command, store):
    assert "admin (in use)" in await run_command("key", "list")
    [entry] = [x for x in (await store.get_prefix("keys/")).values() if b'"user"' in x.value]
    duplicate = json.loads(entry.value) | {"id": "key-earlier"}  # as release 0.2.0 allowed
    await store.commit({"keys/key-earlier": json.dumps(duplicate).encode()})
    with pytest.raises(LayerpoolError, match=r"key-earlier.*pass one of these ids"):
        await run_command("key", "revoke", "user")
    await run_command("key", "update", "key-earlier", "--max-tokens-per-day", "5")
    await run_command("key", "revoke", "key-earlier")
    await run_command("key", "update", "user", "--name", "ana")
    await run_command("key", "revoke", "ana")
    rows = json.loads(await run_command("key", "list", "--json"))
    assert sorted(row["name"] for row in rows if row["is_revoked"]) == ["ana", "user"]
    with pytest.raises(LayerpoolError, match="no API key has the id 'ana'"):
        await run_command("key", "revoke", "ana")


async def test_status_and_metrics_of_several_stages(gateway, capsys):
    status = await gateway.backend.get_status()
    pipeline, node = status.pipelines[0], status.nodes[0]
    pipeline.stages = list(create_stages("desk-1" if x == "a" else x for x in "abbaabba"))
    pipeline.prompt_stages = list(create_stages("desk-1" if x == "a" else x for x in "babbbaba"))
    node.owned_layers, node.standby_layers = [0, 1, 3, 4, 5, 7], [2, 6]
    print_status(status)
    assert re.search(r"desk-1 .* 0,3-4,7 +1,5,7 +2,6 ", capsys.readouterr().out)
    text = Metrics("fake").render_text(status).decode()
    for name, value in (("stages", 6), ("owned_layers", 6), ("standby_layers", 2)):
        assert f'layerpool_node_{name}{{model_name="fake",node="desk-1"}} {value}.0' in text
