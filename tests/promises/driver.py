"""Runs rounds of random faults. After each round the pool must recover by itself."""

import contextlib
import json
import math
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from layerpool.testbed.admin import AdminError
from tests.promises.faults import OPTIONAL_FAULTS, list_faults
from tests.promises.history import Fault, Window, get_time_s

RECOVERY_TIMEOUT_S = 60.0
TRANSFER_TIMEOUT_S = 15.0
BLOCKED_REPORT_TIMEOUT_S = 10.0
MAX_HOLD_S = 7.0
PERSISTENT_HOLD_S = 20.0
MAX_OFFSET_S = 2.0


class NoTargetError(Exception):
    """The fault does not apply now. It is not counted."""


def poll_until(condition, timeout_s):
    deadline_s = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline_s:
        time.sleep(0.05)
    return result


def get_newest_status(recorder):
    return max(recorder.statuses.values(), key=lambda entry: entry[0])[1]


def wait_for_service(recorder, history, urls, on_poll=lambda: None):
    """Return None once the pool has recovered, or else why it has not within the timeout."""
    since_s = get_time_s()
    while True:
        on_poll()
        if not (outage := describe_outage(recorder, history, urls, since_s)):
            return None
        if get_time_s() > since_s + RECOVERY_TIMEOUT_S:
            return f"{get_time_s() - since_s:.0f} s after the last fault: {outage}"
        time.sleep(0.05)


def describe_outage(recorder, history, urls, since_s):
    """Return why the pool has not recovered since `since_s`, or None."""
    for url in urls:
        time_s, status = recorder.statuses.get(url, (0, None))
        if time_s < since_s or not status["is_ready"]:
            return f"{url} is not ready"
        if len(status["coordinators"]) < len(urls):
            return f"{url} lists the coordinators {status['coordinators']}"
        for node in status["nodes"]:
            if node["state"] in ("unreachable", "draining", "drained"):
                return f"{node['name']} is {node['state']} at {url}"
    served_urls = set()
    for request in list(history.requests):
        first, last = request.exchanges[0], request.exchanges[-1]
        if first.sent_s > since_s and first.chunks:
            served_urls.add(first.url)
        is_waiting = not last.chunks or last.chunks[-1].time_s < since_s
        if request.outcome == "open" and first.sent_s < since_s and is_waiting:
            return f"{request.request_id} has no new token from {last.url}"
    missing_urls = set(urls) - served_urls
    return f"no new request was served by {missing_urls}" if missing_urls else None


class Injection:
    """One fault's access to the pool. Two faults of a round never claim the same host."""

    def __init__(self, driver, fault, seed, claims):
        self.pool, self.history, self.recorder = driver.pool, driver.history, driver.recorder
        self.generator = random.Random(seed)
        self.workers, self.coordinators = driver.workers, self.pool.spec.coordinator_names
        self.layer_bytes = max(layer.size_bytes for layer in self.pool.model.manifest.layers)
        self.min_worker_count = driver.min_worker_count
        self.block_pairs = driver.block_pairs
        self._driver, self._fault, self._claims = driver, fault, claims

    def add_detail(self, detail):
        self._fault.detail += f"{detail} "

    def hold_fault(self):
        if self._driver.is_persistent:
            with self.record_window("persistent"):
                time.sleep(PERSISTENT_HOLD_S)
        else:
            time.sleep(self.generator.uniform(0.1, MAX_HOLD_S))

    def choose_method(self, *methods):
        partition = ["partition"] if self.pool.network.has_link_control else []
        return self.generator.choice([*methods, *partition])

    def list_hosts(self, role):
        status = get_newest_status(self._driver.recorder)
        pipelines = status["pipelines"]
        return {
            "owner": [
                x["node"] for item in pipelines for x in item["stages"] + item["prompt_stages"]
            ],
            "prompt_owner": [
                x["node"] for item in pipelines for x in item["prompt_stages"] or item["stages"]
            ],
            "leader": [item["leader"] for item in pipelines],
            "ledger": [status["ledger"]] if status["ledger"] else [],
            "worker": self.workers,
            "gateway": self.coordinators,
        }.get(role, [role])

    def list_neighbors(self, host):
        owners = self.list_hosts("owner")
        index = owners.index(host) if host in owners else 0
        return owners[max(index - 1, 0) : index + 2]

    def list_cache_holders(self, layer):
        nodes = get_newest_status(self._driver.recorder)["nodes"]
        return [x["name"] for x in nodes if layer in x["owned_layers"] + x["standby_layers"]]

    def claim_host(self, role):
        """`role` is owner, prompt_owner, leader, ledger, worker, gateway or a host's name."""
        excluded_hosts = self._driver.excluded_hosts.get(self._fault.kind, set())
        with self._driver.lock:
            if not (hosts := sorted(set(self.list_hosts(role)) - self._claims - excluded_hosts)):
                raise NoTargetError(role)
            self._claims.add(host := self.generator.choice(hosts))
        self._fault.hosts.append(host)
        return host

    def release_host(self, host):
        self._claims.discard(host)

    def claim_store_copy(self):
        """Losing the disks of a majority at once is outside the promises."""
        with self._driver.lock:
            if "store copy" in self._claims:
                raise NoTargetError("store copy")
            self._claims.add("store copy")

    @contextlib.contextmanager
    def record_window(self, kind, url=""):
        start_s = get_time_s()
        yield
        self.history.windows.append(Window(kind, start_s, get_time_s(), url))

    @contextlib.contextmanager
    def drain_host(self, host):
        def set_drained(is_drained):
            with contextlib.suppress(AdminError):
                self.pool.drain_host(host, is_drained)
                return True

        try:
            if not poll_until(lambda: set_drained(True), RECOVERY_TIMEOUT_S):
                raise NoTargetError(host)
            yield
        finally:
            poll_until(lambda: set_drained(False), RECOVERY_TIMEOUT_S)

    def wait_until_vacated(self, host, timeout_s):
        def is_vacated():
            return (owners := self.list_hosts("owner")) and host not in owners

        if not (result := poll_until(is_vacated, timeout_s)):
            self.history.add_violation("recovery", f"{host} owns layers after {timeout_s:g} s")
        return result

    def check_blocked_drain(self, host):
        """The status must report an impossible drain, for as long as it lasts."""

        def is_reported():
            status = get_newest_status(self._driver.recorder)
            has_warning = any(item["cause"] == "drain_blocked" for item in status["warnings"])
            [node] = [node for node in status["nodes"] if node["name"] == host]
            return has_warning and node["is_drain_blocked"]

        is_timely = poll_until(is_reported, BLOCKED_REPORT_TIMEOUT_S)
        if not is_timely or poll_until(lambda: not is_reported(), PERSISTENT_HOLD_S):
            self.history.add_violation("recovery", f"the status omits the blocked drain of {host}")

    def wait_for_transfer(self):
        def list_transfers():
            return [
                (node["name"], transfer)
                for node in get_newest_status(self._driver.recorder)["nodes"]
                for transfer in node["transfers"]
                if transfer["source"] in self.workers
            ]

        if not (transfers := poll_until(list_transfers, TRANSFER_TIMEOUT_S)):
            raise NoTargetError("transfer")
        return self.generator.choice(transfers)


