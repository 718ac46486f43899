"""Usage: python -m tests.promises.ledger OUTPUT_DIRECTORY --seed N. See docs/guarantees.md.

It exits with 1 if a promise is broken. Each suite writes its calls and its pool's logs to
OUTPUT_DIRECTORY/SUITE. Without root, it omits the faults of links.
"""

import argparse
import asyncio
import itertools
import json
import os
import random
import subprocess
import sys
import tempfile
from functools import partial
from pathlib import Path

from layerpool.models.reference import verify_streams
from layerpool.testbed.hosts.launcher import raise_file_limit
from layerpool.testbed.hosts.model_cache import create_synthetic_model
from tests.promises.__main__ import FORBIDDEN_LOG_TEXTS
from tests.promises.history import History, get_time_s
from tests.promises.ledger import faults, outage_faults, store_faults
from tests.promises.ledger.client import Client
from tests.promises.ledger.load import Load
from tests.promises.ledger.pool import MODEL, HookedPool, create_spec

COORDINATOR_COUNTS = {"failover": 3, "sqlite": 1, "restores": 3, "outages": 3}
DISK_BYTES = 1_000_000_000  # with root, of each host in the suites that fill a disk
AUDITED_OBJECT_COUNT = 30  # of each fault, after the last restart


def list_faults(suite, pool, generator):
    """Return each fault of `suite` as a partial function, in the order of the run."""

    def shuffle_items(items):
        return generator.sample(list(items), len(items))

    def pair_steps(methods):
        pairs = zip(shuffle_items(faults.STEP_PATTERNS), itertools.cycle(shuffle_items(methods)))
        return [partial(faults.interrupt_step, step=step, method=method) for step, method in pairs]

    link_methods = faults.LINK_METHODS if pool.has_link_control else ()
    outages = [
        partial(outage_faults.inject_store_errors),
        partial(outage_faults.delay_store_calls),
        partial(outage_faults.advance_days),
        partial(outage_faults.lose_workers_and_ledger),
        *(
            partial(outage_faults.fill_ledger_disk, is_killed=x)
            for x in (False, True)
            if pool.disk_bytes
        ),
    ]
    restores = [
        partial(store_faults.run_trial),
        *(partial(store_faults.boot_old_images, is_kept=x) for x in (False, True)),
        *(
            partial(store_faults.replace_pool, step=x)
            for x in generator.sample(store_faults.RESTORE_STEPS, 2)
        ),
    ]
    if suite == "failover":
        return pair_steps([*faults.METHODS, *link_methods])
    if suite == "sqlite":
        selection = [*outages, *restores, partial(store_faults.boot_image_without_results)]
        return shuffle_items(selection + pair_steps(["kill", "kill", "freeze"])[:5])
    if suite == "restores":
        steps = generator.sample(list(faults.STEP_PATTERNS), 3)
        restarts = [partial(faults.restart_at_step, step=step) for step in steps]
        losses = map(partial, [store_faults.boot_old_majority, store_faults.lose_majority_disks])
        return shuffle_items([*restores, *restarts, *losses])
    for step, method in itertools.product(faults.TAKEOVER_PATTERNS, ["kill", "freeze"]):
        outages.append(partial(faults.interrupt_takeover, step=step, method=method))
    outages += [partial(outage_faults.freeze_majority, includes_ledger=x) for x in (False, True)]
    outages += [partial(outage_faults.saturate_ledger_link)] if link_methods else []
    return shuffle_items([*outages, partial(outage_faults.repeat_freezes)])


def get_fault_name(fault):
    return " ".join([fault.func.__name__, *map(str, fault.keywords.values())])


async def check_fault(pool, load, fault):
    await load.report_violations(fault(pool, load))
    await load.finish_clients()
    await faults.wait_for_service(load)
    await load.audit_objects()
    await load.audit_usage()
    await load.audit_limits()
    pauses_s = {kind: round(pause_s, 1) for kind, pause_s in load.pauses_s.items()}
    load.client.log_event(f"longest pauses in s: {pauses_s}")
    load.client.counts["faults"] += 1


