"""A node's identity does not depend on its host name."""

import sys

import pytest

from layerpool.desktop.config import get_default_name
from layerpool.security.certificates import validate_node_name
from tests.coordinator.command_pool import CommandPool

MAIN_SCRIPT = """
import os, socket
socket.gethostname = lambda: os.environ["TEST_HOST_NAME"]
from layerpool.cli.main import main
main()
"""


@pytest.mark.parametrize("host_name", ["服务器", "", "-", ".local", "x" * 255, "Büro 1", "\udcff"])
@pytest.mark.parametrize("role", ["worker", "coordinator"])
def test_any_host_name_gives_a_valid_name_with_a_suffix(monkeypatch, host_name, role):
    monkeypatch.setattr("socket.gethostname", lambda: host_name)
    name = get_default_name(role) + "-99999"
    validate_node_name(name)
    assert name.isascii()


def test_hosts_of_one_name_join_and_keep_their_names_after_a_rename(tmp_path, tiny_model_path):
    def start_coordinator(index, host_name, *options):
        port = pool.get_port(index)
        options = ("--model", tiny_model_path, "--port", port, "--http-port", port + 4, *options)
        environment = {"TEST_HOST_NAME": host_name}
        pool.start_node("coordinator", f"c{index}", *options, environment=environment)

    def wait_for_expected_names(worker_names):
        pool.wait_for_status(
            access["admin_key"],
            lambda status: (
                sorted(node["name"] for node in status["nodes"]) == worker_names
                and status["coordinators"] == ["desk-coordinator", "desk-coordinator-2"]
            ),
        )

    with CommandPool(tmp_path, (sys.executable, "-c", MAIN_SCRIPT)) as pool:
        start_coordinator(0, "desk", "--replicated")
        pool.wait_for_log("c0", "Serving at")
        access = pool.read_access()
        start_coordinator(1, "desk", "--join", access["coordinator_token"])
        options = ("--join", access["worker_token"])
        for name in ("a", "b"):
            pool.start_worker(name, *options, environment={"TEST_HOST_NAME": "desk"})
        wait_for_expected_names(["desk", "desk-2"])

        pool.kill_nodes("c0", "c1", "a", "b")
        for index in (0, 1):
            start_coordinator(index, "服务器")
        pool.start_worker("a", environment={"TEST_HOST_NAME": "设计部"})
        pool.start_worker("b", *options, environment={"TEST_HOST_NAME": "renamed"})
        for name in ("a", "b"):
            pool.wait_for_log(name, "connected to coordinator")
        wait_for_expected_names(["desk", "desk-2"])
