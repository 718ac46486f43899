"""Usage: python -m tests.promises {run,soak,record,check} --help. See docs/guarantees.md."""

import argparse
import json
import math
import os
import sys
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

from layerpool.models.directory import open_model
from layerpool.settings import RUNTIME_ALLOWANCE_BYTES, PoolSettings
from layerpool.testbed.admin import read_cluster
from layerpool.testbed.hosts.launcher import raise_file_limit
from layerpool.testbed.hosts.model_cache import create_synthetic_model
from layerpool.testbed.hosts.spec import PoolSpec, WorkerSpec
from layerpool.testbed.options import PoolOptions
from layerpool.testbed.scenario import ModelTable
from tests.promises.accounting_checker import check_accounting_history, summarize_accounting_history
from tests.promises.api_checker import check_api_history, summarize_api_history
from tests.promises.checker import check_history, summarize_history
from tests.promises.driver import Driver, get_newest_status, poll_until, wait_for_service
from tests.promises.feature_checker import check_feature_history, summarize_feature_history
from tests.promises.history import History, read_history, write_history
from tests.promises.pool import FaultyPool
from tests.promises.recorder import PROMPT_MARKER
from tests.promises.reservation_checker import (
    check_reservation_history,
    summarize_reservation_history,
)
from tests.promises.reservation_recorder import ReservationRecorder
from tests.promises.soak import run_soak, summarize_samples

DEFAULT_MODEL = ModelTable(
    layer_count=16,
    layer_weight_bytes=20_000_000,
    cache_bytes_per_token=256,
    activation_bytes=1024,
    max_context_tokens=2048,
    batch_cost_ms=0.8,
    token_cost_ms=0.05,
    context_cost_ms=0.01,
)
WORKER_MODEL_SHARE = 0.48  # of the model's size: two workers cannot hold it, and three can
CACHE_RELEASE_TIMEOUT_S = 30.0
MAX_PRINTED_VIOLATIONS = 20
FORBIDDEN_LOG_TEXTS = {
    "Traceback (most recent call last)": "crash",
    PROMPT_MARKER: "privacy",
    "sk-lp-": "privacy",
}


def create_recorder(cluster, history, options):
    load = options.concurrency, options.text_concurrency, options.max_output_tokens
    history.coordinator_names = list(cluster.coordinators)
    return ReservationRecorder(
        cluster,
        history,
        options.seed,
        *load,
        api_concurrency=options.api_concurrency,
        conversation_concurrency=options.conversation_concurrency,
        schema_concurrency=options.schema_concurrency,
        burst_size=options.burst_size,
        has_accounting=options.accounting,
        reader_concurrency=options.reader_concurrency,
    )


def check_cache_release(recorder, history):
    def count_held():
        loads = [pipeline["load"] for pipeline in get_newest_status(recorder)["pipelines"]]
        return sum(x["running_count"] + x["waiting_count"] + x["cache_token_count"] for x in loads)

    if not poll_until(lambda: not count_held(), CACHE_RELEASE_TIMEOUT_S):
        history.add_violation("memory", f"the idle pool holds {count_held()} requests and tokens")


def record_deleted_content(entries, history):
    for deletion in history.deletions:
        name = deletion.request_id
        deletion.store_keys = [
            key for key, entry in entries.items() if name in key or name.encode() in entry.value
        ]


def audit_pool(recorder, history, options):
    recorder.audit_requests()
    recorder.audit_accounting()
    recorder.audit_features()
    if options.api_concurrency:
        recorder.record_idle_pool_requests()
        check_cache_release(recorder, history)


