"""Reserves the store's space for a key's files, batches and lines."""

from __future__ import annotations

import contextlib
import math
from dataclasses import dataclass

from layerpool.environment import get_time_s
from layerpool.gateway.batches import layout
from layerpool.gateway.batches.layout import BatchRecord, Content, FileRecord, Ticket
from layerpool.gateway.http import ApiError
from layerpool.ledger.reading import read_space_claims
from layerpool.store.interface import SpaceClaims, SpaceUse, Store, StoreUnavailableError

MEASUREMENT_INTERVAL_S = 1.0
MIN_FILE_BYTES = 2**14  # what each file counts at least, which bounds the number of a key's files
ERROR_LINE_BYTES = 64  # compressed, with a repeated message and without the `custom_id`


class StoreFullError(ApiError):
    def __init__(self, message: str) -> None:
        super().__init__(507, "store_full", message)
        self.headers = {"X-Should-Retry": "false"}


@dataclass
class _Measurement:
    claims: SpaceClaims
    time_s: float


def estimate_error_bytes(file: FileRecord) -> int:
    """Return the stored size of an error file with all lines of `file`, as after a cancellation."""
    return file.custom_id_bytes + ERROR_LINE_BYTES * file.content.line_count


class FileSpace:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._measurements: dict[str, _Measurement] = {}  # by key id; with the later reservations

    async def reserve_space(
        self, key_id: str, size_bytes: int, use: SpaceUse, allows_cached: bool = True
    ) -> None:
        """Raise `StoreFullError` only after a new measurement, since the key may have deleted."""
        measurement = self._measurements.get(key_id, _Measurement(SpaceClaims(), -math.inf))
        if allows_cached and get_time_s() - measurement.time_s < MEASUREMENT_INTERVAL_S:
            with contextlib.suppress(StoreFullError):
                return self._add_reservation(measurement, size_bytes, use)
        measurement = _Measurement(await self._measure_claims(key_id), get_time_s())
        self._measurements[key_id] = measurement
        self._add_reservation(measurement, size_bytes, use)

    def _add_reservation(self, measurement: _Measurement, size_bytes: int, use: SpaceUse) -> None:
        claims = measurement.claims
        try:
            self._store.reserve_space(size_bytes, use, claims)
        except StoreUnavailableError as error:
            raise StoreFullError(str(error)) from None
        measurement.claims = claims._replace(key_bytes=claims.key_bytes + size_bytes)

    async def _measure_claims(self, key_id: str) -> SpaceClaims:
        """Read each kind before the one that its space moves to, so that none is missed."""
        store = self._store
        requests = await read_space_claims(store)
        uploads = await layout.read_values(store, layout.get_upload_key(key_id, ""), Content)
        tickets = await layout.read_values(store, layout.TICKET_PREFIX, Ticket)
        batches = await layout.read_values(store, layout.get_batch_key(key_id, ""), BatchRecord)
        files = await layout.read_values(store, layout.get_file_key(key_id, ""), FileRecord)
        contents = uploads | {file_id: record.content for file_id, record in files.items()}
        key_bytes = requests.get(key_id, SpaceClaims()).key_bytes
        error_sizes = {batch_id: ticket.error_bytes for batch_id, ticket in tickets.items()}
        for batch_id, batch in batches.items():
            key_bytes += batch.estimate_size()
            if not batch.has_ended:
                contents = {item.file_id: item for item in (batch.input, *batch.results)} | contents
                open_count = batch.input.line_count - sum(x.line_count for x in batch.results)
                error_bytes = error_sizes.get(batch_id, 0) * open_count // batch.input.line_count
                error_sizes[batch_id], key_bytes = error_bytes, key_bytes + error_bytes
        key_bytes += sum(max(content.stored_bytes, MIN_FILE_BYTES) for content in contents.values())
        unwritten_bytes = sum(claims.unwritten_bytes for claims in requests.values())
        return SpaceClaims(key_bytes, unwritten_bytes + sum(error_sizes.values()))
