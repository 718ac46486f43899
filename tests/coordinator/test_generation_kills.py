"""A kill after any durable step neither makes a store outdated nor an outdated one current."""

import contextlib
import itertools
import json
import shutil
import subprocess
import sys

import pytest

from layerpool.desktop.generation_file import GENERATION_FILE_NAME
from tests.coordinator.command_pool import COMMAND, TIMEOUT_S
from tests.coordinator.witnessed_pool import OUTDATED_TEXT, WitnessedPool

pytestmark = [pytest.mark.multiprocess, pytest.mark.long_running]

RUN_UNTIL_STEP = (
    "from tests.coordinator.crashing_process import schedule_kill; schedule_kill({}); "
    "from layerpool.cli.main import main; main()"
)


@pytest.fixture
def pool(tmp_path):
    with WitnessedPool(tmp_path) as pool:
        pool.create_pool("w0")
        yield pool


def kill_after_each_step(pool, name, start_node, try_procedure):
    """Yield the procedure's result after each kill of the node, and after a run that completes."""
    for step_count in itertools.count(1):
        pool.command = (sys.executable, "-c", RUN_UNTIL_STEP.format(step_count))
        start_node()
        pool.command, process = COMMAND, pool.processes[name]
        result = pool.wait_until(lambda process=process: try_procedure() or process.poll())
        has_completed = process.poll() is None
        pool.kill_nodes(name)
        print(f"checking the state after {step_count} steps")
        yield None if result == process.returncode else result
        if has_completed:
            assert step_count > 2
            return


def try_creating_key(pool, names):
    body, admin_key = {"name": next(names)}, pool.access["admin_key"]
    with (
        contextlib.suppress(OSError),
        pool.open_request("/admin/keys", admin_key, body) as response,
    ):
        return json.load(response).get("key")


def wait_for_verdict(pool):
    """Return whether c0 serves, or else is outdated."""
    pool.start_coordinator(0, pool.model_path)

    def get_verdict():
        status, body = pool.get_answer() or (None, "")
        return (status == 200 or OUTDATED_TEXT in body) and status

    return pool.wait_until(get_verdict) == 200


def test_start_and_key_creation_survive_kills_of_the_coordinator(pool):
    pool.kill_nodes("c0")
    pool.save_image()
    names = map(str, itertools.count())
    for key in kill_after_each_step(
        pool,
        "c0",
        lambda: pool.start_coordinator(0, pool.model_path),
        lambda: try_creating_key(pool, names),
    ):
        if key:
            pool.swap_image()
            assert not wait_for_verdict(pool)
            pool.kill_nodes("c0")
            pool.swap_image()
        assert wait_for_verdict(pool)
        assert pool.get_answer(key)[0] == 200
        pool.kill_nodes("c0")


def test_replacement_by_an_outdated_store_survives_kills(pool):
    pool.save_image()
    pool.create_key("later")
    pool.kill_nodes("c0")

    def start_image():
        shutil.rmtree(pool.directory / "c0")
        shutil.copytree(pool.directory / "image", pool.directory / "c0")
        pool.start_coordinator(0, pool.model_path)

    def try_replacement():
        status, body = pool.get_answer() or (503, "")
        assert status == 503
        command = [*COMMAND, "confirm", "--replace", "--data-directory", pool.directory / "c0"]
        if OUTDATED_TEXT not in body:
            return False
        outcomes.append(subprocess.run(command, capture_output=True, timeout=TIMEOUT_S).returncode)
        return outcomes[-1] == 0

    outcomes = []
    for is_acknowledged in kill_after_each_step(pool, "c0", start_image, try_replacement):
        is_serving = wait_for_verdict(pool)
        assert is_serving if is_acknowledged else (outcomes or not is_serving)
        pool.run_local_command(0, "confirm", "--replace")
        assert pool.get_answer()[0] == 200
        pool.kill_nodes("c0")
        outcomes.clear()


def test_witness_survives_kills_of_the_worker(pool):
    """After each kill its file has the previous generation or the new one."""
    pool.save_image()
    pool.create_key("first")
    pool.kill_nodes("w0")
    path, names = pool.directory / "w0" / GENERATION_FILE_NAME, itertools.count()
    contents = []

    def start_worker():
        contents.append(path.read_bytes())
        pool.create_key(str(next(names)))
        pool.start_witness("w0")

    for _ in kill_after_each_step(
        pool, "w0", start_worker, lambda: path.read_bytes() != contents[-1]
    ):
        pool.kill_nodes("c0")
        pool.start_witness("w0")
        shutil.copytree(pool.directory / "image", pool.directory / "copy")
        pool.swap_image("copy")
        assert not wait_for_verdict(pool)
        pool.kill_nodes("c0")
        pool.swap_image("copy")
        shutil.rmtree(pool.directory / "copy")
        assert wait_for_verdict(pool)
        pool.kill_nodes("w0")
