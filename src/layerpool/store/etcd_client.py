"""Requests to etcd's v3 JSON gateway, with failover among endpoints."""

from __future__ import annotations

import asyncio
import base64
import contextlib
import ipaddress
import itertools
import re
import ssl
import sys
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, TypeVar
from urllib.parse import urlsplit

import aiohttp
import msgspec

from layerpool.environment import get_boot_time_s
from layerpool.errors import LayerpoolError
from layerpool.security.https import describe_connection_error
from layerpool.store.interface import DamagedValueError, StoreUnavailableError
from layerpool.store.validation import get_prefix_end

CALL_TIMEOUT_S = 5.0
RETRY_DELAY_S = 0.05
# Times after which one more attempt starts beside the unanswered ones. The short delays span an
# election. The last one repeats, and limits the extra load on a cluster that is merely slow.
READ_HEDGE_DELAYS_S = (0.25, 0.25, 0.25, 0.25, 0.25, 0.5, 1.0)
WRITE_HEDGE_DELAYS_S = (0.6, 0.6, 2.0)
# A member that is still sending a large response would only be slowed by a second request for it.
VALUE_READ_REPEAT_DELAY_S = 2.0
VERIFICATION_VALIDITY_S = 1.0  # less than another cluster needs to start at an endpoint

_HEADERS = {"Grpc-Metadata-hasleader": "true"}  # a member without a leader fails at once
_QUOTA_PATTERN = re.compile(rb"^etcd_server_quota_backend_bytes (-?[1-9]\S*)$", re.MULTILINE)

T = TypeVar("T")
Json = dict[str, Any]


class EtcdError(StoreUnavailableError):
    """One attempt failed. The message includes etcd's own."""


class CorruptValueError(EtcdError, DamagedValueError):
    """A member has returned a value that fails its checksum."""


def encode_base64(value: bytes) -> str:
    return base64.b64encode(value).decode()


def create_prefix_range(prefix: str) -> Json:
    return {
        "key": encode_base64(prefix.encode()),
        "range_end": encode_base64(get_prefix_end(prefix)),
    }


