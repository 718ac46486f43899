"""Compares the source of a recovery with the databases of the other stopped members."""

from __future__ import annotations

import asyncio
from collections.abc import Mapping

import msgspec

from layerpool.coordinator.storage.etcd.peer_list import PeerList
from layerpool.coordinator.storage.etcd.recovery import MemberReport, is_log_contained
from layerpool.security.rpc import Request
from layerpool.store.etcd_client import EtcdError
from layerpool.store.etcd_database import CorruptDatabaseError, DatabaseSummary, compare_databases

PAGE_RECORD_COUNT = 50_000
PAGE_TIMEOUT_S = 10.0


class GetDatabaseSummary(Request):
    """Returns a `DatabaseSummary` with one page of records, while the stop `stop_id` lasts."""

    stop_id: str | None
    start_index: int


def get_summary_page(summary: DatabaseSummary | None, start_index: int) -> DatabaseSummary:
    if summary is None:
        return DatabaseSummary()
    records = summary.records[start_index : start_index + PAGE_RECORD_COUNT]
    return msgspec.structs.replace(summary, records=records)


async def verify_source(
    peer_list: PeerList, summary: DatabaseSummary, reports: Mapping[str, MemberReport]
) -> None:
    """Raise `CorruptDatabaseError` if the others outvote `summary`, and `EtcdError` on a tie."""
    own_name = peer_list.entry.identity.name
    history = reports[own_name].history
    assert history is not None
    summaries = {own_name: summary}
    for name, report in reports.items():
        if name != own_name and report.copy and is_log_contained(name, report.copy, history):
            summaries[name] = await _fetch_summary(peer_list, report)
    outvoted_names, tied_names = await asyncio.to_thread(compare_databases, summaries)
    if own_name in outvoted_names:
        raise CorruptDatabaseError("its database differs from those of the other coordinators")
    if own_name in tied_names:
        raise EtcdError(
            f"the etcd databases of {', '.join(sorted(tied_names))} differ, and no other copy "
            "shows which is damaged; move the directory `etcd` away on one of them, and restart it"
        )


async def _fetch_summary(peer_list: PeerList, report: MemberReport) -> DatabaseSummary:
    summary = DatabaseSummary()
    while True:
        request = GetDatabaseSummary(report.stop_id, len(summary.records))
        address = report.entry.address
        page = await peer_list.call_peer(address, request, DatabaseSummary, PAGE_TIMEOUT_S)
        if page is None:
            raise EtcdError(f"coordinator {report.entry.identity.name} has left the recovery")
        summary = msgspec.structs.replace(page, records=summary.records + page.records)
        if len(page.records) < PAGE_RECORD_COUNT:
            return summary
