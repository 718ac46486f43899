"""Which servers a copy of authority.pem verifies, in OpenSSL and in rustls."""

import asyncio
import os
import shutil
import socket
import ssl
import sys
from datetime import UTC, datetime
from pathlib import Path

import pytest

from layerpool.coordinator.config import CoordinatorConfig
from layerpool.coordinator.identity.https import HttpsPort, list_declared_hosts
from layerpool.coordinator.node import open_node
from layerpool.coordinator.storage.policy import ModelIdentity
from layerpool.security import certificates
from layerpool.security.authority import create_pool_authority
from layerpool.security.https import ServerCertificates, load_server_context
from tests.coordinator.cluster import find_free_ports, wait_until

UV = shutil.which("uv", path=Path(sys.executable).parent)


def is_verified(server_context, authority_pem, host):
    """Run a handshake in memory."""
    client_context = ssl.create_default_context(cadata=authority_pem)
    client_context.verify_flags |= ssl.VERIFY_X509_STRICT
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server, server_hostname=host)
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    for endpoint in (client, server):
        with pytest.raises(ssl.SSLWantReadError):
            endpoint.do_handshake()
    try:
        client.do_handshake()
    except ssl.SSLCertVerificationError:
        return False
    return True


def create_context(directory, authority, hosts):
    server = ServerCertificates(directory)
    server.issue_certificates(authority, hosts)
    return server.context


@pytest.mark.parametrize(
    ("host", "is_permitted"),
    [
        *((host, True) for host in ("localhost", "dev", "pool.example", "a.b.example")),
        *((host, True) for host in ("10.9.8.7", "192.168.1.2", "127.0.0.1", "203.0.113.9")),
        *((host, False) for host in ("bank.example", "web.dev", "www.pool.example", "printer")),
        ("other.b.example", False),
        ("198.51.100.1", False),
        ("2001:db8::1", False),
    ],
)
def test_authority_permits_only_the_pools_hosts(tmp_path, host, is_permitted):
    hosts = ["dev", "pool.example", "b.example", "a.b.example", "203.0.113.5"]
    authority = create_pool_authority().derive_https_authority(hosts)
    context = create_context(tmp_path, authority, [host])
    assert is_verified(context, authority.certificate_pem, host) == is_permitted


def test_host_name_that_is_a_top_level_domain_permits_no_website(tmp_path):
    authority = create_pool_authority().derive_https_authority(["ai", "chat.office.ai"])
    for host, expected in {"chat.office.ai": True, "www.unrelated.ai": False}.items():
        context = create_context(tmp_path, authority, [host])
        assert is_verified(context, authority.certificate_pem, host) == expected


def test_authority_permits_a_name_and_one_of_its_subdomains(tmp_path):
    hosts = ["pool.example", "www.pool.example"]
    authority = create_pool_authority().derive_https_authority(hosts)
    context = create_context(tmp_path, authority, hosts)
    assert all(is_verified(context, authority.certificate_pem, host) for host in hosts)


def test_root_of_a_parent_domain_permits_no_other_host(tmp_path):
    """Each chain is valid under a root that permits its name, so only the constraints refuse it."""
    hosts = ["ai", "office.ai", "chat.office.ai", "desk"]
    authority = create_pool_authority().derive_https_authority(hosts)
    other_hosts = ["www.unrelated.ai", "other.office.ai", "a.chat.office.ai", "198.51.100.1"]
    for host in (*hosts, "10.0.0.2", *other_hosts):
        context = create_context(tmp_path, authority, [host])
        assert is_verified(context, authority.certificate_pem, host) == (host not in other_hosts)
    for host in other_hosts:  # a forged chain that leads to the root of the parent domain
        key_pem, public_key_pem = certificates.generate_key()
        root = authority._derive_name_root("ai")
        subject, expiry = certificates.create_subject("forged"), certificates.NO_EXPIRY
        (tmp_path / "forged.pem").write_text(
            key_pem
            + certificates.sign_certificate(
                subject, public_key_pem, root.subject, root.key_pem, expiry, (host,)
            )
        )
        context = load_server_context(tmp_path / "forged.pem", None)
        assert not is_verified(context, authority.certificate_pem, host)


def test_copies_stay_valid_when_a_subdomain_is_added_or_removed(tmp_path):
    host_lists = [["a.test"], ["www.a.test"], ["a.test", "www.a.test"], ["test", "a.test"]]
    authorities = list(map(create_pool_authority().derive_https_authority, host_lists))
    for current in authorities:
        context = create_context(tmp_path, current, ["test", "a.test", "www.a.test", "10.0.0.2"])
        for hosts, copy in zip(host_lists, authorities, strict=True):
            for host in (*hosts, "10.0.0.2", "localhost"):
                assert is_verified(context, copy.certificate_pem, host)


