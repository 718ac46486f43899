"""Revocations hold on a coordinator that has lost its store, but reaches all nodes."""

import asyncio
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from layerpool.coordinator.state import STATE_FILE_NAME
from layerpool.protocol.messages import TrafficClass, WeightChunk, WeightRequest
from layerpool.security.credentials import CREDENTIALS_FILE_NAME, NodeCredentials
from layerpool.settings import Address
from layerpool.store.watch import MAX_AUTHORITY_AGE_S
from layerpool.transport.connection import CONNECTION_ERRORS
from layerpool.transport.endpoint import Endpoint
from tests.coordinator import delayed_coordinator
from tests.coordinator.command_pool import COMMAND, CommandPool, read_events
from tests.coordinator.conftest import cluster  # noqa: F401
from tests.coordinator.tcp_relay import TcpRelay
from tests.coordinator.test_model_change import BODY, check_served_model, create_model
from tests.coordinator.test_model_fence import start_first_nodes
from tests.coordinator.test_store_procedures import etcd_options  # noqa: F401

pytestmark = pytest.mark.long_running


def can_download_weights(pool, worker_name, index):
    async def download_chunk():
        path = pool.directory / worker_name / CREDENTIALS_FILE_NAME
        endpoint = Endpoint(worker_name, NodeCredentials(path, issuer=None))
        try:
            async with endpoint.connect(
                Address(pool.host, pool.get_port(index)), "weights"
            ) as peer:
                peer.send(WeightRequest(0, 0, 1000, TrafficClass.URGENT))
                return (await peer.receive_expected(WeightChunk))[0].status == "ok"
        except CONNECTION_ERRORS:
            return False

    return asyncio.run(download_chunk())


def list_statuses(pool, key):
    """Send each kind of request to c1."""
    requests = [
        ("/v1/completions", {"prompt": [5], "max_tokens": 1}),
        ("/v1/models", None),
        ("/admin/status", None),
        ("/admin/join", None),
        ("/admin/keys", {"name": "successor", "is_admin": True}),
        ("/admin/rebalancing", {"enabled": False}),
    ]
    statuses = []
    for path, body in requests:
        with pool.open_request(path, key, body, index=1) as response:
            statuses.append(response.status)
    return statuses


def revoke_access(pool, access, key):
    def run_token_command(*arguments):
        return pool.run_command("token", *arguments, "--data-directory", pool.directory / "c0")

    rows = [line.split() for line in run_token_command("list").splitlines()]
    run_token_command("revoke", next(row[0] for row in rows if row[1:2] == ["coordinator"]))
    run_token_command("revoke-node", "stolen")
    path = f"/admin/keys/{key['id']}"
    with pool.open_request(path, access["admin_key"], method="DELETE") as response:
        assert response.status == 200


def check_revocations(pool, first_options, second_options, second_command, set_store_reachable):
    model_path = create_model(pool, "model", 2, "--max-context-tokens", 65536)
    access = start_first_nodes(pool, model_path, *first_options)
    join_options = ("--join", access["coordinator_token"])
    pool.command = second_command
    pool.start_coordinator(1, model_path, *second_options, *join_options)
    pool.command = COMMAND
    check_served_model(pool, access, model_path, 1)
    pool.start_worker("stolen", "--name", "stolen", "--join", access["worker_token"])
    pool.wait_for_log("stolen", "connected to coordinator")
    pool.kill_nodes("stolen")
    pool.wait_until(lambda: can_download_weights(pool, "stolen", 1))
    key = pool.send_request("/admin/keys", access["admin_key"], {"name": "ana", "is_admin": True})
    stream = pool.open_request("/v1/completions", key["key"], BODY | {"max_tokens": 60000}, 1)
    executor = ThreadPoolExecutor()
    events = executor.submit(list, read_events(stream))
    executor.shutdown(wait=False)

    set_store_reachable(False)
    revoke_access(pool, access, key)
    time.sleep(MAX_AUTHORITY_AGE_S)
    assert set(list_statuses(pool, key["key"])) == {503}
    assert not can_download_weights(pool, "stolen", 1)
    check_served_model(pool, access, model_path, 0)

    pool.kill_nodes("desk")  # a worker would tell c1 of the token's revocation
    contact = f"--coordinator={pool.host}:{pool.get_port(1)}"
    pool.start_coordinator(2, model_path, *first_options, *join_options, contact)
    state_path = pool.directory / "c2" / STATE_FILE_NAME
    pool.wait_until(lambda: state_path.exists() or "is revoked" in pool.read_log("c2"))
    assert not state_path.exists()
    pool.kill_nodes("c2")

    set_store_reachable(True)
    pool.wait_for_status(access["admin_key"], lambda status: True, index=1)
    assert set(list_statuses(pool, key["key"])) == {401}
    assert events.result(60)[-1]["error"]["code"] == "invalid_api_key"
    pool.wait_until(lambda: can_download_weights(pool, "desk", 1))
    assert not can_download_weights(pool, "stolen", 1)
    assert "successor" not in json.dumps(pool.send_request("/admin/keys", access["admin_key"]))


async def test_revocations_hold_without_the_existing_etcd(tmp_path, etcd_options):  # noqa: F811
    [url] = etcd_options["etcd_endpoints"]
    options = ["--etcd-authority", etcd_options["etcd_authority"]]
    options += ["--etcd-certificate", etcd_options["etcd_certificate"], "--etcd-endpoints"]
    (tmp_path / "pool").mkdir()
    async with TcpRelay(int(url.rpartition(":")[2])) as relay:
        with CommandPool(tmp_path / "pool") as pool:
            relayed_options = [*options, f"https://127.0.0.1:{relay.port}"]
            await asyncio.to_thread(
                check_revocations,
                pool,
                [*options, url],
                relayed_options,
                COMMAND,
                relay.set_connected,
            )


def test_revocations_hold_without_the_managed_etcd(tmp_path):
    """The member of c1 keeps its vote, but the calls of c1 to the store fail."""
    flag_path = tmp_path / "store-blocked"
    command = (sys.executable, delayed_coordinator.__file__, str(tmp_path))

    def set_store_reachable(is_reachable):
        flag_path.unlink() if is_reachable else flag_path.touch()

    with CommandPool(tmp_path) as pool:
        check_revocations(pool, ["--replicated"], [], command, set_store_reachable)
