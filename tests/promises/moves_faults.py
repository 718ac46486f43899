"""Procedures on real processes, the steps at which a fault is aimed, and those faults."""

import contextlib
import os
import re
import signal
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

import psutil

from layerpool.settings import DEFAULT_PAUSE_TIMEOUT_S, RUNTIME_ALLOWANCE_BYTES
from layerpool.testbed.admin import AdminError
from layerpool.testbed.scenario import ORIGIN
from tests.promises.driver import get_newest_status, poll_until
from tests.promises.faults import MEMORY_RELEASE_TIMEOUT_S, disable_hosts, move_layers
from tests.promises.history import get_time_s
from tests.promises.links_proxy import DAMAGES, TARGETS

STEP_TIMEOUT_S = 8.0
DRAIN_TIMEOUT_S = 110.0  # second copies stay for up to 100 s
STEP_POLL_INTERVAL_S = 0.01
FLIPPED_BIT_COUNT = 64  # a synthetic layer reads one of its thousands of rows for each token
FAULT_REPORT_TIMEOUT_S = 45.0  # 30 s between two passes of the background check, and one pass
YIELD_TIMEOUT_S = 15.0
DAMAGE_TIMEOUT_S = 3.0
CLOSE_TIMEOUT_S = 12.0  # the keep-alives' timeout, and that of a handshake
PAGE_BYTES = 4096
LINK_FAULT_DURATION_S = 10.0
MAX_ESTIMATE_RATIO = 0.5  # of the link's former rate, while the link has a tenth of that
EXIT_TIMEOUT_S = DEFAULT_PAUSE_TIMEOUT_S + 3
DOWNLOAD_PORT = 9100
SENDER_SCRIPT = """
import socket, sys
server = socket.create_server((sys.argv[1], int(sys.argv[2])))
print(flush=True)
connection, _ = server.accept()
while True:
    connection.sendall(bytes(2**20))
"""
RECEIVER_SCRIPT = """
import socket, sys
connection = socket.create_connection((sys.argv[1], int(sys.argv[2])))
while connection.recv(2**20):
    pass
"""
CUTOVER_PATTERN = r"pipeline \d+ epoch \d+:"
LOG_STEPS = {  # the hosts' role, a pattern, and its number of matches
    "target": ("gateway", "preparing the plan", 1),
    "cutover": ("gateway", CUTOVER_PATTERN, 1),
    "second_cutover": ("gateway", CUTOVER_PATTERN, 2),
    "bad_checksum": ("worker", "changed in memory", 1),
}
TRANSFER_STEPS = {"weights_copy": "weights", "cache_copy": "cache"}


def get_node(injection, host):
    return next(x for x in get_newest_status(injection.recorder)["nodes"] if x["name"] == host)


# Procedures and faults. Each is a context manager.


def drain_worker(injection, host):
    return injection.drain_host(host)


@contextlib.contextmanager
def pause_worker(injection, host):
    injection.pool.reclaim_host(host)
    yield
    injection.pool.reclaim_host(host, False)


@contextlib.contextmanager
def lower_memory(injection, host):
    pool, layer_count = injection.pool, injection.generator.choice([0.0, 1.5, 2.5])
    memory_bytes = round(RUNTIME_ALLOWANCE_BYTES + layer_count * injection.layer_bytes)
    pool.limit_memory(host, memory_bytes)
    pid, deadline_s = pool.get_pid(host), get_time_s() + MEMORY_RELEASE_TIMEOUT_S
    yield
    if pid and pid == pool.get_pid(host) and get_time_s() > deadline_s:
        process = psutil.Process(pid)
        resident_bytes = process.memory_info().rss
        if resident_bytes > memory_bytes and process.status() != psutil.STATUS_STOPPED:
            message = f"{host} uses {resident_bytes} bytes under a limit of {memory_bytes}"
            injection.history.add_violation("memory", message)
    pool.limit_memory(host, None)


