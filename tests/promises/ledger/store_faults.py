"""Old disk images, restores and trials, while requests and batches run."""

import asyncio
import contextlib
import shutil

from tests.promises.history import get_time_s
from tests.promises.ledger import faults
from tests.promises.ledger.batch_clients import run_batch, run_file
from tests.promises.ledger.client import require_promise
from tests.promises.ledger.pool import HookedPool, create_spec
from tests.promises.ledger.request_clients import run_background_response, run_stream

RESTORE_STEPS = ["generation", "claim", "fence", "batch_record", "line_deletion"]
IMAGE_DURATION_S = 12.0
OBJECTION_TIMEOUT_S = 6.0  # after its first answer, in which a worker reaches a replicated image
GENERATION_DELAY_S = 12.0  # "within about 10 s"


async def start_long_requests(load, line_count=400):
    """Return once all are stored. No client changes one, so any later copy can finish them."""
    load.is_sending = False
    load.faulty_urls.update(load.client.urls)
    key, batch_key = await load.add_key("requests"), await load.add_key("batches")
    for _ in range(6):
        load.start_task(run_stream(load, key, max_tokens=1900))
        load.start_task(run_background_response(load, key, max_tokens=1900))
    load.start_task(run_batch(load, batch_key, line_count, actions=["none"]))
    load.start_task(run_file(load, batch_key))
    idle_count = 0
    while idle_count < 5:
        await asyncio.sleep(0.1)
        idle_count = 0 if load.client.unanswered_write_count else idle_count + 1


def save_disks(pool, name):
    """Copy the disks of all coordinators at one moment, and return the copies by host."""
    copies = {host: pool.state_directory / name / host for host in pool.spec.coordinator_names}
    shutil.rmtree(pool.state_directory / name, ignore_errors=True)
    for host in copies:
        pool.pause_host(host)
    for host, path in copies.items():
        shutil.copytree(pool.get_data_directory(host), path)
    for host in copies:
        pool.resume_host(host)
    return copies


def start_on_disks(pool, copies):
    for host, path in copies.items():
        pool.replace_disk(host, path)
        pool.start_host(host)


async def require_command(pool, host, *arguments):
    exit_code, output = await pool.run_command(host, *arguments)
    require_promise(
        exit_code == 0, "operator", f"{arguments} has exited with {exit_code}: {output}"
    )


async def take_backup(pool, load):
    (path := pool.state_directory / "pool.backup").unlink(missing_ok=True)
    await require_command(pool, load.generator.choice(pool.spec.coordinator_names), "backup", path)
    load.client.log_event("the backup is complete")
    return path


async def require_key_status(load, key, status):
    for url in load.client.urls:
        reply = await load.client.repeat_call("GET", "/v1/models", key.secret, url=url)
        require_promise(
            reply.status == status, "keys", f"expected {status} for {key.name}: {reply}"
        )


async def require_refusals(load, key, urls, objection_timeout_s=0.0):
    """The coordinators at `urls` have an outdated store, in which `key` is valid."""
    deadline_s, replies = get_time_s() + IMAGE_DURATION_S, []
    while get_time_s() < deadline_s or not replies:
        url = load.generator.choice(urls)
        if (reply := await load.client.send_call("GET", "/v1/models", key.secret, url)).status:
            deadline_s = deadline_s if replies else get_time_s() + IMAGE_DURATION_S
            replies.append(reply)
        await asyncio.sleep(0.02)
    answers = [reply for reply in replies if reply.status != 503]
    load.client.log_event(f"{len(answers)} of {len(replies)} calls of an old store got an answer")
    for reply in answers:
        is_early = reply.sent_s < answers[0].sent_s + objection_timeout_s
        require_promise(is_early, "generations", f"an outdated store has answered: {reply}")


async def boot_old_images(pool, load, is_kept):
    """A key is revoked after the image. The operator keeps the image, or returns to the disks."""
    client, is_replicated = load.client, len(pool.urls) > 1
    may_answer = is_kept or is_replicated
    revoked_key = await client.create_key("revoked")
    await (start_long_requests if may_answer else faults.start_clients)(load)
    await asyncio.sleep(1)
    images = await asyncio.to_thread(save_disks, pool, "images")
    await client.read_json("DELETE", f"/admin/keys/{revoked_key.id}", client.admin_key)
    faults.kill_coordinators(pool, load)
    disks = save_disks(pool, "disks")
    client.restore_times_s += [get_time_s()] * may_answer
    start_on_disks(pool, images)
    checks = require_refusals(load, revoked_key, pool.urls, OBJECTION_TIMEOUT_S * is_replicated)
    await load.report_violations(checks)
    if is_kept:
        host = load.generator.choice(pool.spec.coordinator_names)
        exit_code, output = await pool.run_command(host, "confirm")
        require_promise(exit_code, "generations", f"an outdated store was confirmed: {output}")
        await require_command(pool, host, "confirm", "--replace")
    else:
        faults.kill_coordinators(pool, load)
        client.restore_times_s += [get_time_s()] * may_answer
        start_on_disks(pool, disks)
    await faults.wait_for_service(load)
    await require_key_status(load, revoked_key, 401)


