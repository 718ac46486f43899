"""The time since someone last used this desktop, by the system's idle state."""

import ctypes
import logging
import math
import re
import subprocess
import sys
import time

from layerpool.errors import LayerpoolError

ACTIVITY_POLL_INTERVAL_S = 3.0
COMMAND_TIMEOUT_S = 10.0
_SESSION_PROPERTIES = ("Class", "Type", "State", "IdleHint", "IdleSinceHint")

logger = logging.getLogger(__name__)


class ActivityMonitor:
    """A desktop whose idle state is unknown counts as in use.

    One failed read after a successful one changes nothing, since a session can end during a read.
    """

    def __init__(self, idle_timeout_s: float) -> None:
        self.is_in_use = False
        self._idle_timeout_s = idle_timeout_s
        self._has_last_read_succeeded = False
        self._logged_error = ""

    def refresh_state(self) -> None:
        try:
            self.is_in_use = measure_idle_time_s() < self._idle_timeout_s
            self._has_last_read_succeeded, self._logged_error = True, ""
        except LayerpoolError as error:
            if self._has_last_read_succeeded:
                self._has_last_read_succeeded = False
                return
            self.is_in_use = True
            if str(error) != self._logged_error:
                logger.warning("pause_while_in_use pauses the worker, since %s", error)
            self._logged_error = str(error)


def measure_idle_time_s() -> float:
    """Return infinity if nobody is logged in. Raise `LayerpoolError` if the state is unknown."""
    if sys.platform == "win32":
        return _measure_windows_idle_time_s()
    if sys.platform == "darwin":
        return parse_ioreg_idle_time_s(_run_command("ioreg", "-r", "-d", "1", "-c", "IOHIDSystem"))
    lines = _run_command("loginctl", "list-sessions", "--no-legend").splitlines()
    if not (session_ids := [line.split()[0] for line in lines if line.strip()]):
        return math.inf
    options = (f"--property={name}" for name in _SESSION_PROPERTIES)
    text = _run_command("loginctl", "show-session", *options, *session_ids)
    return parse_logind_idle_time_s(text, time.time())


def parse_logind_idle_time_s(text: str, unix_time_s: float) -> float:
    """Return the shortest idle time of any user's session.

    `text` has a paragraph for each session. Login screens and cron jobs are not users. A session
    stays listed as closing after its logout, with its last hint, while any of its processes runs.

    A desktop environment sets `IdleHint` after its own delay. For a terminal, `IdleSinceHint` is
    the time of the last input.
    """
    idle_times_s = [math.inf]
    for paragraph in text.split("\n\n"):
        session = dict(re.findall(r"(?m)^(\w+)=(.*)$", paragraph))
        since_s = int(session.get("IdleSinceHint", 0)) / 1e6
        if not session.get("Class", "").startswith("user") or session["Type"] == "unspecified":
            continue
        if session.get("State") == "closing":
            continue
        if session["Type"] == "tty" or session["IdleHint"] == "yes":
            idle_times_s.append(max(unix_time_s - since_s, 0.0))
        else:
            idle_times_s.append(0.0)
    return min(idle_times_s)


def parse_ioreg_idle_time_s(text: str) -> float:
    if match := re.search(r'"HIDIdleTime" = (\d+)', text):
        return int(match[1]) / 1e9
    raise LayerpoolError("ioreg reports no HIDIdleTime")


def _run_command(*command: str) -> str:
    try:
        result = subprocess.run(
            command,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            errors="replace",
            timeout=COMMAND_TIMEOUT_S,
            check=False,
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise LayerpoolError(f"cannot run {command[0]}: {error}") from error
    if result.returncode:
        raise LayerpoolError(f"{command[0]} failed: {' '.join(result.stderr.split())}")
    return result.stdout


if sys.platform == "win32":

    def _measure_windows_idle_time_s() -> float:
        kernel32, session_id = ctypes.windll.kernel32, ctypes.c_uint32()
        kernel32.ProcessIdToSessionId(kernel32.GetCurrentProcessId(), ctypes.byref(session_id))
        if session_id.value == 0:
            raise LayerpoolError(
                "Windows reports no input to a task outside a login session; "
                "use the task of `layerpool service worker --user`"
            )
        info = (ctypes.c_uint32 * 2)(8, 0)  # LASTINPUTINFO: its size, and the tick count
        if not ctypes.windll.user32.GetLastInputInfo(info):
            raise LayerpoolError(f"GetLastInputInfo failed: {ctypes.WinError()}")
        return float((kernel32.GetTickCount() - info[1]) % 2**32) / 1000
