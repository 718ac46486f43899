"""A worker gives its desktop back while other programs want the CPU."""

import math
import os
import subprocess
import sys

import psutil
import pytest

from layerpool.desktop import cpu_pressure
from layerpool.desktop.cgroups import read_cpu_quota
from layerpool.desktop.cpu_pressure import (
    MAX_RECOVERY_S,
    MIN_RECOVERY_S,
    CpuCounters,
    YieldState,
    has_contention,
    is_layerpool_command,
    update_yield_state,
)
from layerpool.testbed.hosts.spec import WorkerSpec
from tests.conftest import WORKER_MEMORY_BYTES
from tests.desktop.pool_helpers import BackgroundLoad, get_node


def create_counters(busy_s=0, idle_s=0, layerpool_s=0, run_s=0, wait_s=0, throttled_count=0):
    return CpuCounters(
        {0: busy_s}, {0: idle_s}, {1: layerpool_s}, {"1": run_s}, {"1": wait_s}, throttled_count
    )


@pytest.mark.parametrize(
    ("counters", "is_contended"),
    [
        pytest.param((8, 0, 0.8, 0.8, 3), True, id="render"),
        pytest.param((1, 0, 0.5, 0.5, 1), True, id="render with the worker's priority"),
        pytest.param((8, 0, 0.016, 0.016, 0.025), True, id="render beside an idle worker"),
        pytest.param((8, 0, 0.8, 0, 0), True, id="render on a system without wait times"),
        pytest.param((5, 3, 2, 2, 1), False, id="free cores"),
        pytest.param((8, 0, 7.5, 0.5, 1), False, id="other layerpool processes"),
        pytest.param((8, 0, 4, 4, 0.1), False, id="programs at idle priority"),
        pytest.param((1, 0, 0.016, 0.016, 0.006), False, id="the same beside an idle worker"),
        pytest.param((5, 0, 2.7, 0.8, 0.5), False, id="the same beside other workers"),
        pytest.param((1, 0, 0.7, 0.7, 0.49), False, id="the same on one core"),
        pytest.param((0.3, 0.7, 0.3, 0.3, 0.7, 10), False, id="quota"),
        pytest.param((1, 0, 0.3, 0.3, 0.7, 10), False, id="quota and programs at idle priority"),
        pytest.param((0.3, 0, 0.3, 0.3, 0.4), False, id="steal time"),
        pytest.param((), False, id="no tick"),
    ],
)
def test_only_other_programs_are_contention(counters, is_contended):
    assert has_contention(create_counters(), create_counters(*counters)) is is_contended


@pytest.mark.parametrize(
    ("command", "is_layerpool"),
    [
        ("/opt/layerpool/bin/python -P -m layerpool worker", True),
        ("python3 /usr/local/bin/layerpool coordinator", True),
        (r"C:\Python\Scripts\layerpool.exe worker", True),
        ("python -P -m layerpool.coordinator.samplers", True),
        ("/opt/layerpool/bin/python render.py", False),
        ("blender -b scene.blend -o layerpool", False),
    ],
)
def test_layerpool_processes_are_recognized(command, is_layerpool):
    assert is_layerpool_command(command.split()) is is_layerpool


def list_change_times_s(is_contended_at, duration_s):
    state, times_s = YieldState(), []
    for now_s in range(duration_s):
        previous, state = state, update_yield_state(state, is_contended_at(now_s), now_s)
        if state.is_yielding != previous.is_yielding:
            times_s.append(now_s)
    return times_s


def test_yielding_starts_at_the_second_sample_and_ends_after_the_recovery_time():
    assert list_change_times_s(lambda now_s: 10 <= now_s <= 100, 300) == [11, 100 + MIN_RECOVERY_S]


def test_single_samples_neither_start_nor_extend_yielding():
    assert list_change_times_s(lambda now_s: now_s < 10 or now_s % 7 == 0, 300) == [1, 39]


def test_gaps_between_the_frames_of_a_render_cause_few_returns():
    times_s = list_change_times_s(lambda now_s: now_s < 7200 and now_s % 200 < 100, 9000)
    assert len(times_s) == 6
    assert times_s[-1] <= 7200 + MAX_RECOVERY_S


@pytest.mark.skipif(sys.platform != "linux", reason="sets the CPU affinity")
@pytest.mark.skipif(read_cpu_quota() < math.inf, reason="waits for a quota are no contention")
def test_worker_sheds_everything_beside_a_render_and_returns_when_it_is_needed(start_pool):
    """The render never ends, since other tests may keep its core busy in any case."""
    first = WorkerSpec("desk-0", WORKER_MEMORY_BYTES, environment={"LAYERPOOL_YIELD_CPU": "true"})
    others = [WorkerSpec(f"desk-{i}", WORKER_MEMORY_BYTES, speed=4) for i in (1, 2)]
    pool, core = start_pool([first, *others]), max(os.sched_getaffinity(0))

    def get_state():
        node = get_node(pool.get_status(), "desk-0")
        return node.is_yielding, bool(node.owned_layers or node.assigned_layers)

    for thread in psutil.Process(pool.get_pid("desk-0")).threads():
        os.sched_setaffinity(thread.id, [core])
    command = [sys.executable, "-c", "while True: pass"]
    with (
        BackgroundLoad(pool.urls, pool.api_key, pool.model.path, retry_refusals=True) as load,
        subprocess.Popen(command, start_new_session=True) as render,
    ):
        try:
            os.sched_setaffinity(render.pid, [core])
            pool.wait_until(lambda: get_state() == (True, False), "desk-0 to hold nothing")
            for worker in others:
                pool.kill_host(worker.name)
            load.wait_for_new_request()
            assert get_state()[1]
        finally:
            render.kill()


@pytest.mark.skipif(sys.platform != "linux", reason="replaces /proc/stat")
def test_offline_cores_do_not_shift_the_numbers_of_the_others(tmp_path, monkeypatch):
    rows = [f"cpu{core} {core * 100} 0 0 0 0 0 0 0 0 0\n" for core in (0, 2, 4, 6)]
    (tmp_path / "stat").write_text("cpu  0 0 0 0 0 0 0 0 0 0\n" + "".join(rows))
    monitor = cpu_pressure.CpuMonitor()
    monkeypatch.setattr(psutil, "PROCFS_PATH", str(tmp_path))
    monkeypatch.setattr(cpu_pressure, "STATISTICS_PATH", tmp_path / "stat", raising=False)
    monkeypatch.setattr(cpu_pressure, "_get_cores", lambda process: {2, 6})
    assert monitor._read_counters().busy_s == {2: 2.0, 6: 6.0}
