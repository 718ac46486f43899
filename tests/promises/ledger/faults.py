"""Each fault stops a coordinator at one commit of a procedure, and then decides what it suffers."""

import asyncio
import signal

import psutil

from tests.promises.history import get_time_s
from tests.promises.ledger.batch_clients import (
    run_batch,
    run_batch_command,
    run_file,
    run_revoked_batch,
)
from tests.promises.ledger.client import require_promise
from tests.promises.ledger.request_clients import (
    run_background_response,
    run_conversation,
    run_foreign_calls,
    run_stream,
)

STEP_PATTERNS = {
    "admission": "put ledger/content/.*/record/",
    "background_admission": "put ledger/content/resp_.*/record/",
    "large_admission": "put ledger/content/.*/record/1",
    "key_change": "put keys/",
    "output_chunk": "put ledger/content/.*/output/",
    "stream_end": "put ledger/expiry/interactive/",
    "background_end": "put ledger/expiry/background/",
    "response_deletion": "delete ledger/content/resp_",
    "line_deletion": "delete ledger/content/cmpl-",
    "file_part": "put files/uploads/",
    "file_record": "delete files/uploads/",
    "file_deletion": "delete files/records/",
    "garbage": "delete files/parts/",
    "ticket": "put batches/unfinished/",
    "batch_record": "put batches/records/",
    "result_part": "put files/parts/.*/[0-9]",
    "batch_end": "delete batches/unfinished/",
    "generation": "put security/history",
}
TAKEOVER_PATTERNS = {"claim": "put control/ledger", "fence": "put ledger/head"}
ETCD_SIGNALS = {"kill_etcd": signal.SIGKILL, "freeze_etcd": signal.SIGSTOP}
DISK_METHODS = ("kill", "empty_disk", "old_disk")
METHODS = (*DISK_METHODS, "freeze", "short_freeze", "terminate", *ETCD_SIGNALS)
PARTIAL_METHODS = ("cut_one_link", "cut_workers")  # the other coordinators may refuse requests too
ISOLATION_METHODS = ("isolate", "isolate_outbound", "isolate_inbound", "cut_coordinators")
LINK_METHODS = ("power_loss", *ISOLATION_METHODS, *PARTIAL_METHODS)
SHORT_HOLD_S, HOLD_S, LONG_HOLD_S = 2.5, 7.0, 20.0
MAX_PAUSE_S = 17.0  # the longest one that docs/guarantees.md has for one coordinator
RECOVERY_TIMEOUT_S = 60.0
STOP_TIMEOUT_S = 30.0
BURST_SIZE = 150
LARGE_BURST_KEY_COUNT = 6  # their bursts and the other clients fit the queue
LARGE_PROMPT_TOKEN_COUNT = 60_000


async def start_clients(load):
    keys = await asyncio.gather(
        load.add_key("streams"),
        load.add_key("responses"),
        load.add_key("batches"),
        load.add_key("daily", max_tokens_per_day=load.generator.randint(2000, 5000)),
        load.add_key("slots", max_concurrent_requests=3),
        load.add_key("limited batches", max_concurrent_requests=6, max_tokens_per_day=10**6),
    )
    stream_key, response_key, batch_key, daily_key, slot_key, limited_batch_key = keys
    load.start_clients(4, run_stream, stream_key)
    load.start_clients(4, run_background_response, response_key)
    load.start_clients(2, run_batch, batch_key, 80)
    load.start_clients(1, run_file, batch_key)
    load.start_clients(1, run_revoked_batch)
    load.start_clients(1, run_conversation, await load.add_key("conversations"))
    load.start_clients(1, run_foreign_calls, stream_key, response_key)
    load.start_task(run_batch_command(load, await load.add_key("command")))
    load.start_clients(3, run_stream, daily_key)
    load.start_clients(1, run_background_response, daily_key)
    load.start_clients(5, run_stream, slot_key, max_choice_count=1)
    load.start_clients(1, run_batch, limited_batch_key, 12)
    load.start_clients(1, run_stream, limited_batch_key, 100)


async def wait_for_service(load):
    """Return the status, once every coordinator serves and has a voting member."""
    client, deadline_s = load.client, get_time_s() + RECOVERY_TIMEOUT_S
    for url in client.urls:
        while (reply := await client.send_call("GET", "/health", "", url)).status != 200:
            require_promise(get_time_s() < deadline_s, "recovery", f"after a repair: {reply}")
            await asyncio.sleep(0.2)
    return await client.read_json("GET", "/admin/status", client.admin_key)


async def send_burst(load, key, urls, must_admit):
    """Send requests to the coordinators that have not failed."""
    streams = [
        run_stream(load, key, max_tokens=4, url=urls[index % len(urls)], max_choice_count=1)
        for index in range(BURST_SIZE)
    ]
    replies = await asyncio.gather(*streams)
    for reply in replies:
        load.record_pause("admission", [reply.sent_s, reply.answered_s or reply.ended_s])
    refusals = [str(reply) for reply in replies if reply.status != 200]
    message = f"{len(refusals)} of {BURST_SIZE} requests of a burst were refused: {refusals[:1]}"
    require_promise(not (refusals and must_admit), "failover", message)


def list_cut_pairs(pool, generator, host, method):
    others = [name for name in pool.spec.coordinator_names if name != host]
    peers = {
        "power_loss": None,
        "cut_coordinators": others,
        "cut_workers": [worker.name for worker in pool.spec.workers],
        "cut_one_link": generator.sample(others, min(len(others), 1)),
    }.get(method, pool.spec.host_names)
    pairs = pool.list_partition_pairs(host, peers, is_one_way=method.endswith("bound"))
    return {pair[::-1] for pair in pairs} if method == "isolate_inbound" else pairs