async def run_faults(pool, client, options):
    loads, deadline_s = [], get_time_s() + options.duration_s
    selection = list_faults(options.suite, pool, random.Random(options.seed))
    await faults.wait_for_service(Load(client))
    for host in pool.spec.coordinator_names:
        pool.snapshot_disk(host)
    for fault in (x for x in selection if options.match in get_fault_name(x)):
        if get_time_s() > deadline_s:
            client.counts["faults omitted for time"] += 1
            continue
        client.log_event(f"fault: {get_fault_name(fault)}")
        loads.append(Load(client))
        await check_fault(pool, loads[-1], fault)
        pool.check_processes()
    faults.restart_coordinators(pool, Load(client))  # the last audit must read from the disks
    await faults.wait_for_service(Load(client))
    for load in loads:
        load.generator.shuffle(load.audits)
        del load.audits[AUDITED_OBJECT_COUNT:]
    await asyncio.gather(*(load.audit_objects() for load in loads))
    await asyncio.gather(*(load.audit_usage() for load in loads))


async def record_suite(pool, history, log_file, options):
    client = Client(pool, history, log_file, options.seed)
    async with client.session:
        await Load(client).report_violations(run_faults(pool, client, options))
    return client


def check_stored_entries(entries, client):
    """The idle pool's store has no content of a deleted request or file, and no ticket."""
    deleted_ids, keys = set(client.deleted_ids), [key.split("/") for key in entries]
    file_ids = {key[-1] for key in keys if key[0] == "files" and key[1] != "parts"}
    leaked_keys = [
        "/".join(key)
        for key in keys
        if (key[0] == "ledger" and deleted_ids.intersection(key))
        or (key[:2] == ["files", "parts"] and key[2] not in file_ids)
        or key[:2] == ["batches", "unfinished"]
    ]
    if leaked_keys:
        client.history.add_violation("deletion", f"{len(leaked_keys)} keys like {leaked_keys[:5]}")


def run_suite(options):
    """Return whether every promise has held."""
    raise_file_limit()
    history, output_directory = History(), options.output_directory / options.suite
    output_directory.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as directory, (output_directory / "calls").open("w") as file:
        create_synthetic_model(model_path := Path(directory, "model"), MODEL)
        coordinator_count = options.coordinators or COORDINATOR_COUNTS[options.suite]
        spec = create_spec(model_path, coordinator_count, options.pipelines)
        has_tmpfs = os.geteuid() == 0 and options.suite in ("sqlite", "outages")
        disk_bytes = DISK_BYTES if has_tmpfs else None
        with HookedPool(spec, Path(directory, "pool"), output_directory, disk_bytes) as pool:
            pool.wait_until_ready()
            client = asyncio.run(record_suite(pool, history, file, options))
            check_stored_entries(pool.read_store(), client)
        indexes = verify_streams(model_path, [stream for _, stream in client.outputs])
    for (name, _), index in zip(client.outputs, indexes, strict=True):
        if index is not None:
            history.add_violation("P1", f"{name}: token {index} is wrong")
    for path, text in itertools.product(output_directory.glob("*.log"), FORBIDDEN_LOG_TEXTS):
        if text in path.read_text(errors="replace"):
            history.add_violation(FORBIDDEN_LOG_TEXTS[text], f"{path} contains {text!r}")
    summary = dict(sorted(client.counts.items())) | {"violations": len(history.violations)}
    print(options.suite, "seed", options.seed, json.dumps(summary), flush=True)
    return not history.violations


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.promises.ledger", description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--suite", choices=COORDINATOR_COUNTS, help="default: all at once")
    parser.add_argument("--match", default="", help="run only the faults whose name contains this")
    parser.add_argument("--duration-s", type=float, default=690, help="start no fault after this")
    parser.add_argument("--pipelines", type=int, choices=[1, 2], help="default: the pool chooses")
    parser.add_argument(
        "--coordinators", type=int, choices=[3, 5], help="only for --suite failover"
    )
    options = parser.parse_args()
    if options.suite:
        return 0 if run_suite(options) else 1
    command = [sys.executable, "-m", __package__, *sys.argv[1:], "--suite"]
    processes = [subprocess.Popen([*command, suite]) for suite in COORDINATOR_COUNTS]
    return max([abs(process.wait()) for process in processes])


if __name__ == "__main__":
    sys.exit(main())
