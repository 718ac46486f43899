"""Coordinators with real etcd members on loopback, and a client that records acknowledgments."""

import asyncio
import contextlib
import itertools
import re
import shutil
import ssl
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import psutil

from layerpool.coordinator.state import read_coordinator_state
from layerpool.coordinator.storage.policy import PoolPolicy
from layerpool.security.files import read_document
from layerpool.security.tokens import format_join_token
from layerpool.settings import Address
from layerpool.store.etcd import EtcdStore
from layerpool.store.etcd_client import EtcdClient
from layerpool.store.interface import StoreUnavailableError
from tests.coordinator.command_pool import find_free_ports

TIMEOUT_S = 90


async def wait_until(condition, describe_failure=lambda: "timeout"):
    deadline_s = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline_s, describe_failure()
        await asyncio.sleep(0.02)


def suspend_processes(processes):
    """On a busy machine, a process's threads keep running for a while after SIGSTOP was sent."""
    for process in processes:
        process.suspend()
    deadline_s = time.monotonic() + TIMEOUT_S
    while any(process.status() not in ("stopped", "zombie") for process in processes):
        assert time.monotonic() < deadline_s
        time.sleep(0.001)


def flip_database_bit(etcd_directory, value):
    path = etcd_directory / "member/snap/db"
    offsets = [match.start() for match in re.finditer(value, path.read_bytes())]
    assert offsets
    with path.open("r+b") as file:
        for offset in offsets:
            file.seek(offset)
            file.write(bytes([value[0] ^ 1]))


class Cluster:
    def __init__(self, directory, etcd_options=None):
        self.directory = directory
        self.etcd_options = etcd_options or {}
        self.first_port = find_free_ports(20)
        self.processes = {}
        self.token = None
        self.clients = []

    def get_directory(self, index):
        return self.directory / f"c{index}"

    def get_port(self, index):
        return self.first_port + 4 * index

    def get_url(self, index):
        return f"https://127.0.0.1:{self.get_port(index) + 2}"

    def read_log(self, index):
        return (self.directory / f"c{index}.log").read_text()

    def format_logs(self):
        return "\n".join(f"--- c{index}\n{self.read_log(index)}" for index in self.processes)

    def start_node(self, index, kill_step_count=0, **fields):
        config = {
            "name": f"c{index}",
            "data_directory": str(self.get_directory(index)),
            "host": "127.0.0.1",
            "port": self.get_port(index),
            "replicated": True,
            "join": self.token,
            **fields,
        }
        script = Path(__file__).with_name("node_process.py")
        arguments = map(msgspec.json.encode, (config, self.etcd_options, kill_step_count))
        with (self.directory / f"c{index}.log").open("w") as log:
            self.processes[index] = subprocess.Popen(
                [sys.executable, script, *arguments], stdout=log, stderr=log
            )

    async def wait_for_output(self, index, text):
        def has_output():
            has_exited = self.processes[index].poll() is not None
            is_found = text in self.read_log(index)
            assert is_found or not has_exited, self.format_logs()
            return is_found

        await wait_until(has_output, self.format_logs)

    async def start_voters(self, *indexes):
        for index in indexes:
            self.start_node(index)
        for index in indexes:
            await self.wait_for_output(index, "voting\n")

    async def create_pool(self, node_count):
        """The other nodes join concurrently, with a token that has only the first's address."""
        await self.start_voters(0)
        self.authority = read_coordinator_state(self.get_directory(0)).authority
        record = read_document(self.get_directory(0) / "policy.json", PoolPolicy).tokens[1]
        addresses = (Address("127.0.0.1", self.get_port(0)),)
        token = self.authority.build_join_token("coordinator", record.token_id, addresses)
        self.token = format_join_token(token)
        self.context = ssl.create_default_context(cadata=self.authority.etcd.certificate_pem)
        self.context.load_cert_chain(self.get_directory(0) / "etcd.pem")
        self.client = self.create_client(range(node_count))
        self.store = EtcdStore(self.client, self.authority.pool_id)
        await self.start_voters(*range(1, node_count))

    def create_client(self, indexes):
        self.clients.append(EtcdClient(lambda: list(map(self.get_url, indexes)), self.context))
        return self.clients[-1]

    def get_process_tree(self, index):
        if self.processes[index].poll() is not None:
            return []
        parent = psutil.Process(self.processes[index].pid)
        return [parent, *parent.children()]

    def kill_nodes(self, *indexes):
        processes = [process for index in indexes for process in self.get_process_tree(index)]
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        for index in indexes:
            self.processes[index].wait()

    def save_disk(self, index):
        processes = self.get_process_tree(index)
        suspend_processes(processes)
        shutil.copytree(self.get_directory(index), self.directory / f"saved-{index}")
        for process in processes:
            process.resume()

    def replace_disk(self, index, disk):
        """`disk` is "kept", "old" (as of `save_disk`) or "empty"."""
        if disk != "kept":
            shutil.rmtree(self.get_directory(index))
        if disk == "old":
            shutil.copytree(self.directory / f"saved-{index}", self.get_directory(index))

    async def get_voter_names(self):
        await self.store.get("synchronize")
        members = (await self.client.call("cluster/member/list", {}))["members"]
        return sorted(member.get("name", "") for member in members if not member.get("isLearner"))

    async def find_leader(self):
        status = await self.client.call("maintenance/status", {})
        members = (await self.client.call("cluster/member/list", {}))["members"]
        return next(int(item["name"][1:]) for item in members if item["ID"] == status["leader"])

    async def close(self):
        self.kill_nodes(*self.processes)
        for client in self.clients:
            await client.close()
        for path in self.directory.glob("*/etcd"):  # each holds 128 MB of preallocated logs
            shutil.rmtree(path, ignore_errors=True)


class RecordingWriter:
    """Creates keys concurrently, each only if absent, so that no commit may report a conflict."""

    def __init__(self, store):
        self.store = store
        self.revisions = {}
        self.keys = (f"writes/{index:08}" for index in itertools.count())

    async def __aenter__(self):
        self.tasks = [asyncio.create_task(self.write_forever()) for _ in range(4)]
        await self.wait_for_writes()
        return self

    async def __aexit__(self, *exception):
        for task in self.tasks:
            task.cancel()
        await asyncio.wait(self.tasks)
        assert all(task.cancelled() or task.result() for task in self.tasks)

    async def write_forever(self):
        for key in self.keys:
            with contextlib.suppress(StoreUnavailableError):
                self.revisions[key] = await self.store.commit({key: b"value"}, (), {key: 0})
            await asyncio.sleep(0.01)

    async def wait_for_writes(self):
        expected_count = len(self.revisions) + 20
        await wait_until(lambda: len(self.revisions) >= expected_count)

    async def check_writes(self, store=None):
        await self.wait_for_writes()
        expected = dict(self.revisions)
        entries = await (store or self.store).get_prefix("writes/")
        assert [key for key in expected if key not in entries] == []
        assert {key: entries[key].revision for key in expected} == expected
