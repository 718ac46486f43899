"""A service runs with the settings of the command that printed it."""

import os
import plistlib
import shlex
import subprocess
import sys
from xml.etree import ElementTree

import pytest

from tests.coordinator.test_etcd_version import write_script

pytestmark = pytest.mark.multiprocess


@pytest.fixture
def print_service(tmp_path):
    def print_service(*arguments, **variables):
        environment = {"PATH": os.environ["PATH"], "HOME": str(tmp_path)} | variables
        command = [sys.executable, "-m", "layerpool", *arguments]
        return subprocess.run(
            command, env=environment, cwd=tmp_path, capture_output=True, text=True, check=True
        )

    return print_service


def read_unit_environment(unit):
    prefix = "Environment="
    values = [line.removeprefix(prefix) for line in unit.splitlines() if line.startswith(prefix)]
    return dict(shlex.split(value.replace("%%", "%"))[0].split("=", 1) for value in values)


def test_unit_keeps_the_environment_and_omits_secrets(tmp_path, print_service):
    config_path = tmp_path / 'a "b" 100% $c.toml'
    config_path.write_text("shutdown_timeout_s = 50")
    expected = {
        "LAYERPOOL_WORKER_CONFIG": str(config_path),
        "LAYERPOOL_INSTRUCTION_SET": "scalar",
        "XDG_DATA_HOME": "/srv/data",
        "HF_HUB_OFFLINE": "1",
        "TZ": "Asia/Tokyo",
        "HOME": "/srv/home",
    }
    secrets = {"LAYERPOOL_JOIN_TOKEN": "s3cret", "https_proxy": "http://user:s3cret@proxy"}
    arguments = ("--log-level", "debug", "--log-file", "worker.log", "service", "worker")
    result = print_service(*arguments, **expected, **secrets, EDITOR="vi")
    expected |= {"LAYERPOOL_LOG_LEVEL": "debug", "LAYERPOOL_LOG_FILE": str(tmp_path / "worker.log")}
    assert read_unit_environment(result.stdout) == expected
    assert "TimeoutStopSec=60" in result.stdout
    assert "omits LAYERPOOL_JOIN_TOKEN, https_proxy" in result.stderr
    assert "s3cret" not in result.stdout + result.stderr


@pytest.mark.parametrize("variable", ["PATH", "LAYERPOOL_ETCD"])
def test_unit_names_the_etcd_that_the_command_would_run(tmp_path, print_service, variable):
    write_script(tmp_path / "bin/etcd", "")
    variables = {variable: str(tmp_path / "bin") if variable == "PATH" else "bin/etcd"}
    unit = print_service("service", "coordinator", "--replicated", **variables).stdout
    assert read_unit_environment(unit)["LAYERPOOL_ETCD"] == str(tmp_path / "bin/etcd")


def test_launchd_job_has_the_command_environment_and_log(print_service):
    arguments = ("worker", "--data-directory", "/srv/a & b")
    result = print_service(
        "service", "--manager", "launchd", "--account", "lp", *arguments, TZ="UTC"
    )
    job = plistlib.loads(result.stdout.encode())
    assert job["ProgramArguments"] == [sys.executable, "-P", "-m", "layerpool", *arguments]
    environment = {"TZ": "UTC", "LAYERPOOL_LOG_FILE": "/srv/a & b/layerpool.log"}
    assert (job["EnvironmentVariables"], job["UserName"]) == (environment, "lp")


def test_command_of_a_windows_task_sets_the_environment(tmp_path, print_service):
    arguments = ("service", "--manager", "windows", "worker", "--no-discovery")
    task = print_service(*arguments, XDG_DATA_HOME=str(tmp_path / "a & b")).stdout
    action = ElementTree.fromstring(task.encode("ascii")).find("{*}Actions/{*}Exec")
    command = [action.findtext("{*}Command"), *shlex.split(action.findtext("{*}Arguments"))]
    result = subprocess.run(command, capture_output=True, text=True, env={})
    assert f"{tmp_path}/a & b/layerpool/worker/node.pem does not exist" in result.stderr


def test_passwords_with_a_slash_are_omitted(print_service):
    variables = {
        "https_proxy": "http://user:s3cret/x@proxy:3128",
        "ALL_PROXY": "user:/s3cret@proxy",
        "HF_ENDPOINT": "https://user:x/s3cret@mirror/path",
        "http_proxy": "http://proxy:3128/",
    }
    result = print_service("service", "worker", **variables)
    assert "s3cret" not in result.stdout + result.stderr
    assert read_unit_environment(result.stdout)["http_proxy"] == "http://proxy:3128/"


def test_coordinator_service_creates_no_pool_without_its_disk(tmp_path, print_service):
    data_directory = tmp_path / "mount/coordinator"
    arguments = ("service", "coordinator", "--data-directory", data_directory)
    unit = print_service(*arguments).stdout
    assert unit.count(f"RequiresMountsFor={data_directory}\n") == 1
    assert "--require-pool" not in unit
    data_directory.mkdir(parents=True)
    (data_directory / "coordinator.json").touch()
    job = plistlib.loads(print_service(*arguments, "--manager", "launchd").stdout.encode())
    data_directory.rename(tmp_path / "unmounted")
    result = subprocess.run(job["ProgramArguments"], capture_output=True, text=True, timeout=120)
    assert result.returncode == 1
    assert "mount its disk" in result.stderr
    assert not data_directory.exists()


def test_system_unit_lets_its_account_block_sleep_only_with_keep_awake(tmp_path, print_service):
    def run_unit_command(key):
        (line,) = (line for line in unit.splitlines() if line.startswith(f"{key}=-+"))
        line = line.replace("/etc/polkit-1/rules.d", str(tmp_path / "rules"))
        command = shlex.split(line.removeprefix(f"{key}=-+").replace("%%", "%").replace("$$", "$"))
        subprocess.run(command, check=True, umask=0o077)

    arguments = ("service", "worker", "--account", "OFFICE\\ann")
    assert "polkit" not in print_service(*arguments).stdout
    assert "polkit" not in print_service(*arguments, "--keep-awake", "--user").stdout
    unit = print_service(*arguments, "--keep-awake").stdout
    (tmp_path / "rules").mkdir()
    run_unit_command("ExecStartPre")
    (rule_path,) = (tmp_path / "rules").glob("*.rules")
    assert rule_path.stat().st_mode & 0o777 == 0o644  # polkitd has an account of its own
    assert 'inhibit-block-sleep\' && subject.user == "OFFICE\\\\ann")' in rule_path.read_text()
    run_unit_command("ExecStopPost")
    assert not rule_path.exists()
