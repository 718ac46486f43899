"""The memory and CPU limits of this process's cgroups and their ancestors, in versions 1 and 2.

Each call reads them again, since an administrator can change a limit or move the process.
"""

import functools
import math
from contextlib import suppress
from pathlib import Path, PurePosixPath
from typing import NamedTuple

from layerpool.desktop.mounts import decode_mount_field

PROCESS_DIRECTORY = Path("/proc/self")


class MemoryLimit(NamedTuple):
    limit_bytes: int
    used_bytes: int  # by all processes under the limit, without the reclaimable file cache


def _read_text(path: Path) -> str:
    """Return the file's text, or an empty string if it cannot be read.

    A cgroup has only the files of its version and controllers; other systems have none.
    """
    with suppress(OSError):
        return path.read_text(errors="surrogateescape")
    return ""


def _list_cgroup_directories(controller: str) -> list[Path]:
    """Return the directory of this process's cgroup, then those of its visible ancestors."""
    membership = _read_text(PROCESS_DIRECTORY / "cgroup")
    return _find_cgroup_directories(controller, membership, PROCESS_DIRECTORY / "mountinfo")


@functools.lru_cache(maxsize=4)
def _find_cgroup_directories(controller: str, membership: str, mounts_path: Path) -> list[Path]:
    """Return the directories of this process's cgroup for `controller`, and of its ancestors.

    They are cached, since the list of mounts costs an idle worker more than all its other polling.
    """
    paths = {}  # by controller; version 2 has the empty name
    for line in membership.splitlines():
        _, controllers, path_text = line.split(":", 2)
        paths.update(dict.fromkeys(controllers.split(","), PurePosixPath(path_text)))
    if (path := paths.get(controller, paths.get(""))) is None:
        return []
    directories: list[Path] = []
    for line in _read_text(mounts_path).splitlines():
        if " - cgroup" not in line:
            continue
        fields = line.split(" ")
        root, mount_point = map(decode_mount_field, fields[3:5])
        if controller in paths:
            is_hierarchy = fields[-3] == "cgroup" and controller in fields[-1].split(",")
        else:
            is_hierarchy = fields[-3] == "cgroup2"
        if is_hierarchy and path.is_relative_to(root):  # a container mounts only its own subtree
            relative_path = path.relative_to(root)
            directories += (
                Path(mount_point, directory)
                for directory in (relative_path, *relative_path.parents)
            )
    return list(dict.fromkeys(directories))


def _read_statistics(path: Path) -> dict[str, int]:
    lines = _read_text(path).splitlines()
    return {key: int(value) for key, value in map(str.split, lines)}


def list_memory_limits(machine_bytes: int) -> list[MemoryLimit]:
    """Return the limits below `machine_bytes`. Above `memory.high`, the kernel stalls a process."""
    limits = []
    for index, directory in enumerate(_list_cgroup_directories("memory")):
        file_names = ("memory.max", "memory.high", "memory.limit_in_bytes")
        texts = (_read_text(directory / name).strip() for name in file_names)
        limit_bytes = min((int(text) for text in texts if text.isdecimal()), default=machine_bytes)
        if index == 0 or limit_bytes < machine_bytes:
            statistics = _read_statistics(directory / "memory.stat")
            # Version 1 also reports the limits of the ancestors that a container does not see.
            limit_bytes = min(limit_bytes, statistics.get("hierarchical_memory_limit", limit_bytes))
            keys = ("anon", "shmem") if "anon" in statistics else ("total_rss", "total_shmem")
            limits.append(MemoryLimit(limit_bytes, sum(statistics.get(key, 0) for key in keys)))
    return [limit for limit in limits if limit.limit_bytes < machine_bytes]


def count_throttled_periods() -> int:
    """Return how often a CPU quota has stopped this process's cgroups."""
    paths = (directory / "cpu.stat" for directory in _list_cgroup_directories("cpu"))
    return sum(_read_statistics(path).get("nr_throttled", 0) for path in paths)


def read_cpu_quota() -> float:
    """Return the lowest quota, in cores, or infinity."""
    quotas = [math.inf]
    for directory in _list_cgroup_directories("cpu"):
        file_names = ("cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us")
        fields = " ".join(_read_text(directory / name) for name in file_names).split()
        if len(fields) == 2 and fields[0].isdecimal():  # "max" and "-1" mean no quota
            quotas.append(int(fields[0]) / int(fields[1]))
    return min(quotas)
