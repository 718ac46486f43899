"""The routes of `/v1/files`."""

from __future__ import annotations

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import AsyncIterator
from functools import partial
from typing import Annotated, Literal

import msgspec
from aiohttp import BodyPartReader, web
from aiohttp.http import HttpProcessingError
from msgspec.structs import replace

from layerpool.environment import get_unix_time_s
from layerpool.errors import LayerpoolError
from layerpool.gateway.batches import layout
from layerpool.gateway.batches.collector import delete_file
from layerpool.gateway.batches.creations import Creations, describe_call
from layerpool.gateway.batches.layout import Content, FileRecord
from layerpool.gateway.batches.pages import ExpiresAfter, create_page
from layerpool.gateway.batches.parts import PART_BYTES, read_content
from layerpool.gateway.batches.space import FileSpace
from layerpool.gateway.batches.upload import Upload, check_file_size
from layerpool.gateway.bodies import BODY_TIMEOUT_S
from layerpool.gateway.delayed_response import WRITE_TIMEOUT_S
from layerpool.gateway.http import ApiError, ParameterError, convert_fields, create_json_response
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.gateway.keys.authentication import API_KEY, renew_authentication
from layerpool.gateway.requests.generation import GenerationContext
from layerpool.ledger.retention import Retention
from layerpool.models.interface import JsonObject
from layerpool.settings import PoolSettings

MAX_KEY_UPLOAD_COUNT = 4  # that a gateway reads at once; each holds up to about 20 MB
MAX_FORM_BYTES = 2**16  # of all but the file
MAX_FIELD_BYTES = 256
MAX_FILENAME_LENGTH = 255

_EXPIRY_FIELDS = {"expires_after[anchor]": "anchor", "expires_after[seconds]": "seconds"}


class _ListQuery(msgspec.Struct):
    after: str | None = None
    limit: Annotated[int, msgspec.Meta(ge=1, le=10_000)] = 10_000
    order: Literal["asc", "desc"] = "desc"
    purpose: str | None = None


class _ExpiryForm(msgspec.Struct):
    expires_after: ExpiresAfter


def _describe_file(record: FileRecord) -> JsonObject:
    return {
        "id": record.content.file_id,
        "object": "file",
        "bytes": record.content.size_bytes,
        "created_at": int(record.created_unix_s),
        "expires_at": int(record.created_unix_s + record.retention_s),
        "filename": record.filename,
        "purpose": record.purpose,
        "endpoint": record.endpoint or None,
        "status": "processed",
        "status_details": None,
    }


async def _read_chunks(part: BodyPartReader) -> AsyncIterator[bytes]:
    while not part.at_eof():
        async with asyncio.timeout(BODY_TIMEOUT_S):
            chunk = await part.read_chunk(PART_BYTES)
        yield chunk


async def _read_field(part: BodyPartReader) -> str:
    if part.name != "purpose" and part.name not in _EXPIRY_FIELDS:
        raise ParameterError(ascii(part.name)[:100], "not supported", "unsupported_parameter")
    data = b""
    async for chunk in _read_chunks(part):
        if len(data := data + chunk) > MAX_FIELD_BYTES:
            raise ParameterError(part.name, f"larger than {MAX_FIELD_BYTES} bytes")
    value = data.decode(errors="replace")
    if part.name == "purpose" and value != "batch":
        raise ParameterError("purpose", f"is {value!r}, but only 'batch' is supported")
    return value