class EtcdClient:
    def __init__(
        self, get_endpoints: Callable[[], Sequence[str]], context: ssl.SSLContext | None
    ) -> None:
        """`get_endpoints` returns base URLs, in order of preference."""
        self._get_endpoints = get_endpoints
        self._preferred_endpoint: str | None = None
        connector = aiohttp.TCPConnector(ssl=context or True, limit=0, keepalive_timeout=120)
        self._session = aiohttp.ClientSession(connector=connector)

    async def close(self) -> None:
        await self._session.close()

    async def post(
        self,
        endpoint: str,
        path: str,
        body: Json,
        timeout_s: float = CALL_TIMEOUT_S,
        requires_leader: bool = True,
    ) -> Json:
        """Make one attempt."""
        headers = _HEADERS if requires_leader else {}
        content = msgspec.json.encode(body)
        return await self._send_request("POST", endpoint, f"v3/{path}", content, headers, timeout_s)

    async def read_stream(
        self, endpoint: str, path: str, body: Json, handle_data: Callable[[], None]
    ) -> None:
        """Call `handle_data` whenever a streaming call's response grows, until it ends."""
        try:
            async with self._session.post(
                f"{endpoint}/v3/{path}",
                data=msgspec.json.encode(body),
                headers=_HEADERS,
                allow_redirects=False,
                timeout=aiohttp.ClientTimeout(connect=CALL_TIMEOUT_S),
            ) as response:
                response.raise_for_status()
                async for _ in response.content.iter_any():
                    handle_data()
        except (aiohttp.ClientError, OSError) as error:
            raise EtcdError(f"{endpoint}: {describe_connection_error(error)}") from error

    async def get_versions(self, endpoint: str, timeout_s: float) -> Json:
        return await self._send_request("GET", endpoint, "version", None, {}, timeout_s)

    async def compute_hash(self, peer_url: str, revision: int, timeout_s: float) -> Json:
        """Use the members' own request: before 3.5.10, the JSON gateway has no path for HashKV."""
        body = msgspec.json.encode({"revision": revision})
        return await self._send_request("GET", peer_url, "members/hashkv", body, {}, timeout_s)

    async def open_and_close_stream(
        self, endpoint: str, path: str, headers: dict[str, str], timeout_s: float
    ) -> None:
        """Send a GET, and abort its connection after the response's headers."""
        try:
            async with (
                asyncio.timeout(timeout_s),
                self._session.get(
                    f"{endpoint}/{path}", headers=headers, allow_redirects=False
                ) as response,
            ):
                # A TLS shutdown would keep the connection open behind the data in its queue.
                if response.connection and response.connection.transport:
                    response.connection.transport.abort()
        except (aiohttp.ClientError, OSError) as error:
            raise EtcdError(f"{endpoint}: {describe_connection_error(error)}") from error
        if response.status != 200:
            raise EtcdError(f"{endpoint}: status {response.status} for {path}")

    async def get_quota_bytes(self) -> int | None:
        """Return the quota (`sys.maxsize` if disabled), or None if no endpoint states it."""
        for endpoint in self._get_endpoints():
            with contextlib.suppress(aiohttp.ClientError, OSError):
                async with (
                    asyncio.timeout(CALL_TIMEOUT_S),
                    self._session.get(f"{endpoint}/metrics", allow_redirects=False) as response,
                ):
                    if match := _QUOTA_PATTERN.search(await response.read()):
                        return sys.maxsize if match[1].startswith(b"-") else int(float(match[1]))
        return None

    async def _send_request(
        self,
        method: str,
        endpoint: str,
        path: str,
        body: bytes | None,
        headers: dict[str, str],
        timeout_s: float,
    ) -> Json:
        try:
            async with (
                asyncio.timeout(timeout_s),
                self._session.request(
                    method, f"{endpoint}/{path}", data=body, headers=headers, allow_redirects=False
                ) as response,
            ):
                content = await response.read()
            if response.status != 200:
                raise EtcdError(f"{endpoint}: {content[:300].decode(errors='replace').strip()}")
            # A streaming call returns one document per line.
            result: Json = msgspec.json.decode(content.partition(b"\n")[0], type=dict)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise EtcdError(f"{endpoint}: {describe_connection_error(error)}") from error
        if "error" in result:
            raise EtcdError(f"{endpoint}: {result['error']}")
        return result

    async def call(self, path: str, body: Json) -> Json:
        """Send an idempotent request."""
        return await self.run_attempts(lambda endpoint: self.post(endpoint, path, body))

    async def run_attempts(
        self,
        attempt: Callable[[str], Awaitable[T]],
        hedge_delays_s: Sequence[float] = READ_HEDGE_DELAYS_S,
        repeat_delay_s: float = 0.0,
    ) -> T:
        """Return the first result of `attempt`, which must be idempotent, on any endpoint.

        A slow attempt is not abandoned when the next one starts: a frozen member costs one hedge
        delay, and a large response still completes. An endpoint with an unanswered attempt gets
        no other one for `repeat_delay_s`.
        """
        endpoints = sorted(self._get_endpoints(), key=lambda url: url != self._preferred_endpoint)
        delays_s = itertools.chain(hedge_delays_s, itertools.repeat(hedge_delays_s[-1]))
        loop = asyncio.get_running_loop()
        deadline_s = loop.time() + CALL_TIMEOUT_S
        running: dict[asyncio.Future[T], str] = {}
        errors: dict[str, EtcdError] = {}
        repeat_times_s: dict[str, float] = {}
        try:
            for index in itertools.count():
                endpoint = endpoints[index % len(endpoints)]
                if loop.time() >= repeat_times_s.get(endpoint, 0.0):
                    running[asyncio.ensure_future(attempt(endpoint))] = endpoint
                    repeat_times_s[endpoint] = loop.time() + repeat_delay_s
                timeout_s = min(next(delays_s), deadline_s - loop.time())
                done, _ = await asyncio.wait(
                    running, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED
                )
                if done:
                    delays_s = itertools.chain([timeout_s], delays_s)  # it did not elapse
                for future in done:
                    endpoint = running.pop(future)
                    repeat_times_s.pop(endpoint, None)
                    try:
                        result = future.result()
                    except EtcdError as error:
                        errors[endpoint] = error
                        if all(isinstance(errors.get(url), CorruptValueError) for url in endpoints):
                            raise
                    else:
                        self._preferred_endpoint = endpoint
                        return result
                if loop.time() >= deadline_s:
                    break
                if done and index >= len(endpoints) - 1:
                    await asyncio.sleep(RETRY_DELAY_S)
        finally:
            for future in running:
                if not future.cancel() and not future.cancelled():
                    future.exception()  # marks it as retrieved
        causes = "; ".join(map(str, errors.values())) or "timeout"
        raise StoreUnavailableError(f"etcd did not answer within {CALL_TIMEOUT_S} s: {causes}")


