"""Charges the tokens that release 0.4.0 counted only in a coordinator's own files.

That coordinator may start long after the ledger, which holds usage in memory. The import therefore
takes the ledger's claim for a moment, and the next ledger loads the result. The files hold each
request's totals, so a repeated import adds nothing.
"""

from __future__ import annotations

import asyncio
import logging
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from zlib import crc32

import msgspec
from msgspec.structs import asdict, replace

from layerpool.ledger import layout
from layerpool.migrations.requests import LOST_GRANT_NAME
from layerpool.protocol.ledger import FINAL_PHASES, RequestState, Usage
from layerpool.store.damage import read_intact_entry
from layerpool.store.interface import Entry, Store
from layerpool.store.validation import MAX_OPERATION_COUNT

SNAPSHOT_FILE_NAME = "unsaved-usage.v1.json"
LOG_FILE_NAME = "usage-log.v1.txt"
SENT_COUNTS_FILE_NAME = "sent-counts.v1.txt"  # the other two files have each of its tokens
LEDGER_CLAIM_KEY = "control/ledger"
CLAIM_VALUE = b" migration"  # no coordinator has an empty name
LEASE_TTL_S = 3
CONFLICT_DELAY_S = 0.1

DailyTotals = dict[int, Counter[str]]
"""By day index: a request's counts from its start until the end of that day."""

logger = logging.getLogger(__name__)


class _DayCounts(msgspec.Struct):
    totals: dict[str, int] = {}


class _Update(msgspec.Struct):
    request_id: str
    days: dict[int, _DayCounts] = {}


class _Snapshot(msgspec.Struct):
    updates: list[_Update] = []


async def import_local_usage(store: Store, data_directory: Path) -> None:
    """Import the usage files in `data_directory` into the store, and delete them.

    The store must have the current schema. May raise `StoreUnavailableError`.
    """
    try:
        totals = await asyncio.to_thread(_read_totals, data_directory)
        while totals and not await _try_import_totals(store, totals):
            await asyncio.sleep(CONFLICT_DELAY_S)
        for name in (SNAPSHOT_FILE_NAME, LOG_FILE_NAME, SENT_COUNTS_FILE_NAME):
            (data_directory / name).unlink(missing_ok=True)
    except OSError as error:
        logger.warning("the next start imports the usage in %s: %s", data_directory, error)


def _read_totals(data_directory: Path) -> dict[str, DailyTotals]:
    updates = []
    if (path := data_directory / SNAPSHOT_FILE_NAME).exists():
        try:
            updates += msgspec.json.decode(path.read_bytes(), type=_Snapshot).updates
        except ValueError as error:
            logger.warning("the usage in %s is not counted: %s", path, error)
    if (path := data_directory / LOG_FILE_NAME).exists():
        for line in path.read_bytes().split(b"\n"):
            checksum, _, content = line.partition(b" ")
            if content and checksum == b"%08x" % crc32(content):  # others are torn or overwritten
                updates += msgspec.json.decode(content, type=tuple[int, list[_Update]])[1]
    totals: dict[str, DailyTotals] = defaultdict(lambda: defaultdict(Counter))
    for update in updates:
        for day_index, day in update.days.items():
            totals[update.request_id][day_index] |= Counter(day.totals)
    return totals


def _split_requests(totals: dict[str, DailyTotals]) -> Iterator[dict[str, DailyTotals]]:
    """Yield `totals` in groups that fit one commit.

    A request writes its state, its key's total and its days.
    """
    request_count = MAX_OPERATION_COUNT // (2 + max(map(len, totals.values()), default=0))
    items = list(totals.items())
    for start in range(0, len(items), request_count):
        yield dict(items[start : start + request_count])


async def _try_import_totals(store: Store, totals: dict[str, DailyTotals]) -> bool:
    """Return False while another import has the claim, or if this one has lost it."""
    entry = await store.get(LEDGER_CLAIM_KEY) or Entry(b"", 0)
    if entry.value == CLAIM_VALUE:
        return False
    lease_id = await store.grant_lease(LEASE_TTL_S)
    condition = {LEDGER_CLAIM_KEY: entry.revision}
    if not (
        revision := await store.commit({LEDGER_CLAIM_KEY: CLAIM_VALUE}, (), condition, lease_id)
    ):
        return False
    for batch in _split_requests(totals):
        await store.renew_lease(lease_id)
        if not await _try_charge_requests(store, batch, revision):
            return False
    await store.revoke_lease(lease_id)
    return True


async def _try_charge_requests(
    store: Store, totals: dict[str, DailyTotals], claim_revision: int
) -> bool:
    prefixes = (layout.ACTIVE_PREFIX, layout.INACTIVE_PREFIX)
    state_keys = [(prefix + request_id, request_id) for request_id in totals for prefix in prefixes]
    entries = await asyncio.gather(*(read_intact_entry(store, key) for key, _ in state_keys))
    puts: dict[str, bytes] = {}
    increments: dict[str, Counter[str]] = defaultdict(Counter)  # by store key
    for (state_key, request_id), entry in zip(state_keys, entries, strict=True):
        if entry is None:  # it is under the other prefix, has expired, or was deleted
            continue
        state = layout.decode_state(entry.value)
        for day_index, day_totals in sorted(totals[request_id].items()):
            state, day_increments = _charge_totals(state, day_totals)
            if day_increments:
                puts[state_key] = msgspec.msgpack.encode(state)
                for prefix in (layout.TOTAL_USAGE_PREFIX, layout.get_daily_usage_prefix(day_index)):
                    increments[prefix + state.key_id] += day_increments
    entries = await asyncio.gather(*(read_intact_entry(store, key) for key in increments))
    for (key, counts), entry in zip(increments.items(), entries, strict=True):
        counts.update(asdict(layout.decode_usage(entry.value) if entry else Usage()))
        puts[key] = layout.encode_usage(Usage(**counts))
    return bool(await store.commit(puts, (), {LEDGER_CLAIM_KEY: claim_revision}))


def _charge_totals(state: RequestState, totals: Counter[str]) -> tuple[RequestState, Counter[str]]:
    """Return the state whose charge includes `totals`, and the increase of that charge."""
    totals, output_count = totals.copy(), totals["completion_token_count"]
    if state.cached_token_count is None and output_count:
        state = replace(state, cached_token_count=totals["cached_token_count"])
    totals["cached_token_count"] = min(totals["cached_token_count"], state.cached_token_count or 0)
    if state.phase in FINAL_PHASES:  # no client has a token beyond its end
        totals["completion_token_count"] = min(output_count, state.token_count)
    elif output_count > max(state.token_count, state.lost_grants.get(LOST_GRANT_NAME, 0)):
        state = replace(state, lost_grants=state.lost_grants | {LOST_GRANT_NAME: output_count})
    charged = Counter(asdict(state.charged_usage))
    return replace(state, charged_usage=Usage(**(charged | totals))), totals - charged
