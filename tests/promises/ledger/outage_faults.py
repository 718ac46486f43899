"""Faults that last, repeat or overlap with a failover of the ledger."""

import asyncio
import itertools

from tests.promises.ledger import faults
from tests.promises.ledger.batch_clients import run_batch
from tests.promises.ledger.client import require_promise
from tests.promises.ledger.request_clients import run_background_response, run_stream

LEASE_S = 3.0
MAX_REFUSAL_TIME_S = 7.0  # without a majority
DAY_S = 86400
DAILY_TOKEN_COUNT = 1200
SLOW_LINK_BYTES_PER_S = 20_000


async def start_faulty_load(pool, load):
    """Return the coordinator that runs the ledger."""
    await faults.start_clients(load)
    load.faulty_urls.update(pool.urls)
    await asyncio.sleep(2)
    return (await faults.wait_for_service(load))["ledger"]


async def inject_store_errors(pool, load):
    await start_faulty_load(pool, load)
    (pool.hook_directory / "errors").touch()
    await asyncio.sleep(faults.LONG_HOLD_S)
    (pool.hook_directory / "errors").unlink()


async def delay_store_calls(pool, load):
    """Polls, streams, cancellations and deletions of many responses race in a slow store."""
    await start_faulty_load(pool, load)
    load.start_clients(24, run_background_response, await load.add_key("races"), 600)
    (pool.hook_directory / "delays").touch()
    await asyncio.sleep(faults.LONG_HOLD_S)
    (pool.hook_directory / "delays").unlink()


async def repeat_freezes(pool, load):
    """Each freeze lasts about as long as the lease, and hits the coordinator that writes."""
    await start_faulty_load(pool, load)
    for _ in range(6):
        moment = load.generator.choice(["before", "after"])
        pool.set_trigger(faults.TAKEOVER_PATTERNS["fence"], moment, pool.spec.coordinator_names)
        if host := await pool.wait_for_trigger():
            await asyncio.sleep(LEASE_S + load.generator.uniform(-1, 1))
            pool.resume_host(host)
        await asyncio.sleep(load.generator.uniform(0, 2))


async def freeze_majority(pool, load, includes_ledger):
    """The freeze exceeds the 20 s for which a call waits for the ledger."""
    ledger = await start_faulty_load(pool, load)
    hosts = [name for name in pool.spec.coordinator_names if name != ledger]
    hosts[0] = ledger if includes_ledger else hosts[0]
    for host in hosts:
        pool.pause_host(host)
    [url] = [pool.get_url(name) for name in pool.spec.coordinator_names if name not in hosts]
    await asyncio.sleep(0.5)
    load.start_task(faults.send_burst(load, load.keys[0], [url], must_admit=False))
    await asyncio.sleep(faults.LONG_HOLD_S + 3)
    for host in hosts:
        pool.resume_host(host)
        await asyncio.sleep(1)
    wait_s = load.pauses_s["admission"]
    require_promise(0 < wait_s <= MAX_REFUSAL_TIME_S, "P4", f"a 503 has taken {wait_s:.1f} s")


async def lose_workers_and_ledger(pool, load):
    """The ledger moves while no worker runs, and every cache is lost."""
    ledger = await start_faulty_load(pool, load)
    for worker in pool.spec.workers:
        pool.kill_host(worker.name)
    await asyncio.sleep(2)
    pool.pause_host(ledger)
    await faults.apply_method(pool, load, ledger, "kill", faults.HOLD_S)
    for worker in pool.spec.workers:
        pool.start_host(worker.name)


async def fill_ledger_disk(pool, load, is_killed):
    ledger = await start_faulty_load(pool, load)
    load.has_full_disk = True
    with pool.fill_disk(ledger):
        await asyncio.sleep(faults.LONG_HOLD_S)
        if is_killed:
            load.killed_urls.add(pool.get_url(ledger))
            pool.kill_host(ledger)
    if is_killed:
        pool.start_host(ledger)


async def saturate_ledger_link(pool, load):
    ledger = await start_faulty_load(pool, load)
    await asyncio.to_thread(pool.limit_link, ledger, SLOW_LINK_BYTES_PER_S)
    await asyncio.sleep(faults.LONG_HOLD_S)
    await asyncio.to_thread(pool.limit_link, ledger, None)
    await asyncio.to_thread(pool.set_links_limited, False)


async def advance_days(pool, load):
    """Each day ends after 2 s, also during failovers. A batch needs several days."""
    client = load.client
    key = await load.add_key("several days", max_tokens_per_day=DAILY_TOKEN_COUNT)
    load.faulty_urls.update(pool.urls)

    async def advance_clocks():
        for day_count in itertools.count(1):
            await asyncio.sleep(2)
            pool.set_clock_offset(day_count * DAY_S)

    clock_task = asyncio.create_task(advance_clocks())
    try:
        # A jump shortens no window while a ledger runs. Between two ledgers, it counts as time.
        await run_batch(load, key, 120, actions=["none"], window="1h")
        load.start_clients(2, run_stream, key, 300)
        load.start_clients(1, run_background_response, key, 300)
        load.start_task(run_batch(load, key, 120, actions=["none"], window="365d"))
        for method in "freeze", "kill":
            await asyncio.sleep(3)
            host = await faults.stop_at_step(pool, load, "admission")
            await faults.apply_method(pool, load, host, method, faults.HOLD_S)
        await load.finish_clients()
        await faults.wait_for_service(load)
        rows = (await client.read_json("GET", "/admin/usage?days=92", client.admin_key))["usage"]
    finally:
        clock_task.cancel()
        pool.set_clock_offset(0)
    key.settings = {"max_tokens_per_day": None}  # the audits take all usage as that of one day
    await client.read_json("PATCH", f"/admin/keys/{key.id}", client.admin_key, json=key.settings)
    rows = [row for row in rows if row["key_id"] == key.id]
    counts = [row["prompt_token_count"] + row["completion_token_count"] for row in rows]
    client.log_event(f"tokens by day: {counts}")
    require_promise(max(counts) <= DAILY_TOKEN_COUNT, "limits", f"tokens by day: {counts}")
    usage = (await client.read_usages())[key.id]
    has_sum = sum(counts) == usage["prompt"] + usage["output"]
    require_promise(has_sum, "usage", f"the days have {sum(counts)} tokens, and the key {usage}")
