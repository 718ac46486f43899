"""`layerpool model inspect` on a pool of real processes that serves a synthetic model."""

import json
import os
import subprocess
import sys

import msgspec
import pytest

from layerpool.cli.access import PoolAccess
from layerpool.errors import LayerpoolError
from layerpool.models.llama.inspection import inspect_source
from layerpool.models.llama.manifest import derive_manifest
from layerpool.models.reference import generate_reference
from layerpool.protocol.messages import ModelProbeRequest
from layerpool.settings import RUNTIME_ALLOWANCE_BYTES
from layerpool.worker.probes.model import run_model_probe
from tests.conftest import WORKER_MEMORY_BYTES
from tests.models.llama.checkpoints import (
    QUANTIZABLE_SETTINGS,
    QWEN_EXPERT_SETTINGS,
    generate_tensors,
    write_checkpoint,
)

pytestmark = pytest.mark.multiprocess


@pytest.fixture
def checkpoint(tmp_path):
    settings = QUANTIZABLE_SETTINGS
    return write_checkpoint(tmp_path / "checkpoint", settings, generate_tensors(settings))


def start_inspect(directory, *arguments):
    environment = {k: v for k, v in os.environ.items() if not k.startswith("LAYERPOOL_")}
    return subprocess.Popen(
        [sys.executable, "-m", "layerpool", "model", "inspect", *map(str, arguments)],
        cwd=directory,
        env=environment | {"HOME": str(directory), "XDG_DATA_HOME": str(directory)},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )


def run_inspect(directory, *arguments):
    process = start_inspect(directory, *arguments)
    output = " ".join(process.communicate()[0].split())
    return process.returncode, output


def probe_model(pool, manifest):
    access = PoolAccess(pool.urls, pool.admin_key)
    return access.send_request("POST", "/admin/probe", msgspec.to_builtins(manifest), 90)


def test_streams_keep_their_tokens_during_an_estimate(local_pool, checkpoint, tmp_path):
    pool, completions = local_pool, []
    options = ("--quantize", "int4", "--streams", 4, "--cluster", pool.cluster_path, "--json")
    access = PoolAccess(pool.urls, pool.api_key)
    with start_inspect(tmp_path, checkpoint, *options) as process:
        while process.poll() is None:
            request = {"prompt": [10, 11], "seed": len(completions), "max_tokens": 40}
            request["ignore_eos"] = True
            body = request | {"model": pool.model.manifest.name, "return_token_ids": True}
            answer = access.send_request("POST", "/v1/completions", body)
            completions.append((request, answer["choices"][0]["token_ids"]))
        output = process.stdout.read()
    assert process.returncode == 0, output
    estimate = json.loads(output)["estimate"]
    assert (estimate["worker_count"], estimate["unmeasured_workers"]) == (3, {})
    assert estimate["memory_bytes"] == 3 * (WORKER_MEMORY_BYTES - RUNTIME_ALLOWANCE_BYTES)
    assert estimate["load"] == {"stream_count": 4, "prompt_tokens": 256, "output_tokens": 256}
    assert estimate["loaded"]["total_tokens_per_s"] > estimate["loaded"]["stream_tokens_per_s"] > 0
    requests, token_ids = zip(*completions, strict=True)
    assert list(token_ids) == generate_reference(pool.spec.model_path, list(requests))
    assert [node.failure_count for node in pool.get_status().nodes] == [0] * 4


def test_drained_worker_is_not_counted(local_pool, checkpoint, tmp_path):
    local_pool.drain_host("desk-2")
    exit_code, output = run_inspect(tmp_path, checkpoint, "--cluster", local_pool.cluster_path)
    assert exit_code == 0, output
    assert (
        "Pool: 2 workers with 400.0 MB for weights and cache Not counted: desk-2 (drain" in output
    )
    assert "Fits: yes" in output
    assert "16 streams: " in output


def test_mixture_of_experts_is_estimated(start_pool, tmp_path):
    pool, settings = start_pool(workers=1), QWEN_EXPERT_SETTINGS
    source = write_checkpoint(tmp_path / "experts", settings, generate_tensors(settings))
    options = ("--quantize", "int8", "--streams", 8, "--cluster", pool.cluster_path)
    exit_code, output = run_inspect(tmp_path, source, *options)
    assert exit_code == 0, output
    assert "8 streams: " in output


def test_probe_measures_the_costs_of_a_synthetic_model(start_pool):
    pool = start_pool(workers=1)
    manifest = pool.model.manifest
    config = manifest.config | {"batch_cost_ms": 8.0, "token_cost_ms": 1.0}
    [worker] = probe_model(pool, msgspec.structs.replace(manifest, config=config))["workers"]
    curve = dict(worker["costs"]["layer_curve"])
    assert curve[1] >= 0.95 * 0.009  # CPU time, which a busy machine can only extend
    assert curve[16] / curve[1] == pytest.approx(24 / 9, rel=0.2)


def test_invalid_manifests_stop_no_worker(start_pool, checkpoint):
    pool, manifest = start_pool(workers=1), inspect_source(checkpoint, None).manifest
    pid = pool.get_pid("desk-0")

    def get_error(**fields):
        changed = msgspec.structs.replace(manifest, config=manifest.config | fields)
        return probe_model(pool, derive_manifest(changed, False))["workers"][0]["error"]

    assert get_error(intermediate_size=2**40).startswith("intermediate_size is 1099511627776")
    assert get_error(query_head_count=0).startswith("query_head_count is 0")
    assert "head_size=24" in get_error(head_size=24)
    unknown = msgspec.structs.replace(manifest, backend="other")
    assert "unknown model backend 'other'" in probe_model(pool, unknown)["workers"][0]["error"]
    with pytest.raises(LayerpoolError, match="missing required field `name`"):
        probe_model(pool, {})
    with pytest.raises(LayerpoolError, match="admin"):
        PoolAccess(pool.urls, pool.api_key).send_request("POST", "/admin/probe", {})
    assert get_error() == ""
    assert pool.get_pid("desk-0") == pid
    pool.check_processes()


def test_worker_without_free_memory_is_not_probed(checkpoint):
    request = ModelProbeRequest(7, inspect_source(checkpoint, None).manifest)
    result = run_model_probe(request, 1, 10**7, lambda: None)
    assert (result.probe_id, result.costs) == (7, None)
    assert result.error.endswith("and 10 MB are free")


def test_missing_pool_is_an_error_only_with_a_load(checkpoint, tmp_path):
    exit_code, output = run_inspect(tmp_path, checkpoint)
    assert exit_code == 0
    assert "Pool memory, minimum: " in output
    assert "No speed estimate: neither" in output
    exit_code, output = run_inspect(tmp_path, checkpoint, "--streams", 4)
    assert exit_code == 1
    assert "error: neither" in output


def test_load_beyond_the_context_is_refused(checkpoint, tmp_path):
    exit_code, output = run_inspect(tmp_path, checkpoint, "--prompt-tokens", 500)
    assert exit_code == 1
    assert "--prompt-tokens 500 and --output-tokens 256 exceed the context" in output
