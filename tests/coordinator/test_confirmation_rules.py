"""Which nodes confirm a store, and what a store that is not current refuses."""

import asyncio
import os
import shutil
import signal

import pytest

from layerpool.coordinator.membership.node_directory import NodeDirectory
from layerpool.coordinator.state import SQLITE_FILE_NAME, STATE_FILE_NAME
from layerpool.desktop.generation_file import GENERATION_FILE_NAME
from layerpool.store.sqlite import SqliteStore
from tests.coordinator.witnessed_pool import OUTDATED_TEXT, UNCONFIRMED_TEXT, WitnessedPool

pytestmark = pytest.mark.multiprocess


@pytest.fixture
def pool(tmp_path):
    with WitnessedPool(tmp_path) as pool:
        yield pool
    for path in tmp_path.glob("*/etcd*/member"):  # etcd preallocates 128 MB
        shutil.rmtree(path)


def create_replicated_pool(pool):
    pool.create_pool("w0", options=["--replicated"])
    pool.start_copy(1, "--join", pool.access["coordinator_token"])
    pool.check_service(index=1)


def try_coordinator_enrollment(pool, refusal_text):
    """Return whether the coordinator token gives a new c2 the pool's authority."""
    state_path = pool.directory / "c2" / STATE_FILE_NAME
    pool.start_coordinator(2, pool.model_path, "--join", pool.access["coordinator_token"])
    pool.wait_until(lambda: state_path.exists() or refusal_text in pool.read_log("c2"))
    return state_path.exists()


def load_recorded_names(pool):
    async def load_names():
        async with SqliteStore(pool.directory / "c0" / SQLITE_FILE_NAME) as store:
            return await NodeDirectory(store).load_names()

    return asyncio.run(load_names())


def test_replaced_pool_with_peers_enrolls_no_coordinator(pool):
    create_replicated_pool(pool)
    pool.run_local_command(0, "backup", pool.directory / "backup")
    pool.restore_copy(2)
    pool.start_copy(2)
    for index in (0, 1):
        pool.wait_for_refusal(OUTDATED_TEXT, index)
    pool.kill_nodes("c2")
    shutil.rmtree(pool.directory / "c2")
    assert not try_coordinator_enrollment(pool, OUTDATED_TEXT)


def test_outdated_store_acknowledges_no_change_of_the_policy(pool):
    """The operator would take a revocation for done, although the current store lacks it."""
    pool.create_pool("w0")
    pool.save_image()
    pool.create_key("later")
    pool.kill_nodes("c0")
    pool.swap_image()
    pool.start_copy(0)
    pool.wait_for_refusal(OUTDATED_TEXT)
    for arguments in (
        ("token", "revoke-node", "w0"),
        ("token", "create"),
        ("change-model", pool.model_path),
    ):
        assert OUTDATED_TEXT in pool.run_local_command(0, *arguments, expected_status=1)
    pool.run_local_command(0, "confirm", "--replace")
    pool.check_service()


def test_image_whose_peers_are_declared_lost_needs_a_confirmation(pool):
    create_replicated_pool(pool)
    key = pool.create_key("revoked")
    pool.kill_nodes("c0", "c1")
    pool.save_image()
    for index in (0, 1):
        pool.start_coordinator(index, pool.model_path)
    pool.check_service()
    pool.revoke_key(key)
    pool.kill_nodes("c0", "c1", "w0")
    pool.swap_image()
    pool.start_coordinator(0, pool.model_path, "--lost-coordinator", "c1")
    pool.check_refusal(UNCONFIRMED_TEXT, key["key"])
    pool.start_witness("w0")
    pool.check_refusal(OUTDATED_TEXT, key["key"])


def test_worker_without_a_generation_or_an_enrollment_record_confirms_its_store(pool):
    """This is the state after an upgrade, if 0.4.0 has restored a backup from before the worker."""
    pool.create_pool()
    pool.run_local_command(0, "backup", pool.directory / "backup")
    pool.start_witness("w0", "--join", pool.access["worker_token"])
    pool.check_service()
    pool.kill_nodes("c0")
    shutil.rmtree(pool.directory / "c0")
    pool.restore_copy(0)
    pool.start_copy(0)
    pool.check_service()
    admin_key = pool.access["admin_key"]
    pool.kill_nodes("w0")
    pool.wait_for_status(admin_key, lambda status: not status["is_ready"])
    pool.kill_nodes("c0")
    assert load_recorded_names(pool) == ["w0"]
    (pool.directory / "w0" / GENERATION_FILE_NAME).unlink()
    pool.start_copy(0)
    pool.start_witness("w0")
    pool.check_service()