@contextlib.contextmanager
def run_render(injection, host):
    """Pin the worker to one core, and fill that core with another program."""

    def set_affinity(cores):
        with contextlib.suppress(psutil.Error, OSError):
            for thread in psutil.Process(pid).threads() if pid else ():
                os.sched_setaffinity(thread.id, cores)

    pid, cores = injection.pool.get_pid(host), os.sched_getaffinity(0)
    set_affinity({max(cores)})
    with subprocess.Popen(["sh", "-c", "while :; do :; done"], start_new_session=True) as render:
        try:
            os.sched_setaffinity(render.pid, {max(cores)})
            yield
        finally:
            render.kill()
    set_affinity(cores)


@contextlib.contextmanager
def throttle_worker(injection, host):
    injection.pool.throttle_host(host, 0.3)
    yield
    injection.pool.throttle_host(host, 1.0)


@contextlib.contextmanager
def slow_link(injection, host):
    injection.add_detail(ratio := injection.generator.choice([0.1, 0.1, 0.01]))
    injection.pool.limit_link(host, ratio * injection.pool.spec.link_bytes_per_s)
    yield
    injection.pool.limit_link(host, None)


@contextlib.contextmanager
def fill_link(injection, host):
    """Another program on the desktop downloads from the origin's machine, or uploads to it."""
    network, (sender, receiver) = (
        injection.pool.network,
        injection.generator.sample([host, ORIGIN], 2),
    )
    arguments = (
        network.endpoints[sender].address,
        str(DOWNLOAD_PORT + injection.workers.index(host)),
    )
    injection.add_detail("upload" if sender == host else "download")
    with contextlib.ExitStack() as stack:
        for name, script in ((sender, SENDER_SCRIPT), (receiver, RECEIVER_SCRIPT)):
            command = [*network.get_command_prefix(name), sys.executable, "-c", script, *arguments]
            process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
            stack.enter_context(process)
            stack.callback(process.kill)
            if name == sender:
                process.stdout.readline()
        yield


@contextlib.contextmanager
def terminate_worker(injection, host):
    pool = injection.pool
    if pool.is_running(host):
        os.kill(pool.get_pid(host), signal.SIGTERM)
    yield
    pool.kill_host(host)
    pool.start_host(host)


def cut_link(injection, host):
    peers = [name for name in injection.workers if name != host]
    injection.add_detail(",".join(peers := injection.generator.sample(peers, 2)))
    is_one_way = injection.generator.random() < 0.5
    return injection.block_pairs(injection.pool.list_partition_pairs(host, peers, is_one_way))


def disable_host(injection, host, method):
    return disable_hosts(injection, [host], method)


def find_mappings(memory, maps_text, prefix):
    """Yield each page of an anonymous mapping that starts with `prefix`."""
    for match in re.finditer(r"(?m)^(\w+)-(\w+) rw-p \S+ \S+ 0\s*$", maps_text):
        start, end = (int(address, 16) for address in match.groups())
        with contextlib.suppress(OSError):  # the worker has unmapped the range
            for address in range(start, end if end - start < 2**30 else start, PAGE_BYTES):
                if os.pread(memory, len(prefix), address) == prefix:
                    yield address


def flip_layer_bits(injection, host, layer):
    """Return the number of flipped bits. Only bytes that equal the layer's are changed."""
    model, flip_count = injection.pool.model, 0
    directory = Path(f"/proc/{injection.pool.get_pid(host)}")
    size_bytes, prefix = model.manifest.layers[layer].size_bytes, model.read_weights(layer, 0, 64)
    with contextlib.suppress(OSError), (directory / "mem").open("r+b", buffering=0) as file:
        memory = file.fileno()
        for address in find_mappings(memory, (directory / "maps").read_text(), prefix):
            for offset in injection.generator.sample(range(64, size_bytes - 32), FLIPPED_BIT_COUNT):
                expected = bytes(model.read_weights(layer, offset, 32))
                if os.pread(memory, len(expected), address + offset) == expected:
                    flip_count += os.pwrite(memory, bytes([expected[0] ^ 0x40]), address + offset)
    return flip_count


