"""Runs a coordinator's store, enrollment port and etcd member, without a model or a gateway."""

import asyncio
import logging
import sys

import msgspec

from layerpool.coordinator.config import CoordinatorConfig
from layerpool.coordinator.etcd.process import _OPTIONS
from layerpool.coordinator.node import open_node
from layerpool.coordinator.policy import ModelIdentity


async def run_node(config):
    async with open_node(config, ModelIdentity("model", "digest")) as node:
        await node.member.wait_until_voting()
        print("voting", flush=True)
        await asyncio.Future()


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    _OPTIONS.update(msgspec.json.decode(sys.argv[2]))
    asyncio.run(run_node(msgspec.json.decode(sys.argv[1], type=CoordinatorConfig)))
