"""Tokens, enrollment, renewal and revocation against a coordinator's real enrollment port."""

import asyncio
import contextlib
import shutil
import stat
import time
from datetime import UTC, datetime, timedelta

import pytest
from msgspec.structs import replace

from layerpool import __version__
from layerpool.coordinator.config import CoordinatorConfig
from layerpool.coordinator.identity.access import (
    CreateToken,
    EnrollCoordinator,
    RevokeNode,
    RevokeToken,
    format_current_token,
    format_pool_token,
)
from layerpool.coordinator.node import open_node
from layerpool.coordinator.storage.beacon import open_beacon
from layerpool.coordinator.storage.policy import ModelIdentity
from layerpool.coordinator.storage.store_guard import ConfirmStore
from layerpool.errors import LayerpoolError
from layerpool.migrations.schema import SCHEMA_KEY
from layerpool.protocol.messages import PROTOCOL_VERSION
from layerpool.security import certificates
from layerpool.security.authority import create_identity, create_pool_authority
from layerpool.security.credentials import create_tls_context, issue_credentials
from layerpool.security.enrollment import call_with_token, load_or_enroll
from layerpool.security.rpc import (
    CoordinatorUnavailableError,
    RequestRefusedError,
    call_coordinator,
)
from layerpool.security.tokens import format_join_token, parse_join_token
from layerpool.settings import Address
from tests.coordinator.cluster import find_free_ports, wait_until


@pytest.fixture
def config(tmp_path):
    directory = str(tmp_path / "coordinator")
    return CoordinatorConfig("c0", directory, host="127.0.0.1", port=find_free_ports(4))


@contextlib.asynccontextmanager
async def open_pool(config):
    async with open_node(config, ModelIdentity("model", "digest")) as node:
        await node.guard.confirm_store(ConfirmStore(False), None)  # no worker process runs
        policy = node.policies.current
        yield node, format_pool_token(node.state.authority, policy, policy.tokens[0])


async def call_as_administrator(node, request):
    return await call_coordinator(node.address, node.credentials.client_context, request, object)


def test_token_is_compact_and_detects_damage():
    token = create_pool_authority().build_join_token("worker", "0a1b2c3d", (Address("h", 7400),))
    text = format_join_token(token)
    assert len(text) < 100
    assert parse_join_token(f"\ufeff{text[:30]}\r\n {text[30:]}\r\n") == token
    for damaged in (text[:-3], text[:20] + text[21:], text[:5], text[:9] + "é", "", "sk-key"):
        with pytest.raises(LayerpoolError, match="join token"):
            parse_join_token(damaged)


async def test_worker_enrolls_restarts_and_returns_with_an_empty_disk(config, tmp_path):
    directory = tmp_path / "desk"
    async with open_pool(config) as (node, token):
        first = await load_or_enroll(directory, "desk", token)
    assert (first.pool_id, first.identity.role) == (node.credentials.pool_id, "worker")
    assert stat.S_IMODE((directory / "node.pem").stat().st_mode) == 0o600
    for stored_token in (token, None):  # no coordinator is running
        assert (await load_or_enroll(directory, "desk", stored_token)).identity == first.identity

    shutil.rmtree(directory)
    with pytest.raises(LayerpoolError, match="not enrolled"):
        await load_or_enroll(directory, "desk", None)
    enrollment = asyncio.create_task(load_or_enroll(directory, "desk", token))
    await asyncio.sleep(0.3)
    async with open_pool(config):
        second = await enrollment
    assert second.identity.name == "desk"
    assert second.identity.certificate_id != first.identity.certificate_id


async def test_worker_cannot_obtain_a_coordinators_role(config, tmp_path):
    async with open_pool(config) as (node, text):
        token = parse_join_token(text)
        worker = await load_or_enroll(tmp_path / "desk", "desk", text)
        for request in (
            EnrollCoordinator(
                "c1",
                token.token_id,
                token.secret,
                node.address,
                "digest",
                "",
                False,
                __version__,
                PROTOCOL_VERSION,
            ),
            CreateToken("coordinator", ""),
            RevokeNode("desk"),
        ):
            with pytest.raises(RequestRefusedError, match=r"coordinator (token|certificate)"):
                await call_coordinator(node.address, worker.client_context, request, object)
        anonymous_context = create_tls_context(node.state.authority.nodes.certificate_pem)
        with pytest.raises(RequestRefusedError, match="coordinator certificate"):
            await call_coordinator(node.address, anonymous_context, CreateToken("worker", ""), str)
        with pytest.raises(RequestRefusedError, match="coordinator's name"):
            await load_or_enroll(tmp_path / "other", "c0", text)
        with pytest.raises(RequestRefusedError, match="not a worker token"):
            wrong_secret = format_join_token(replace(token, secret=bytes(16)))
            await load_or_enroll(tmp_path / "other", "other", wrong_secret)


