"""The coordinator, token, backup and restore commands, as processes."""

import json
import re
import shutil
import ssl
import stat
import subprocess
import sys

import aiohttp
import psutil
import pytest

from layerpool.coordinator.administration.backup import restore_backup
from layerpool.coordinator.config import CoordinatorConfig, load_coordinator_config
from layerpool.coordinator.identity.access import format_pool_token
from layerpool.coordinator.node import open_node
from layerpool.coordinator.storage.etcd.process import find_etcd_binary
from layerpool.coordinator.storage.policy import ModelIdentity
from layerpool.errors import LayerpoolError
from layerpool.security import certificates
from layerpool.security.authority import create_pool_authority
from layerpool.security.enrollment import load_or_enroll
from tests.coordinator.cluster import find_free_ports, wait_until

pytestmark = pytest.mark.multiprocess

COMMAND = (sys.executable, "-m", "layerpool")


def run_command(*arguments):
    result = subprocess.run([*COMMAND, *arguments], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return result.stdout


@pytest.fixture
def start_coordinator(tiny_model_path):
    port = find_free_ports(5)
    processes = []

    async def start(directory, *arguments):
        process = subprocess.Popen(
            [
                *(*COMMAND, "coordinator", "--name", "c0", "--data-directory", directory),
                *("--model", tiny_model_path, "--host", "127.0.0.1"),
                *("--port", str(port), "--http-port", str(port + 4), *arguments),
            ],
            stdout=subprocess.PIPE,
            text=True,
        )
        processes.append(process)
        path = directory / "access.json"
        await wait_until(lambda: path.exists() or process.poll() is not None)
        return process, json.loads(path.read_text())

    yield start
    for process in processes:
        process.kill()
        process.wait()
        process.stdout.close()


async def get_admin_status_code(url, key, context=True):
    async with (
        aiohttp.ClientSession(headers={"Authorization": f"Bearer {key}"}) as session,
        session.get(f"{url}/admin/keys", ssl=context) as response,
    ):
        return response.status


async def test_state_survives_backup_and_restore_across_stores(start_coordinator, tmp_path):
    directory = tmp_path / "original"
    process, access = await start_coordinator(directory)
    token = run_command("token", "create", "--data-directory", directory, "--label", "[lab]")
    worker = await load_or_enroll(tmp_path / "desk", "desk", token)
    listing = run_command("token", "list", "--data-directory", directory)
    assert "[lab]" in listing and "desk" in listing
    for path in directory.iterdir():
        assert stat.S_IMODE(path.stat().st_mode) == (0o700 if path.is_dir() else 0o600), path
    process.terminate()
    assert f"layerpool worker --join {access['worker_token']}" in process.communicate()[0]
    assert process.returncode == 0

    # The first backup reads a stopped SQLite store, and the second a running etcd.
    for name, arguments in [("replicated", ["--replicated"]), ("embedded", [])]:
        backup_path = tmp_path / f"{name}.backup"
        run_command("backup", backup_path, "--data-directory", directory)
        assert stat.S_IMODE(backup_path.stat().st_mode) == 0o600
        process.terminate()
        assert process.wait() == 0
        shutil.rmtree(directory)
        directory = tmp_path / name
        run_command("restore", "--replace", backup_path, "--data-directory", directory)
        process, restored_access = await start_coordinator(directory, *arguments)
        assert (directory / "store.sqlite").exists() == (name == "embedded")
        assert restored_access["worker_token"] == access["worker_token"]
        assert await get_admin_status_code(access["url"], access["admin_key"]) == 503
        run_command("confirm", "--data-directory", directory)  # the enrolled worker does not run
        assert await get_admin_status_code(access["url"], access["admin_key"]) == 200
        await worker.renew_certificate()

    process.terminate()
    process.wait()
    with pytest.raises(LayerpoolError, match="holds a pool"):
        await restore_backup(backup_path, directory)
    backup_path.write_bytes(backup_path.read_bytes()[:5000])
    with pytest.raises(LayerpoolError, match="not a valid backup"):
        await restore_backup(backup_path, tmp_path / "unused")
    assert not (tmp_path / "unused" / "store.sqlite").exists()


async def test_https_and_an_existing_etcd_cluster(start_coordinator, cluster, tmp_path):
    await cluster.create_pool(1)
    authority = create_pool_authority().nodes
    key_pem, public_key_pem = certificates.generate_key()
    certificate_pem = authority.issue_certificate(
        ("office",), public_key_pem, certificates.NO_EXPIRY, ("127.0.0.1",)
    )
    (tmp_path / "https.pem").write_text(certificate_pem + key_pem)
    config_path = tmp_path / "coordinator.toml"
    config_path.write_text(
        '\ufeffhttps_certificate = "https.pem"\r\n'
        'etcd_authority = "c0/etcd-ca.pem"\r\netcd_certificate = "c0/etcd.pem"\r\n'
    )
    endpoints = f"{cluster.get_url(1)},{cluster.get_url(0)}"  # nothing listens at the first
    directory = tmp_path / "external"
    _, access = await start_coordinator(
        directory, "--config", config_path, "--etcd-endpoints", endpoints
    )
    context = ssl.create_default_context(cadata=authority.certificate_pem)
    assert access["url"].startswith("https://")
    assert await get_admin_status_code(access["url"], access["admin_key"], context) == 200
    assert not (directory / "store.sqlite").exists()


async def test_coordinator_refuses_another_model_or_name_and_a_sqlite_join(tmp_path):
    port = find_free_ports(8)

    async def start_and_stop(name, directory, digest, **fields):
        fields = {"host": "127.0.0.1", "port": port, **fields}
        async with open_node(
            CoordinatorConfig(name, str(directory), **fields), ModelIdentity("model", digest)
        ):
            pass

    config = CoordinatorConfig("c0", str(tmp_path / "c0"), host="127.0.0.1", port=port)
    async with open_node(config, ModelIdentity("model", "digest")) as node:
        policy = node.policies.current
        token = format_pool_token(node.state.authority, policy, policy.tokens[1])
        with pytest.raises(LayerpoolError, match="with --replicated"):
            await start_and_stop("c1", tmp_path / "c1", "digest", port=port + 4, join=token)
    with pytest.raises(LayerpoolError, match=r"digest other, but .* digest digest"):
        await start_and_stop("c0", tmp_path / "c0", "other")
    with pytest.raises(LayerpoolError, match="pass --name c0"):
        await start_and_stop("c1", tmp_path / "c0", "digest")


def test_options_override_the_file_and_errors_name_the_key(tmp_path, monkeypatch):
    path = tmp_path / "coordinator.toml"
    path.write_text('standby_mode = "off"\nmin_worker_count = 3\n')
    settings = load_coordinator_config(path, {"min_worker_count": 5}).get_pool_settings()
    assert (settings.standby_mode, settings.min_worker_count) == ("off", 5)
    assert set(vars(settings)) <= set(CoordinatorConfig.__struct_fields__)
    with pytest.raises(LayerpoolError, match="standby_mode"):
        load_coordinator_config(None, {"standby_mode": "hot"})
    path.write_text("replicatd = true")
    with pytest.raises(LayerpoolError, match=r"coordinator\.toml.*replicatd"):
        load_coordinator_config(path, {})
    monkeypatch.setenv("LAYERPOOL_ETCD", str(tmp_path / "absent"))
    with pytest.raises(LayerpoolError, match="LAYERPOOL_ETCD"):
        find_etcd_binary()


async def test_join_token_is_not_in_the_process_list(start_coordinator, tmp_path):
    coordinator, access = await start_coordinator(tmp_path / "coordinator")
    token = access["worker_token"]
    for index, options in enumerate((["--join", token], [f"--join={token}"])):
        directory = tmp_path / f"desk-{index}"
        options += ["--data-directory", directory, "--host", "127.0.0.1", "--port", "0"]
        with subprocess.Popen([*COMMAND, "worker", "--no-discovery", *options]) as worker:
            try:
                await wait_until((directory / "node.pem").exists)
                command_line = " ".join(psutil.Process(worker.pid).cmdline())
            finally:
                worker.kill()
        assert "layerpool worker --no-discovery --join" in command_line
        assert token[:20] not in command_line and token[-20:] not in command_line
    coordinator.terminate()
    output = coordinator.communicate()[0]
    assert re.search(r"run this before \d{4}-\d\d-\d\d 00:00 UTC", output)
    assert "the only copy of the pool's identity and API keys" in output
