"""An outage names its cause, in the 503, in `status` and in the log."""

import math
import subprocess
import sys
import time

import openai
import pytest

from layerpool.settings import RUNTIME_ALLOWANCE_BYTES
from layerpool.testbed.hosts.pool import LocalPool
from layerpool.testbed.hosts.spec import PoolSpec, WorkerSpec
from tests.conftest import TINY_MODEL
from tests.desktop.pool_helpers import BackgroundLoad, get_node, list_owners
from tests.desktop.test_pool import run_local_command, wait_for_state


def run_admin_command(pool, *arguments):
    command = [sys.executable, "-m", "layerpool", *arguments, "--cluster", pool.cluster_path]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    return result.stdout + result.stderr


def get_refusal(pool):
    client = openai.OpenAI(base_url=f"{pool.urls[0]}/v1", api_key=pool.api_key, max_retries=0)
    with client, pytest.raises(openai.InternalServerError) as refusal:
        client.completions.create(model=pool.model.manifest.name, prompt="a", max_tokens=1)
    assert (refusal.value.status_code, refusal.value.code) == (503, "pool_unavailable")
    return refusal.value.body["message"]


def wait_for_outage(pool, cause):
    def has_outage():
        status = pool.get_status()
        is_refusing = all(p.load.state not in ("serving", "loading") for p in status.pipelines)
        return is_refusing and status.outage and status.outage.cause == cause

    pool.wait_until(has_outage, f"an outage with the cause {cause}")
    log_path = pool.get_log_path(pool.spec.coordinator_names[0])
    pool.wait_until(lambda: pool.get_status().outage.message in log_path.read_text(), "the log")
    outage = pool.get_status().outage
    assert get_refusal(pool) == str(outage)
    return outage


def list_warning_causes(pool):
    return [warning.cause for warning in pool.get_status().warnings]


def restart_coordinator(pool):
    (coordinator,) = pool.spec.coordinator_names
    pool.kill_host(coordinator)
    pool.start_host(coordinator)


def test_dead_workers_stay_listed_until_they_are_removed(start_pool):
    pool = start_pool(workers=2)
    assert "is connected" in run_admin_command(pool, "remove", "desk-0")
    pool.drain_host("desk-1")
    wait_for_state(pool, "desk-1", "drained")
    for name in ("desk-0", "desk-1"):
        pool.kill_host(name)
    assert "memory" not in str(wait_for_outage(pool, "workers_unreachable"))
    restart_coordinator(pool)
    pool.wait_until(lambda: get_node(pool.get_status(), "desk-0"), "the stored nodes")
    nodes = [node for node in pool.get_status().nodes if node.name != "origin"]
    assert [(node.state, node.drain_reasons) for node in nodes] == [
        ("unreachable", []),
        ("unreachable", ["administrator"]),
    ]
    assert all(node.last_seen_unix_time_s for node in nodes)
    assert "Not connected: desk-0." in run_admin_command(pool, "status")
    assert "Removed desk-1" in run_admin_command(pool, "remove", "desk-1")
    assert [node.name for node in pool.get_status().nodes] == ["desk-0", "origin"]
    assert "no node named" in run_admin_command(pool, "remove", "desk-1")


def test_missing_memory_is_enough_to_serve(start_pool):
    pool = start_pool(workers=1)
    limit_bytes = RUNTIME_ALLOWANCE_BYTES + 2 * TINY_MODEL.layer_weight_bytes
    pool.limit_memory("desk-0", limit_bytes)
    outage = wait_for_outage(pool, "insufficient_memory")
    assert f"{math.ceil(outage.missing_memory_bytes / 1e7) / 100:.2f} GB are" in outage.message
    pool.limit_memory("desk-0", limit_bytes + outage.missing_memory_bytes)
    pool.wait_until_ready()