class Driver:
    """The seed fixes the order, timing and parameters of faults; targets depend on the pool."""

    def __init__(self, pool, recorder, history, min_worker_count, is_persistent):
        self.pool, self.recorder, self.history = pool, recorder, history
        self.min_worker_count = min_worker_count
        self.is_persistent = is_persistent
        self.workers = [worker.name for worker in pool.spec.workers]
        self.lock = threading.Lock()
        self.excluded_hosts = {}  # kind -> the hosts that it never selects
        self.prompt_route_timeout_s = 0.0
        self._partitions = []

    @contextlib.contextmanager
    def block_pairs(self, pairs):
        """Partitions add up: a pair is blocked while any of them contains it."""

        def update_partitions(operation):
            with self.lock:
                operation(pairs)
                self.pool.set_blocked_pairs(set().union(*self._partitions))

        update_partitions(self._partitions.append)
        try:
            yield
        finally:
            update_partitions(self._partitions.remove)

    def run_faults(self, seed, fault_count, kinds, duration_s=math.inf):
        """Return False if the pool did not recover. `kinds` restricts the faults if not empty."""
        generator = random.Random(seed)
        shared, exclusive = list_faults(self.pool)
        functions = shared if self.is_persistent else shared | exclusive
        functions = functions | OPTIONAL_FAULTS if kinds else functions
        if unknown_kinds := set(kinds) - functions.keys():
            raise SystemExit(f"kinds {sorted(unknown_kinds)} are not in {sorted(functions)}")
        if not self.wait_for_recovery():
            return False
        for host in self.pool.spec.host_names:
            self.pool.snapshot_disk(host)
        queue, deadline_s = [], get_time_s() + duration_s
        while len(self.history.faults) < fault_count and get_time_s() < deadline_s:
            poll_until(self.has_prompt_route, self.prompt_route_timeout_s)
            queue = queue or generator.sample(kinds or list(functions), len(kinds or functions))
            names = [queue.pop()]
            if names[0] in shared and not self.is_persistent:
                candidates = [name for name in kinds or shared if name in shared]
                names += generator.choices(candidates, k=generator.choice([0, 1, 1, 2, 3]))
            claims = set()
            with ThreadPoolExecutor(len(names)) as executor:
                futures = [
                    executor.submit(self._inject, name, functions[name], generator.random(), claims)
                    for name in names
                ]
            for future in futures:
                future.result()
            if not self.wait_for_recovery():
                return False
        return True

    def has_prompt_route(self):
        return any(item["prompt_stages"] for item in get_newest_status(self.recorder)["pipelines"])

    def _inject(self, name, function, seed, claims):
        time.sleep(seed * MAX_OFFSET_S)
        fault = Fault(name, get_time_s(), has_prompt_route=self.has_prompt_route())
        with contextlib.suppress(NoTargetError):
            function(Injection(self, fault, seed, claims))
            self.history.faults.append(fault)
        fault.end_s = get_time_s()
        state = "" if fault in self.history.faults else "(no target)"
        interval = f"{fault.start_s:.1f} +{fault.end_s - fault.start_s:.1f}"
        print(interval, name, *fault.hosts, fault.detail, state, flush=True)

    def wait_for_recovery(self):
        since_s = get_time_s()

        def restart_exited_hosts():
            for host, exit_code in self.pool.collect_exits().items():
                self.history.add_violation("crash", f"{host} exited with code {exit_code}")
                self.pool.start_host(host)

        arguments = self.recorder, self.history, self.pool.urls
        if message := wait_for_service(*arguments, restart_exited_hosts):
            self.history.add_violation("recovery", message)
            (self.pool.log_directory / "status.json").write_text(json.dumps(self.recorder.statuses))
            return False
        print(f"{get_time_s():.1f} recovered in {get_time_s() - since_s:.1f} s", flush=True)
        for node in get_newest_status(self.recorder)["nodes"]:
            if node["name"] in self.workers and node["memory_used_bytes"] > self._get_limit(node):
                message = f"{node['name']} uses {node['memory_used_bytes']} bytes"
                self.history.add_violation("memory", message)
        return True

    def _get_limit(self, node):
        return self.pool.spec.workers[self.workers.index(node["name"])].memory_bytes
