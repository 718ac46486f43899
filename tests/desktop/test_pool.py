"""What a desktop's user and its administrator do to a serving pool."""

import os
import signal
import subprocess
import sys
import time

import psutil

from tests.desktop.pool_helpers import BackgroundLoad, get_node, list_owners


def create_load(pool, urls=None):
    return BackgroundLoad(urls or pool.urls, pool.api_key, pool.model.path)


def run_local_command(pool, worker, *arguments):
    data_directory = pool.get_data_directory(worker)
    command = [sys.executable, "-m", "layerpool", *arguments, "--data-directory", data_directory]
    subprocess.run(command, check=True, capture_output=True)


def wait_for_state(pool, worker, *states):
    def has_state():
        node = get_node(pool.get_status(), worker)
        return node is not None and node.state in states

    pool.wait_until(has_state, f"{worker} to be {' or '.join(states)}")


def count_log_lines(pool, host, text):
    return pool.get_log_path(host).read_text().count(text)


def restart_worker(pool, worker):
    connection_count = count_log_lines(pool, worker, "connected to coordinator")
    pool.start_host(worker)
    pool.wait_until(
        lambda: count_log_lines(pool, worker, "connected to coordinator") > connection_count,
        f"{worker} to reconnect",
    )


def test_pause_moves_layers_away_and_survives_a_crash(local_pool):
    pool = local_pool
    worker = list_owners(pool.get_status())[0]
    with create_load(pool) as load:
        run_local_command(pool, worker, "pause")
        wait_for_state(pool, worker, "drained")
        pool.kill_host(worker)
        restart_worker(pool, worker)
        wait_for_state(pool, worker, "drained")
        load.wait_for_tokens()
        assert worker not in list_owners(pool.get_status())
        run_local_command(pool, worker, "resume")
        wait_for_state(pool, worker, "serving", "spare")


def test_lower_memory_limit_moves_layers_away(local_pool):
    pool = local_pool
    worker = list_owners(pool.get_status())[0]
    with create_load(pool) as load:
        run_local_command(pool, worker, "limit", "--memory-gb", "0.2")
        pool.wait_until(lambda: worker not in list_owners(pool.get_status()), "the layers to move")
        load.wait_for_tokens()


def test_drain_survives_restarts_of_the_worker_and_the_coordinator(local_pool):
    pool = local_pool
    worker = list_owners(pool.get_status())[0]
    (coordinator,) = pool.spec.coordinator_names
    pool.drain_host(worker)
    wait_for_state(pool, worker, "drained")
    pool.kill_host(worker)
    pool.kill_host(coordinator)
    pool.start_host(coordinator)
    restart_worker(pool, worker)
    pool.wait_until_ready()
    wait_for_state(pool, worker, "drained")
    with create_load(pool):
        assert worker not in list_owners(pool.get_status())


def test_rolling_restart_loses_no_stream(start_pool, monkeypatch, tmp_path):
    (tmp_path / "worker.toml").write_text("shutdown_timeout_s = 120")
    monkeypatch.setenv("LAYERPOOL_WORKER_CONFIG", str(tmp_path / "worker.toml"))
    pool = start_pool()
    with create_load(pool) as load:
        for worker in (spec.name for spec in pool.spec.workers):
            os.kill(pool.get_pid(worker), signal.SIGTERM)
            while pool.is_running(worker):
                load.wait_for_tokens()
            assert pool.collect_exits() == {worker: 0}
            assert count_log_lines(pool, worker, "drained in") == 1
            restart_worker(pool, worker)
            wait_for_state(pool, worker, "serving", "spare")
            load.wait_for_tokens()
    assert len(pool.get_status().nodes) == len(pool.spec.workers) + 1  # and the origin


def test_idle_pool_uses_almost_no_cpu(local_pool):
    """A loaded virtual machine can triple every process's CPU time for a while.

    So each window must stay below three times the bound, and one below the bound itself.
    """
    pool = local_pool
    with create_load(pool):
        pass
    processes = {host: psutil.Process(pool.get_pid(host)) for host in pool.spec.host_names}
    for process in processes.values():
        process.cpu_percent()
    for _ in range(36):
        time.sleep(5)
        cpu_percents = {host: process.cpu_percent() for host, process in processes.items()}
        assert max(cpu_percents.values()) < 3 * 15, cpu_percents
        if max(cpu_percents.values()) < 15:
            break
    assert max(cpu_percents.values()) < 15, cpu_percents
