import ctypes
import os
import secrets
import shutil
import subprocess
import sys
from contextlib import ExitStack

import pytest

CLONE_NEWNET = 0x40000000


def run_ip(command):
    subprocess.run(["ip", *command.split()], check=True, capture_output=True)


def enter_namespace(file):
    assert ctypes.CDLL(None).setns(file.fileno(), CLONE_NEWNET) == 0


class IsolatedLan:
    """Network namespaces on one bridge, with no link to this machine's interfaces."""

    def __init__(self, exit_stack):
        self._exit_stack = exit_stack
        self._prefix = f"lp-test-{secrets.token_hex(4)}-"

    def create_namespace(self, name):
        namespace = self._prefix + name
        run_ip(f"netns add {namespace}")
        self._exit_stack.callback(run_ip, f"netns delete {namespace}")
        run_ip(f"-n {namespace} link set lo up")
        return namespace

    def add_host(self, name, host):
        namespace = self.create_namespace(name)
        run_ip(f"link add {name} type veth peer name eth0 netns {namespace}")
        run_ip(f"link set {name} master bridge0 up")
        run_ip(f"-n {namespace} link set eth0 up")
        self.set_host_address(name, host)

    def set_host_address(self, name, host):
        run_ip(f"-n {self._prefix}{name} address flush dev eth0")
        run_ip(f"-n {self._prefix}{name} address add {host}/24 dev eth0")

    def get_command_prefix(self, name):
        return ["ip", "netns", "exec", self._prefix + name]


@pytest.fixture
def lan():
    """An IsolatedLan on 10.20.0.0/24. The test's thread runs in it, at 10.20.0.1."""
    if sys.platform != "linux" or os.geteuid() != 0 or shutil.which("ip") is None:
        pytest.skip("needs root and iproute2")
    with ExitStack() as exit_stack:
        isolated_lan = IsolatedLan(exit_stack)
        try:
            namespace = isolated_lan.create_namespace("switch")
        except subprocess.CalledProcessError as error:
            pytest.skip(f"cannot create a network namespace: {error.stderr}")
        original_file = exit_stack.enter_context(open("/proc/thread-self/ns/net"))
        with open(f"/run/netns/{namespace}") as file:
            enter_namespace(file)
        exit_stack.callback(enter_namespace, original_file)
        run_ip("link add bridge0 type bridge mcast_snooping 0")
        run_ip("address add 10.20.0.1/24 dev bridge0")
        run_ip("link set bridge0 up")
        yield isolated_lan
