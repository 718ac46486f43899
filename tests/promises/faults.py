"""Each function injects one fault, holds it and undoes it."""

import contextlib
import os
import signal
import time
from functools import partial

import psutil

from layerpool.settings import RUNTIME_ALLOWANCE_BYTES
from layerpool.testbed.scenario import LOAD_GENERATOR

MEMORY_RELEASE_TIMEOUT_S = 10.0
DRAIN_TIMEOUT_S = 60.0
FAILOVER_TIMEOUT_S = 30.0
MAX_REPLICATION_LAG_S = 0.1
LONG_OUTAGE_S = 22.0  # exceeds the ledger's failover and its timeout for a gateway
STOP_TIMEOUT_S = 30.0


@contextlib.contextmanager
def disable_hosts(injection, hosts, method):
    """`method` is freeze, partition, or the disk with which the killed hosts restart."""
    pool = injection.pool
    injection.add_detail(method)
    with contextlib.ExitStack() as stack:
        if method == "partition":
            others = [host for host in pool.spec.host_names if host not in hosts]
            pairs = set().union(*(pool.list_partition_pairs(host, others) for host in hosts))
            stack.enter_context(injection.block_pairs(pairs))
        elif method == "freeze":
            for host in hosts:
                pool.pause_host(host)
                stack.callback(pool.resume_host, host)
        else:
            for host in hosts:
                pool.pause_host(host)  # all stop at once, although replacing a disk takes time
            for host in hosts:
                pool.kill_host(host, method)
                stack.callback(pool.start_host, host)
        yield


def disable_host(injection, role, method):
    host = injection.claim_host(role)
    if host in injection.coordinators and method in ("empty", "old"):
        injection.claim_store_copy()
    with disable_hosts(injection, [host], method):
        injection.hold_fault()


def cut_links(injection, role, is_partial, is_one_way):
    pool, generator = injection.pool, injection.generator
    host = injection.claim_host(role)
    peers = [name for name in [*pool.spec.host_names, LOAD_GENERATOR] if name != host]
    if is_partial:
        groups = [injection.workers, injection.coordinators, injection.list_neighbors(host)]
        groups += [generator.sample(peers, 2), injection.list_hosts("leader")]
        peers = generator.choice([group for group in groups if set(group) - {host}])
    pairs = pool.list_partition_pairs(host, peers, is_one_way)
    if is_one_way and generator.random() < 0.5:
        pairs = {(destination, source) for source, destination in pairs}
        injection.add_detail("inbound")
    injection.add_detail(",".join(peers) if is_partial else "all")
    with injection.block_pairs(pairs):
        injection.hold_fault()


def limit_link(injection):
    host = injection.claim_host(injection.generator.choice(["owner", "owner", "leader"]))
    injection.add_detail(bytes_per_s := injection.generator.choice([2e4, 2e5, 2e6]))
    injection.pool.limit_link(host, bytes_per_s)
    injection.hold_fault()
    injection.pool.limit_link(host, None)


def throttle_host(injection):
    host = injection.claim_host(injection.generator.choice(["owner", "owner", "leader"]))
    injection.add_detail(factor := injection.generator.choice([0.03, 0.1, 0.3]))
    injection.pool.throttle_host(host, factor)
    injection.hold_fault()
    injection.pool.throttle_host(host, 1.0)


def drain_worker(injection):
    with injection.drain_host(injection.claim_host("owner")):
        injection.hold_fault()


@contextlib.contextmanager
def take_memory(injection, hosts, layer_count):
    pool = injection.pool
    memory_bytes = round(RUNTIME_ALLOWANCE_BYTES + layer_count * injection.layer_bytes)
    injection.add_detail(memory_bytes)
    for host in hosts:
        pool.limit_memory(host, memory_bytes)
    time.sleep(MEMORY_RELEASE_TIMEOUT_S)
    for host in hosts:
        if (resident_bytes := psutil.Process(pool.get_pid(host)).memory_info().rss) > memory_bytes:
            message = f"{host} uses {resident_bytes} bytes 10 s after a limit of {memory_bytes}"
            injection.history.add_violation("memory", message)
    yield
    for host in hosts:
        pool.limit_memory(host, None)


def limit_memory(injection):
    host = injection.claim_host("owner")
    with take_memory(injection, [host], injection.generator.choice([0.0, 1.5, 2.5])):
        pass


