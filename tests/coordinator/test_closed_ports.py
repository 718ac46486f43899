"""A firewall closes one port of the coordinator that has all roles: real processes."""

import asyncio
import contextlib

import pytest

from tests.coordinator.command_pool import CommandPool
from tests.coordinator.tcp_relay import TcpRelay
from tests.coordinator.test_model_change import check_served_model, create_model
from tests.coordinator.test_store_procedures import etcd_options  # noqa: F401

pytestmark = [pytest.mark.multiprocess, pytest.mark.long_running]

RELAY_HOST = "127.0.0.2"
PORT_COUNT = 4  # the pool's, enrollment's, and those of etcd's clients and peers


def list_role_holders(status):
    return {status["ledger"], *(pipeline["leader"] for pipeline in status["pipelines"])}


def check_closed_ports(pool, relays, first_options, other_options):
    model_path = create_model(pool, "model", 2)
    pool.start_coordinator(0, model_path, "--advertise-host", RELAY_HOST, *first_options)
    pool.wait_for_log("c0", "Serving at")
    access = pool.read_access()
    options = ("--name", "desk", "--port", 0, "--threads", 1, "--memory-gb", 0.5, "--nice", 0)
    pool.start_node("worker", "desk", *options, "--join", access["worker_token"])
    check_served_model(pool, access, model_path)
    for index in (1, 2):
        options = (*other_options, "--join", access["coordinator_token"])
        pool.start_coordinator(index, model_path, *options)
        check_served_model(pool, access, model_path, index)
    assert list_role_holders(pool.wait_for_status(access["admin_key"])) == {"c0"}

    relays[0].set_connected(False)
    for index in range(3):
        pool.wait_for_status(
            access["admin_key"],
            lambda status: status["pipelines"] and not list_role_holders(status) & {"c0", None},
            index,
        )
        check_served_model(pool, access, model_path, index)


async def run_behind_relays(directory, first_options, other_options):
    directory.mkdir()
    with CommandPool(directory) as pool:
        async with contextlib.AsyncExitStack() as stack:
            ports = range(pool.get_port(0), pool.get_port(0) + PORT_COUNT)
            relays = [
                await stack.enter_async_context(TcpRelay(port, (RELAY_HOST, port)))
                for port in ports
            ]
            await asyncio.to_thread(check_closed_ports, pool, relays, first_options, other_options)


async def test_roles_leave_a_closed_pool_port_on_managed_etcd(tmp_path):
    await run_behind_relays(tmp_path / "pool", ["--replicated"], [])


async def test_roles_leave_a_closed_pool_port_on_an_existing_etcd(tmp_path, etcd_options):  # noqa: F811
    options = ["--etcd-endpoints", *etcd_options["etcd_endpoints"]]
    options += ["--etcd-authority", etcd_options["etcd_authority"]]
    options += ["--etcd-certificate", etcd_options["etcd_certificate"]]
    await run_behind_relays(tmp_path / "pool", options, options)
