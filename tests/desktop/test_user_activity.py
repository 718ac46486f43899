"""The pause while someone is at the desktop."""

import math
import os
import sys
from unittest import mock

import pytest

from layerpool.desktop import user_activity
from layerpool.desktop.config import WorkerConfig
from layerpool.desktop.limits import LimitSampler
from layerpool.desktop.user_activity import parse_ioreg_idle_time_s, parse_logind_idle_time_s
from layerpool.errors import LayerpoolError
from layerpool.testbed.hosts.spec import WorkerSpec
from tests.conftest import WORKER_MEMORY_BYTES
from tests.desktop.pool_helpers import BackgroundLoad, get_node

needs_linux = pytest.mark.skipif(sys.platform != "linux", reason="replaces loginctl")


def format_session(session_type, idle_hint, since_s, session_class="user", state="active"):
    return (
        f"Type={session_type}\nClass={session_class}\nState={state}\n"
        f"IdleHint={idle_hint}\nIdleSinceHint={since_s * 10**6}\n"
    )


@pytest.mark.parametrize(
    ("sessions", "expected_s"),
    [
        ([("wayland", "no", 100)], 0),
        ([("x11", "yes", 400)], 600),
        ([("x11", "yes", 400), ("tty", "no", 950)], 50),
        ([("x11", "no", 0, "greeter"), ("unspecified", "no", 0)], math.inf),
        ([("wayland", "no", 100, "user", "closing"), ("x11", "yes", 400)], 600),
    ],
)
def test_idle_time_is_that_of_the_most_recently_used_session(sessions, expected_s):
    text = "\n".join(format_session(*session) for session in sessions)
    assert parse_logind_idle_time_s(text, unix_time_s=1000) == expected_s


def test_only_a_repeated_failure_of_the_read_starts_a_pause(monkeypatch):
    error = LayerpoolError("no session 7")
    results = [math.inf, error, math.inf, error, error, math.inf]
    monkeypatch.setattr(user_activity, "measure_idle_time_s", mock.Mock(side_effect=results))
    monitor, states = user_activity.ActivityMonitor(idle_timeout_s=300), []
    for _ in results:
        monitor.refresh_state()
        states.append(monitor.is_in_use)
    assert states == [False, False, False, False, True, False]


def test_idle_time_of_macos_is_in_nanoseconds():
    assert parse_ioreg_idle_time_s('  {\n    "HIDIdleTime" = 2500000000\n  }') == 2.5


@pytest.mark.multiprocess
@needs_linux
def test_unknown_idle_state_pauses_only_a_worker_that_has_the_setting(
    tmp_path, monkeypatch, caplog
):
    monkeypatch.setenv("PATH", str(tmp_path))
    assert not LimitSampler(WorkerConfig(data_directory=str(tmp_path))).sample_limits().is_paused
    config = WorkerConfig(data_directory=str(tmp_path), pause_while_in_use=True)
    assert LimitSampler(config).sample_limits().is_paused
    assert "cannot run loginctl" in caplog.text


@needs_linux
def test_worker_hands_its_layers_over_while_its_desktop_is_in_use(start_pool, tmp_path):
    program, session_path = tmp_path / "loginctl", tmp_path / "session"
    program.write_text(
        f'#!/bin/sh\n[ $1 = list-sessions ] && echo "2 1000 a" || cat {session_path}'
    )
    program.chmod(0o755)
    session_path.write_text(format_session("wayland", "yes", 1))
    (tmp_path / "worker.toml").write_text("pause_while_in_use = true")
    environment = {
        "PATH": f"{tmp_path}{os.pathsep}{os.environ['PATH']}",
        "LAYERPOOL_WORKER_CONFIG": str(tmp_path / "worker.toml"),
    }
    first = WorkerSpec("desk-0", WORKER_MEMORY_BYTES, environment=environment)
    pool = start_pool([first, WorkerSpec("desk-1", WORKER_MEMORY_BYTES)])

    def get_state():
        node = get_node(pool.get_status(), "desk-0")
        return node.state, node.drain_reasons

    with BackgroundLoad(pool.urls, pool.api_key, pool.model.path) as load:
        session_path.write_text(format_session("wayland", "no", 1))
        pool.wait_until(lambda: get_state() == ("drained", ["in_use"]), "the pause")
        load.wait_for_tokens()
        session_path.write_text(format_session("wayland", "yes", 1))
        pool.wait_until(lambda: get_state()[0] in ("serving", "spare"), "the return")
