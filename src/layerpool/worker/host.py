"""The memory, the disk and the kernels of a worker's machine. A simulation overrides them."""

from __future__ import annotations

import contextlib
import functools
import os
import shutil
import sys
from collections.abc import Callable
from io import BufferedIOBase
from pathlib import Path
from typing import Literal, cast

import psutil
from blake3 import blake3

from layerpool.desktop.state_files import write_state_in_background
from layerpool.models.files import check_manifest
from layerpool.models.interface import Backend, ByteArray, Model, ModelManifest
from layerpool.models.registry import create_backend
from layerpool.security.files import sync_directory
from layerpool.transport.frames import Buffer
from layerpool.worker.pages import (
    CacheMemory,
    create_cache_memory,
    get_unreleased_bytes,
    map_array,
    populate_pages,
    release_dropped_chunk,
)

UNCACHE_STEP_BYTES = 32 * 2**20


@functools.cache
def _get_process() -> psutil.Process:
    return psutil.Process()


class DigestVerifier:
    """Compares the BLAKE3 digest of a stream of chunks with the expected one."""

    def __init__(self, digest: str) -> None:
        self._digest = digest
        self._hasher = blake3()

    def add_chunk(self, chunk: Buffer) -> None:
        self._hasher.update(chunk)

    def is_valid(self) -> bool:
        return self._hasher.hexdigest() == self._digest


class Directory:
    """The files of one directory, by name. All methods block, and may raise `OSError`."""

    def __init__(self, path: Path) -> None:
        self.path = path
        with contextlib.suppress(OSError):  # `_restore_directory` retries, and raises
            path.mkdir(mode=0o700, parents=True, exist_ok=True)

    def _restore_directory(self) -> None:
        """Create the directory if it is missing. The desktop's owner may delete it at any time."""
        self.path.mkdir(mode=0o700, exist_ok=True)

    def list_files(self) -> list[str]:
        self._restore_directory()
        return [path.name for path in self.path.glob("*")]

    def get_free_bytes(self) -> int:
        return shutil.disk_usage(self.path).free

    def open_file(self, name: str, mode: Literal["rb", "wb"]) -> BufferedIOBase:
        """Open a file of the directory. Callers use `readinto`, `write` and `seek`."""
        if mode == "wb":
            self._restore_directory()
        return cast(BufferedIOBase, (self.path / name).open(mode))

    def sync_file(self, file: BufferedIOBase) -> None:
        """Sync `file`, and drop it from the page cache.

        There it would displace the owner's files.
        """
        file.flush()
        os.fsync(file.fileno())
        if sys.platform == "linux":
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def rename_file(self, name: str, new_name: str) -> None:
        """Replace `new_name` atomically and durably."""
        os.replace(self.path / name, self.path / new_name)
        sync_directory(self.path)
        sync_directory(self.path.parent)  # `__init__` may have created the directory

    def delete_file(self, name: str) -> None:
        """Drop its page cache in steps first, since a CPU quota cannot interrupt `unlink`."""
        path = self.path / name
        if sys.platform == "linux":
            with contextlib.suppress(OSError), path.open("rb") as file:
                for offset in range(0, path.stat().st_size, UNCACHE_STEP_BYTES):
                    step = (offset, UNCACHE_STEP_BYTES)
                    os.posix_fadvise(file.fileno(), *step, os.POSIX_FADV_DONTNEED)
        path.unlink()


class Host:
    def create_backend(self, manifest: ModelManifest, thread_count: int) -> Backend:
        check_manifest(manifest)  # it comes from a coordinator's memory
        return create_backend(manifest, thread_count)

    def open_model(self, directory: Path) -> Model:
        from layerpool.models.directory import open_model  # imports the tokenizer library

        return open_model(directory, derive_weights=True)

    def open_directory(self, path: Path) -> Directory:
        return Directory(path)

    def is_prefetch_enabled(self) -> bool:
        return True

    def write_state(self, path: Path, state: object) -> None:
        """Write `state` to `path` in the background."""
        write_state_in_background(path, state)

    def create_verifier(self, digest: str) -> DigestVerifier:
        return DigestVerifier(digest)

    def map_array(self, size_bytes: int) -> ByteArray:
        return map_array(size_bytes)

    def create_cache_memory(self, size_bytes: int, max_bytes: int) -> CacheMemory:
        return create_cache_memory(size_bytes, max_bytes)

    def populate_pages(
        self,
        get_memory: Callable[[], CacheMemory | None],
        byte_ranges: list[tuple[int, int]],
        is_throttled: bool,
    ) -> None:
        populate_pages(get_memory, byte_ranges, is_throttled)

    def get_unreleased_bytes(self) -> int:
        return get_unreleased_bytes()

    def release_dropped_chunk(self) -> bool:
        return release_dropped_chunk()

    def get_total_memory_bytes(self) -> int:
        return psutil.virtual_memory().total

    def get_resident_bytes(self) -> int:
        return _get_process().memory_info().rss
