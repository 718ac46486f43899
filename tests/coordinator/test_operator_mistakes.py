"""A pool survives a closed terminal, a wrong advertised address and a stale state directory."""

import json
import os
import signal
import subprocess

import psutil
import pytest
from filelock import FileLock

from layerpool.cli.access import find_pool
from tests.coordinator.command_pool import CommandPool
from tests.coordinator.test_model_change import create_model

pytestmark = pytest.mark.multiprocess


@pytest.mark.skipif(not os.path.exists("/dev/full"), reason="needs /dev/full")
def test_coordinator_serves_although_standard_output_fails(tmp_path):
    with CommandPool(tmp_path) as pool:
        model_path = create_model(pool, "model", 2)
        pool.command = ("sh", "-c", 'exec "$@" > /dev/full', "sh", *pool.command)
        pool.start_coordinator(0, model_path)
        pool.wait_for_log("c0", "cannot print the instructions")
        pool.wait_for_status(pool.read_access()["admin_key"], lambda status: True)
        with pytest.raises(subprocess.TimeoutExpired):
            pool.processes["c0"].wait(1)


def test_sigint_of_etcd_is_not_logged_as_a_crash(tmp_path):
    """Ctrl-C signals both processes, and etcd may exit before the coordinator has stopped."""
    with CommandPool(tmp_path) as pool:
        pool.start_coordinator(0, create_model(pool, "model", 2), "--replicated")
        pool.wait_for_log("c0", "Serving at")
        children = psutil.Process(pool.processes["c0"].pid).children()
        (etcd,) = (child for child in children if child.name() == "etcd")
        etcd.send_signal(signal.SIGINT)
        pool.wait_for_log("c0", "recovering etcd")
        assert "etcd has stopped at SIGINT" in pool.read_log("c0")
        assert "etcd exited" not in pool.read_log("c0")


def test_worker_saves_the_address_at_which_its_coordinator_answers(tmp_path):
    with CommandPool(tmp_path) as pool:
        model_path = create_model(pool, "model", 2)
        pool.start_coordinator(0, model_path, "--advertise-host", "127.0.0.9")
        pool.wait_for_log("c0", "Serving at")
        access = pool.read_access()
        pool.start_worker("desk", "--join", access["worker_token"])
        pool.wait_for_log("desk", "connected to coordinator")
        path = tmp_path / "desk/coordinators.v1.json"
        pool.wait_until(lambda: "127.0.0.9" in path.read_text().partition(",")[0])  # advertised
        assert "127.0.0.1" in path.read_text()


def test_only_a_running_up_pool_precedes_the_coordinator(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "coordinator.toml").write_text('data_directory = "."')
    monkeypatch.setenv("LAYERPOOL_COORDINATOR_CONFIG", "coordinator.toml")
    (tmp_path / ".layerpool").mkdir()
    for name in ("access.json", ".layerpool/cluster.json"):
        (tmp_path / name).write_text(json.dumps({"url": "http://localhost", "admin_key": name}))
    assert find_pool(None, None, None).key == ".layerpool/cluster.json"  # of another machine
    (tmp_path / ".layerpool/launcher.json").write_text("{}")
    assert find_pool(None, None, None).key == "access.json"
    with FileLock(tmp_path / ".layerpool/launcher.lock"):
        assert find_pool(None, None, None).key == ".layerpool/cluster.json"


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (("remove", "a\udcff"), "is not valid UTF-8"),
        (("token", "revoke-node", "a\udcff"), "is not valid UTF-8"),
        (("worker", "--failure-domain", "a\udcff"), "is not valid UTF-8"),
        (("worker", "--advertise-host", "desk:7410"), "is not a host name"),
        (("worker", "--advertise-host", "my desk"), "is not a host name"),
        (("worker", "--advertise-host", "0.0.0.0"), "another machine can connect"),
        (("coordinator", "--advertise-host", "0.0.0.0"), "another machine can connect"),
        (("worker", "--config", "user.toml"), "unknown ~user"),
        (("worker", "--config", "nul.toml"), "NUL character"),
        (("restore", "--replace", "text.txt"), "is not a valid backup"),
    ],
)
def test_invalid_argument_gets_one_line(tmp_path, monkeypatch, arguments, expected_text):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("XDG_DATA_HOME", str(tmp_path))
    (tmp_path / "user.toml").write_text('data_directory = "~no-such-user/x"')
    (tmp_path / "nul.toml").write_text(r'data_directory = "a\u0000"')
    (tmp_path / "text.txt").write_text("text" * 100)
    (line,) = CommandPool(tmp_path).run_command(*arguments, expected_status=1).splitlines()
    assert expected_text in line and "move the data directory" not in line


def test_url_of_the_dashboard_names_the_pool():
    assert find_pool(["http://localhost:8000/#pool"], "key", None).urls == ["http://localhost:8000"]
