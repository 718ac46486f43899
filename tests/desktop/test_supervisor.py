import asyncio
import os
import signal
import sys
import time
from unittest import mock

import pytest

from layerpool.desktop.operating_system import SleepInhibitor, lock_data_directory
from layerpool.desktop.supervisor import ShutdownRequest, drain_worker, handle_termination_signals
from layerpool.errors import LayerpoolError
from layerpool.settings import WorkerLimits

LIMITS = WorkerLimits(10**9, 10**9)


async def poll_limits():
    return LIMITS


class FakeWorker:
    owns_layers = True
    is_busy = True
    limits = None

    def set_limits(self, limits):
        self.limits = limits


async def test_drain_waits_until_the_worker_owns_no_layers():
    worker = FakeWorker()
    drain = asyncio.create_task(drain_worker(worker, poll_limits, ShutdownRequest(), timeout_s=600))
    await asyncio.sleep(0.2)
    assert worker.limits.is_paused
    assert not drain.done()
    worker.owns_layers = False
    await asyncio.wait_for(drain, 30)


async def test_drain_ends_at_its_timeout(caplog):
    await asyncio.wait_for(drain_worker(FakeWorker(), poll_limits, ShutdownRequest(), 0.1), 30)
    assert "before the drain has finished" in caplog.text


@pytest.mark.parametrize(("pause_timeout_s", "expected_s"), [(300, 20), (5, 5)])
async def test_drain_shortens_the_timeout_of_a_running_pause(pause_timeout_s, expected_s):
    worker = FakeWorker()
    worker.owns_layers = False
    limits = WorkerLimits(
        10**9, 10**9, is_paused=True, pause_reason="schedule", pause_timeout_s=pause_timeout_s
    )
    await drain_worker(worker, mock.AsyncMock(return_value=limits), ShutdownRequest(), timeout_s=20)
    assert (worker.limits.pause_reason, worker.limits.pause_timeout_s) == ("schedule", expected_s)


async def test_drain_follows_a_later_pause_and_limit():
    worker, applied = FakeWorker(), []
    samples = mock.AsyncMock(side_effect=[LIMITS, WorkerLimits(10**8, 10**9, is_paused=True)])

    def record_limits(limits):
        applied.append((limits.memory_bytes, limits.pause_reason, limits.pause_timeout_s))
        worker.owns_layers = len(applied) < 2

    worker.set_limits = record_limits
    await asyncio.wait_for(drain_worker(worker, samples, ShutdownRequest(), timeout_s=120), 30)
    assert applied == [(10**9, "shutdown", 120), (10**8, "owner", 20)]


async def test_second_signal_ends_the_drain():
    with handle_termination_signals() as shutdown:
        signal.raise_signal(signal.SIGTERM)
        await shutdown.requested.wait()
        drain = asyncio.create_task(
            drain_worker(FakeWorker(), poll_limits, shutdown, timeout_s=600)
        )
        await asyncio.sleep(0.2)
        assert not drain.done()
        signal.raise_signal(signal.SIGINT)
        await asyncio.wait_for(drain, 30)


def test_data_directory_is_private_and_exclusive(tmp_path):
    data_directory = tmp_path / "worker"
    with lock_data_directory(data_directory):
        assert data_directory.stat().st_mode & 0o777 == 0o700
        with pytest.raises(LayerpoolError, match="in use"), lock_data_directory(data_directory):
            pass
    with lock_data_directory(data_directory):
        pass


def install_fake_inhibitor(directory, monkeypatch, script):
    program = directory / ("caffeinate" if sys.platform == "darwin" else "systemd-inhibit")
    program.write_text(f"#!/bin/sh\n{script}\n")
    program.chmod(0o755)
    monkeypatch.setenv("PATH", f"{directory}{os.pathsep}{os.environ['PATH']}")


@pytest.mark.multiprocess
def test_inhibitor_runs_only_while_active(tmp_path, monkeypatch):
    pid_path = tmp_path / "pid"
    install_fake_inhibitor(tmp_path, monkeypatch, f"echo $$ >> {pid_path}; exec cat")
    inhibitor = SleepInhibitor()
    while not (pid_path.exists() and pid_path.read_text()):
        inhibitor.set_active(True)
        time.sleep(0.01)
    (pid,) = map(int, pid_path.read_text().split())
    inhibitor.set_active(False)
    with pytest.raises(ProcessLookupError):
        os.kill(pid, 0)


@pytest.mark.multiprocess
@pytest.mark.skipif(sys.platform != "linux", reason="needs polkit's action names")
def test_inhibitor_requests_only_what_the_units_polkit_rule_allows(tmp_path, monkeypatch):
    output_path = tmp_path / "arguments"
    install_fake_inhibitor(tmp_path, monkeypatch, f'echo "$1" > {output_path}; exec cat')
    inhibitor = SleepInhibitor()
    while not (output_path.exists() and output_path.read_text()):
        inhibitor.set_active(True)
        time.sleep(0.01)
    inhibitor.set_active(False)
    assert output_path.read_text() == "--what=sleep\n"


@pytest.mark.multiprocess
def test_refused_inhibitor_is_reported_and_not_restarted(tmp_path, monkeypatch, caplog):
    install_fake_inhibitor(tmp_path, monkeypatch, f"echo run >> {tmp_path}/runs; exit 1")
    inhibitor = SleepInhibitor()
    while "keep_awake has no effect" not in caplog.text:
        inhibitor.set_active(True)
        time.sleep(0.01)
    inhibitor.set_active(True)
    time.sleep(0.1)
    assert (tmp_path / "runs").read_text() == "run\n"
