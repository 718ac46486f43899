"""A streaming client that continues through another coordinator when a connection fails."""

from __future__ import annotations

import asyncio
import functools
import hmac
import math
import random
import ssl
import time
from collections import defaultdict
from collections.abc import AsyncGenerator, Mapping, Sequence
from typing import Any, Self

import aiohttp
import msgspec

from layerpool.errors import LayerpoolError
from layerpool.security.https import (
    AUTHORITY_PATH,
    PROOF_HEADER,
    compute_authority_proof,
    describe_connection_error,
)
from layerpool.security.key_digests import compute_key_digest, get_key_id

SILENCE_TIMEOUT_S = 2.5  # a gateway sends a keep-alive comment after 1 s of silence
RESUME_TIMEOUT_S = 600.0
FAILURE_RETENTION_S = 10.0
MIN_RETRY_DELAY_S = 0.05
MAX_RETRY_DELAY_S = 1.0
HEADER_TIMEOUT_FACTORS = (1, 4, 12)  # of the silence timeout, in successive rounds over the URLs
STATUS_DELAY_MARGIN = 3  # a new request's first timeout, over the wait for the previous status
MAX_PEM_BYTES = 16384

Chunk = dict[str, Any]

_CONNECTION_ERRORS = (aiohttp.ClientError, OSError)  # TimeoutError is an OSError
_NO_TIMEOUT = aiohttp.ClientTimeout(total=None)


class RefusedError(LayerpoolError):
    """The request was not admitted. `status` is 503 also if no coordinator was reachable."""

    def __init__(self, status: int, message: str = "") -> None:
        super().__init__(f"HTTP {status}: {message}")
        self.status = status


class StreamError(LayerpoolError):
    """The pool ended an admitted request with an explicit error."""


class StreamLostError(LayerpoolError):
    """An admitted request could not be resumed."""


async def read_error_message(response: aiohttp.ClientResponse) -> str:
    """Return the message of an error response, which may come from a proxy."""
    try:
        return str(msgspec.json.decode(await response.read())["error"]["message"])
    except (msgspec.DecodeError, KeyError, TypeError):
        return str(response.reason)


class KeyedRequester:
    """Sends requests with an API key, and only to servers whose certificate is verified.

    If the session's authorities reject a certificate, the server must prove with the key's digest
    that it belongs to the key's pool. The key itself is sent only afterwards.
    """

    def __init__(self, api_key: str) -> None:
        self._api_key = api_key
        self._headers = {"Authorization": f"Bearer {api_key}", "Content-Type": "application/json"}
        self._contexts: dict[str, ssl.SSLContext | bool] = {}  # by URL; True is the session's
        self._context_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    async def send_request(
        self, session: aiohttp.ClientSession, method: str, url: str, path: str, **options: Any
    ) -> aiohttp.ClientResponse:
        context = await self._get_context(session, url) if url.startswith("https:") else True
        headers = dict(self._headers)
        if isinstance(options.get("data"), aiohttp.FormData):
            del headers["Content-Type"]  # the form's has its boundary
        try:
            return await session.request(
                method, url + path, headers=headers, ssl=context, **options
            )
        except aiohttp.ClientConnectorCertificateError:
            self._contexts.pop(url, None)  # the server restarted with another certificate
            raise

    async def _get_context(self, session: aiohttp.ClientSession, url: str) -> ssl.SSLContext | bool:
        """Return the TLS context for `url`, or True if the system trusts its certificate.

        Concurrent first requests share one probe, instead of three handshakes each.
        """
        async with self._context_locks[url]:
            if url not in self._contexts:
                try:
                    async with session.head(url + AUTHORITY_PATH):
                        self._contexts[url] = True
                except aiohttp.ClientConnectorCertificateError as error:
                    self._contexts[url] = await self._fetch_pool_context(session, url, error)
            return self._contexts[url]

    async def _fetch_pool_context(
        self, session: aiohttp.ClientSession, url: str, certificate_error: Exception
    ) -> ssl.SSLContext:
        # A session of its own: `session` may have default headers that hold the key.
        async with (
            aiohttp.ClientSession(timeout=session.timeout) as anonymous_session,
            anonymous_session.get(
                url + AUTHORITY_PATH,
                params={"key_id": get_key_id(self._api_key)},
                ssl=False,
                allow_redirects=False,
            ) as response,
        ):
            if response.status == 503:
                raise aiohttp.ClientConnectionError("the server cannot verify API keys now")
            if response.status != 200 or (response.content_length or math.inf) > MAX_PEM_BYTES:
                raise aiohttp.ClientConnectionError(
                    f"{describe_connection_error(certificate_error)}. Set SSL_CERT_FILE to the "
                    "certificate of the authority that signed the server's"
                )
            authority_pem = await response.read()
        expected_proof = compute_authority_proof(compute_key_digest(self._api_key), authority_pem)
        proof = response.headers.get(PROOF_HEADER, "")
        if not hmac.compare_digest(proof.encode(errors="replace"), expected_proof.encode()):
            raise aiohttp.ClientConnectionError(
                "the server does not know this API key: the key is mistyped, or the server "
                "belongs to another pool. The key was not sent"
            )
        return _create_pool_context(authority_pem.decode())