@contextlib.contextmanager
def flip_bits(injection, host):
    """Prefer a layer that the worker is downloading, and then one that it owns."""
    node = get_node(injection, host)
    downloads = [item["layer"] for item in node["transfers"] if item["kind"] == "weights"]
    owned_layers = injection.generator.sample(node["owned_layers"], len(node["owned_layers"]))
    for layer in downloads + owned_layers + node["standby_layers"]:
        if flip_count := flip_layer_bits(injection, host, layer):
            injection.add_detail(f"layer {layer}: {flip_count} bits")
            break
    yield


@contextlib.contextmanager
def signal_drafter(injection, host, is_killed):
    """The draft model's process is a child of the leader, which is `host`."""
    children = psutil.Process(injection.pool.get_pid(host)).children()
    drafters = [child for child in children if "drafter" in " ".join(child.cmdline())]
    injection.add_detail(f"{len(drafters)} drafters")
    for drafter in drafters:
        drafter.kill() if is_killed else drafter.suspend()
    yield
    for drafter in drafters:
        with contextlib.suppress(psutil.NoSuchProcess):
            drafter.resume()


@contextlib.contextmanager
def damage_frames(injection, host):
    """The receiver of a damaged frame must close its connection."""
    proxy, generator = injection.pool.proxy, injection.generator
    targets = generator.sample(TARGETS, 3)
    damages = [proxy.request_damage(generator.choice(DAMAGES), target) for target in targets]
    poll_until(lambda: all(damage.applied_s for damage in damages), DAMAGE_TIMEOUT_S)
    proxy.cancel_damages()
    yield
    for damage in (damage for damage in damages if damage.applied_s):
        injection.add_detail(description := f"{damage.kind}:{damage.target}:{damage.host}")
        # TLS ignores some bytes of a handshake, such as a record's version.
        if damage.target != "handshake" and not poll_until(
            lambda damage=damage: damage.closed_s, damage.applied_s + CLOSE_TIMEOUT_S - get_time_s()
        ):
            injection.history.add_violation("frames", f"{description} left its connection open")


PROCEDURES = {
    "drain": drain_worker,
    "pause": pause_worker,
    "lower_memory": lower_memory,
    "render": run_render,
    "throttle": throttle_worker,
    "flip_bits": flip_bits,
    "kill": partial(disable_host, method="empty"),
    "terminate": terminate_worker,
    "slow_link": slow_link,
    "fill_link": fill_link,
}
LEADER_FAULTS = {
    "kill": partial(disable_host, method="keep"),
    "freeze": partial(disable_host, method="freeze"),
    "partition": partial(disable_host, method="partition"),
}
DRAFTER_FAULTS = {
    "kill_drafter": partial(signal_drafter, is_killed=True),
    "freeze_drafter": partial(signal_drafter, is_killed=False),
}
WORKER_FAULTS = PROCEDURES | LEADER_FAULTS | {"cut_link": cut_link}
LINK_FAULTS = {"partition", "slow_link", "fill_link", "cut_link"}


def list_usable(pool, functions):
    return [name for name in functions if pool.has_link_control or name not in LINK_FAULTS]


# Steps.