class SingleClusterClient(EtcdClient):
    """Neither sends a request to another cluster than the expected one, nor accepts its response.

    An error has no cluster id, so a check of the response alone would not be enough.
    """

    def __init__(
        self, get_endpoints: Callable[[], Sequence[str]], context: ssl.SSLContext | None
    ) -> None:
        super().__init__(get_endpoints, context)
        self._first_cluster_id: str | None = None
        self._verification_times_s: dict[tuple[str, str | None], float] = {}  # by endpoint and id

    def get_cluster_id(self) -> str | None:
        """Return the expected id: that of the cluster that has answered first."""
        return self._first_cluster_id

    async def post(
        self,
        endpoint: str,
        path: str,
        body: Json,
        timeout_s: float = CALL_TIMEOUT_S,
        requires_leader: bool = True,
    ) -> Json:
        cluster_id = self.get_cluster_id()
        verified_s = self._verification_times_s.get((endpoint, cluster_id))
        if verified_s is None or get_boot_time_s() - verified_s > VERIFICATION_VALIDITY_S:
            response = await super().post(endpoint, "cluster/member/list", {}, timeout_s, False)
            self._first_cluster_id = self._first_cluster_id or response["header"]["cluster_id"]
            cluster_id = cluster_id or self._first_cluster_id
            self.verify_cluster(endpoint, cluster_id, response)
        response = await super().post(endpoint, path, body, timeout_s, requires_leader)
        self.verify_cluster(endpoint, cluster_id, response.get("result", response))
        return response

    def verify_cluster(self, endpoint: str, cluster_id: str | None, response: Json) -> None:
        if (actual_id := response.get("header", {}).get("cluster_id")) == cluster_id:
            self._verification_times_s[endpoint, cluster_id] = get_boot_time_s()
        elif actual_id is not None:  # some maintenance responses have no header
            raise EtcdError(
                f"{endpoint} is in etcd cluster {actual_id}, not in {cluster_id}; with "
                "--etcd-endpoints, correct them, or restart if the cluster was replaced"
            )


def create_external_client(
    endpoints: Sequence[str],
    authority_path: str | None,
    certificate_path: str | None,
    key_path: str | None,
) -> EtcdClient:
    """Connect to a cluster that the pool does not manage. Plain HTTP is for loopback only."""
    for endpoint in endpoints:
        if not _is_secure_endpoint(endpoint):
            raise LayerpoolError(
                f"etcd endpoint {endpoint!r} must be https://HOST:PORT, or http:// on loopback"
            )
    try:
        context = ssl.create_default_context(cafile=authority_path)
        if certificate_path is not None:
            context.load_cert_chain(certificate_path, key_path, password="")
    except OSError as error:
        raise LayerpoolError(
            f"cannot load --etcd-authority, --etcd-certificate or --etcd-key: {error}"
        ) from error
    urls = [endpoint.rstrip("/") for endpoint in endpoints]
    return SingleClusterClient(lambda: urls, context)


def _is_secure_endpoint(endpoint: str) -> bool:
    try:
        url = urlsplit(endpoint)
        if not url.hostname or url.scheme != "http":
            return bool(url.hostname) and url.scheme == "https"
        return url.hostname == "localhost" or ipaddress.ip_address(url.hostname).is_loopback
    except ValueError:
        return False
