"""Calls the routes of files and batches on the first coordinator that answers."""

from __future__ import annotations

import asyncio
import contextlib
import hashlib
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from pathlib import Path
from typing import IO, Any, TypeVar

import aiohttp

from layerpool.cli.access import CONNECT_TIMEOUT_S, PoolAccess
from layerpool.client import KeyedRequester, read_error_message
from layerpool.errors import LayerpoolError

READ_TIMEOUT_S = 60.0
MIN_UPLOAD_BYTES_PER_S = 500_000
READ_BYTES = 2**18
DIGEST_FIELD = "layerpool_input_sha256"  # in a batch's metadata

Batch = dict[str, Any]

T = TypeVar("T")


class NoCoordinatorError(LayerpoolError):
    """No coordinator has answered, so a later attempt can succeed."""


class NotFoundError(LayerpoolError):
    """The pool has answered 404."""


class FileError(LayerpoolError):
    def __init__(self, action: str, path: Path, error: OSError) -> None:
        super().__init__(f"cannot {action} {path}: {error.strerror}")


def _create_timeout(work_s: float = 0.0) -> aiohttp.ClientTimeout:
    return aiohttp.ClientTimeout(connect=CONNECT_TIMEOUT_S, sock_read=READ_TIMEOUT_S + work_s)


@contextlib.asynccontextmanager
async def open_batch_client(pool: PoolAccess) -> AsyncIterator[BatchClient]:
    async with aiohttp.ClientSession(timeout=_create_timeout()) as session:
        yield BatchClient(pool, session)


class BatchClient:
    def __init__(self, pool: PoolAccess, session: aiohttp.ClientSession) -> None:
        self._urls = list(pool.urls)  # the last one that has answered comes first
        self._requester = KeyedRequester(pool.key)
        self._session = session

    async def retrieve_batch(self, batch_id: str) -> Batch:
        path = f"/v1/batches/{batch_id}"
        return await self._try_urls(lambda url: self._fetch_json("GET", url, path))

    async def list_batches(self) -> list[Batch]:
        return await self._try_urls(self._list_batches)

    async def submit_file(
        self,
        path: Path,
        window: str,
        is_new: bool,
        is_retry: bool,
        check_output: Callable[[], None],
    ) -> tuple[Batch, bool]:
        """Return the batch, and whether it is new. Without `is_new`, equal content shares one.

        With `is_retry`, a batch that has ended without an answer is not shared.
        `check_output` may refuse a new batch.
        """
        try:
            with path.open("rb") as file:
                digest = hashlib.file_digest(file, "sha256").hexdigest()
        except OSError as error:
            raise FileError("read", path, error) from error
        earlier_ids = [batch["id"] for batch in await self.list_batches()]

        async def submit_to(url: str) -> Batch:
            """Return an existing batch with this input at `url`, or else create one.

            An attempt whose answer was lost may have created the batch.
            """
            for batch in await self._list_batches(url):
                has_only_errors = batch["error_file_id"] and not batch["output_file_id"]
                is_excluded = batch["id"] in earlier_ids and (
                    is_new or (is_retry and has_only_errors)
                )
                is_equal = (batch["metadata"] or {}).get(DIGEST_FIELD) == digest
                if is_equal and not is_excluded and await self._has_results(url, batch):
                    return batch
            check_output()
            uploaded = await self._upload_file(url, path)
            body = {
                "input_file_id": uploaded["id"],
                "endpoint": uploaded["endpoint"],
                "completion_window": window,
                "metadata": {DIGEST_FIELD: digest},
            }
            try:
                return await self._fetch_json("POST", url, "/v1/batches", json=body)
            finally:  # a batch keeps its input until its end; after a failure here, it expires
                with contextlib.suppress(LayerpoolError):
                    await self.delete_file(uploaded["id"])

        batch = await self._try_urls(submit_to)
        return batch, batch["id"] not in earlier_ids

    async def delete_file(self, file_id: str) -> None:
        with contextlib.suppress(NotFoundError):
            path = f"/v1/files/{file_id}"
            await self._try_urls(lambda url: self._fetch_json("DELETE", url, path))

    async def download_file(self, file_id: str | None, path: Path) -> None:
        """Write the file's content to `path`. Without `file_id` that is empty."""

        @contextlib.contextmanager
        def open_file(mode: str) -> Iterator[IO[bytes]]:
            try:
                with path.open(mode) as file:
                    yield file
            except OSError as error:
                raise FileError("write", path, error) from error

        async def download_from(url: str) -> None:
            with open_file("wb"):
                pass
            if file_id is not None:
                async with await self._send_request(
                    "GET", url, f"/v1/files/{file_id}/content"
                ) as response:
                    async for data in response.content.iter_any():
                        with open_file("ab") as file:
                            file.write(data)

        await self._try_urls(download_from)

    async def _upload_file(self, url: str, path: Path) -> Batch:
        """Raise `TimeoutError` if the upload stalls: aiohttp's read timeout starts at its end."""
        loop = asyncio.get_running_loop()
        # A proxy takes the whole file at once, and is silent while the pool stores it.
        storage_s = path.stat().st_size / MIN_UPLOAD_BYTES_PER_S

        async def read_chunks(file: IO[bytes], timeout: asyncio.Timeout) -> AsyncIterator[bytes]:
            while data := file.read(READ_BYTES):
                timeout.reschedule(loop.time() + READ_TIMEOUT_S)
                yield data
            timeout.reschedule(loop.time() + READ_TIMEOUT_S + storage_s)

        async with asyncio.timeout(READ_TIMEOUT_S) as timeout:
            with path.open("rb") as file:
                form = aiohttp.FormData({"purpose": "batch"})
                form.add_field("file", read_chunks(file, timeout), filename=path.name)
                return await self._fetch_json(
                    "POST", url, "/v1/files", data=form, timeout=_create_timeout(storage_s)
                )

    async def _has_results(self, url: str, batch: Batch) -> bool:
        """Return False if the batch has ended, and all its result files have been deleted."""
        file_ids = list(filter(None, [batch["output_file_id"], batch["error_file_id"]]))
        for file_id in file_ids:
            with contextlib.suppress(NotFoundError):
                await self._fetch_json("GET", url, f"/v1/files/{file_id}")
                return True
        return not file_ids

    async def _list_batches(self, url: str) -> list[Batch]:
        batches: list[Batch] = []
        while True:
            query = {"limit": "100"} | ({"after": batches[-1]["id"]} if batches else {})
            page = await self._fetch_json("GET", url, "/v1/batches", params=query)
            batches += page["data"]
            if not page["has_more"]:
                return batches

    async def _try_urls(self, call: Callable[[str], Awaitable[T]]) -> T:
        errors = []
        for url in list(self._urls):
            try:
                return await call(url)
            except (aiohttp.ClientError, OSError) as error:
                errors.append(f"{url}: {error or type(error).__name__}")
                self._urls.append(self._urls.pop(0))
        raise NoCoordinatorError(f"no coordinator is available ({'; '.join(errors)})")

    async def _fetch_json(self, method: str, url: str, path: str, **options: Any) -> Batch:
        async with await self._send_request(method, url, path, **options) as response:
            result: Batch = await response.json()
            return result

    async def _send_request(
        self, method: str, url: str, path: str, **options: Any
    ) -> aiohttp.ClientResponse:
        response = await self._requester.send_request(self._session, method, url, path, **options)
        if response.status == 200:
            return response
        async with response:
            message = await read_error_message(response)
        if response.status in (500, 502, 503, 504):
            raise aiohttp.ClientError(message)
        raise NotFoundError(message) if response.status == 404 else LayerpoolError(message)