async def test_secret_is_sent_only_to_a_coordinator_of_the_pinned_pool(config, tmp_path):
    async with open_pool(config) as (node, text):
        token = format_join_token(replace(parse_join_token(text), fingerprint=bytes(16)))
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(load_or_enroll(tmp_path / "desk", "desk", token), 0.5)
        assert await node.store.get_prefix("security/nodes/") == {}

    worker = issue_credentials(tmp_path, node.state.authority, create_identity("w", "worker", "t"))
    context = worker.create_context(is_server=True)
    async with await asyncio.start_server(
        lambda _, writer: writer.close(), "127.0.0.1", config.port + 1, ssl=context
    ):
        with pytest.raises(LayerpoolError, match="not a coordinator's"):
            await call_as_administrator(node, CreateToken("worker", ""))


async def test_revoked_host_name_does_not_block_another_desktop(config, tmp_path):
    async with open_pool(config) as (node, token):
        await load_or_enroll(tmp_path / "first", None, token, default_name="desk")
        await call_as_administrator(node, RevokeNode("desk"))
        second = await load_or_enroll(tmp_path / "second", None, token, default_name="desk")
        assert second.identity.name == "desk-2"
        first = await load_or_enroll(tmp_path / "first", None, token, default_name="desk")
        assert node.policies.is_revoked(first.identity)


async def test_revocation_of_nodes_and_tokens(config, tmp_path):
    async with open_pool(config) as (node, token):
        worker = await load_or_enroll(tmp_path / "desk", "desk", token)
        other = await load_or_enroll(tmp_path / "other", "other", token)
        with pytest.raises(RequestRefusedError, match="no node named 'dsek'"):
            await call_as_administrator(node, RevokeNode("dsek"))
        await call_as_administrator(node, RevokeNode("desk"))
    async with open_pool(config) as (node, _):
        assert node.policies.is_revoked(worker.identity)
        with pytest.raises(RequestRefusedError, match="revoked"):
            await worker.renew_certificate()
        with pytest.raises(RequestRefusedError, match="node desk is revoked"):
            await load_or_enroll(tmp_path / "empty", "desk", token)

        token_id = parse_join_token(token).token_id
        await call_as_administrator(node, RevokeToken(token_id))
        with pytest.raises(RequestRefusedError, match=f"token {token_id} is revoked"):
            await load_or_enroll(tmp_path / "empty", "new", token)
        assert not node.policies.is_revoked(other.identity)

        new_token = await call_as_administrator(node, CreateToken("worker", ""))
        reinstated = await load_or_enroll(tmp_path / "desk", "desk", new_token)
        assert not node.policies.is_revoked(reinstated.identity)
        assert node.policies.is_revoked(worker.identity)


async def test_certificate_renews_in_the_existing_contexts(config, tmp_path, monkeypatch):
    async with open_pool(config) as (node, token):
        with monkeypatch.context() as patch:
            old_expiry = datetime.now(UTC) + timedelta(days=100)
            patch.setattr(certificates, "get_node_expiry", lambda: old_expiry)
            worker = await load_or_enroll(tmp_path / "desk", "desk", token)
        async with await asyncio.start_server(
            lambda _, writer: writer.close(), "127.0.0.1", 0, ssl=worker.server_context
        ) as server:
            renewal = asyncio.create_task(worker.renew_forever())
            await wait_until(lambda: worker.expiry > old_expiry)
            renewal.cancel()
            _, writer = await asyncio.open_connection(
                *server.sockets[0].getsockname(), ssl=node.credentials.client_context
            )
            certificate_der = writer.get_extra_info("ssl_object").getpeercert(True)
            writer.close()
    assert worker.identify_peer(certificate_der) == worker.identity
    certificate = certificates.x509.load_der_x509_certificate(certificate_der)
    assert certificate.not_valid_before_utc == datetime.fromtimestamp(0, UTC)
    assert certificate.not_valid_after_utc > datetime.now(UTC) + timedelta(days=3600)


@pytest.mark.parametrize(
    ("frame", "expected"),
    [
        (b"\0\x07\0\0\0\0", b"versions differ: 7 and 1"),
        (b"\0\x01\xff\xff\xff\xff", b"the limit is 65536"),
        (b"\0\x01\0\0\0\x01\x07", b"Expected `object`"),
    ],
)
async def test_malformed_request_gets_an_error(config, tmp_path, frame, expected):
    async with open_pool(config) as (_, token):
        context = create_tls_context(None)
        reader, writer = await asyncio.open_connection("127.0.0.1", config.port + 1, ssl=context)
        writer.write(frame)
        assert expected in await reader.read(1000)
        writer.close()
        assert (await load_or_enroll(tmp_path / "desk", "desk", token)).identity.name == "desk"


