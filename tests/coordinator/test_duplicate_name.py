"""Two coordinators with one name on an existing etcd cluster."""

import asyncio
import signal

from tests.coordinator.command_pool import CommandPool
from tests.coordinator.test_model_change import check_served_model, create_model
from tests.coordinator.test_model_fence import start_first_nodes
from tests.coordinator.test_store_procedures import etcd_options  # noqa: F401

WARNING = "has the name c1, so this one serves nothing"


def check_name_has_one_holder(directory, options):
    with CommandPool(directory) as pool:
        model_path = create_model(pool, "model", 2)
        access = start_first_nodes(pool, model_path, *options)
        options = (*options, "--name", "c1", "--join", access["coordinator_token"])
        pool.start_coordinator(1, model_path, *options)
        check_served_model(pool, access, model_path, 1)
        pool.kill_nodes("c1")
        pool.start_coordinator(2, model_path, *options)
        check_served_model(pool, access, model_path, 2)

        pool.start_coordinator(1, model_path, *options)
        pool.wait_until(lambda: WARNING in pool.read_log("c1") or "Serving" in pool.read_log("c1"))
        assert WARNING in pool.read_log("c1")
        check_served_model(pool, access, model_path, 2)

        pool.processes["c2"].send_signal(signal.SIGSTOP)
        check_served_model(pool, access, model_path, 1)
        pool.processes["c2"].send_signal(signal.SIGCONT)
        pool.wait_for_log("c2", WARNING)
        pool.kill_nodes("c0")
        check_served_model(pool, access, model_path, 1)


async def test_second_coordinator_with_a_name_waits_for_the_first(tmp_path, etcd_options):  # noqa: F811
    (tmp_path / "pool").mkdir()
    options = ["--etcd-endpoints", *etcd_options["etcd_endpoints"]]
    options += ["--etcd-authority", etcd_options["etcd_authority"]]
    options += ["--etcd-certificate", etcd_options["etcd_certificate"]]
    await asyncio.to_thread(check_name_has_one_holder, tmp_path / "pool", options)
