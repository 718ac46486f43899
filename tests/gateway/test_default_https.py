"""A real coordinator with default options, reached at this machine's LAN address."""

import json
import os
import re
import shutil
import ssl
import subprocess
import sys
import urllib.error
import urllib.request
from types import SimpleNamespace

import pytest

from layerpool.desktop.network import get_default_host
from layerpool.gateway.https import is_loopback
from tests.coordinator.cluster import find_free_ports

LAN_HOST = get_default_host()
COMMAND = (sys.executable, "-m", "layerpool")
OPENAI_SCRIPT = "import openai; print(openai.OpenAI().models.list().data[0].owned_by)"

pytestmark = [
    pytest.mark.multiprocess,
    pytest.mark.skipif(is_loopback(LAN_HOST), reason="this machine has no LAN address"),
]


def run_coordinator(directory, model_path, *options):
    port = find_free_ports(5)
    arguments = [
        *("coordinator", "--data-directory", directory, "--model", model_path, "--no-discovery"),
        *("--port", port, "--http-port", port + 4, *options),
    ]
    with subprocess.Popen(
        [*COMMAND, *map(str, arguments)], stdout=subprocess.PIPE, text=True
    ) as process:
        try:
            output = ""
            while "--join" not in output:
                line = process.stdout.readline()
                assert line, output
                output += line
            access = json.loads((directory / "access.json").read_text())
            authority_path = directory / "authority.pem"
            variables = dict(re.findall(r" ([A-Z_]+)=(\S+)", output))
            yield SimpleNamespace(
                **access, variables=variables, port=port + 4, authority_path=authority_path
            )
        finally:
            process.kill()


@pytest.fixture(scope="module")
def coordinator(tmp_path_factory, tiny_model_path):
    directory = tmp_path_factory.mktemp("coordinator")
    yield from run_coordinator(directory, tiny_model_path, "--https-name", "pool.example")


@pytest.fixture
def plain_coordinator(tmp_path, tiny_model_path):
    yield from run_coordinator(tmp_path, tiny_model_path, "--plain-http")


def run_program(*command, **variables):
    environment = os.environ | {"NO_PROXY": "*", "no_proxy": "*"} | variables
    return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)


def get_models(url, key, context=None):
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    request = urllib.request.Request(f"{url}/v1/models", headers={"Authorization": f"Bearer {key}"})
    try:
        response = opener.open(request)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, json.load(response)


def test_start_names_the_url_and_the_authority(coordinator):
    assert coordinator.url == f"https://{LAN_HOST}:{coordinator.port}"
    assert coordinator.variables["SSL_CERT_FILE"] == str(coordinator.authority_path)


def test_plain_http_is_served_on_loopback_only(coordinator):
    assert get_models(f"http://127.0.0.1:{coordinator.port}", coordinator.api_key)[0] == 200
    status, body = get_models(f"http://{LAN_HOST}:{coordinator.port}", coordinator.api_key)
    assert (status, body["error"]["code"]) == (400, "https_required")
    assert coordinator.url in body["error"]["message"]
    assert "--plain-http" in body["error"]["message"]


def test_plain_http_option(plain_coordinator):
    assert plain_coordinator.url == f"http://{LAN_HOST}:{plain_coordinator.port}"
    assert get_models(plain_coordinator.url, plain_coordinator.api_key)[0] == 200


def test_strict_verification_accepts_the_certificate(coordinator):
    context = ssl.create_default_context(cafile=coordinator.authority_path)
    context.verify_flags |= ssl.VERIFY_X509_STRICT  # the default from Python 3.13
    for host in (LAN_HOST, "localhost"):
        url = f"https://{host}:{coordinator.port}"
        assert get_models(url, coordinator.api_key, context)[0] == 200


@pytest.mark.skipif(not shutil.which("curl"), reason="curl is not installed")
def test_curl_needs_only_the_printed_line(coordinator):
    port, variables = coordinator.port, coordinator.variables
    command = ["curl", "--silent", "--header", f"Authorization: Bearer {coordinator.api_key}"]
    command += ["--connect-to", f"::{LAN_HOST}:{port}"]
    for host, exit_code in ((LAN_HOST, 0), ("pool.example", 0), ("other.example", 60)):
        result = run_program(*command, f"https://{host}:{port}/v1/models", **variables)
        assert result.returncode == exit_code, host
    assert run_program(*command, f"{coordinator.url}/v1/models").returncode == 60


def test_openai_sdk_needs_only_the_printed_line(coordinator):
    result = run_program(
        *(sys.executable, "-c", OPENAI_SCRIPT),
        **coordinator.variables,
        OPENAI_BASE_URL=f"{coordinator.url}/v1",
        OPENAI_API_KEY=coordinator.api_key,
    )
    assert result.stdout == "layerpool\n", result.stderr


def test_commands_need_only_a_url_and_a_key(coordinator):
    options = ["--url", coordinator.url, "--key"]
    result = run_program(*COMMAND, "key", "list", *options, coordinator.admin_key)
    assert "default" in result.stdout, result.stderr
    result = run_program(*COMMAND, "chat", "Hi", *options, coordinator.api_key)
    assert "HTTP 503" in result.stderr  # the pool has no workers
    assert "no coordinator is reachable" not in result.stderr