def test_unknown_worker_without_a_generation_never_confirms_an_image(pool):
    pool.create_pool("w0")
    pool.save_image()
    pool.start_witness("w1", "--join", pool.access["worker_token"])
    generation_path = pool.directory / "w1" / GENERATION_FILE_NAME
    pool.wait_until(generation_path.exists)
    pool.kill_nodes("c0", "w0", "w1")
    generation_path.unlink()
    pool.swap_image()
    pool.start_witness("w1")
    for _ in range(2):
        pool.start_copy(0)
        pool.wait_for_log("c0", "'w1' connected")
        pool.check_refusal(UNCONFIRMED_TEXT)
        pool.kill_nodes("c0")


def test_worker_of_a_frozen_coordinator_objects_before_another_confirms_an_image(pool):
    pool.create_pool("w0", "w1")
    key = pool.create_key("revoked")
    pool.save_image("c1")
    pool.kill_nodes("w1")
    pool.revoke_key(key)
    pool.processes["c0"].send_signal(signal.SIGSTOP)
    pool.start_witness("w1")
    pool.wait_for_log("w1", "no connection")
    pool.start_coordinator(1, pool.model_path, "--name", "c0")
    pool.check_refusal(OUTDATED_TEXT, key["key"], index=1)
    pool.processes["c0"].send_signal(signal.SIGCONT)
    pool.check_service()


def test_image_without_a_quorum_refuses_a_revoked_coordinator_token(pool):
    create_replicated_pool(pool)
    pool.kill_nodes("c0", "c1")
    pool.save_image()
    for index in (0, 1):
        pool.start_coordinator(index, pool.model_path)
    pool.check_service()
    rows = [line.split() for line in pool.run_local_command(0, "token", "list").splitlines()]
    token_id = next(row[0] for row in rows if row[1:2] == ["coordinator"])
    pool.run_local_command(0, "token", "revoke", token_id)
    pool.kill_nodes("c0", "c1")
    pool.swap_image()
    pool.start_coordinator(0, pool.model_path)
    pool.wait_until(pool.get_answer)
    assert not try_coordinator_enrollment(pool, "is revoked")


def test_worker_that_has_confirmed_an_image_does_not_stop_the_current_store(pool):
    pool.create_pool("w0", "w1")
    pool.save_image()
    pool.kill_nodes("w1")
    for index in range(10):
        pool.create_key(f"key-{index}")
    pool.kill_nodes("c0", "w0")
    pool.swap_image()
    generation_path = pool.directory / "w1" / GENERATION_FILE_NAME
    generation = generation_path.read_bytes()
    pool.start_copy(0)
    pool.start_witness("w1")
    pool.wait_until(lambda: generation_path.read_bytes() != generation)
    pool.kill_nodes("c0", "w1")
    pool.swap_image()
    pool.start_copy(0)
    pool.start_witness("w0")
    pool.check_service()
    pool.start_witness("w1")
    pool.wait_until(
        lambda: "'w1' connected" in pool.read_log("c0") or "PeerRefusedError" in pool.read_log("w1")
    )
    assert OUTDATED_TEXT not in pool.read_log("c0")
    pool.check_service()


def test_worker_with_a_new_token_confirms_a_restarted_coordinator(pool):
    pool.create_pool("w0")
    token = pool.run_local_command(0, "token", "create")
    pool.kill_nodes("c0", "w0")
    pool.start_copy(0)
    pool.start_witness("w0", "--join", token)
    pool.check_service()


def test_remedy_for_a_lost_wal_is_complete(pool):
    pool.create_pool("w0")
    wal_path = pool.directory / "c0" / f"{SQLITE_FILE_NAME}-wal"
    size_bytes = wal_path.stat().st_size
    pool.create_key("lost")
    pool.kill_nodes("c0")
    os.truncate(wal_path, size_bytes)
    pool.start_coordinator(0, pool.model_path)
    pool.processes["c0"].wait(60)
    pool.kill_nodes("c0")
    assert "run `layerpool confirm --replace`" in pool.read_log("c0")
    (pool.directory / "c0" / f"{SQLITE_FILE_NAME}-revision").unlink()
    pool.start_copy(0)
    pool.wait_for_refusal(OUTDATED_TEXT)
    pool.run_local_command(0, "confirm", "--replace")
    pool.check_service()
