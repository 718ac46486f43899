"""A pool on loopback that is driven only by commands and HTTP, so that it runs any release."""

import contextlib
import json
import os
import random
import socket
import subprocess
import sys
import time
import urllib.error
import urllib.request

import psutil

COMMAND = (sys.executable, "-m", "layerpool")
TIMEOUT_S = 120
PORTS_PER_COORDINATOR = 5
PORT_RANGE = range(10_000, 20_000, 25)  # below the testbed's and the ephemeral ports
MAX_RESERVATION_COUNT = 4  # of one process; more than any test needs

_reservations = []
_opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def find_free_ports(count):
    """Return the first of `count` consecutive free ports.

    Nodes bind them much later, and again after a restart. So the last port of the block stays
    bound, which keeps parallel test processes out of it.
    """
    assert count < PORT_RANGE.step
    if len(_reservations) == MAX_RESERVATION_COUNT:
        _reservations.pop(0).close()
    while True:
        first_port = random.SystemRandom().choice(PORT_RANGE)
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            reservation = stack.enter_context(socket.socket())
            reservation.bind(("127.0.0.1", first_port + PORT_RANGE.step - 1))
            for port in range(first_port, first_port + count):
                stack.enter_context(socket.socket()).bind(("127.0.0.1", port))
            _reservations.append(reservation.dup())
            return first_port


def read_events(response):
    """Yield the JSON documents of a stream of server-sent events."""
    for line in response:
        if line.startswith(b"data: {"):
            yield json.loads(line.removeprefix(b"data: "))


def read_token_ids(response):
    token_ids = []
    for event in read_events(response):
        assert "error" not in event, event
        token_ids += [i for choice in event["choices"] for i in choice.get("token_ids") or ()]
    return token_ids


class CommandPool:
    """The data directory and the log of each node are named after it, under `directory`."""

    def __init__(self, directory, command=COMMAND, host="127.0.0.1"):
        self.directory = directory
        self.command = command
        self.host = host
        self.first_port = find_free_ports(3 * PORTS_PER_COORDINATOR)
        self.processes = {}

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.kill_nodes(*self.processes)

    def get_port(self, index):
        return self.first_port + PORTS_PER_COORDINATOR * index

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def read_access(self, name="c0"):
        return json.loads((self.directory / name / "access.json").read_text())

    def run_command(self, *arguments, expected_status=0):
        command = [*self.command, *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
        assert result.returncode == expected_status, result.stderr
        return (result.stderr if expected_status else result.stdout).strip()

    def start_node(self, role, name, *options, environment=None):
        options = ("--data-directory", self.directory / name, "--host", self.host, *options)
        with (self.directory / f"{name}.log").open("w") as log:
            self.processes[name] = subprocess.Popen(
                [*self.command, role, "--no-discovery", *map(str, options)],
                stdout=log,
                stderr=log,
                env=os.environ | (environment or {}),
            )

    def start_coordinator(self, index, model, *options, environment=None):
        name, port = f"c{index}", self.get_port(index)
        options = ("--name", name, "--port", port, "--http-port", port + 4, *options)
        self.start_node("coordinator", name, "--model", model, *options, environment=environment)

    def start_worker(self, name, *options, environment=None):
        options = ("--port", 0, "--threads", 1, "--memory-gb", 0.5, "--nice", 0, *options)
        options = ("--coordinator", f"{self.host}:{self.get_port(0)}", *options)
        self.start_node("worker", name, *options, environment=environment)

    def kill_nodes(self, *names):
        for process in (self.processes.pop(name) for name in names):
            if process.poll() is None:
                for member in [*psutil.Process(process.pid).children(), process]:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        member.kill()
            process.wait()

    def wait_until(self, condition):
        """Fail with the logs after `TIMEOUT_S`, or as soon as a node has exited."""
        deadline_s = time.monotonic() + TIMEOUT_S
        while True:
            has_exited = any(process.poll() is not None for process in self.processes.values())
            if result := condition():
                return result
            assert not has_exited and time.monotonic() < deadline_s, "\n".join(
                f"--- {name}\n{self.read_log(name)[-3000:]}" for name in self.processes
            )
            time.sleep(0.1)

    def wait_for_log(self, name, text):
        self.wait_until(lambda: text in self.read_log(name))

    def open_request(self, path, key, body=None, index=0, method=None):
        """Return the response, whichever status it has."""
        url = f"http://{self.host}:{self.get_port(index) + 4}{path}"
        headers = {"Authorization": f"Bearer {key}", "Content-Type": "application/json"}
        content = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(url, content, headers, method=method)
        try:
            return _opener.open(request, timeout=TIMEOUT_S)
        except urllib.error.HTTPError as error:
            return error

    def send_request(self, path, key, body=None, index=0, expected_status=200):
        with self.open_request(path, key, body, index) as response:
            document = json.load(response)
        assert response.status == expected_status, document
        return document

    def wait_for_status(self, admin_key, condition=lambda status: status["is_ready"], index=0):
        def get_matching_status():
            with (
                contextlib.suppress(OSError),
                self.open_request("/admin/status", admin_key, index=index) as response,
            ):
                status = json.load(response)
                return response.status == 200 and condition(status) and status

        return self.wait_until(get_matching_status)
