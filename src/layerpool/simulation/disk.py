"""A worker's disk, which outlives its processes."""

from __future__ import annotations

import io
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

from layerpool.simulation.world import World
from layerpool.worker.host import Directory

FREE_BYTES = 10**12  # only the worker's own limit applies


@dataclass
class FileContent:
    size_bytes: int
    data: bytearray | None = None  # None: the file has only a size


class Disk(Directory):
    """Has one directory. All reads share `read_bytes_per_s`; writes cost only CPU time."""

    def __init__(self, world: World, read_bytes_per_s: float) -> None:
        self.path = Path("layers")
        self.files: dict[str, FileContent] = {}
        self.read_bytes_per_s = read_bytes_per_s
        self._world = world
        self._idle_s = 0.0  # the end of the last read

    def list_files(self) -> list[str]:
        return list(self.files)

    def get_free_bytes(self) -> int:
        return FREE_BYTES

    def open_file(self, name: str, mode: Literal["rb", "wb"]) -> io.BufferedIOBase:
        if mode == "wb":
            has_data = self._world.network.has_payload_bytes
            self.files[name] = FileContent(0, bytearray() if has_data else None)
        return _File(self, self._get_content(name))

    def sync_file(self, file: io.BufferedIOBase) -> None:
        pass

    def rename_file(self, name: str, new_name: str) -> None:
        self.files[new_name] = self._get_content(name)
        del self.files[name]

    def delete_file(self, name: str) -> None:
        self._get_content(name)
        del self.files[name]

    def _get_content(self, name: str) -> FileContent:
        if name not in self.files:
            raise FileNotFoundError(name)
        return self.files[name]

    def wait_for_read(self, size_bytes: int) -> None:
        clock = self._world.clock
        end_s = self._idle_s = max(self._idle_s, clock.now_s) + size_bytes / self.read_bytes_per_s
        self.spend_cpu(size_bytes)
        if end_s > clock.now_s:
            self._world.sleep(end_s - clock.now_s)

    def spend_cpu(self, size_bytes: int) -> None:
        self._world.thread.spend_cpu(size_bytes * self._world.hardware.disk_byte_cpu_s)


class _File(io.BufferedIOBase):
    def __init__(self, disk: Disk, content: FileContent) -> None:
        self._disk = disk
        self._content = content
        self._offset = 0

    def seek(self, offset: int, whence: int = 0, /) -> int:
        self._offset = offset
        return offset

    def readinto(self, buffer: Any, /) -> int:
        size_bytes = max(min(len(buffer), self._content.size_bytes - self._offset), 0)
        self._disk.wait_for_read(size_bytes)
        if (data := self._content.data) is not None:
            memoryview(buffer)[:size_bytes] = data[self._offset : self._offset + size_bytes]
        self._offset += size_bytes
        return size_bytes

    def write(self, buffer: Any, /) -> int:
        self._disk.spend_cpu(len(buffer))
        start, self._offset = self._offset, self._offset + len(buffer)
        if (data := self._content.data) is not None:
            data.extend(bytes(max(start - len(data), 0)))
            data[start : self._offset] = bytes(buffer)
        self._content.size_bytes = max(self._content.size_bytes, self._offset)
        return len(buffer)