def create_pool(options, state_directory):
    sizes = [layer.size_bytes for layer in open_model(options.model).manifest.layers]
    memory_bytes = RUNTIME_ALLOWANCE_BYTES + math.ceil(sum(sizes) * options.memory_share)
    is_isolated = os.geteuid() == 0 and not options.loopback
    spec = PoolSpec(
        options.model,
        tuple(
            WorkerSpec(f"desk-{index}", memory_bytes, speed=(1.0, 0.7, 0.5)[index % 3])
            for index in range(options.workers)
        ),
        options.coordinators,
        link_bytes_per_s=50e6 if is_isolated else None,
        seed=options.seed,
        coordinator_arguments=(
            *("--stall-timeout-s", str(options.stall_timeout_s)),
            *("--max-waiting-requests", str(options.max_waiting_requests)),
            *("--request-retention-s", str(options.retention_s)),
            *(("--draft-model", str(options.model)) if options.drafts else ()),
        ),
        options=PoolOptions(
            pipeline_count=options.pipelines,
            standby_mode=options.standby_mode,
            cutover_mode=options.cutover_mode,
        ),
    )
    disk_bytes = sum(sizes) + 500_000_000 if is_isolated else None
    log_directory = options.output_directory / "logs"
    return FaultyPool(spec, state_directory, log_directory, disk_bytes)


def run_local_pool(options, history):
    with tempfile.TemporaryDirectory() as directory, create_pool(options, Path(directory)) as pool:
        pool.wait_until_ready()
        pool.set_links_limited(True)
        with create_recorder(pool.get_cluster(), history, options) as recorder:
            min_worker_count = math.ceil(1 / options.memory_share)
            driver = Driver(pool, recorder, history, min_worker_count, options.persistent)
            driver.prompt_route_timeout_s = options.prompt_route_timeout_s
            if options.command == "soak":
                run_soak(driver, options.seed, options.duration_s, options.output_directory)
            else:
                driver.run_faults(options.seed, options.fault_count, options.kinds)
            recorder.finish_requests()
            check_cache_release(recorder, history)
            for action in (pool.kill_host, pool.start_host):  # the audit must read from the disks
                for host in pool.spec.coordinator_names:
                    action(host)
            audit_pool(recorder, history, options)
        if history.deletions:
            record_deleted_content(pool.read_store(), history)
    for path in pool.log_directory.glob("*.log"):
        for text, promise in FORBIDDEN_LOG_TEXTS.items():
            if count := path.read_text(errors="replace").count(text):
                history.add_violation(promise, f"{path.name} contains {text!r} {count} times")


def record_attached_pool(options, history):
    cluster = read_cluster(options.cluster)
    with create_recorder(cluster, history, options) as recorder:
        try:
            time.sleep(options.duration_s)
        except KeyboardInterrupt:
            print("finishing the open requests", flush=True)
        if message := wait_for_service(recorder, history, cluster.urls):
            history.add_violation("recovery", message)
        recorder.finish_requests()
        check_cache_release(recorder, history)
        audit_pool(recorder, history, options)


