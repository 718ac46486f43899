"""Which HTTPS servers the bundled client trusts with its key."""

import asyncio
import re
import shlex
import shutil
import ssl
import subprocess
from unittest.mock import Mock

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from layerpool.client import AsyncClient, RefusedError
from layerpool.gateway import https
from layerpool.gateway.https import HttpsSettings
from layerpool.security import certificates
from layerpool.security.authority import create_identity, create_pool_authority
from layerpool.security.credentials import issue_credentials
from layerpool.security.https import PROOF_HEADER, ServerCertificates, load_server_context
from layerpool.security.key_digests import get_key_id

REQUEST = {"prompt": "a", "max_tokens": 2}


def create_settings(directory):
    authority = create_pool_authority().derive_https_authority()
    server = ServerCertificates(directory)
    server.issue_certificates(authority, ["10.1.2.3"])
    return HttpsSettings(server.context, authority.certificate_pem)


async def count_chunks(port, key, session=None):
    async with AsyncClient(f"https://127.0.0.1:{port}", key, session) as client:
        return len([chunk async for chunk in client.stream_completion(REQUEST)])


def test_every_coordinator_derives_the_same_authority():
    pool_authority = create_pool_authority()
    assert pool_authority.derive_https_authority() == pool_authority.derive_https_authority()
    assert (
        pool_authority.derive_https_authority() != create_pool_authority().derive_https_authority()
    )


async def test_key_verifies_its_pool(start_gateway, api_key, tmp_path):
    gateway = await start_gateway(https=create_settings(tmp_path))
    assert await count_chunks(gateway.port, api_key) == 2
    with pytest.raises(RefusedError, match="does not know this API key"):
        await count_chunks(gateway.port, api_key + "0")


@pytest.mark.parametrize("relays_authority", [True, False])
async def test_key_is_not_sent_to_another_server(
    start_gateway, api_key, tmp_path, relays_authority
):
    settings, other_settings = create_settings(tmp_path), create_settings(tmp_path)
    gateway = await start_gateway(https=settings)
    async with aiohttp.ClientSession() as session:
        response = await session.get(f"{gateway.url}/authority.pem?key_id={get_key_id(api_key)}")
    received_keys = []

    async def handle_request(request):
        received_keys.append(request.headers.get("Authorization"))
        text = (settings if relays_authority else other_settings).authority_pem
        return web.Response(text=text, headers={PROOF_HEADER: response.headers[PROOF_HEADER]})

    application = web.Application()
    application.router.add_route("*", "/{path:.*}", handle_request)
    server = Server(application)
    await server.start_server(ssl=other_settings.context)
    with pytest.raises(RefusedError):
        await count_chunks(server.port, api_key)
    await server.close()
    assert set(received_keys) == {None}


async def test_worker_named_like_a_host_cannot_serve_https(start_gateway, tmp_path):
    authority = create_pool_authority()
    issue_credentials(tmp_path, authority, create_identity("localhost", "worker", "token"))
    settings = HttpsSettings(load_server_context(tmp_path / "node.pem", None))
    gateway = await start_gateway(https=settings)
    context = ssl.create_default_context(cadata=authority.derive_https_authority().certificate_pem)
    async with aiohttp.ClientSession() as session:
        with pytest.raises(aiohttp.ClientConnectorCertificateError):
            await session.get(f"https://localhost:{gateway.port}/health", ssl=context)


@pytest.mark.multiprocess
@pytest.mark.skipif(not shutil.which("openssl"), reason="openssl is not installed")
async def test_strict_verification_error_has_a_working_remedy(start_gateway, api_key, tmp_path):
    async def connect_with_authority(authority_command):
        (tmp_path / "extensions").write_text(
            "subjectAltName=IP:127.0.0.1\nauthorityKeyIdentifier=keyid\n"
        )
        (tmp_path / "server.key").write_text(certificates.generate_key()[0])
        for command in (
            authority_command,
            "openssl req -new -key server.key -subj /CN=server -out server.csr",
            "openssl x509 -req -in server.csr -CA office.pem -CAkey office.key -out server.pem"
            " -extfile extensions",
        ):
            subprocess.run(shlex.split(command), cwd=tmp_path, check=True, capture_output=True)
        server_context = load_server_context(tmp_path / "server.pem", tmp_path / "server.key")
        gateway = await start_gateway(https=HttpsSettings(server_context))
        context = ssl.create_default_context(cafile=tmp_path / "office.pem")
        context.verify_flags |= ssl.VERIFY_X509_STRICT  # the default from Python 3.13
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=context)) as session:
            return await count_chunks(gateway.port, api_key, session)

    with pytest.raises(RefusedError, match="verify certificates strictly") as error:
        await connect_with_authority(
            "openssl req -x509 -noenc -subj /CN=office -keyout office.key -out office.pem"
        )
    assert await connect_with_authority(re.search("`(openssl .*?)`", str(error.value))[1]) == 2


async def test_concurrent_requests_fetch_the_authority_once(
    start_gateway, api_key, tmp_path, monkeypatch
):
    compute_proof = Mock(wraps=https.compute_authority_proof)
    monkeypatch.setattr(https, "compute_authority_proof", compute_proof)
    gateway = await start_gateway(https=create_settings(tmp_path))
    async with AsyncClient(f"https://127.0.0.1:{gateway.port}", api_key) as client:
        streams = [client.stream_completion(REQUEST) for _ in range(10)]
        await asyncio.gather(*map(anext, streams))
        for stream in streams:
            await stream.aclose()
    assert compute_proof.call_count == 1
