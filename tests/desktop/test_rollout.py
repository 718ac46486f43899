"""The commands of docs/rollout.md and docs/deployment.md install a service that can start."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.known_issues import parametrize_trigger

pytestmark = pytest.mark.multiprocess

ROLLOUT_PATH = Path(__file__).parents[2] / "docs/rollout.md"
MOCK_COMMANDS = 'tar() { :; }; ssh() { printf "%s\\n" "$2"; }\n'


def list_install_arguments(directory, hosts_text):
    """Return the arguments that each host's install.sh would get."""
    (directory / "hosts.txt").write_bytes(hosts_text.encode())
    [loop] = re.findall(r"```sh\n([^`]*hosts\.txt[^`]*)```", ROLLOUT_PATH.read_text())
    output = subprocess.check_output(["sh", "-c", MOCK_COMMANDS + loop], cwd=directory).decode()
    return [re.findall("[^ ]+", text) for text in re.findall("install.sh([^;]*)", output)]


def run_service_command(directory, *arguments):
    command = [sys.executable, "-m", "layerpool", "service", *arguments]
    environment = {"HOME": str(directory)}
    return subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True)


@pytest.mark.parametrize("line_end", ["\n", "", "\r\n", "\n\n"])
def test_rollout_reads_hosts_with_any_line_end(tmp_path, line_end):
    arguments = list_install_arguments(tmp_path, f"desk-1 a\ndesk-2 a{line_end}")
    assert arguments == [["--switch", "a"]] * 2


def test_rollout_installs_a_host_without_a_switch(tmp_path):
    [arguments] = list_install_arguments(tmp_path, "desk-1\n")
    assert run_service_command(tmp_path, "worker", *arguments).returncode == 0


@parametrize_trigger("option", "--model", "--draft-model", "only --model is checked")
def test_service_gets_no_relative_model_path(tmp_path, option):
    (tmp_path / "small").mkdir()
    result = run_service_command(tmp_path, "coordinator", option, "small")
    assert str(tmp_path / "small") in result.stdout + result.stderr
