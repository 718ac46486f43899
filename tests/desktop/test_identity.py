"""A node's identity does not depend on its host name."""

import re
import shutil
import sys

import pytest

from layerpool import __version__
from layerpool.coordinator.membership import name_conflicts
from layerpool.coordinator.membership.name_conflicts import CLONE_REMEDY, NameClaims
from layerpool.desktop.config import get_default_name
from layerpool.desktop.generation_file import GENERATION_FILE_NAME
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


@pytest.mark.multiprocess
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


@pytest.mark.multiprocess
def test_cloned_disks_enroll_under_their_own_names_or_name_the_remedy(tmp_path, tiny_model_path):
    def start_worker(name, *options):
        pool.start_worker(name, *options, environment={"TEST_HOST_NAME": name})

    def wait_for_connected_names(*names):
        def is_expected(status):
            nodes = [node for node in status["nodes"] if node["state"] != "unreachable"]
            return {node["name"] for node in nodes} == set(names)

        return pool.wait_for_status(access["admin_key"], is_expected)

    with CommandPool(tmp_path, (sys.executable, "-c", MAIN_SCRIPT)) as pool:
        pool.start_coordinator(0, tiny_model_path, environment={"TEST_HOST_NAME": "server"})
        pool.wait_for_log("c0", "Serving at")
        access = pool.read_access()
        start_worker("original", "--join", access["worker_token"])
        assert wait_for_connected_names("original")["nodes"][0]["version"] == __version__
        pool.wait_until((tmp_path / "original" / GENERATION_FILE_NAME).exists)
        pool.kill_nodes("original")
        for name in ("new-token", "same-token", "no-token"):
            shutil.copytree(tmp_path / "original", tmp_path / name)

        output = pool.run_command("token", "create", "--cluster", tmp_path / "c0")
        start_worker("new-token", "--join", re.search(r"lpw1-\S+", output)[0])
        wait_for_connected_names("new-token")  # although the original's name is free
        start_worker("original")
        wait_for_connected_names("original", "new-token")

        start_worker("same-token", "--join", access["worker_token"])
        start_worker("no-token")
        wait_for_connected_names("original", "new-token", "same-token")
        pool.wait_for_log("no-token", CLONE_REMEDY)
        pool.wait_for_status(access["admin_key"], lambda x: CLONE_REMEDY in str(x["warnings"]))
        assert "connected to coordinator" not in pool.read_log("no-token")
        assert "no connection" not in pool.read_log("original")


def test_only_a_session_that_keeps_reporting_proves_a_clone(monkeypatch):
    claims = NameClaims()
    for now_s in (100.0, 103.0):
        monkeypatch.setattr(name_conflicts, "get_time_s", lambda now_s=now_s: now_s)
        claims.record_refusal(1, "192.0.2.7")
    claims.record_refusal(2, "192.0.2.8")
    assert claims.find_clones(last_report_s=100.1) == {}
    assert claims.find_clones(last_report_s=103.0) == {1: "192.0.2.7"}
    monkeypatch.setattr(name_conflicts, "get_time_s", lambda: 120.0)
    assert claims.find_clones(last_report_s=120.0) == {}
