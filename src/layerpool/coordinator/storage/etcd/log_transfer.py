"""Copies the etcd directory of a stopped member that has the newest log, but cannot start."""

from __future__ import annotations

import asyncio
from pathlib import Path
from typing import TypeVar

from layerpool.coordinator.storage.etcd.directory import GROWTH_BYTES, list_files
from layerpool.coordinator.storage.etcd.peer_list import PeerList
from layerpool.coordinator.storage.etcd.recovery import LogCopy, MemberReport
from layerpool.desktop.disk import check_directory
from layerpool.security.rpc import Request
from layerpool.store.etcd_client import EtcdError

BLOCK_BYTES = 2**21
BLOCK_TIMEOUT_S = 30.0

T = TypeVar("T")


class ListLogFiles(Request):
    """Returns the result of `list_files`, while the receiver has `copy` and is stopped."""

    copy: LogCopy


class ReadLogFile(Request):
    """Returns the result of `read_block`, while the receiver has `copy` and is stopped."""

    copy: LogCopy
    name: str
    offset: int


def read_block(directory: Path, name: str, offset: int) -> bytes:
    if name not in list_files(directory):
        raise EtcdError(f"{directory} has no file {name!r}")
    with (directory / name).open("rb") as file:
        file.seek(offset)
        return file.read(BLOCK_BYTES)


async def _call_source(
    peer_list: PeerList, source: MemberReport, request: Request, result_type: type[T]
) -> T:
    result = await peer_list.call_peer(source.entry.address, request, result_type, BLOCK_TIMEOUT_S)
    if result is None:
        raise EtcdError(f"coordinator {source.entry.identity.name} has left the recovery")
    return result


async def list_source_files(peer_list: PeerList, source: MemberReport) -> dict[str, int]:
    assert source.copy is not None
    return await _call_source(peer_list, source, ListLogFiles(source.copy), dict[str, int])


async def download_log(
    peer_list: PeerList, source: MemberReport, sizes: dict[str, int], directory: Path
) -> None:
    """Create `directory` with the files of `source`. They are neither verified nor durable."""
    assert source.copy is not None
    check_directory(directory.parent, GROWTH_BYTES + sum(sizes.values()))
    directory.mkdir(mode=0o700)
    for name, size_bytes in sizes.items():
        (directory / name).parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        with (directory / name).open("wb") as file:
            for offset in range(0, size_bytes, BLOCK_BYTES):
                request = ReadLogFile(source.copy, name, offset)
                block = await _call_source(peer_list, source, request, bytes)
                await asyncio.to_thread(file.write, block)