async def boot_old_majority(pool, load):
    """All coordinators die, and two return with old disks. The third has every write."""
    client, revoked_key = load.client, await load.client.create_key("revoked")
    await start_long_requests(load)
    images = await asyncio.to_thread(save_disks, pool, "images")
    await client.read_json("DELETE", f"/admin/keys/{revoked_key.id}", client.admin_key)
    await asyncio.sleep(1)
    client.restore_times_s.append(get_time_s())  # the third may lack the last writes
    faults.kill_coordinators(pool, load)
    del images[host := load.generator.choice(list(images))]
    start_on_disks(pool, images)
    await asyncio.sleep(4)
    pool.start_host(host)
    await require_key_status(load, revoked_key, 401)


async def lose_majority_disks(pool, load):
    """Two coordinators return with an old and an empty disk. The third keeps running."""
    client, names = load.client, pool.spec.coordinator_names
    await start_long_requests(load)
    images = await asyncio.to_thread(save_disks, pool, "images")
    await asyncio.sleep(3)
    client.restore_times_s.append(get_time_s())
    first, second, third = load.generator.sample(names, 3)
    for action in pool.pause_host, pool.kill_host:
        for host in first, second:
            action(host)
    start_on_disks(pool, {first: images[first], second: None})
    await client.repeat_call("GET", "/v1/batches", client.admin_key, url=pool.get_url(third))


async def boot_image_without_results(pool, load):
    """The image lacks only the results of a batch, which its client has downloaded."""
    key = await load.add_key("batches")
    workers = [worker.name for worker in pool.spec.workers]
    for worker in workers:
        pool.pause_host(worker)
    load.is_sending = False
    batch = asyncio.create_task(run_batch(load, key, 50, actions=["none"]))
    await asyncio.sleep(GENERATION_DELAY_S)
    images = save_disks(pool, "images")
    for worker in workers:
        pool.resume_host(worker)
    await batch
    await asyncio.sleep(GENERATION_DELAY_S)
    faults.kill_coordinators(pool, load)
    disks = save_disks(pool, "disks")
    start_on_disks(pool, images)
    await load.report_violations(require_refusals(load, key, pool.urls))
    faults.kill_coordinators(pool, load)
    start_on_disks(pool, disks)
    # If the workers have followed the image, the later faults need this.
    await asyncio.to_thread(pool.confirm_store, "--replace")


async def replace_pool(pool, load, step):
    """Restore a backup. The restored coordinator dies once, at `step`."""
    client, (first, *others) = load.client, pool.spec.coordinator_names
    await start_long_requests(load)
    path = await take_backup(pool, load)
    later_key = await client.create_key("later")
    faults.kill_coordinators(pool, load)
    client.restore_times_s.append(get_time_s())
    replaced_disks = save_disks(pool, "images")
    for host in first, *others:
        pool.replace_disk(host)
    await require_command(pool, first, "restore", path, "--replace")
    patterns = faults.STEP_PATTERNS | faults.TAKEOVER_PATTERNS
    pool.set_trigger(patterns[step], load.generator.choice(["before", "after"]), [first])
    pool.start_without_token(first)
    client.counts["triggers" if await pool.wait_for_trigger() else "missed triggers"] += 1
    pool.kill_host(first)
    pool.start_without_token(first)
    await client.repeat_call("GET", "/v1/models", client.admin_key, url=pool.urls[0])
    for host in others:
        pool.start_host(host)
    await faults.wait_for_service(load)
    await require_key_status(load, later_key, 401)
    host = pool.spec.coordinator_names[-1]
    pool.kill_host(host)
    disks = save_disks(pool, "disks")
    start_on_disks(pool, {host: replaced_disks[host]})
    if not others:
        await load.report_violations(require_refusals(load, later_key, pool.urls))
    for _ in range(100 if others else 0):
        reply = await client.send_call("GET", "/v1/models", later_key.secret, pool.get_url(host))
        if reply.status == 200:
            client.history.add_violation("generations", f"a replaced store has answered: {reply}")
        await asyncio.sleep(0.1)
    pool.kill_host(host)
    start_on_disks(pool, {host: disks[host]})
    await faults.wait_for_service(load)
    for host in pool.spec.coordinator_names:
        pool.snapshot_disk(host)


@contextlib.contextmanager
def use_other_pool(client, urls):
    original_urls, client.urls = client.urls, urls
    client.restore_times_s.append(get_time_s())
    try:
        yield
    finally:
        client.urls = original_urls
        client.restore_times_s.append(get_time_s())


async def run_trial(pool, load):
    """A trial runs beside its original, and each finishes the requests of the backup."""
    await start_long_requests(load)
    path = await take_backup(pool, load)
    shutil.rmtree(directory := pool.state_directory / "trial", ignore_errors=True)
    trial = HookedPool(
        create_spec(pool.spec.model_path, 1), directory, pool.log_directory / "trial"
    )
    host = trial.spec.coordinator_names[0]
    await require_command(trial, host, "restore", path, "--trial")
    try:
        await asyncio.to_thread(trial.start)
        await asyncio.to_thread(trial.wait_until_ready)
        await load.finish_clients()
        with use_other_pool(load.client, trial.urls):
            await load.audit_objects()
            await load.audit_usage()
    finally:
        trial.stop()