class FilesApi:
    def __init__(
        self, context: GenerationContext, api_keys: ApiKeys, settings: PoolSettings
    ) -> None:
        self._store = context.store
        self._backend = context.backend
        self._space = FileSpace(context.store)
        self._creations = Creations(context.store)
        self._api_keys = api_keys
        self._retention_s = Retention.from_settings(settings).background_s
        self._commit_lock = asyncio.Lock()
        self._upload_semaphores: defaultdict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(MAX_KEY_UPLOAD_COUNT)
        )

    def get_routes(self) -> list[web.RouteDef]:
        return [
            web.post("/v1/files", self._create_file),
            web.get("/v1/files", self._list_files),
            web.get("/v1/files/{id}", self._retrieve_file),
            web.delete("/v1/files/{id}", self._delete_file),
            web.get("/v1/files/{id}/content", self._send_own_content, allow_head=False),
            web.get(
                "/admin/keys/{key_id}/files/{id}/content",
                self._send_revoked_content,
                allow_head=False,
            ),
        ]

    async def _create_file(self, request: web.Request) -> web.Response:
        if request.content_type != "multipart/form-data":
            raise ParameterError("body", "must be multipart/form-data with `purpose` and `file`")
        check_file_size((request.content_length or 0) - MAX_FORM_BYTES)
        key_id, arrival_s = request[API_KEY].id, self._backend.get_unix_time_s()
        upload = Upload(self._store, self._space, key_id, self._commit_lock)
        try:
            async with self._upload_semaphores[key_id]:
                record = await self._read_form(request, upload)
            await renew_authentication(request)
            content_digest = upload.validator.content_hash.digest()
            parameters = content_digest, record.filename, record.retention_s
            call = describe_call(request, parameters, arrival_s)
            record = await self._creations.create_once(
                key_id,
                call,
                partial(self._read_files, key_id),
                partial(upload.prepare_file, replace(record, call=call)),
            )
        finally:
            await asyncio.shield(upload.discard_parts())
        return create_json_response(_describe_file(record))

    async def _read_files(self, key_id: str) -> list[FileRecord]:
        prefix = layout.get_file_key(key_id, "")
        return list((await layout.read_values(self._store, prefix, FileRecord)).values())

    async def _read_form(self, request: web.Request, upload: Upload) -> FileRecord:
        fields: dict[str, str] = {}
        content: Content | None = None
        filename = "upload"
        try:
            reader = await request.multipart()
            while part := await asyncio.wait_for(reader.next(), BODY_TIMEOUT_S):
                if not isinstance(part, BodyPartReader):
                    raise ParameterError("body", "must not have nested parts")
                if part.name in fields or (part.name == "file" and content):
                    raise ParameterError(str(part.name), "occurs twice")
                if part.name == "file":
                    filename = (part.filename or filename).encode(errors="replace").decode()
                    content = await upload.store_content(_read_chunks(part))
                else:
                    fields[str(part.name)] = await _read_field(part)
        except TimeoutError:
            raise ApiError(408, "timeout", f"body: no data for {BODY_TIMEOUT_S:g} s") from None
        except (ValueError, AssertionError, HttpProcessingError, web.RequestPayloadError) as error:
            problem = f"not valid multipart/form-data ({type(error).__name__})"
            raise ParameterError("body", problem) from None
        if content is None or "purpose" not in fields:
            raise ParameterError("purpose" if content else "file", "is required")
        retention_s = self._retention_s
        if expiry := {name: fields[key] for key, name in _EXPIRY_FIELDS.items() if key in fields}:
            form = convert_fields({"expires_after": expiry}, _ExpiryForm, is_strict=False)
            retention_s = form.expires_after.seconds
        return FileRecord(
            content=content,
            key_id=request[API_KEY].id,
            filename=filename[:MAX_FILENAME_LENGTH],
            purpose="batch",
            endpoint=upload.validator.endpoint,
            custom_id_bytes=upload.validator.custom_id_bytes,
            created_unix_s=get_unix_time_s(),
            retention_s=retention_s,
            expiry_s=await layout.read_uptime_s(self._store) + retention_s,
        )

    async def _list_files(self, request: web.Request) -> web.Response:
        query = convert_fields(dict(request.query), _ListQuery, is_strict=False)
        records = await self._read_files(request[API_KEY].id)
        files = [
            _describe_file(record) for record in records if query.purpose in (None, record.purpose)
        ]
        page = create_page(files, query.after, query.limit, query.order == "desc")
        return create_json_response(page)

    async def _read_own_file(self, request: web.Request) -> FileRecord:
        key_id, file_id = request[API_KEY].id, request.match_info["id"]
        file = await layout.read_any_file(self._store, key_id, file_id)
        if isinstance(file, Content):
            message = f"the batch of {file_id} has not ended; only the file's content can be read"
            raise layout.create_conflict_error("file_incomplete", message)
        return file

    async def _retrieve_file(self, request: web.Request) -> web.Response:
        return create_json_response(_describe_file(await self._read_own_file(request)))

    async def _delete_file(self, request: web.Request) -> web.Response:
        await delete_file(self._store, await self._read_own_file(request))
        file_id = request.match_info["id"]
        return create_json_response({"id": file_id, "object": "file", "deleted": True})

    async def _send_own_content(self, request: web.Request) -> web.StreamResponse:
        key_id, file_id = request[API_KEY].id, request.match_info["id"]
        file = await layout.read_any_file(self._store, key_id, file_id)
        return await self._send_content(
            request, file if isinstance(file, Content) else file.content
        )

    async def _send_revoked_content(self, request: web.Request) -> web.StreamResponse:
        """Send the content of a revoked key's file.

        An administrator can save the results of a key that can no longer read them.
        """
        key_id, file_id = request.match_info["key_id"], request.match_info["id"]
        if not self._api_keys.is_revoked(key_id):
            message = f"key {key_id[:100]!r} is not revoked; only the key itself reads its files"
            raise ApiError(403, "key_not_revoked", message)
        record, _ = await layout.read_file(self._store, key_id, file_id)
        return await self._send_content(request, record.content)

    async def _send_content(self, request: web.Request, content: Content) -> web.StreamResponse:
        """Stream `content` from the store as the response.

        After an error, the connection ends before `Content-Length`, which clients detect.
        """
        response = web.StreamResponse(headers={"X-Accel-Buffering": "no"})
        response.content_type = "application/octet-stream"
        response.content_length = content.size_bytes
        await response.prepare(request)
        with contextlib.suppress(LayerpoolError, TimeoutError, ConnectionError):
            async for data in read_content(self._store, content):
                await renew_authentication(request)
                async with asyncio.timeout(request.app[WRITE_TIMEOUT_S]):
                    await response.write(data)
            return response
        if request.transport is not None:
            request.transport.abort()
        return response
