"""A real coordinator with a certificate from an office's root and intermediate authorities."""

import asyncio
import datetime
import json
import os
import ssl
import subprocess
import sys

import aiohttp
import openai
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import rsa

from layerpool.client import AsyncClient, RefusedError
from layerpool.models.reference import generate_reference
from layerpool.models.synthetic import SyntheticConfig, create_model
from tests.coordinator.cluster import TIMEOUT_S, find_free_ports, wait_until

pytestmark = pytest.mark.multiprocess

COMMAND = (sys.executable, "-m", "layerpool")
REQUEST = {"prompt": "Hello", "seed": 3, "temperature": 1.0, "max_tokens": 8000, "ignore_eos": True}
RESUMED_TOKEN_COUNT = 100


def write_certificates(directory):
    """Write root.pem, office.key, and office.pem with the leaf and the intermediate."""
    now, day = datetime.datetime.now(datetime.UTC), datetime.timedelta(days=1)
    issuer, pems = None, []
    for common_name in ("root", "intermediate", "localhost"):
        key = rsa.generate_private_key(65537, 2048)
        name = x509.Name.from_rfc4514_string(f"CN={common_name}")
        issuer_name, issuer_key = issuer or (name, key)
        is_authority = common_name != "localhost"
        usage = x509.KeyUsage(True, False, False, False, False, is_authority, False, False, False)
        issuer_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key())
        builder = (
            x509.CertificateBuilder(
                issuer_name, name, key.public_key(), x509.random_serial_number()
            )
            .not_valid_before(now - day)
            .not_valid_after(now + day)
            .add_extension(x509.BasicConstraints(is_authority, None), critical=True)
            .add_extension(usage, critical=True)
            .add_extension(issuer_id, critical=False)
            .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), False)
            .add_extension(x509.SubjectAlternativeName([x509.DNSName(common_name)]), False)
        )
        certificate = builder.sign(issuer_key, hashes.SHA256())
        pems.append(certificate.public_bytes(serialization.Encoding.PEM))
        issuer = name, key
    key_format = serialization.PrivateFormat.PKCS8
    key_pem = key.private_bytes(
        serialization.Encoding.PEM, key_format, serialization.NoEncryption()
    )
    (directory / "root.pem").write_bytes(pems[0])
    (directory / "office.key").write_bytes(key_pem)
    (directory / "office.pem").write_bytes((pems[2] + pems[1]).replace(b"\n", b"\r\n"))


@pytest.fixture
def start_process():
    processes = []

    def start(*arguments):
        processes.append(subprocess.Popen([*COMMAND, *map(str, arguments)]))
        return processes[-1]

    yield start
    for process in processes:
        process.kill()
        process.wait()


@pytest.mark.filterwarnings("ignore:deprecated")
async def test_clients_stream_and_resume_over_https(tmp_path, start_process):
    write_certificates(tmp_path)
    model_path, directory, port = tmp_path / "model", tmp_path / "c0", find_free_ports(6)
    # The output takes over `TIMEOUT_S`, so it cannot end before the kill.
    create_model(model_path, SyntheticConfig(2, 1024, batch_cost_ms=10))
    arguments = [
        *("coordinator", "--name", "c0", "--data-directory", directory, "--model", model_path),
        *("--host", "127.0.0.1", "--advertise-host", "localhost", "--no-discovery"),
        *("--port", port, "--http-port", port + 4),
        *("--https-certificate", tmp_path / "office.pem", "--https-key", tmp_path / "office.key"),
    ]
    coordinator = start_process(*arguments)
    await wait_until((directory / "access.json").exists)
    access = json.loads((directory / "access.json").read_text())
    url, api_key = access["url"], access["api_key"]
    start_process(
        *("worker", "--name", "desk", "--data-directory", tmp_path / "desk", "--no-discovery"),
        *("--join", access["worker_token"], "--host", "127.0.0.1", "--port", port + 5),
        *("--memory-gb", 1, "--threads", 1),
    )

    async with AsyncClient(url, api_key) as client:
        with pytest.raises(RefusedError, match="CERTIFICATE_VERIFY_FAILED"):
            await anext(client.stream_completion(REQUEST))

    context = ssl.create_default_context(cafile=tmp_path / "root.pem")
    session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=context))
    async with session, asyncio.timeout(TIMEOUT_S):
        while (await session.get(f"{url}/health")).status != 200:
            await asyncio.sleep(0.1)
        client = AsyncClient(url, api_key, session, silence_timeout_s=TIMEOUT_S)
        stream = client.stream_completion(REQUEST | {"return_token_ids": True})
        chunks = [await anext(stream)]
        coordinator.kill()
        coordinator.wait()
        start_process(*arguments)
        while stream.resume_count == 0:
            chunks.append(await anext(stream))
        chunks += [await anext(stream) for _ in range(RESUMED_TOKEN_COUNT)]
        await stream.aclose()
        body = REQUEST | {"return_token_ids": True, "max_tokens": RESUMED_TOKEN_COUNT}
        whole_stream = client.stream_completion(body)
        choices = [chunk["choices"][0] async for chunk in whole_stream]
    [expected_token_ids] = generate_reference(model_path, [REQUEST | {"max_tokens": len(chunks)}])
    assert [chunk["choices"][0]["token_ids"][0] for chunk in chunks] == expected_token_ids
    assert stream.resume_count == 1
    assert [x["token_ids"][0] for x in choices] == expected_token_ids[:RESUMED_TOKEN_COUNT]
    assert (choices[-1]["finish_reason"], whole_stream.resume_count) == ("length", 0)

    http_client = openai.DefaultHttpxClient(verify=context)
    with openai.OpenAI(base_url=f"{url}/v1", api_key=api_key, http_client=http_client) as sdk:
        model = sdk.models.list().data[0].id
        events = sdk.completions.create(
            model=model, prompt="Hello", seed=3, max_tokens=1, stream=True
        )
        assert [event.choices[0].text for event in events] == [chunks[0]["choices"][0]["text"]]

    environment = os.environ | {"SSL_CERT_FILE": str(tmp_path / "root.pem")}
    for command in (["status"], ["chat", "Hello", "--max-tokens", "2"]):
        subprocess.run([*COMMAND, *command, "--cluster", directory], env=environment, check=True)
