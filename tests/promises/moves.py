"""Aims faults at the steps of moves, reloads and drafts on real processes, and checks the record.

Usage: python -m tests.promises.moves OUTPUT_DIRECTORY --seed SEED. Link faults need root.
"""

import argparse
import contextlib
import json
import math
import os
import random
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

from layerpool.models.directory import open_model
from layerpool.settings import RUNTIME_ALLOWANCE_BYTES
from layerpool.testbed.hosts.launcher import raise_file_limit
from layerpool.testbed.hosts.model_cache import create_synthetic_model
from layerpool.testbed.hosts.network import LOOPBACK_ADDRESS
from layerpool.testbed.hosts.spec import PoolSpec, WorkerSpec
from layerpool.testbed.scenario import ModelTable
from tests.promises.__main__ import FORBIDDEN_LOG_TEXTS, check_cache_release
from tests.promises.checker import check_history, summarize_history
from tests.promises.driver import Driver
from tests.promises.feature_checker import check_feature_history
from tests.promises.history import History, get_time_s, write_history
from tests.promises.links_proxy import PROXY_ADDRESS, FrameProxy, ProxiedNetwork
from tests.promises.moves_faults import list_rounds
from tests.promises.pool import FaultyPool
from tests.promises.speculation_recorder import SpeculationRecorder, check_logprob_streams

MODEL = ModelTable(
    layer_count=12,
    layer_weight_bytes=12_000_000,
    cache_bytes_per_token=1000,
    activation_bytes=1024,
    max_context_tokens=2048,
    batch_cost_ms=1.2,
    token_cost_ms=0.05,
    context_cost_ms=0.01,
)
WORKER_SPEEDS = (1.0, 0.7, 0.5, 1.0, 0.7)
LINK_BYTES_PER_S = 15e6
SUITES = {  # each worker's memory over the weights, and the pool's features
    "default": (0.8, set()),
    "tight": (0.48, {"replicated"}),
    "drafts": (0.6, {"drafts"}),
    "frames": (0.8, {"drafts", "proxy"}),
}
SUMMARY_KEYS = (
    *("fault_count", "outcomes", "error_codes", "token_count", "epoch_count", "preemption_count"),
    *("max_accepted_draft_count", "longest_pause_s", "single_fault_pauses_s"),
)


class AimedPool(FaultyPool):
    def __init__(self, spec, state_directory, log_directory):
        super().__init__(spec, state_directory, log_directory, disk_bytes=None)
        self.has_drafts = "--draft-model" in spec.coordinator_arguments
        self.aimed_counts = Counter()  # of faults, by step
        self.proxy = None

    @property
    def urls(self):
        return [url.replace(PROXY_ADDRESS, LOOPBACK_ADDRESS) for url in super().urls]

    def create_proxy(self):
        """Call this before `start`."""
        self.network = ProxiedNetwork(self.spec.host_names)
        secrets = [b"coordinator-0", b"desk-0", bytes(self.model.read_weights(0, 64, 16))]
        names, size_bytes = self.spec.coordinator_names, self.model.manifest.activation_bytes
        self.proxy = FrameProxy(self.network, names, size_bytes, secrets, self.spec.seed)
        return self.proxy


def create_pool_spec(model_path, suite, seed):
    """The disks are too small for the model, so that moves copy weights."""
    memory_share, features = SUITES[suite]
    manifest = open_model(model_path).manifest
    size_bytes = math.ceil(memory_share * sum(layer.size_bytes for layer in manifest.layers))
    has_draft_model = "drafts" in features and manifest.backend == "synthetic"
    return PoolSpec(
        model_path,
        tuple(
            WorkerSpec(f"desk-{index}", RUNTIME_ALLOWANCE_BYTES + size_bytes, speed)
            for index, speed in enumerate(WORKER_SPEEDS)
        ),
        3 if "replicated" in features else 1,
        None if "proxy" in features else LINK_BYTES_PER_S,
        seed=seed,
        coordinator_arguments=("--draft-model", str(model_path)) if has_draft_model else (),
        disk_bytes=size_bytes,
    )


