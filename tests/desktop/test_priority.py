"""A worker in a terminal gets its own scheduling group, and still obeys the terminal."""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from layerpool.desktop.priority import AUTOGROUP_PATH

SCRIPT = """
import fcntl, os, signal, sys, termios, time
from pathlib import Path
from layerpool.desktop import priority
if os.isatty(0):
    fcntl.ioctl(0, termios.TIOCSCTTY, 0)
priority.CGROUP_PATH = Path(os.devnull)
priority.lower_priority(int(sys.argv[1]))
signal.signal(signal.SIGINT, lambda *_: sys.exit(7))
print(os.getpid(), flush=True)
time.sleep(120)
"""

pytestmark = [
    pytest.mark.multiprocess,
    pytest.mark.skipif(not AUTOGROUP_PATH.exists(), reason="needs Linux autogroups"),
]


@contextlib.contextmanager
def start_process(niceness, has_terminal):
    """Yield the process, the id of the one that computes, and the terminal's input."""
    master, slave = os.openpty()
    with subprocess.Popen(
        [sys.executable, "-c", SCRIPT, str(niceness)],
        stdin=slave if has_terminal else subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        start_new_session=True,
    ) as process:
        try:
            yield process, int(process.stdout.readline()), master
        finally:
            process.kill()
            os.close(master)
            os.close(slave)


def read_group_niceness(pid):
    return int(Path(f"/proc/{pid}/autogroup").read_text().split()[-1])


def test_worker_yields_without_slowing_the_terminal_and_stops_on_ctrl_c():
    with start_process(10, has_terminal=True) as (process, pid, terminal):
        assert (read_group_niceness(process.pid), read_group_niceness(pid)) == (0, 10)
        os.write(terminal, b"\x03")
        assert process.wait(60) == 7


def test_worker_ends_with_a_killed_command():
    with start_process(10, has_terminal=True) as (process, pid, _):
        assert psutil.Process(pid).ppid() == process.pid
        process.kill()
        assert process.communicate(timeout=60)[0] == b""  # the worker holds this pipe


@pytest.mark.parametrize(("niceness", "has_terminal"), [(0, True), (10, False)])
def test_testbed_or_service_keeps_its_process_and_group(niceness, has_terminal):
    with start_process(niceness, has_terminal) as (process, pid, _):
        assert (pid, read_group_niceness(pid)) == (process.pid, 0)
