import shutil
import subprocess
import sys

import pytest

from layerpool.desktop.overrides import Overrides, read_overrides

pytestmark = pytest.mark.multiprocess


def run_python(*arguments):
    command = [sys.executable, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def run_layerpool(*arguments):
    return run_python("-m", "layerpool", *arguments)


def test_pause_limit_and_resume_keep_the_other_overrides(tmp_path):
    def run_local_command(*arguments):
        assert run_layerpool(*arguments, "--data-directory", tmp_path).returncode == 0
        return read_overrides(tmp_path)

    assert run_local_command("pause") == Overrides(is_paused=True)
    assert run_local_command("limit", "--memory-gb", 1.5) == Overrides(1.5e9, is_paused=True)
    assert run_local_command("resume") == Overrides(1.5e9)
    assert run_local_command("limit", "--reset", "--cpu-fraction", 0.5) == Overrides(
        cpu_fraction=0.5
    )
    assert (tmp_path / "overrides.json").stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (["pause", "--data-directory", "{}/absent"], "not a worker's data directory"),
        (["limit", "--data-directory", "{}", "--cpu-fraction", "50"], "--cpu-fraction"),
        (["worker", "--data-directory", "{}", "--no-discovery"], "--join"),
        (["worker", "--data-directory", "{}", "--no-discovery", "--join", "abc"], "token"),
        (["worker", "--data-directory", "{}", "--no-discovery", "--join-file", "{}/t"], "/t"),
        (["service", "worker", "--join", "abc"], "must not hold --join"),
        (["service", "worker", "--data-directory", "state"], "absolute path"),
    ],
)
def test_error_is_one_line_that_names_the_cause(tmp_path, arguments, expected_text):
    result = run_layerpool(*(argument.format(tmp_path) for argument in arguments))
    (line,) = result.stderr.splitlines()
    assert result.returncode == 1
    assert line.startswith("error: ")
    assert expected_text in line


@pytest.mark.skipif(shutil.which("systemd-analyze") is None, reason="needs systemd-analyze")
@pytest.mark.parametrize(
    "arguments",
    [
        ["worker", "--shutdown-timeout-s", "120", "--keep-awake"],
        ["--user", "worker"],
        ["coordinator", "--name", "first", "--model", "/srv/model"],
    ],
)
def test_generated_unit_passes_systemd_verification(tmp_path, arguments):
    unit = run_layerpool("service", *arguments, "--data-directory", '/srv/a "b" 100% $c').stdout
    assert r'--data-directory "/srv/a \"b\" 100%% $$c"' in unit
    assert ("TimeoutStopSec=130" in unit) == ("120" in arguments)
    assert ("User=" in unit) == ("--user" not in arguments)
    (tmp_path / "layerpool.service").write_text(unit)
    result = subprocess.run(
        ["systemd-analyze", "verify", tmp_path / "layerpool.service"],
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0
    assert "layerpool.service" not in result.stderr


def test_worker_imports_no_module_that_is_heavy_or_specific_to_unix():
    script = """
import sys
import layerpool.cli.main
assert "numpy" not in sys.modules, "numpy starts its threads before the priority is lowered"
import layerpool.cli.worker_process
print(*sorted({"aiohttp", "matplotlib", "tokenizers", "zeroconf", "uvloop"} & set(sys.modules)))
"""
    result = run_python("-c", script)
    assert (result.stderr, result.stdout.strip()) == ("", "")


@pytest.mark.parametrize("arguments", [[], [b"caf\xe9"], ["--system", b"caf\xe9", "hello"]])
def test_chat_refuses_text_that_is_not_utf8(arguments, unused_tcp_port):
    options = ["--url", f"http://127.0.0.1:{unused_tcp_port}", "--key", "key", *arguments]
    command = [sys.executable, "-X", "utf8", "-m", "layerpool", "chat", *options]
    result = subprocess.run(command, input=b"caf\xe9\n", capture_output=True, timeout=120)
    (line,) = result.stderr.splitlines()
    assert result.returncode == 1
    assert line.endswith(b"is not valid UTF-8 at character 4")
