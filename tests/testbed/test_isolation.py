"""Links, throttles and cleanup, with small scripts in the role of hosts."""

import contextlib
import socket
import subprocess
import sys
import time
from pathlib import Path

import psutil
import pytest

from layerpool.errors import LayerpoolError
from layerpool.testbed.faults.throttle import Throttle, select_throttle_method
from layerpool.testbed.hosts.cleanup import CleanupProcess
from layerpool.testbed.hosts.namespaces import NamespaceNetwork, NamespacesUnavailableError
from layerpool.testbed.hosts.network import LoopbackNetwork
from layerpool.testbed.hosts.processes import ProcessGroup
from layerpool.testbed.options import ThrottleMethod
from layerpool.testbed.scenario import LOAD_GENERATOR

pytestmark = pytest.mark.multiprocess

ECHO_SERVER = """
import socket, socketserver, threading
class Handler(socketserver.BaseRequestHandler):
    def handle(self):
        while data := self.request.recv(65536):
            self.request.sendall(b"x" * 400_000 if data == b"download" else b"")
threading.Thread(target=socketserver.TCPServer(("", 8000), Handler).serve_forever).start()
udp = socket.socket(type=socket.SOCK_DGRAM)
udp.bind(("", 8000))
while True:
    udp.sendto(*udp.recvfrom(100))
"""


def wait_until(condition):
    deadline_s = time.monotonic() + 30
    while not condition():
        assert time.monotonic() < deadline_s
        time.sleep(0.05)


@pytest.fixture
def cleanup():
    with contextlib.closing(CleanupProcess()) as process:
        yield process


def is_echoed(endpoint):
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(0.5)
        client.sendto(b"ping", endpoint)
        try:
            return client.recv(100) == b"ping"
        except TimeoutError:
            return False


def test_namespaces_limit_and_cut_links_and_are_removed(cleanup):
    try:
        network = NamespaceNetwork({"a": 1e6}, {}, cleanup)
    except NamespacesUnavailableError as error:
        pytest.skip(str(error))
    endpoint, prefix = network.endpoints["a"], network.get_command_prefix("a")
    server = ProcessGroup([*prefix, sys.executable, "-c", ECHO_SERVER], cleanup)
    wait_until(lambda: is_echoed(endpoint))

    network.set_link_rates({"a": 1e6})
    with socket.create_connection(endpoint, timeout=30) as client:
        started_s = time.monotonic()
        client.sendall(b"download")
        assert len(client.makefile("rb").read(400_000)) == 400_000
        assert time.monotonic() - started_s > 0.38
    assert network.read_link_bytes()["a"][0] > 400_000

    for pair in (("a", LOAD_GENERATOR), (LOAD_GENERATOR, "a")):
        network.set_blocked_pairs({pair})
        assert not is_echoed(endpoint)
        network.set_blocked_pairs(set())
        wait_until(lambda: is_echoed(endpoint))

    server.kill()
    cleanup.close()
    assert not Path("/run/netns", prefix[-1]).exists()


def test_uplink_limits_and_counts_only_the_traffic_of_its_switch(cleanup):
    try:
        network = NamespaceNetwork({"a": 1e7, "b": 1e7}, {}, cleanup, ["east"], {"a": "east"})
    except NamespacesUnavailableError as error:
        pytest.skip(str(error))
    network.set_uplink_rates({"east": 1e6})

    def time_download(host):
        endpoint, prefix = network.endpoints[host], network.get_command_prefix(host)
        server = ProcessGroup([*prefix, sys.executable, "-c", ECHO_SERVER], cleanup)
        wait_until(lambda: is_echoed(endpoint))
        with socket.create_connection(endpoint, timeout=30) as client:
            started_s = time.monotonic()
            client.sendall(b"download")
            assert len(client.makefile("rb").read(400_000)) == 400_000
            duration_s = time.monotonic() - started_s
        server.kill()
        return duration_s

    time_download("b")
    assert max(network.read_uplink_bytes()["east"]) < 100_000
    assert time_download("a") > 0.38
    sent_bytes, received_bytes = network.read_uplink_bytes()["east"]
    assert received_bytes < 400_000 < sent_bytes


@pytest.mark.parametrize("method", ["cgroup", "signal", "busy"])
def test_throttle_limits_cpu_time_and_is_removed(method, cleanup):
    try:
        method = select_throttle_method(ThrottleMethod(method))
    except LayerpoolError as error:
        pytest.skip(str(error))
    target = ProcessGroup([sys.executable, "-S", "-c", "while True: pass"], cleanup)
    process = psutil.Process(target.pid)
    throttle = Throttle(method, target, 0.25, cleanup)
    time.sleep(0.5)
    assert process.cpu_percent(interval=1.5) < 50
    throttle.remove()
    wait_until(lambda: process.status() == psutil.STATUS_RUNNING)
    target.kill()
    cleanup.close()
    assert not list(Path("/sys/fs/cgroup").glob(f"**/layerpool-{target.pid}"))


def test_sigkill_of_the_launcher_leaves_no_process_or_directory(tmp_path):
    script = """
import sys, time
from layerpool.testbed.hosts.cleanup import CleanupProcess
from layerpool.testbed.hosts.processes import ProcessGroup
cleanup = CleanupProcess()
cleanup.register_resource("directory", sys.argv[1])
print(ProcessGroup(["sleep", "100"], cleanup).pid, flush=True)
time.sleep(100)
"""
    directory = tmp_path / "state"
    directory.mkdir()
    command = [sys.executable, "-c", script, directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as launcher:
        child = psutil.Process(int(launcher.stdout.readline()))
        launcher.kill()

    def has_exited():
        try:
            return child.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    wait_until(lambda: has_exited() and not directory.exists())


def test_loopback_ports_are_exclusive_and_can_be_reused():
    with contextlib.closing(LoopbackNetwork(["a", "b"], {}, None)) as first:
        assert first.endpoints["a"] != first.endpoints["b"]
        with pytest.raises(LayerpoolError, match="in use"):
            LoopbackNetwork(["a"], first.endpoints, None)
    with contextlib.closing(LoopbackNetwork(["a", "b"], first.endpoints, None)) as second:
        assert second.endpoints == first.endpoints
