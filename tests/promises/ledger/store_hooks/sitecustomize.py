"""Injects faults at a coordinator's calls of its store, as the files in a directory request.

`trigger.json` stops the first process whose commit matches it, and is renamed to `fired-HOST`.
While `errors` exists, calls fail as after a timeout: a commit is dropped, applied or delayed.
While `delays` exists, calls are slow, so that concurrent changes share a commit or pass a read.
The target of the link `clock-offset` is the seconds by which the wall clock is ahead.
"""

import asyncio
import contextlib
import json
import os
import random
import re
import signal
import time
from pathlib import Path

from layerpool import environment
from layerpool.store.etcd import EtcdStore
from layerpool.store.interface import StoreUnavailableError
from layerpool.store.sqlite import SqliteStore

DIRECTORY, HOST = Path(os.environ["PROMISES_HOOK_DIRECTORY"]), os.environ["PROMISES_HOST"]
COMMIT_ERROR_PROBABILITY, READ_ERROR_PROBABILITY = 0.05, 0.01
MAX_COMMIT_DELAY_S, MAX_CALL_DELAY_S = 2.0, 0.15
delayed_commits = set()


def stop_at_trigger(moment, puts, deletes):
    with contextlib.suppress(FileNotFoundError):
        trigger = json.loads((DIRECTORY / "trigger.json").read_text())
        writes = [*(f"put {key}" for key in puts), *(f"delete {key}" for key in deletes)]
        is_selected = trigger["moment"] == moment and HOST in trigger["hosts"]
        if is_selected and any(re.match(trigger["pattern"], write) for write in writes):
            (DIRECTORY / "trigger.json").rename(DIRECTORY / f"fired-{HOST}")
            os.killpg(0, signal.SIGSTOP)


def is_error_due(probability):
    return random.random() < probability and (DIRECTORY / "errors").exists()


async def delay_call():
    if (DIRECTORY / "delays").exists():
        await asyncio.sleep(MAX_CALL_DELAY_S * random.random() ** 2)


def wrap_commit(commit):
    async def commit_later(*arguments, **options):
        await asyncio.sleep(random.uniform(0, MAX_COMMIT_DELAY_S))
        with contextlib.suppress(StoreUnavailableError):
            await commit(*arguments, **options)

    async def commit_with_faults(self, puts=(), deletes=(), *arguments, **options):
        arguments = self, dict(puts), list(deletes), *arguments
        stop_at_trigger("before", puts, deletes)
        if is_error_due(COMMIT_ERROR_PROBABILITY):
            outcome = random.choice(["dropped", "applied", "delayed"])
            if outcome == "applied":
                await commit(*arguments, **options)
            elif outcome == "delayed" and isinstance(self, EtcdStore):  # SQLite keeps the order
                delayed_commits.add(
                    task := asyncio.create_task(commit_later(*arguments, **options))
                )
                task.add_done_callback(delayed_commits.discard)
            raise StoreUnavailableError(f"injected timeout of a commit that was {outcome}")
        revision = await commit(*arguments, **options)
        stop_at_trigger("after", puts, deletes)
        await delay_call()
        return revision

    return commit_with_faults


def wrap_read(read):
    async def read_with_faults(*arguments, **options):
        if is_error_due(READ_ERROR_PROBABILITY):
            raise StoreUnavailableError("injected timeout of a read")
        await delay_call()
        result = await read(*arguments, **options)
        await delay_call()
        return result

    return read_with_faults


def get_shifted_time_s(_):
    return time.time() + int(os.readlink(DIRECTORY / "clock-offset"))


type(environment.ENVIRONMENT.get()).get_unix_time_s = get_shifted_time_s
for store_class in EtcdStore, SqliteStore:
    store_class.commit = wrap_commit(store_class.commit)
    store_class.get = wrap_read(store_class.get)
    store_class.get_prefix = wrap_read(store_class.get_prefix)