class StepObserver:
    """Sees the steps that follow its creation."""

    def __init__(self, injection):
        self._injection, pool = injection, injection.pool
        self._offsets = {h: pool.get_log_path(h).stat().st_size for h in pool.spec.host_names}

    def wait_for_step(self, step):
        """Return the workers that take part in `step`, or None if it does not occur in time."""
        deadline_s = get_time_s() + STEP_TIMEOUT_S
        while get_time_s() < deadline_s:
            find_hosts = self._find_log_step if step in LOG_STEPS else self._find_transfer
            if (hosts := find_hosts(step)) is not None:
                return [host for host in hosts if host in self._injection.workers]
            time.sleep(STEP_POLL_INTERVAL_S)
        return None

    def _find_log_step(self, step):
        role, pattern, count = LOG_STEPS[step]
        for host in self._injection.list_hosts(role):
            with self._injection.pool.get_log_path(host).open(errors="replace") as file:
                file.seek(self._offsets[host])
                lines = [line for line in file if re.search(pattern, line)]
            if len(lines) >= count:
                return [host, *re.findall(r"desk-\d+", lines[count - 1])]
        return None

    def _find_transfer(self, step):
        with contextlib.suppress(AdminError):
            for node in self._injection.pool.get_status().nodes:
                for transfer in node.transfers:
                    if transfer.kind == TRANSFER_STEPS[step]:
                        return [node.name, transfer.source]
        time.sleep(4 * STEP_POLL_INTERVAL_S)
        return None


def select_fault(injection, hosts):
    """Return the name and the function of a fault, and its host: one of `hosts`, or the leader."""
    pool, generator = injection.pool, injection.generator
    leaders = injection.list_hosts("leader")
    if pool.proxy:
        return "damage_frames", damage_frames, ""
    if leaders and generator.random() < 0.25:
        functions, hosts = LEADER_FAULTS | (DRAFTER_FAULTS if pool.has_drafts else {}), leaders
    else:
        functions = WORKER_FAULTS
    name = generator.choice(list_usable(pool, functions))
    return name, functions[name], generator.choice(hosts)


def interrupt_procedure(injection, procedure):
    """Start `procedure` on an owner, and inject one or two faults, each at a later step."""
    generator, subject = injection.generator, injection.claim_host("owner")
    steps = [*TRANSFER_STEPS, "cutover", "cutover", "second_cutover", "target"]
    first_step = "bad_checksum" if procedure == "flip_bits" else generator.choice(steps)
    with contextlib.ExitStack() as stack:
        observer = StepObserver(injection)
        stack.enter_context(PROCEDURES[procedure](injection, subject))
        for step in [first_step, generator.choice(steps)][: generator.randint(1, 2)]:
            if (hosts := observer.wait_for_step(step)) is None:
                injection.add_detail(f"| no {step}")
                break
            name, function, host = select_fault(injection, [subject, *hosts, *hosts])
            injection.add_detail(f"| {name} {host} at {step}")
            injection.pool.aimed_counts[step] += 1
            observer = StepObserver(injection)
            stack.enter_context(function(injection, host))
        time.sleep(generator.uniform(0.3, 5))
    check_peak_memory(injection)
    check_exclusions(injection)


def check_exclusions(injection):
    """A second memory fault excludes a worker until its restart."""
    for host in injection.workers:
        if get_node(injection, host)["memory_fault_count"] > 1:
            injection.add_detail(f"| {host} has two memory faults")
            if not poll_until(
                lambda host=host: is_out_of_service(injection, host), DRAIN_TIMEOUT_S
            ):
                injection.history.add_violation("checksums", f"{host} is not excluded")
            injection.pool.kill_host(host)
            injection.pool.start_host(host)


def is_out_of_service(injection, host):
    node = get_node(injection, host)
    return node["state"] == "excluded" or node["memory_fault_count"] < 2  # or it has restarted


# Procedures without a fault, which have stricter promises.


def check_drain(injection):
    """A worker that the status calls drained can be turned off."""
    host = injection.claim_host("owner")
    with injection.record_window("planned_move"), injection.drain_host(host):
        if not poll_until(lambda: get_node(injection, host)["state"] == "drained", DRAIN_TIMEOUT_S):
            injection.history.add_violation("drain", f"{host} is not drained in time")
        with disable_hosts(injection, [host], "keep"):
            time.sleep(1.5)


def check_pause(injection):
    host = injection.claim_host("owner")
    with pause_worker(injection, host):
        injection.wait_until_vacated(host, DEFAULT_PAUSE_TIMEOUT_S + 1)


