"""The administrator's caps and schedule for all desktops."""

import dataclasses
import json
import subprocess
import sys
import time
import tomllib
import urllib.error
import urllib.request
from datetime import datetime, timedelta

import pytest

from layerpool.desktop.config import WorkerConfig
from layerpool.desktop.limits import LimitSampler, compute_limits
from layerpool.desktop.overrides import Overrides, read_overrides
from layerpool.desktop.pool_limits import PoolLimits, encode_pool_limits
from layerpool.desktop.schedule import ScheduleWindow
from layerpool.settings import WorkerLimits
from tests.desktop.pool_helpers import BackgroundLoad, get_node

GB = 10**9
CAPS = WorkerLimits(32 * GB, 100 * GB, 0.5, network_bytes_per_s=25e6)
MONDAY_NOON = datetime(2024, 1, 1, 12)
NO_OVERRIDES = Overrides()


def get_limits(pool_limits, schedule=(), overrides=NO_OVERRIDES):
    return compute_limits(CAPS, schedule, overrides, 1000 * GB, MONDAY_NOON, 300, pool_limits)


def test_desktop_lowers_the_pools_caps_but_cannot_raise_them():
    assert get_limits(PoolLimits(64, 200, 1.0, 1000)) == CAPS
    overrides = Overrides(64 * GB, 200 * GB, 1.0, network_bytes_per_s=10**9)
    limits = get_limits(PoolLimits(8, 10, 0.25, 100), overrides=overrides)
    assert limits == WorkerLimits(8 * GB, 10 * GB, 0.25, network_bytes_per_s=12.5e6)


def test_windows_of_the_pool_and_of_the_desktop_both_apply():
    pool_limits = PoolLimits(schedule=(ScheduleWindow("09:00", "18:00", network_mbit_s=80),))
    limits = get_limits(pool_limits, [ScheduleWindow("11:00", "13:00", memory_gb=4)])
    assert limits == dataclasses.replace(CAPS, memory_bytes=4 * GB, network_bytes_per_s=10e6)


@pytest.mark.parametrize(
    ("windows", "expected_hours"),
    [
        ([("09:00", "18:00")], 6),
        ([("12:04", "13:00")], 1),
        ([("09:00", "13:00"), ("13:04", "15:00")], 3),
        ([("09:00", "13:00"), ("13:06", "15:00")], 1),
        ([("00:00", "24:00", ("mon", "tue", "wed"))], 60),
        ([("00:00", "24:00")], None),
        ([("14:00", "15:00")], None),
    ],
)
def test_pause_ends_after_all_windows_that_continue_it(windows, expected_hours):
    first, *others = (ScheduleWindow(*window, paused=True) for window in windows)
    limits = get_limits(PoolLimits(schedule=(first,)), others)
    expected_s = expected_hours and (MONDAY_NOON + timedelta(hours=expected_hours)).timestamp()
    assert limits.pause_end_unix_time_s == expected_s


def test_owners_pause_has_no_end():
    pool_limits = PoolLimits(schedule=(ScheduleWindow("09:00", "18:00", paused=True),))
    limits = get_limits(pool_limits, overrides=Overrides(is_paused=True))
    assert (limits.pause_reason, limits.pause_end_unix_time_s) == ("owner", None)


def test_limits_of_an_unknown_format_leave_the_previous_ones_in_force(tmp_path, caplog):
    sampler = LimitSampler(WorkerConfig(data_directory=str(tmp_path)))
    sampler.set_pool_limits(encode_pool_limits(PoolLimits(cpu_fraction=0.25)))
    sampler.set_pool_limits(b'{"format_version": 2, "limits": {}}')
    assert sampler.sample_limits().cpu_fraction == 0.25
    assert "format_version" in caplog.text


def test_overrides_marker_of_an_earlier_release_is_read(tmp_path):
    (tmp_path / "overrides.v1.pending.5,null,0.5,true,1").touch()
    assert read_overrides(tmp_path) == Overrides(5, None, 0.5, is_paused=True)


def run_pool_limits(pool, *arguments):
    command = [sys.executable, "-m", "layerpool", "pool-limits", "--cluster", pool.cluster_path]
    return subprocess.run([*command, *arguments], capture_output=True, text=True, check=False)


def set_pool_limits(pool, path, text):
    path.write_text(text)
    result = run_pool_limits(pool, path)
    assert tomllib.loads(result.stdout) == tomllib.loads(text), result.stderr


def list_workers(pool):
    return [node for node in pool.get_status().nodes if not node.is_origin]


def request_refusal(pool):
    body = json.dumps({"prompt": [1], "max_tokens": 1}).encode()
    headers = {"Authorization": f"Bearer {pool.api_key}", "Content-Type": "application/json"}
    with pytest.raises(urllib.error.HTTPError) as error:
        urllib.request.urlopen(
            urllib.request.Request(f"{pool.urls[0]}/v1/completions", body, headers)
        )
    with error.value as response:
        return response.status, response.headers, json.load(response)["error"]["message"]


def test_caps_reach_all_workers_and_survive_restarts(local_pool, tmp_path):
    pool, path = local_pool, tmp_path / "limits.toml"

    def wait_for_memory_limit(size_bytes):
        pool.wait_until(
            lambda: [node.memory_limit_bytes for node in list_workers(pool)] == [size_bytes] * 3,
            f"memory limits of {size_bytes} bytes",
        )

    assert tomllib.loads(run_pool_limits(pool).stdout) == {}
    set_pool_limits(pool, path, "memory_gb = 0.35\nnetwork_mbit_s = 80")
    wait_for_memory_limit(350_000_000)
    path.write_text("memory_gigabytes = 1")
    assert "memory_gigabytes" in run_pool_limits(pool, path).stderr
    for host in (*pool.spec.coordinator_names, "desk-0"):
        pool.kill_host(host)
        pool.start_host(host)
    pool.wait_until_ready()
    wait_for_memory_limit(350_000_000)
    pool.wait_until(
        lambda: 0 < get_node(pool.get_status(), "desk-0").link_bytes_per_s <= 10e6, "a link probe"
    )
    with BackgroundLoad(pool.urls, pool.api_key, pool.model.path) as load:
        assert run_pool_limits(pool, "--reset").returncode == 0
        wait_for_memory_limit(400_000_000)
        load.wait_for_tokens()


def test_refusal_in_a_scheduled_pause_says_when_service_returns(local_pool, tmp_path):
    pool, now_s = local_pool, time.time()
    end_s = (now_s + 7200) // 60 * 60
    start, end = (time.strftime("%H:%M", time.localtime(s)) for s in (now_s - 7200, end_s))
    text = f'[[schedule]]\nstart = "{start}"\nend = "{end}"\npaused = true'
    set_pool_limits(pool, tmp_path / "limits.toml", text)
    pool.wait_until(lambda: {node.state for node in list_workers(pool)} == {"drained"}, "the pause")
    pool.wait_until(lambda: not pool.get_status().is_admitting, "the end of admission")
    request_s = time.time()
    status, headers, message = request_refusal(pool)
    assert status == 503
    assert end_s - time.time() <= int(headers["Retry-After"]) <= end_s - request_s + 1
    assert time.strftime("Service returns at %Y-%m-%d %H:%M", time.localtime(end_s)) in message
    assert "resume" not in message and "--undo" not in message
    assert pool.get_status().outage.end_unix_time_s == end_s
    run_pool_limits(pool, "--reset")
    pool.wait_until_ready()
