"""Makes a worker yield the CPU to the programs of the desktop's user.

Linux applies niceness only within a scheduling group: a cgroup, or else a session (an autogroup).
A service has a cgroup with a low weight. A worker in a terminal gets a group of its own here.
"""

import logging
import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import psutil

from layerpool.desktop.operating_system import create_parent_death_hook

DEFAULT_CPU_WEIGHT = 100
WEIGHT_RATIO_PER_NICE_LEVEL = 1.25  # in the Linux scheduler
AUTOGROUP_PATH = Path("/proc/self/autogroup")
CGROUP_PATH = Path("/proc/self/cgroup")

logger = logging.getLogger(__name__)


def get_cpu_weight(niceness: int) -> int:
    return max(1, round(DEFAULT_CPU_WEIGHT / WEIGHT_RATIO_PER_NICE_LEVEL**niceness))


def lower_priority(niceness: int) -> None:
    """Raise the niceness to `niceness`. Call it before any thread starts: on Linux it may fork."""
    if niceness == 0:
        return
    if sys.platform == "win32":
        psutil.Process().nice(psutil.BELOW_NORMAL_PRIORITY_CLASS)
        return
    if niceness > psutil.Process().nice():
        os.setpriority(os.PRIO_PROCESS, 0, niceness)
    if sys.platform == "linux" and _has_terminal():
        try:
            if "/user@" in CGROUP_PATH.read_text():  # a desktop session under systemd
                _enter_systemd_scope(niceness)
            if AUTOGROUP_PATH.exists():
                _enter_new_session()
                AUTOGROUP_PATH.write_text(str(niceness))
        except (OSError, subprocess.SubprocessError) as error:
            logger.warning("the worker yields the CPU only as a service here: %s", error)


def _has_terminal() -> bool:
    with suppress(OSError):
        os.close(os.open("/dev/tty", os.O_RDONLY | os.O_NONBLOCK))
        return True
    return False


def _enter_systemd_scope(niceness: int) -> None:
    pid, weight = str(os.getpid()), str(get_cpu_weight(niceness))
    command = [
        *("busctl", "--user", "call", "org.freedesktop.systemd1", "/org/freedesktop/systemd1"),
        *("org.freedesktop.systemd1.Manager", "StartTransientUnit", "ssa(sv)a(sa(sv))"),
        *(f"layerpool-worker-{pid}.scope", "fail"),
        *("2", "PIDs", "au", "1", pid, "CPUWeight", "t", weight, "0"),
    ]
    subprocess.run(command, check=True, capture_output=True, timeout=5)


def _enter_new_session() -> None:
    """Return in a child process. The parent keeps the terminal, and forwards its signals."""
    set_parent_death_signal = create_parent_death_hook()
    assert set_parent_death_signal is not None
    signal_numbers = {signal.SIGINT, signal.SIGTERM, signal.SIGTSTP, signal.SIGCONT, signal.SIGCHLD}
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal_numbers)
    if (child_pid := os.fork()) == 0:
        set_parent_death_signal()
        os.setsid()
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)
        return
    while (result := os.waitpid(child_pid, os.WNOHANG))[0] == 0:
        signal_number = signal.sigwait(signal_numbers)
        if signal_number == signal.SIGTSTP:
            os.kill(child_pid, signal.SIGSTOP)
            os.kill(os.getpid(), signal.SIGSTOP)
        elif signal_number != signal.SIGCHLD:
            os.kill(child_pid, signal_number)
    exit_code = os.waitstatus_to_exitcode(result[1])
    os._exit(exit_code if exit_code >= 0 else 128 - exit_code)