def shrink_memory(injection):
    host_count = len(injection.workers) - injection.min_worker_count + 1
    hosts = [injection.claim_host("worker") for _ in range(host_count)]
    with take_memory(injection, hosts, 0), injection.record_window("no_memory"):
        time.sleep(3)


def damage_weights(injection, is_truncated):
    host = injection.claim_host("owner")
    with disable_hosts(injection, [host], "keep"):
        for path in injection.pool.get_data_directory(host).glob("layers/*.bin"):
            size_bytes = path.stat().st_size
            if is_truncated:
                os.truncate(path, size_bytes // 2)
            else:  # many bytes, so that using the file would change tokens
                with path.open("r+b") as file:
                    file.seek(size_bytes // 2)
                    file.write(injection.generator.randbytes(size_bytes // 4))


def fill_disk(injection, role):
    pool, host = injection.pool, injection.claim_host(role)
    if role == "owner":
        pool.kill_host(host)
        for path in pool.get_data_directory(host).glob("layers/*"):
            path.unlink()
    with pool.fill_disk(host):
        pool.start_host(host)
        time.sleep(3)
        injection.hold_fault()


def duplicate_worker(injection):
    host, generator = injection.claim_host("owner"), injection.generator
    injection.add_detail("clone" if (is_clone := generator.random() < 0.5) else "empty disk")
    with injection.pool.run_duplicate(host, is_clone):
        time.sleep(2)
        with disable_hosts(injection, [host], generator.choice(["freeze", "partition"])):
            injection.hold_fault()
        time.sleep(2)


def interrupt_migration(injection, victim):
    """A drain and a worker with an empty disk cause transfers."""
    with disable_hosts(injection, [injection.claim_host("owner")], "empty"):
        pass
    with injection.drain_host(drained_host := injection.claim_host("owner")):
        injection.release_host(drained_host)
        destination, transfer = injection.wait_for_transfer()
        injection.add_detail(f"{transfer['kind']} {transfer['source']}>{destination}")
        time.sleep(injection.generator.uniform(0, 0.3))
        names = {"source": transfer["source"], "destination": destination, "leader": "leader"}
        injection.release_host(destination)
        host = injection.claim_host(names[victim])
        with disable_hosts(injection, [host], injection.generator.choice(["keep", "freeze"])):
            injection.hold_fault()


def can_others_hold_model(pool, host):
    """False only if their total memory is below the weights and the cache of one context."""
    manifest = pool.model.manifest
    cache_bytes = manifest.min_context_tokens * manifest.cache_bytes_per_token
    others = [worker for worker in pool.spec.workers if worker.name != host]
    memory_bytes = sum(worker.memory_bytes - RUNTIME_ALLOWANCE_BYTES for worker in others)
    return memory_bytes >= sum(layer.size_bytes + cache_bytes for layer in manifest.layers)


def move_layers(injection, is_drain, throttle_duration_s=6, role="owner"):
    """Alone, a drain or a throttle to 30% must not pause a stream for more than 3 s."""
    host = injection.claim_host(role)
    time.sleep(1)
    with injection.record_window("planned_move"):
        if is_drain:
            with injection.drain_host(host):
                if can_others_hold_model(injection.pool, host):
                    injection.wait_until_vacated(host, DRAIN_TIMEOUT_S)
                else:
                    injection.add_detail("blocked")
                    injection.check_blocked_drain(host)
        else:
            injection.pool.throttle_host(host, 0.3)
            time.sleep(throttle_duration_s)
            injection.pool.throttle_host(host, 1.0)


def wake_wrong_node(injection):
    """A frozen owner wakes with work in its queues, and computes wrong values from then on."""
    pool, host = injection.pool, injection.claim_host("owner")
    pool.pause_host(host)
    is_vacated = injection.wait_until_vacated(host, FAILOVER_TIMEOUT_S)
    with injection.drain_host(host):  # a wrong node that owns layers is outside the promises
        time.sleep(1)
        if is_vacated:
            pool.get_wrong_values_flag(host).touch()
        pool.resume_host(host)
        time.sleep(2)
        with disable_hosts(injection, [host], "keep"):
            pool.get_wrong_values_flag(host).unlink(missing_ok=True)


def remove_workers(injection, is_model_too_large):
    worker_count = len(injection.workers)
    kept_count = injection.min_worker_count - 1 if is_model_too_large else worker_count // 2
    hosts = [injection.claim_host("worker") for _ in range(worker_count - kept_count)]
    with disable_hosts(injection, hosts, injection.choose_method("keep", "empty", "freeze")):
        if is_model_too_large:
            with injection.record_window("no_memory"):
                time.sleep(injection.generator.uniform(4, 8))
        else:
            time.sleep(injection.generator.uniform(4, 15))


def kill_cache_holders(injection):
    """Every copy of one layer's cache is lost, so the remaining workers must replay."""
    layer = injection.generator.randrange(injection.pool.model.manifest.layer_count)
    injection.add_detail(f"layer {layer}")
    hosts = [injection.claim_host(name) for name in injection.list_cache_holders(layer)]
    with disable_hosts(injection, hosts, "keep"):
        time.sleep(injection.generator.uniform(4, 12))


def remove_majority(injection):
    owner = injection.claim_host("owner")  # without a leader the status names no owners
    hosts = [injection.claim_host("gateway") for _ in range(len(injection.coordinators) // 2 + 1)]
    with contextlib.ExitStack() as stack:
        for host in hosts:  # one by one, so that they cannot reach each other either
            method = injection.choose_method("keep", "freeze")
            stack.enter_context(disable_hosts(injection, [host], method))
        with injection.record_window("no_majority"):
            time.sleep(1.5)
            stack.enter_context(disable_hosts(injection, [owner], "keep"))
            time.sleep(7)


def lose_majority_disks(injection):
    """Only the writes that the remaining members had not received yet may be lost."""
    hosts = [injection.claim_host("gateway") for _ in range(len(injection.coordinators) // 2 + 1)]
    with contextlib.ExitStack() as stack:
        with injection.record_window("rollback"):
            time.sleep(MAX_REPLICATION_LAG_S)
            for host in hosts:
                injection.pool.pause_host(host)
        for host in hosts:
            disk = injection.generator.choice(["empty", "old"])
            stack.enter_context(disable_hosts(injection, [host], disk))
        injection.hold_fault()


def restart_hosts(injection, has_workers):
    names = injection.coordinators + (injection.workers if has_workers else [])
    with disable_hosts(injection, [injection.claim_host(name) for name in names], "keep"):
        time.sleep(1)


def stop_coordinators(injection):
    """All get SIGTERM at once, so their last saves have no majority."""
    pool, hosts = injection.pool, list(map(injection.claim_host, injection.coordinators))
    for host in hosts:
        os.kill(pool.get_pid(host), signal.SIGTERM)
    deadline_s = time.monotonic() + STOP_TIMEOUT_S
    while any(map(pool.is_running, hosts)) and time.monotonic() < deadline_s:
        time.sleep(0.05)
    for host in filter(pool.is_running, hosts):
        injection.history.add_violation("crash", f"{host} runs {STOP_TIMEOUT_S:g} s after SIGTERM")
    for action in (pool.kill_host, pool.start_host):
        for host in hosts:
            action(host)


def outlast_leases(injection, method):
    with disable_hosts(injection, [injection.claim_host("gateway")], method):
        time.sleep(LONG_OUTAGE_S)


def cut_power(injection):
    """Unlike after a kill, the machine resets no connection and refuses none."""
    pool, host = injection.pool, injection.claim_host("gateway")
    url = pool.urls[injection.coordinators.index(host)]
    with injection.block_pairs(pool.list_partition_pairs(host)):
        pool.kill_host(host)
        with injection.record_window("power_loss", url):
            time.sleep(LONG_OUTAGE_S)
    pool.start_host(host)


def roll_back_store(injection):
    """The only coordinator returns with an old disk, while the workers are in later epochs.

    Its operator keeps that store, without which it would stay outdated.
    """
    host = injection.claim_host("leader")
    with injection.record_window("rollback"):
        injection.pool.snapshot_disk(host)
        with disable_hosts(injection, [injection.claim_host("owner")], "keep"):
            time.sleep(2)
        time.sleep(2)
        injection.pool.kill_host(host, "old")
    injection.pool.start_host(host)
    injection.pool.confirm_store("--replace")


def kill_during_admissions(injection, is_ledger_victim, is_ledger_gateway):
    """The victim is the ledger's coordinator, or else the gateway that has the admissions."""
    pool, generator, ledgers = injection.pool, injection.generator, injection.list_hosts("ledger")
    other = generator.choice([x for x in injection.coordinators if x not in ledgers] or ledgers)
    host = injection.claim_host("ledger" if is_ledger_victim else other)
    url = pool.urls[injection.coordinators.index(host if is_ledger_gateway else other)]
    injection.recorder.interrupt_admissions(generator, url, partial(pool.pause_host, host))
    with disable_hosts(injection, [host], "keep"):
        injection.hold_fault()


OPTIONAL_FAULTS = {  # run alone, and only if `--kinds` names them
    "long_throttle": partial(move_layers, is_drain=False, throttle_duration_s=25),
    "prompt_drain": partial(move_layers, is_drain=True, role="prompt_owner"),
    "kill_prompt_owner": partial(disable_host, role="prompt_owner", method="keep"),
    "lost_cache": kill_cache_holders,
    "kill_admission_gateway": partial(
        kill_during_admissions, is_ledger_victim=False, is_ledger_gateway=False
    ),
    "kill_admission_ledger": partial(
        kill_during_admissions, is_ledger_victim=True, is_ledger_gateway=False
    ),
    "kill_admission_both": partial(
        kill_during_admissions, is_ledger_victim=True, is_ledger_gateway=True
    ),
}


def list_faults(pool):
    """Return the faults that may overlap and those that run alone, each by name."""
    is_replicated = pool.spec.coordinator_count > 1
    roles = ["owner", "leader", *(["gateway", "ledger"] if is_replicated else [])]
    shared = {
        "throttle": throttle_host,
        "drain": drain_worker,
        "limit_memory": limit_memory,
        "corrupt_weights": partial(damage_weights, is_truncated=False),
        "truncate_weights": partial(damage_weights, is_truncated=True),
    }
    for role in roles:
        shared[f"freeze_{role}"] = partial(disable_host, role=role, method="freeze")
        for disk in ["keep", "empty", "old"] if role == "owner" or is_replicated else ["keep"]:
            shared[f"kill_{role}_{disk}"] = partial(disable_host, role=role, method=disk)
    for role in (role for role in roles if pool.disk_bytes and role != "gateway"):
        shared[f"full_disk_{role}"] = partial(fill_disk, role=role)
    exclusive = {
        "planned_drain": partial(move_layers, is_drain=True),
        "planned_throttle": partial(move_layers, is_drain=False),
        "shrink": partial(remove_workers, is_model_too_large=True),
        "shrink_memory": shrink_memory,
        "half_leaves": partial(remove_workers, is_model_too_large=False),
        "restart_coordinators": partial(restart_hosts, has_workers=False),
        "stop_coordinators": stop_coordinators,
        "restart_pool": partial(restart_hosts, has_workers=True),
    }
    if pool.is_synthetic:
        exclusive["wrong_stale_node"] = wake_wrong_node
    if is_replicated:
        exclusive["no_majority"] = remove_majority
        exclusive["majority_disks_lost"] = lose_majority_disks
        exclusive["long_freeze"] = partial(outlast_leases, method="freeze")
    else:
        exclusive["store_rollback"] = roll_back_store
    if pool.network.has_link_control:
        shared |= {"slow_link": limit_link, "duplicate_name": duplicate_worker}
        for role in (role for role in roles if role != "gateway"):
            cut = partial(cut_links, role=role)
            shared[f"partition_{role}"] = partial(cut, is_partial=False, is_one_way=False)
            shared[f"one_way_{role}"] = partial(cut, is_partial=False, is_one_way=True)
            shared[f"partial_{role}"] = partial(cut, is_partial=True, is_one_way=False)
            shared[f"partial_one_way_{role}"] = partial(cut, is_partial=True, is_one_way=True)
        for role in roles[1:]:  # cut off from the pool, but not from the clients
            shared[f"isolate_{role}"] = partial(disable_host, role=role, method="partition")
        if is_replicated:
            exclusive["long_isolation"] = partial(outlast_leases, method="partition")
            exclusive["power_loss"] = cut_power
        for victim in ("source", "destination", "leader"):
            exclusive[f"migration_{victim}"] = partial(interrupt_migration, victim=victim)
    return shared, exclusive
