"""Joining and changed addresses, with each process in its own network namespace."""

import json
import subprocess
import sys
import time
from contextlib import suppress

import psutil
import pytest

from layerpool.desktop.network import Interface, is_address_replaced
from layerpool.models.synthetic import SyntheticConfig, create_model
from layerpool.testbed.admin import AdminClient, AdminError
from tests.desktop.pool_helpers import BackgroundLoad, get_node, list_owners


class Office:
    """A coordinator and workers that are started with no address options."""

    def __init__(self, lan, directory):
        self.lan = lan
        self.directory = directory
        self.processes = {}
        self.model_path = directory / "model"
        create_model(self.model_path, SyntheticConfig(batch_cost_ms=0.5), "tiny")

    def start_process(self, role, name, *arguments, machine=None):
        command = [
            *self.lan.get_command_prefix(machine or name),
            *(sys.executable, "-m", "layerpool", "--log-file", self.directory / f"{name}.log"),
            *(role, "--name", name, "--data-directory", self.directory / name, *arguments),
        ]
        self.processes[name] = subprocess.Popen(command, stdout=subprocess.DEVNULL)

    def start_coordinator(self, host):
        self.lan.set_host_address("first", host)
        self.start_process("coordinator", "first", "--model", self.model_path)
        self.wait_for_access(host)

    def wait_for_access(self, host):
        access_path = self.directory / "first/access.json"
        self.wait_until(lambda: access_path.exists() and host in access_path.read_text())
        self.access = json.loads(access_path.read_text())
        self.admin = AdminClient([self.access["url"]], self.access["admin_key"])

    def start_worker(self, name, *arguments, machine=None):
        arguments = ("--memory-gb", "0.4", "--threads", "1", *arguments)
        self.start_process("worker", name, *arguments, machine=machine)

    def kill_process(self, name):
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def wait_until(self, condition):
        deadline_s = time.monotonic() + 120
        while time.monotonic() < deadline_s:
            assert all(process.poll() is None for process in self.processes.values())
            with suppress(AdminError):
                if condition():
                    return
            time.sleep(0.1)
        raise TimeoutError(f"see the logs in {self.directory}")

    def wait_for_worker(self, name, host):
        def is_available():
            node = get_node(self.admin.get_status(), name)
            return node and node.address == f"{host}:7410" and node.state in ("serving", "spare")

        self.wait_until(is_available)

    def create_load(self):
        self.wait_until(self.admin.is_ready)
        urls, api_key = [self.access["url"]], self.access["api_key"]
        return BackgroundLoad(urls, api_key, self.model_path, retry_refusals=True)


@pytest.fixture
def office(lan, tmp_path, monkeypatch):
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "first/authority.pem"))
    for index, name in enumerate(("first", "desk-0", "desk-1"), start=2):
        lan.add_host(name, f"10.20.0.{index}")
    office = Office(lan, tmp_path)
    try:
        office.start_coordinator("10.20.0.2")
        yield office
    finally:
        for name in list(office.processes):
            office.kill_process(name)


def test_worker_rejoins_after_an_address_change_and_a_reboot_without_mdns(office):
    office.start_worker("desk-0", "--join", office.access["worker_token"], "--no-discovery")
    with office.create_load() as load:
        assert psutil.Process(office.processes["desk-0"].pid).nice() >= 10
        office.lan.set_host_address("desk-0", "10.20.0.30")
        office.wait_for_worker("desk-0", "10.20.0.30")
        load.wait_for_tokens()
        office.kill_process("desk-0")
        office.lan.set_host_address("desk-0", "10.20.0.31")
        office.start_worker("desk-0", "--no-discovery")
        office.wait_for_worker("desk-0", "10.20.0.31")
        load.wait_for_tokens()
    assert list_owners(office.admin.get_status()) == ["desk-0"]


def test_mdns_finds_a_moved_coordinator_for_running_and_enrolling_workers(office):
    original_token = office.access["worker_token"]
    office.start_worker("desk-0", "--join", original_token)
    office.wait_for_worker("desk-0", "10.20.0.3")
    office.kill_process("first")
    office.start_coordinator("10.20.0.20")
    office.start_worker("desk-1", "--join", original_token)
    office.wait_for_worker("desk-0", "10.20.0.3")
    office.wait_for_worker("desk-1", "10.20.0.4")
    with office.create_load() as load:
        load.wait_for_tokens()


def test_running_coordinator_follows_its_new_address(office):
    office.start_worker("desk-0", "--join", office.access["worker_token"])
    office.wait_for_worker("desk-0", "10.20.0.3")
    authority_pem = (office.directory / "first/authority.pem").read_text()
    office.lan.set_host_address("first", "10.20.0.20")
    office.wait_for_access("10.20.0.20")
    office.start_worker("desk-1", "--join", office.access["worker_token"], "--no-discovery")
    office.wait_for_worker("desk-0", "10.20.0.3")
    office.wait_for_worker("desk-1", "10.20.0.4")
    with office.create_load() as load:
        load.wait_for_tokens()
    assert (office.directory / "first/authority.pem").read_text() == authority_pem


def test_worker_beside_the_coordinator_follows_dhcp_over_its_loopback_connection(office):
    options = ("--join", office.access["worker_token"], "--coordinator", "127.0.0.1")
    office.start_worker("local", *options, "--no-discovery", machine="first")
    office.wait_for_worker("local", "10.20.0.2")
    office.lan.set_host_address("first", "10.20.0.20")
    office.wait_for_access("10.20.0.20")
    office.wait_for_worker("local", "10.20.0.20")


def test_worker_with_two_networks_moves_to_the_one_that_the_coordinator_advertises(office):
    def run_ip(name, command):
        subprocess.run([*office.lan.get_command_prefix(name), "ip", *command.split()], check=True)

    run_ip("first", "address add 10.30.0.2/24 dev eth0")
    office.lan.set_host_address("desk-0", "10.30.0.3")
    options = ("--join", office.access["worker_token"], "--coordinator", "10.30.0.2")
    office.start_worker("desk-0", *options, "--no-discovery")
    office.wait_for_worker("desk-0", "10.30.0.3")
    run_ip("desk-0", "address add 10.20.0.3/24 dev eth0")
    office.wait_for_worker("desk-0", "10.20.0.3")
    with office.create_load() as load:
        load.wait_for_tokens()


@pytest.mark.parametrize(
    ("advertised", "current", "is_replaced"),
    [
        ("eth0 10.0.0.2", ["lo 127.0.0.1", "eth0 10.0.0.3"], True),
        ("eth0 10.0.0.2", ["wlan0 10.0.1.3"], True),
        ("lo 127.0.0.1", ["lo 127.0.0.1", "eth0 10.0.0.3"], True),
        ("wlan0 10.0.1.3", ["wlan0 10.0.1.3", "eth0 10.0.0.3"], False),
        ("eth0 10.0.0.2", ["lo 127.0.0.1", "docker0 172.17.0.1", "eth0 169.254.3.4"], False),
    ],
)
def test_only_a_usable_address_replaces_the_advertised_one(advertised, current, is_replaced):
    first, *others = (Interface(*text.split(), 0) for text in (advertised, *current))
    assert is_address_replaced(first, others) == is_replaced
