"""Runs a procedure, and kills itself after a given number of durable steps.

Arguments: STEP_COUNT start CONFIG_JSON, or STEP_COUNT backup|restore|trial DIRECTORY BACKUP_PATH.
"""

import asyncio
import itertools
import os
import signal
import sys
from pathlib import Path

import msgspec

from layerpool.coordinator.administration.backup import restore_backup, write_backup
from layerpool.coordinator.config import CoordinatorConfig
from layerpool.coordinator.node import open_node
from layerpool.coordinator.storage.policy import ModelIdentity
from layerpool.store.etcd import EtcdStore
from layerpool.store.sqlite import SqliteStore


def schedule_kill(step_count):
    step_numbers = itertools.count(1)

    def finish_step(result):
        if next(step_numbers) == step_count:
            os.kill(os.getpid(), signal.SIGKILL)
        return result

    def wrap_function(function):
        return lambda *arguments, **options: finish_step(function(*arguments, **options))

    def wrap_coroutine(function):
        async def run_step(*arguments, **options):
            return finish_step(await function(*arguments, **options))

        return run_step

    for name in ("replace", "rename", "unlink", "link"):
        setattr(os, name, wrap_function(getattr(os, name)))
    Path.touch = wrap_function(Path.touch)
    for store_type in (SqliteStore, EtcdStore):
        store_type.commit = wrap_coroutine(store_type.commit)


async def run_procedure(procedure, *arguments):
    if procedure == "start":
        config = msgspec.json.decode(arguments[0], type=CoordinatorConfig)
        async with open_node(config, ModelIdentity("model", "digest")):
            return
    data_directory, backup_path = map(Path, arguments)
    if procedure == "backup":
        await write_backup(data_directory, backup_path)
    else:
        await restore_backup(backup_path, data_directory, is_trial=procedure == "trial")


if __name__ == "__main__":
    schedule_kill(int(sys.argv[1]))
    asyncio.run(run_procedure(*sys.argv[2:]))