def test_earlier_copies_still_verify_what_they_permit(tmp_path, monkeypatch):
    pool_authority = create_pool_authority()
    earlier = pool_authority.derive_https_authority(["first"])
    current = pool_authority.derive_https_authority(["first", "second"])
    with monkeypatch.context() as patch:  # as release 0.2.0 wrote it
        patch.setattr(certificates, "_NOT_BEFORE", datetime(1969, 12, 30, tzinfo=UTC))
        patch.setattr("layerpool.security.https_authority.create_name_constraints", lambda _: None)
        unconstrained_pem = pool_authority.derive_https_authority().certificate_pem
    context = create_context(tmp_path, current, ["first", "second", "10.0.0.2"])
    copies = [unconstrained_pem, earlier.certificate_pem, current.certificate_pem]
    for host, expected in {
        "10.0.0.2": [True, True, True],
        "first": [True, True, True],
        "second": [True, False, True],
    }.items():
        assert [is_verified(context, copy, host) for copy in copies] == expected
    assert len({certificates.load_certificate(copy).serial_number for copy in copies}) == 3


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/earlier-authority-rejects-private-addresses.md",
)
def test_earlier_copy_verifies_a_private_address_after_a_public_one_is_added(tmp_path):
    pool_authority = create_pool_authority()
    earlier_pem = pool_authority.derive_https_authority().certificate_pem
    current = pool_authority.derive_https_authority(["203.0.113.5"])
    context = create_context(tmp_path, current, ["10.0.0.2", "203.0.113.5"])
    assert is_verified(context, earlier_pem, "10.0.0.2")


def test_malformed_host_name_is_left_out(monkeypatch):
    for host_name in ("Ana's PC", "-desk", "1234"):
        monkeypatch.setattr(socket, "gethostname", lambda name=host_name: name)
        hosts = list_declared_hosts(CoordinatorConfig(https_names=("Pool.Example",)), "10.0.0.1")
        assert set(hosts) - {"1234.local"} == {"pool.example"}


async def test_authority_follows_the_names_of_other_coordinators(tmp_path):
    config = CoordinatorConfig("c0", str(tmp_path), host="127.0.0.1", port=find_free_ports(4))
    async with open_node(config, ModelIdentity("model", "digest")) as node:
        port = HttpsPort(config, None, node.state.authority, node.policies, "127.0.0.1")
        follower = asyncio.create_task(port.follow_hosts_forever())
        policy = await node.policies.update_policy(
            node.store, lambda policy: policy.https_hosts.update(c1=["second"])
        )
        hosts = [*policy.https_hosts["c0"], "second"]
        expected_pem = node.state.authority.derive_https_authority(hosts).certificate_pem
        await wait_until(lambda: port.settings.authority_pem == expected_pem)
        follower.cancel()
    assert (tmp_path / "authority.pem").read_text() == expected_pem
    assert not is_verified(port.settings.context, expected_pem, "second")


@pytest.mark.multiprocess
@pytest.mark.skipif(not UV, reason="uv, a rustls client, is not installed")
@pytest.mark.parametrize("host", ["localhost", "127.0.0.1"])
@pytest.mark.parametrize("name", ["other", "www.desk"])
async def test_rustls_accepts_the_certificate(tmp_path, host, name):
    authority = create_pool_authority().derive_https_authority(["desk", name, "203.0.113.5"])
    (tmp_path / "authority.pem").write_text(authority.certificate_pem)
    request_lines = []

    async def record_request(reader, writer):
        request_lines.append(await reader.readline())
        writer.write(b"HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n")
        writer.close()

    context = create_context(tmp_path, authority, ["localhost", "127.0.0.1"])
    async with await asyncio.start_server(record_request, "127.0.0.1", 0, ssl=context) as server:
        url = f"https://{host}:{server.sockets[0].getsockname()[1]}/requirements.txt"
        process = await asyncio.create_subprocess_exec(
            *(UV, "pip", "compile", "--no-config", "--no-cache", "--no-index", url),
            env={"SSL_CERT_FILE": str(tmp_path / "authority.pem"), "PATH": os.environ["PATH"]},
            stderr=asyncio.subprocess.PIPE,
        )
        _, errors = await process.communicate()
    assert request_lines[:1] == [b"GET /requirements.txt HTTP/1.1\r\n"], errors


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/authority-audit.md")
def test_authority_permits_no_other_private_address(tmp_path):
    authority = create_pool_authority().derive_https_authority(["192.168.1.20"])
    context = create_context(tmp_path, authority, ["192.168.1.1"])
    assert not is_verified(context, authority.certificate_pem, "192.168.1.1")