def parse_arguments(arguments):
    parser = argparse.ArgumentParser(prog="python -m tests.promises")
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="start a local pool, inject faults, record and check")
    soak = commands.add_parser("soak", help="like run, for a fixed time, with resource samples")
    record = commands.add_parser("record", help="record and check a pool whose faults are external")
    check = commands.add_parser("check", help="check a recorded history again")
    for command in (run, soak, record, check):
        command.add_argument("output_directory", type=Path)
        command.add_argument("--model", type=Path, help="default: a 320 MB synthetic model")
        command.add_argument(
            "--cache-bytes-per-token",
            type=int,
            default=DEFAULT_MODEL.cache_bytes_per_token,
            help="of the default model; 2048 causes preemptions",
        )
    for command in (run, soak, record):
        command.add_argument("--seed", type=int, default=0)
        command.add_argument("--concurrency", type=int, default=32)
        command.add_argument(
            "--text-concurrency",
            type=int,
            default=4,
            help="additional clients with chat, stop strings and other API keys",
        )
        command.add_argument(
            "--api-concurrency",
            type=int,
            default=6,
            help="clients for responses and non-streaming requests; 0 also omits the overload",
        )
        command.add_argument(
            "--conversation-concurrency", type=int, default=0, help="clients that reuse prefixes"
        )
        command.add_argument(
            "--schema-concurrency", type=int, default=0, help="clients with schemas and penalties"
        )
        command.add_argument(
            "--reader-concurrency",
            type=int,
            default=0,
            help="clients whose streams have a daily limit, several readers and closed resumes",
        )
        command.add_argument(
            "--burst-size",
            type=int,
            default=0,
            help="requests that one key sends at once; also adds a key with a concurrency limit",
        )
        command.add_argument(
            "--accounting",
            action=argparse.BooleanOptionalAction,
            default=True,
            help="clients for exact usage, daily limits and deletions",
        )
        command.add_argument(
            "--max-waiting-requests",
            type=int,
            default=PoolSettings.max_waiting_requests,
            help="the pool's setting",
        )
        command.add_argument("--max-output-tokens", type=int, default=400)
        command.add_argument("--stall-timeout-s", type=float, default=PoolSettings.stall_timeout_s)
    run.add_argument("--fault-count", type=int, default=50)
    run.add_argument("--kinds", nargs="+", default=[], help="default: every kind of fault")
    for command in (run, soak):
        command.add_argument("--workers", type=int, default=6, help="at least 4")
        command.add_argument("--coordinators", type=int, default=3)
        command.add_argument("--pipelines", type=int, default=1, help="0: the pool chooses")
        command.add_argument(
            "--memory-share",
            type=float,
            default=WORKER_MODEL_SHARE,
            help="each worker's memory over the model's size, below 1",
        )
        command.add_argument(
            "--prompt-route-timeout-s",
            type=float,
            default=0,
            help="how long each round of faults first waits for a plan with both routes",
        )
        command.add_argument(
            "--drafts", action="store_true", help="add drafts that are right part of the time"
        )
        command.add_argument("--standby-mode")
        command.add_argument("--cutover-mode")
        command.add_argument("--loopback", action="store_true", help="no link faults or full disks")
    run.add_argument(
        "--persistent",
        action="store_true",
        help="one fault at a time, for 20 s, during which streams must continue; needs etcd",
    )
    soak.add_argument("--duration-s", type=float, default=1800)
    soak.add_argument("--retention-s", type=float, default=240, help="of stored requests")
    soak.set_defaults(persistent=False)
    for command in (run, record):
        command.set_defaults(retention_s=PoolSettings.request_retention_s)
    record.add_argument("--cluster", type=Path, required=True, help="the pool's cluster.json")
    record.add_argument("--duration-s", type=float, default=300, help="SIGINT ends it early")
    return parser.parse_args(arguments)


def main(arguments=None):
    options = parse_arguments(arguments)
    options.output_directory.mkdir(parents=True, exist_ok=True)
    if options.model is None:
        options.model = options.output_directory / "model"
        if not options.model.exists():
            table = replace(DEFAULT_MODEL, cache_bytes_per_token=options.cache_bytes_per_token)
            create_synthetic_model(options.model, table)
    if options.command != "check":
        raise_file_limit()
        history = History(stall_timeout_s=options.stall_timeout_s, retention_s=options.retention_s)
        history.max_waiting_requests = options.max_waiting_requests
        try:
            is_attached = options.command == "record"
            (record_attached_pool if is_attached else run_local_pool)(options, history)
        finally:
            write_history(history, options.output_directory)
    history = read_history(options.output_directory)
    violations = check_history(history, options.model) + check_api_history(history, options.model)
    violations += check_feature_history(history) + check_accounting_history(history)
    violations += check_reservation_history(history, options.model)
    violations.sort(key=lambda violation: violation.time_s)
    summary = summarize_history(history) | summarize_api_history(history)
    summary |= summarize_feature_history(history) | summarize_accounting_history(history)
    summary |= summarize_reservation_history(history)
    summary["violation_count"] = len(violations)
    (options.output_directory / "summary.json").write_text(json.dumps(summary, indent=1))
    print(json.dumps(summary), *summarize_samples(options.output_directory), sep="\n")
    for violation in violations[:MAX_PRINTED_VIOLATIONS]:
        print(f"{violation.time_s:.1f} BROKEN {violation.promise}: {violation.message}")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