@functools.cache
def _create_pool_context(authority_pem: str) -> ssl.SSLContext:
    """Return a TLS context that trusts `authority_pem` and checks no host name.

    The authority signs only the pool's coordinators, so any address or name of one is valid.
    """
    context = ssl.create_default_context(cadata=authority_pem)
    context.check_hostname = False
    return context


class AsyncClient:
    """Spreads requests over `urls` in turn. A given `session` is not closed by `aclose`."""

    def __init__(
        self,
        urls: str | Sequence[str],
        api_key: str,
        session: aiohttp.ClientSession | None = None,
        *,
        silence_timeout_s: float = SILENCE_TIMEOUT_S,
        resume_timeout_s: float = RESUME_TIMEOUT_S,
    ) -> None:
        urls = [urls] if isinstance(urls, str) else urls
        if not urls:
            raise ValueError("urls must not be empty")
        self.silence_timeout_s = silence_timeout_s
        self.resume_timeout_s = resume_timeout_s
        self._urls = [url.rstrip("/").removesuffix("/v1") for url in urls]
        self._requester = KeyedRequester(api_key)
        self._session = session
        self._owns_session = session is None
        self._failure_times_s: dict[str, float] = {}
        self._next_url_index = 0
        self._status_delay_s = 0.0  # of the latest admitted attempt

    def stream_completion(self, body: Mapping[str, Any]) -> ChunkStream:
        return ChunkStream(self, "/v1/completions", body)

    def stream_chat(self, body: Mapping[str, Any]) -> ChunkStream:
        return ChunkStream(self, "/v1/chat/completions", body)

    async def release_stream(self, request_id: str) -> bool:
        """End the reservation of a stream, and return whether a coordinator has confirmed that."""
        for url in self._rank_urls():
            try:
                (
                    await self._send_request(url, f"/v1/streams/{request_id}/release", b"", 1)
                ).release()
                return True
            except (RefusedError, *_CONNECTION_ERRORS) as error:
                if isinstance(error, RefusedError) and error.status == 404:
                    return True
        return False

    async def aclose(self) -> None:
        if self._owns_session and self._session is not None:
            await self._session.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.aclose()

    def _rank_urls(self) -> list[str]:
        """Return all URLs: healthy ones in rotation, then the others, oldest failure first."""
        oldest_s = time.monotonic() - FAILURE_RETENTION_S
        failures = {url: at_s for url, at_s in self._failure_times_s.items() if at_s > oldest_s}
        healthy = [url for url in self._urls if url not in failures]
        start = self._next_url_index % max(len(healthy), 1)
        self._next_url_index += 1
        return healthy[start:] + healthy[:start] + sorted(failures, key=failures.__getitem__)

    def _get_admission_timeout_factor(self, round_index: int, timeout_count: int) -> float:
        """Wait longer for a slow pool, since each abandoned attempt adds to its load.

        `timeout_count` is the number of the request's attempts that have timed out.
        """
        delay_factor = STATUS_DELAY_MARGIN * self._status_delay_s / self.silence_timeout_s
        first_factor = min(max(delay_factor, 1.0), HEADER_TIMEOUT_FACTORS[1])
        factor = max(first_factor * 2.0**timeout_count, HEADER_TIMEOUT_FACTORS[round_index])
        return min(factor, HEADER_TIMEOUT_FACTORS[-1])

    def _record_failure(self, url: str) -> None:
        self._failure_times_s[url] = time.monotonic()

    async def _send_request(
        self, url: str, path: str, body: bytes | None, timeout_factor: float
    ) -> aiohttp.ClientResponse:
        """Return a successful response, or raise `RefusedError` or a connection error."""
        if self._session is None:
            self._session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))
        method = "GET" if body is None else "POST"
        try:
            async with asyncio.timeout(self.silence_timeout_s * timeout_factor):
                response = await self._requester.send_request(
                    self._session, method, url, path, data=body, timeout=_NO_TIMEOUT
                )
                if response.status in (200, 204):
                    return response
                async with response:
                    message = await read_error_message(response)
        except _CONNECTION_ERRORS:
            self._record_failure(url)
            raise
        if response.status >= 500:
            self._record_failure(url)
        raise RefusedError(response.status, message)


