"""Samples each process's memory and file descriptors, and each host's disk, under random faults."""

import contextlib
import math
import statistics
import threading
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import msgspec
import psutil

from tests.promises.driver import get_newest_status
from tests.promises.faults import list_faults
from tests.promises.history import get_time_s

FILE_NAME = "samples.jsonl"
SAMPLE_INTERVAL_S = 2.0
PERIOD_COUNT = 6
STORE_FILE_NAMES = ("store.sqlite", "store.sqlite-wal", "db")  # `db` is etcd's database
RESTART_KINDS = ["kill_owner_keep", "kill_owner_empty", "kill_gateway_keep", "corrupt_weights"]
OTHER_KINDS = [
    *["drain"] * 3,
    *("throttle", "limit_memory", "freeze_owner", "freeze_leader", "slow_link"),
    *("partition_owner", "partial_owner", "one_way_owner", "isolate_leader"),
]


class Sample(msgspec.Struct):
    time_s: float
    name: str  # the host, followed by "/etcd" for its etcd member
    pid: int
    values: dict[str, float]


def run_soak(driver, seed, duration_s, output_directory):
    """A restart hides a leak, so only two workers and the third coordinator are ever killed."""
    pool = driver.pool
    long_lived_hosts = {*pool.spec.coordinator_names[:2], *driver.workers[:-2]}
    driver.excluded_hosts = dict.fromkeys(RESTART_KINDS, long_lived_hosts)
    shared_faults, _ = list_faults(pool)
    kinds = [kind for kind in RESTART_KINDS + OTHER_KINDS if kind in shared_faults]
    stop_event = threading.Event()

    def write_samples():
        with (output_directory / FILE_NAME).open("wb", buffering=0) as file:
            while not stop_event.wait(SAMPLE_INTERVAL_S):
                file.write(msgspec.json.Encoder().encode_lines(list_samples(driver)))

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(write_samples)
        try:
            driver.run_faults(seed, math.inf, kinds, duration_s)
        finally:
            stop_event.set()
        future.result()


def measure_process(process):
    return {"resident_mb": process.memory_info().rss / 1e6, "descriptor_count": process.num_fds()}


def measure_disk(data_directory):
    sizes = {path: path.lstat().st_blocks * 512 / 1e6 for path in data_directory.rglob("*")}
    store_mb = sum(size for path, size in sizes.items() if path.name in STORE_FILE_NAMES)
    return {"disk_mb": sum(sizes.values())} | ({"store_mb": store_mb} if store_mb else {})


def list_samples(driver):
    pool, samples = driver.pool, []
    layer_mb = pool.model.manifest.weight_bytes / pool.model.manifest.layer_count / 1e6
    nodes = get_newest_status(driver.recorder)["nodes"] if driver.recorder.statuses else []
    layer_counts = {node["name"]: len(node["assigned_layers"]) for node in nodes}
    for host in pool.spec.host_names:
        if not (pid := pool.get_pid(host)):
            continue
        with contextlib.suppress(psutil.Error, OSError):  # a process or a file has just gone
            process = psutil.Process(pid)
            values = measure_process(process) | measure_disk(pool.get_data_directory(host))
            if host in driver.workers and host in layer_counts:
                values["non_weight_mb"] = values["resident_mb"] - layer_counts[host] * layer_mb
            samples.append(Sample(get_time_s(), host, pid, values))
            for child in process.children(recursive=True):
                if child.name() == "etcd":
                    values = measure_process(child)
                    samples.append(Sample(get_time_s(), f"{host}/etcd", child.pid, values))
    return samples


def summarize_samples(output_directory):
    """Yield a Markdown table with the median (maximum) of each series in equal periods."""
    if not (path := output_directory / FILE_NAME).exists():
        return
    samples = msgspec.json.Decoder(Sample).decode_lines(path.read_bytes())
    start_s = samples[0].time_s
    period_s = (samples[-1].time_s - start_s) / PERIOD_COUNT
    series, pids = defaultdict(lambda: [[] for _ in range(PERIOD_COUNT)]), defaultdict(set)
    for sample in samples:
        pids[sample.name].add(sample.pid)
        period_index = min(int((sample.time_s - start_s) / period_s), PERIOD_COUNT - 1)
        for quantity, value in sample.values.items():
            series[quantity, sample.name][period_index].append(value)
    titles = [f"To {(index + 1) * period_s / 60:.0f} min" for index in range(PERIOD_COUNT)]
    yield f"| Quantity | Process | Starts | {' | '.join(titles)} |"
    yield "| --- " * (PERIOD_COUNT + 3) + "|"
    for (quantity, name), periods in sorted(series.items()):
        cells = [f"{statistics.median(x):.4g} ({max(x):.4g})" if x else "" for x in periods]
        yield f"| {quantity} | {name} | {len(pids[name])} | {' | '.join(cells)} |"
