"""Runs a coordinator's store, enrollment port and etcd member, without a model or a gateway."""

import asyncio
import itertools
import logging
import os
import re
import signal
import sys

import msgspec

from layerpool.coordinator.config import CoordinatorConfig
from layerpool.coordinator.node import open_node
from layerpool.coordinator.storage.etcd.admin import EtcdAdmin
from layerpool.coordinator.storage.etcd.process import _OPTIONS
from layerpool.coordinator.storage.policy import ModelIdentity


def schedule_kill(step_count):
    """Kill this process after `step_count` renames of the member's directory and files."""
    step_numbers = itertools.count(1)

    def wrap_function(function):
        def rename_and_count(source, target):
            function(source, target)
            is_step = re.fullmatch(r"(etcd|history)(?!.*\.pem).*", os.path.basename(target))
            if is_step and next(step_numbers) == step_count:
                os.kill(os.getpid(), signal.SIGKILL)

        return rename_and_count

    os.rename, os.replace = wrap_function(os.rename), wrap_function(os.replace)


def block_quorum_checks(flag_path):
    """Fail this process's linearizable reads while `flag_path` exists, as on a lagging member."""
    check_quorum = EtcdAdmin.check_quorum

    async def check_unless_blocked(admin, url):
        return not os.path.exists(flag_path) and await check_quorum(admin, url)

    EtcdAdmin.check_quorum = check_unless_blocked


async def run_node(config):
    block_quorum_checks(os.path.join(config.data_directory, "reads-blocked"))
    async with open_node(config, ModelIdentity("model", "digest")) as node:
        await node.member.wait_until_voting()
        print("voting", flush=True)
        await asyncio.Future()


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    signal.signal(signal.SIGINT, signal.default_int_handler)  # a background shell job ignores it
    _OPTIONS.update(msgspec.json.decode(sys.argv[2]))
    schedule_kill(int(sys.argv[3]))
    asyncio.run(run_node(msgspec.json.decode(sys.argv[1], type=CoordinatorConfig)))