def test_blocked_ports_are_not_called_a_lack_of_memory(tmp_path, tiny_model_path, monkeypatch):
    """The workers listen on 127.0.0.1, but advertise another loopback address."""
    get_arguments = LocalPool._get_worker_arguments
    monkeypatch.setattr(
        LocalPool,
        "_get_worker_arguments",
        lambda *arguments: [*get_arguments(*arguments), "--advertise-host", "127.0.0.2"],
    )
    workers = tuple(WorkerSpec(f"desk-{index}", 400_000_000) for index in range(2))
    with LocalPool(PoolSpec(tiny_model_path, workers), tmp_path / "pool") as pool:
        manifest = pool.model.manifest
        cache_bytes = manifest.min_context_tokens * manifest.cache_bytes_per_token
        model_bytes = manifest.weight_bytes + manifest.layer_count * cache_bytes
        for worker in workers:
            pool.limit_memory(worker.name, RUNTIME_ALLOWANCE_BYTES + model_bytes * 0.7)
        outage = wait_for_outage(pool, "workers_excluded")
    assert "cannot connect to desk-" in outage.message
    assert "firewall" in outage.remedy


def test_drained_node_gets_no_layers_when_the_others_are_drained_too(start_pool):
    pool = start_pool(workers=2)
    pool.drain_host("desk-0")
    wait_for_state(pool, "desk-0", "drained")
    pool.drain_host("desk-1")
    wait_for_state(pool, "desk-1", "draining")
    pool.kill_host("desk-1")
    assert "desk-0 (administrator)" in wait_for_outage(pool, "workers_drained").message
    assert get_node(pool.get_status(), "desk-0").assigned_layers == []


def test_owners_pause_stops_the_only_worker(start_pool):
    pool = start_pool(workers=1)
    with BackgroundLoad(pool.urls, pool.api_key, pool.model.path, retry_refusals=True) as load:
        run_local_command(pool, "desk-0", "pause")
        assert "desk-0 (owner)" in wait_for_outage(pool, "workers_drained").message
        busy_s = get_node(pool.get_status(), "desk-0").statistics["busy_s"]
        pool.drain_host("desk-0")
        assert "`layerpool resume`" in run_admin_command(pool, "drain", "desk-0", "--undo")
        assert get_node(pool.get_status(), "desk-0").statistics["busy_s"] == busy_s
        run_local_command(pool, "desk-0", "resume")
        load.wait_for_new_request()


def test_history_of_moves_survives_a_restart_of_the_coordinator(local_pool):
    pool = local_pool
    owner = list_owners(pool.get_status())[0]
    pool.drain_host(owner)
    wait_for_state(pool, owner, "drained")
    cutovers = pool.get_status().pipelines[0].cutovers
    assert owner in {move.source for cutover in cutovers for move in cutover.moves}
    assert f"{owner} > desk-" in run_admin_command(pool, "status")
    restart_coordinator(pool)
    pool.wait_until_ready()
    assert pool.get_status().pipelines[0].cutovers[: len(cutovers)] == cutovers


@pytest.mark.parametrize(
    ("module", "statement", "reason"),
    [
        (
            "models.synthetic.backend",
            "module.SyntheticBackend.compute_known_answer = lambda self: 'wrong'",
            "fails the known-answer test",
        ),
        ("protocol.messages", "module.PROTOCOL_VERSION = 1", "with protocol 1"),
    ],
)
def test_worker_that_cannot_run_the_model_is_listed_with_the_reason(
    start_pool, tmp_path, module, statement, reason
):
    (tmp_path / "sitecustomize.py").write_text(f"import layerpool.{module} as module\n{statement}")
    faulty = WorkerSpec("faulty", is_online=False, environment={"PYTHONPATH": str(tmp_path)})
    pool = start_pool(workers=[WorkerSpec("desk-0", 400_000_000), faulty])
    pool.start_host("faulty")
    deadline_s = time.monotonic() + 120
    while (node := get_node(pool.get_status(), "faulty")) is None:  # `wait_until` fails at its exit
        assert time.monotonic() < deadline_s
        time.sleep(0.1)
    assert node.state == "incompatible"
    assert reason in node.explanation
    assert list_warning_causes(pool) == ["workers_incompatible", "single_copy"]