def check_memory_limit(injection):
    with lower_memory(injection, injection.claim_host("owner")):
        time.sleep(MEMORY_RELEASE_TIMEOUT_S + 0.1)


def check_yielding(injection):
    host = injection.claim_host("owner")
    with injection.record_window("planned_move"), run_render(injection, host):
        if not poll_until(lambda: get_node(injection, host)["is_yielding"], YIELD_TIMEOUT_S):
            injection.history.add_violation("yielding", f"{host} does not yield to a render")
        is_spared = poll_until(lambda: not get_node(injection, host)["assigned_layers"], 12)
        injection.add_detail("spared" if is_spared else "needed")


def check_slowdown(injection):
    move_layers(injection, is_drain=False)


def check_termination(injection):
    pool, host = injection.pool, injection.claim_host("owner")
    with terminate_worker(injection, host):
        if not poll_until(lambda: not pool.is_running(host), EXIT_TIMEOUT_S):
            injection.history.add_violation("termination", f"{host} runs on after its SIGTERM")


def check_full_link(injection):
    """A slow port lowers its estimate. Neither it nor another program's traffic excludes it."""
    pool, host = injection.pool, injection.claim_host("owner")
    is_slow, rate, nodes = injection.generator.random() < 0.5, pool.spec.link_bytes_per_s, []
    injection.add_detail("slow port" if is_slow else "other traffic")
    with contextlib.nullcontext() if is_slow else fill_link(injection, host):
        pool.limit_link(host, rate / 10 if is_slow else None)
        poll_until(lambda: nodes.append(get_node(injection, host)), LINK_FAULT_DURATION_S)
        pool.limit_link(host, None)
    if states := {node["state"] for node in nodes} - {"serving", "spare"}:
        injection.history.add_violation("full link", f"{host} had the states {states}")
    if is_slow and (estimate := nodes[-1]["link_bytes_per_s"]) > MAX_ESTIMATE_RATIO * rate:
        injection.history.add_violation("full link", f"{host} estimates {estimate:.0f} bytes/s")


def check_peak_memory(injection):
    for worker in injection.pool.spec.workers:
        peak_bytes = get_node(injection, worker.name)["statistics"].get("peak_memory_bytes", 0)
        if peak_bytes > worker.memory_bytes:
            message = f"{worker.name} has used {peak_bytes:.0f} of {worker.memory_bytes} bytes"
            injection.history.add_violation("memory", message)


def check_memory_fault(injection):
    """The worker reports the fault, unless it drops the layer first."""
    host = injection.claim_host("owner")
    node = get_node(injection, host)
    layer = injection.generator.choice(node["owned_layers"] or [0])

    def is_resolved():
        now = get_node(injection, host)
        is_reported = now["memory_fault_count"] > node["memory_fault_count"]
        return is_reported or layer not in now["owned_layers"]

    injection.add_detail(f"{(flip_count := flip_layer_bits(injection, host, layer))} bits")
    if flip_count and not poll_until(is_resolved, FAULT_REPORT_TIMEOUT_S):
        injection.history.add_violation("checksums", f"{host} keeps changed weights of {layer}")
    check_exclusions(injection)


def check_frames(injection):
    with damage_frames(injection, ""):
        pass
    if open_count := injection.pool.proxy.replay_connections():
        injection.history.add_violation("frames", f"{open_count} replayed connections stay open")


def list_rounds(pool):
    """Return the functions that each run one round, by name."""
    names = ["drain", "pause", "kill"] if pool.proxy else list_usable(pool, PROCEDURES)
    rounds = {f"aimed_{name}": partial(interrupt_procedure, procedure=name) for name in names}
    if pool.proxy:
        return rounds | {"frames": check_frames}
    checks = [check_drain, check_pause, check_memory_limit, check_termination, check_yielding]
    checks += [check_slowdown, check_memory_fault, *[check_full_link] * pool.has_link_control]
    return rounds | {check.__name__.removeprefix("check_"): check for check in checks}