async def apply_method(pool, load, host, method, hold_s):
    """`host` is frozen at first, and runs in the end."""
    load.faulty_urls.add(pool.get_url(host))
    if method in ETCD_SIGNALS:
        children = psutil.Process(pool.get_pid(host)).children(recursive=True)
        pool.resume_host(host)
        for child in (child for child in children if child.name() == "etcd"):
            child.send_signal(ETCD_SIGNALS[method])
        await asyncio.sleep(hold_s)
        return
    if method == "terminate":
        psutil.Process(pool.get_pid(host)).terminate()
        pool.resume_host(host)
        deadline_s = get_time_s() + STOP_TIMEOUT_S
        while pool.is_running(host) and get_time_s() < deadline_s:
            await asyncio.sleep(0.1)
        if pool.is_running(host):
            load.client.history.add_violation("crash", f"{host} has not stopped at SIGTERM")
    if method in LINK_METHODS:
        pairs = list_cut_pairs(pool, load.generator, host, method)
        load.faulty_urls.update(pool.urls if method in PARTIAL_METHODS else ())
        await asyncio.to_thread(pool.set_blocked_pairs, pairs)
    if is_killed := method in (*DISK_METHODS, "power_loss", "terminate"):
        load.killed_urls.add(pool.get_url(host))
        disk = {"empty_disk": "empty", "old_disk": "old"}.get(method, "keep")
        await asyncio.to_thread(pool.kill_host, host, disk)
    elif method in LINK_METHODS:
        pool.resume_host(host)
    await asyncio.sleep(hold_s)
    if method in LINK_METHODS:
        await asyncio.to_thread(pool.set_blocked_pairs, set())
    (pool.start_host if is_killed else pool.resume_host)(host)


async def stop_at_step(pool, load, step):
    names, moment = pool.spec.coordinator_names, load.generator.choice(["before", "after"])
    ledger = (await wait_for_service(load))["ledger"]
    pool.set_trigger(STEP_PATTERNS[step], moment, [ledger] if step == "result_part" else names)
    host = await pool.wait_for_trigger()
    load.client.log_event(f"{host} has stopped {moment} {step}; {ledger} runs the ledger")
    load.client.counts["triggers" if host else "missed triggers"] += 1
    return host or ledger


async def interrupt_step(pool, load, step, method):
    await start_clients(load)
    is_replicated = len(pool.urls) > 1
    key_count = LARGE_BURST_KEY_COUNT if step.endswith("admission") else 1
    burst_keys = [await load.add_key("burst") for _ in range(key_count)]
    if step == "large_admission":
        key = await load.add_key("large prompts")
        load.start_clients(1, run_stream, key, 10, LARGE_PROMPT_TOKEN_COUNT, max_choice_count=1)
    await asyncio.sleep(load.generator.uniform(0.5, 2.5))
    host = await stop_at_step(pool, load, step)
    hold_s = load.generator.choice([HOLD_S, HOLD_S, LONG_HOLD_S] if is_replicated else [3.0, 10.0])
    hold_s = SHORT_HOLD_S if method == "short_freeze" else hold_s
    load.client.log_event(f"{method} of {host} for {hold_s:g} s")
    urls = [url for url in pool.urls if url != pool.get_url(host)] or pool.urls
    for key in burst_keys:
        load.start_task(
            send_burst(load, key, urls, is_replicated and method not in PARTIAL_METHODS)
        )
    await apply_method(pool, load, host, method, hold_s)
    await load.finish_clients()
    pauses_s = {kind: round(x, 1) for kind, x in load.pauses_s.items() if x > MAX_PAUSE_S}
    pauses_s.pop("batch", None)  # it yields to all other requests
    require_promise(not (pauses_s and is_replicated), "failover", f"pauses in s: {pauses_s}")


async def interrupt_takeover(pool, load, step, method):
    """The ledger's coordinator freezes, and its successor fails while it takes over."""
    await start_clients(load)
    burst_key = await load.add_key("burst")
    await asyncio.sleep(2)
    first = await stop_at_step(pool, load, "admission")
    load.faulty_urls.update(pool.urls)
    others = [name for name in pool.spec.coordinator_names if name != first]
    load.start_task(send_burst(load, burst_key, list(map(pool.get_url, others)), must_admit=False))
    pool.set_trigger(TAKEOVER_PATTERNS[step], load.generator.choice(["before", "after"]), others)
    second = await pool.wait_for_trigger()
    pool.resume_host(first)
    load.client.log_event(f"{method} of {second} at its {step}")
    require_promise(second, "failover", f"no coordinator has taken the ledger from {first}")
    await apply_method(pool, load, second, method, HOLD_S)


async def restart_at_step(pool, load, step):
    """All coordinators die."""
    await start_clients(load)
    await asyncio.sleep(2)
    await stop_at_step(pool, load, step)
    restart_coordinators(pool, load)


def restart_coordinators(pool, load):
    kill_coordinators(pool, load)
    for host in pool.spec.coordinator_names:
        pool.start_host(host)


def kill_coordinators(pool, load):
    load.faulty_urls.update(pool.urls)
    load.killed_urls.update(pool.urls)
    for action in pool.pause_host, pool.kill_host:
        for host in pool.spec.coordinator_names:
            action(host)