def run_rounds(driver, seed, duration_s, kinds):
    generator, rounds, queue = random.Random(seed), list_rounds(driver.pool), []
    names, deadline_s = kinds or list(rounds), get_time_s() + duration_s
    while driver.wait_for_recovery() and get_time_s() < deadline_s:
        queue = queue or generator.sample(names, len(names))
        name = queue.pop()
        driver._inject(name, rounds[name], generator.random(), set())


def record_history(pool, history, options):
    """Return the streams with log probabilities, which `history` does not contain."""
    pool.wait_until_ready()
    pool.set_links_limited(True)
    history.coordinator_names = pool.spec.coordinator_names
    with SpeculationRecorder(
        *(pool.get_cluster(), history, pool.spec.seed),
        *(options.concurrency, 2, options.max_output_tokens),
        api_concurrency=0,
        conversation_concurrency=1,
        schema_concurrency=1,
        burst_size=0,
        logprob_concurrency=2,
    ) as recorder:
        driver = Driver(pool, recorder, history, min_worker_count=3, is_persistent=False)
        run_rounds(driver, pool.spec.seed, options.duration_s, options.kinds)
        recorder.finish_requests()
        check_cache_release(recorder, history)
        recorder.audit_requests()
    return recorder.logprob_streams


def check_suite(options, suite, seed):
    """Print a summary and the broken promises, and return their number."""
    output_directory, history = options.output_directory / suite, History()
    spec = create_pool_spec(options.model, suite, seed)
    with tempfile.TemporaryDirectory() as directory:
        pool = AimedPool(spec, Path(directory), output_directory / "logs")
        proxy = pool.create_proxy() if "proxy" in SUITES[suite][1] else contextlib.nullcontext()
        with proxy, pool:
            try:
                logprob_streams = record_history(pool, history, options)
            finally:
                write_history(history, output_directory)
    for path in pool.log_directory.glob("*.log"):
        for text, promise in FORBIDDEN_LOG_TEXTS.items():
            if text in path.read_text(errors="replace"):
                history.add_violation(promise, f"{path} contains {text!r}")
    if pool.proxy and pool.proxy.counts["plaintext"]:
        history.add_violation("frames", "a frame contains a node's name or weights as plaintext")
    violations = check_history(history, options.model) + check_feature_history(history)
    violations += check_logprob_streams(logprob_streams, options.model)
    summary = {
        key: value for key, value in summarize_history(history).items() if key in SUMMARY_KEYS
    }
    summary["logprob_stream_count"] = len(logprob_streams)
    summary |= {"aimed_faults": pool.aimed_counts, "frames": pool.proxy and pool.proxy.counts}
    print(f"suite {suite}, seed {seed}, load {os.getloadavg()[0]:.0f}: {json.dumps(summary)}")
    for violation in violations[:20]:
        print(f"{violation.time_s:.1f} BROKEN {violation.promise}: {violation.message}", flush=True)
    return len(violations)


def run_simulations(options):
    command = [sys.executable, "-m", "tests.promises.moves_simulation"]
    command += ["--first-seed", str(options.seed * 1000), "--seeds", str(options.simulations)]
    return subprocess.run([*command, "--jobs", str(len(os.sched_getaffinity(0)))]).returncode


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.promises.moves")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--suites", nargs="*", choices=SUITES, default=list(SUITES))
    parser.add_argument("--kinds", nargs="+", default=[], help="of rounds; default: all")
    parser.add_argument("--duration-s", type=float, default=120, help="of each suite's faults")
    parser.add_argument("--simulations", type=int, default=100, help="number of simulated seeds")
    parser.add_argument("--model", type=Path, help="default: a 144 MB synthetic model")
    parser.add_argument("--concurrency", type=int, default=12)
    parser.add_argument("--max-output-tokens", type=int, default=300)
    options = parser.parse_args()
    os.environ.pop("LAYERPOOL_YIELD_CPU", None)
    raise_file_limit()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    if options.model is None:
        options.model = options.output_directory / "model"
        if not options.model.exists():
            create_synthetic_model(options.model, MODEL)
    violation_count = sum(
        check_suite(options, suite, options.seed + index)
        for index, suite in enumerate(options.suites)
    )
    sys.stdout.flush()
    has_failed_seeds = options.simulations and run_simulations(options)
    print("FAILED" if violation_count or has_failed_seeds else "PASSED")
    return 1 if violation_count or has_failed_seeds else 0


if __name__ == "__main__":
    sys.exit(main())
