"""`restore --replace` takes the pool's workers and stops its coordinators; `--trial` never does."""

import shutil
import sys

import pytest

from tests.coordinator.command_pool import COMMAND
from tests.coordinator.test_model_change import check_served_model, create_model
from tests.coordinator.witnessed_pool import OUTDATED_TEXT, UNCONFIRMED_TEXT, WitnessedPool

pytestmark = pytest.mark.multiprocess

RUN_WITH_CLOCK_AHEAD = (
    "import time; get_time = time.time; time.time = lambda: get_time() + 1e9; "
    "from layerpool.cli.main import main; main()"
)


@pytest.fixture
def pool(tmp_path):
    with WitnessedPool(tmp_path) as pool:
        pool.create_pool("w0")
        pool.run_local_command(0, "backup", tmp_path / "backup")
        yield pool
    for path in tmp_path.glob("*/etcd*/member"):  # etcd preallocates 128 MB
        shutil.rmtree(path)


def test_restore_needs_exactly_one_intent(pool):
    for options in ([], ["--replace", "--trial"]):
        arguments = ("restore", pool.directory / "backup", *options)
        error = pool.run_local_command(1, *arguments, expected_status=1)
        assert "--replace" in error and "--trial" in error
    assert not (pool.directory / "c1").exists()


def test_trial_takes_no_worker_during_an_outage_or_with_a_worker_of_its_own(pool):
    pool.kill_nodes("c0", "w0")
    pool.restore_copy(1, "--trial")
    pool.start_copy(1)
    assert pool.get_answer(index=1)[0] == 200
    pool.start_witness("w0")
    pool.wait_until(lambda: f"{pool.get_port(1)}: SSLCertVerif" in pool.read_log("w0"))
    pool.start_witness("w1", "--join", pool.read_access("c1")["worker_token"])
    pool.check_service(index=1)
    pool.run_local_command(1, "confirm", "--replace")

    pool.start_copy(0)
    pool.start_witness("w2", "--join", pool.access["worker_token"])
    pool.wait_for_log("c0", "'w2' connected")
    for index, names in enumerate([["w0", "w2"], ["w1"]]):
        pool.check_service(index)
        status = pool.send_request("/admin/status", pool.access["admin_key"], index=index)
        assert sorted(node["name"] for node in status["nodes"]) == names


def test_restore_replaces_a_running_pool_for_good(pool):
    key = pool.create_key("later")
    pool.restore_copy(1)
    pool.start_copy(1)
    pool.check_service(index=1)
    pool.wait_for_refusal(OUTDATED_TEXT)
    pool.check_refusal(OUTDATED_TEXT, key["key"])
    pool.kill_nodes("c0", "c1", "w0")
    pool.start_copy(0)
    pool.check_refusal(OUTDATED_TEXT)

    pool.run_local_command(0, "backup", pool.directory / "replaced")  # the way back to that state
    pool.restore_copy(2, backup_name="replaced")
    pool.start_copy(2)
    pool.start_witness("w0")
    pool.check_service(index=2)
    assert pool.get_answer(key["key"], index=2)[0] == 200


@pytest.mark.parametrize("start_order", [(1, 2), (2, 1)])
def test_later_of_two_restores_of_one_backup_prevails(pool, start_order):
    pool.kill_nodes("c0")
    for index in (1, 2):
        pool.restore_copy(index)
    pool.start_copy(start_order[0])
    pool.check_service(start_order[0])
    pool.start_copy(start_order[1])
    pool.wait_for_refusal(OUTDATED_TEXT, index=1)
    pool.check_refusal(OUTDATED_TEXT, index=1)
    pool.check_service(index=2)


def test_replaced_restore_cannot_change_the_workers_model(pool):
    later_path = create_model(pool, "later", 3)
    for index in (1, 2):
        pool.kill_nodes(f"c{index - 1}")
        pool.restore_copy(index)
        pool.start_copy(index)
        pool.check_service(index)
    pool.run_local_command(2, "change-model", later_path)
    check_served_model(pool, pool.access, later_path, index=2)
    pool.kill_nodes("c2")
    pool.start_coordinator(1, pool.model_path)
    pool.check_refusal(OUTDATED_TEXT, index=1)
    assert "'w0' connected" not in pool.read_log("c1")
    assert pool.read_log("w0").count("the pool's model is now") == 1


def test_replaced_coordinator_gives_up_its_worker_to_a_second_restore(pool):
    """c0 runs with w0, out of reach of c2. c1 restores a backup of c2, and new workers join it."""
    pool.kill_nodes("w0")
    pool.start_worker("w0", "--name", "w0", f"--coordinator={pool.host}:{pool.get_port(1)}")
    pool.restore_copy(2)
    pool.start_copy(2)
    pool.check_refusal(UNCONFIRMED_TEXT, index=2)
    pool.run_local_command(2, "confirm")
    pool.run_local_command(2, "backup", pool.directory / "second")
    pool.check_service()
    pool.kill_nodes("c2")
    pool.restore_copy(1, backup_name="second")
    pool.start_copy(1)
    pool.check_service(index=1)
    pool.wait_for_refusal(OUTDATED_TEXT)
    pool.start_witness("w1", "--join", pool.read_access("c1")["worker_token"])
    pool.wait_for_log("c1", "'w1' connected")


def test_restore_with_a_clock_ahead_stays_replaced(pool):
    """The second restore has the earlier time, so it waits for its operator."""
    pool.kill_nodes("c0")
    pool.command = (sys.executable, "-c", RUN_WITH_CLOCK_AHEAD)
    pool.restore_copy(1)
    pool.command = COMMAND
    pool.start_copy(1)
    pool.check_service(index=1)
    pool.kill_nodes("c1")
    pool.restore_copy(2)
    pool.start_copy(2)
    pool.check_refusal(OUTDATED_TEXT, index=2)
    pool.run_local_command(2, "confirm", "--replace")
    pool.check_service(index=2)
    pool.kill_nodes("c2")
    pool.start_coordinator(1, pool.model_path)
    pool.check_refusal(OUTDATED_TEXT, index=1)


def test_connected_worker_leaves_a_replaced_coordinator_without_a_majority(pool):
    pool.kill_nodes("c0")
    pool.start_copy(0, "--replicated")
    pool.start_copy(1, "--join", pool.access["coordinator_token"])
    pool.check_service(index=1)
    pool.kill_nodes("c1")
    pool.restore_copy(2)
    pool.start_copy(2)
    pool.wait_for_log("c0", "another store has replaced")
    pool.check_service(index=2)