async def test_coordinator_of_release_0_1_0_is_refused_by_name_and_version(config, caplog):
    async with open_pool(config) as (node, _):
        token_id = node.policies.current.tokens[1].token_id
        secret = node.state.authority.derive_token_secret("coordinator", token_id)
        request = EnrollCoordinator(
            "c1", token_id, secret, Address("127.0.0.1", 1), "digest", "", False, "0.1.0", 1
        )
        with pytest.raises(RequestRefusedError, match=r"'c1' runs layerpool 0\.1\.0 .* 'c0' runs"):
            await call_as_administrator(node, request)
    assert "'c1' runs layerpool 0.1.0" in caplog.text


def advance_clock(monkeypatch, hours):
    now_s = time.time() + 3600 * hours
    monkeypatch.setattr(time, "time", lambda: now_s)


async def test_tokens_expire_and_enrolled_workers_stay(config, tmp_path, monkeypatch):
    async with open_pool(config) as (node, initial_token):
        authority, policy = node.state.authority, node.policies.current
        printed_token = format_current_token(authority, policy, "worker")
        created_token = await call_as_administrator(node, CreateToken("worker", "", 3600))
        permanent_token = await call_as_administrator(node, CreateToken("worker", "", None))
        advance_clock(monkeypatch, 23)
        worker = await load_or_enroll(tmp_path / "desk", "desk", printed_token)
        advance_clock(monkeypatch, 26)
        for token in (initial_token, printed_token, created_token):
            with pytest.raises(RequestRefusedError, match=r"expired at \d+-"):
                await load_or_enroll(tmp_path / "late", "late", token)
            restarted = await load_or_enroll(tmp_path / "desk", "desk", token)
            assert restarted.identity == worker.identity
        await worker.renew_certificate()

        parsed = parse_join_token(printed_token)
        for secret in (parsed.secret[:16], parsed.secret[:16] + b"\xff" * 5):
            edited_token = format_join_token(replace(parsed, secret=secret))
            with pytest.raises(RequestRefusedError, match="not a worker token"):
                await load_or_enroll(tmp_path / "late", "late", edited_token)
        current_token = format_current_token(authority, policy, "worker")
        for name, token in (("a", current_token), ("b", permanent_token)):
            assert (await load_or_enroll(tmp_path / name, name, token)).identity.name == name


async def test_printed_token_of_an_earlier_release_gets_an_expiry(config, tmp_path, monkeypatch):
    def remove_expiry(policy):
        policy.format_version, policy.tokens[0].expires_at_s = 1, None

    async with open_pool(config) as (node, token):
        await node.policies.update_policy(node.store, remove_expiry)
        await node.store.commit(deletes=[SCHEMA_KEY])
    advance_clock(monkeypatch, 1000)
    async with open_pool(config):
        await load_or_enroll(tmp_path / "desk", "desk", token)
    advance_clock(monkeypatch, 49)
    async with open_pool(config):
        with pytest.raises(RequestRefusedError, match="expired"):
            await load_or_enroll(tmp_path / "late", "late", token)


async def test_expired_coordinator_token_enrolls_only_at_a_coordinators_address(
    config, monkeypatch
):
    async with open_pool(config) as (node, _):
        known_address = Address("127.0.0.1", find_free_ports(4))
        await node.policies.update_policy(
            node.store, lambda x: x.coordinators.update(c1=known_address)
        )
        text = format_current_token(node.state.authority, node.policies.current, "coordinator")
        token = parse_join_token(text)

        def create_request(address, proofs):
            fields = "digest", "", False, __version__, PROTOCOL_VERSION, "", proofs
            return EnrollCoordinator("c1", token.token_id, token.secret, address, *fields)

        advance_clock(monkeypatch, 49)
        with pytest.raises(RequestRefusedError, match="expired at"):
            await call_as_administrator(node, create_request(Address("127.0.0.1", 1), []))
        with pytest.raises(CoordinatorUnavailableError, match="needs a UDP datagram"):
            await call_as_administrator(node, create_request(known_address, [bytes(32)]))
        async with open_beacon(known_address) as beacon:
            request = create_request(known_address, beacon.address_proofs)
            with pytest.raises(RequestRefusedError, match="store is SQLite"):  # the next check
                await call_with_token(token, tuple, request, object)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/authority-audit.md")
async def test_revoked_coordinator_cannot_issue_itself_another_name(config, tmp_path):
    async with open_pool(config) as (node, _):
        await node.policies.update_policy(node.store, lambda x: x.revoked_nodes.update(c1=2))
        identity = create_identity("c1-again", "coordinator", "unknown")
        credentials = issue_credentials(tmp_path, node.state.authority, identity)
        request, token = CreateToken("worker", ""), None
        with contextlib.suppress(RequestRefusedError):
            token = await call_coordinator(node.address, credentials.client_context, request, str)
    assert token is None