class ChunkStream:
    """The chunks of one request, exactly as received. The first iteration sends the request."""

    def __init__(self, client: AsyncClient, path: str, body: Mapping[str, Any]) -> None:
        self.current_url: str | None = None
        self.request_id: str | None = None
        self.resume_count = 0
        self._is_complete = False
        self._client = client
        self._chunks = self._read_chunks(path, msgspec.json.encode({**body, "stream": True}))

    def __aiter__(self) -> AsyncGenerator[Chunk]:
        return self._chunks

    async def __anext__(self) -> Chunk:
        return await anext(self._chunks)

    async def aclose(self) -> None:
        """Close the connection, which stops the computation."""
        await self._chunks.aclose()

    async def release_tokens(self) -> bool:
        """Close the stream for good, so that it no longer counts for its key's daily limit.

        Returns False if no coordinator has taken the release; `AsyncClient.release_stream` can
        repeat it. Otherwise the tokens stay reserved until the request expires.
        """
        await self.aclose()
        if self.request_id is None or self._is_complete:
            return True
        return await self._client.release_stream(self.request_id)

    async def _read_chunks(self, path: str, body: bytes) -> AsyncGenerator[Chunk]:
        response = await self._submit_request(path, body)
        last_indexes = [-1]  # by choice
        opened_count = 0  # of choices whose opening chunk was yielded
        has_usage = False
        failed_s: float | None = None  # of the first failure since the last received data
        while True:
            buffer = b""
            try:
                while data := response.content.read_nowait() or await self._read_data(response):
                    failed_s = None
                    *lines, buffer = (buffer + data).split(b"\n")
                    for line in lines:
                        if not line.startswith(b"data: "):
                            continue
                        if line.startswith(b"data: [DONE]"):
                            self._is_complete = True
                            return
                        chunk: Chunk = msgspec.json.decode(line[6:])
                        if "error" in chunk:
                            raise StreamError(chunk["error"]["message"])
                        if chunk["choices"]:
                            if len(last_indexes) < chunk.get("choice_count", 1):
                                last_indexes *= chunk["choice_count"]
                            choice = chunk["choices"][0]
                            if choice["token_index"] < 0:  # a resume before any token repeats it
                                if choice["index"] < opened_count:
                                    continue
                                opened_count += 1
                            last_indexes[choice["index"]] = choice["token_index"]
                        else:
                            has_usage = True
                        yield chunk
            except _CONNECTION_ERRORS:
                pass
            finally:
                response.release()  # closes the connection unless the body was complete
            if has_usage:  # only [DONE] is missing, and a resume would repeat the usage chunk
                return
            if failed_s is None:
                failed_s = time.monotonic()
            else:
                await self._wait_before_retry(failed_s)
            response = await self._resume_stream(last_indexes, failed_s)

    async def _read_data(self, response: aiohttp.ClientResponse) -> bytes:
        try:
            async with asyncio.timeout(self._client.silence_timeout_s):
                return await response.content.readany()
        except TimeoutError:
            # If this process was the one that paused, data has arrived in the meantime.
            return response.content.read_nowait()

    async def _submit_request(self, path: str, body: bytes) -> aiohttp.ClientResponse:
        client = self._client
        refusal: RefusedError | None = None
        errors = {}
        timeout_count = 0
        for round_index in range(len(HEADER_TIMEOUT_FACTORS)):
            for url in client._rank_urls():
                factor = client._get_admission_timeout_factor(round_index, timeout_count)
                start_s = time.monotonic()
                try:
                    response = await client._send_request(url, path, body, factor)
                except RefusedError as error:
                    if error.status < 500:
                        raise
                    refusal = error
                except _CONNECTION_ERRORS as error:
                    errors[url] = f"{url}: {describe_connection_error(error)}"
                    timeout_count += isinstance(error, TimeoutError)
                else:
                    client._status_delay_s = time.monotonic() - start_s
                    self.current_url, self.request_id = url, response.headers["X-Request-Id"]
                    return response
            if refusal is not None:
                raise refusal
        raise RefusedError(503, f"no coordinator is reachable ({'; '.join(errors.values())})")

    async def _resume_stream(
        self, last_indexes: list[int], failed_s: float
    ) -> aiohttp.ClientResponse:
        client = self._client
        assert self.current_url is not None
        client._record_failure(self.current_url)
        path = f"/v1/streams/{self.request_id}?starting_after={','.join(map(str, last_indexes))}"
        round_index = 0
        while True:
            factor = HEADER_TIMEOUT_FACTORS[round_index]
            for url in client._rank_urls():
                try:
                    response = await client._send_request(url, path, None, factor)
                except RefusedError as error:
                    if error.status == 404:
                        raise StreamLostError(str(error)) from None
                    if error.status < 500 and error.status != 429:
                        raise StreamError(str(error)) from None
                except _CONNECTION_ERRORS:
                    pass
                else:
                    self.current_url = url
                    self.resume_count += 1
                    return response
            await self._wait_before_retry(failed_s)
            # Short timeouts pass a frozen coordinator quickly; long ones suit a slow coordinator.
            round_index = (round_index + 1) % 2

    async def _wait_before_retry(self, failed_s: float) -> None:
        """Back off in proportion to the length of the outage, or raise `StreamLostError`."""
        elapsed_s, timeout_s = time.monotonic() - failed_s, self._client.resume_timeout_s
        if elapsed_s >= timeout_s:
            raise StreamLostError(f"{self.request_id} was not resumed within {timeout_s:g} s")
        delay_s = min(MIN_RETRY_DELAY_S + elapsed_s / 4, MAX_RETRY_DELAY_S)
        await asyncio.sleep(delay_s * random.uniform(0.5, 1.5))
