"""Limits from trees of files in the layout of /proc/self and /sys/fs/cgroup."""

import asyncio
from types import SimpleNamespace

import psutil
import pytest

from layerpool.cli import worker_process
from layerpool.desktop import cgroups
from layerpool.desktop.cgroups import MemoryLimit, list_memory_limits
from layerpool.desktop.config import WorkerConfig, get_default_thread_count
from layerpool.desktop.limits import LimitSampler
from layerpool.desktop.memory_pressure import measure_allocatable_bytes

GB = 10**9
PROCESS = SimpleNamespace(memory_info=lambda: SimpleNamespace(rss=2 * GB, shared=GB))


class CgroupTree:
    """The process is in /office/worker. Only the subtree of `root` is mounted."""

    def __init__(self, directory, version, root="/"):
        self.version = version
        self.mount_point = directory / "mount point"
        self.root = root
        mount = f"36 27 0:32 {root} " + str(self.mount_point).replace(" ", r"\040") + " rw shared:9"
        if version == 1:
            groups = "4:cpu,cpuacct,memory:/office/worker\n3:cpuset:/\n0::/\n"
            mounts = f"{mount} - cgroup cgroup rw,cpu,cpuacct,memory\n"
            mounts += f"37 27 0:33 / {directory}/unified rw - cgroup2 cgroup2 rw\n"
        else:
            groups, mounts = "0::/office/worker\n", f"{mount} - cgroup2 cgroup2 rw,nsdelegate\n"
        (directory / "cgroup").write_text(groups)
        (directory / "mountinfo").write_text("27 1 8:1 / / rw - ext4 /dev/sda1 rw\n" + mounts)
        self.set_memory("/office/worker", None)
        self.set_quota("/office/worker", None)

    def write_file(self, group, name, value):
        directory = self.mount_point / group.removeprefix(self.root).lstrip("/")
        directory.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(f"{value}\n")

    def set_memory(self, group, limit_bytes, used_bytes=0):
        if self.version == 1:
            self.write_file(group, "memory.limit_in_bytes", limit_bytes or 2**63 - 4096)
            statistics = f"rss 0\ntotal_cache {GB}\ntotal_rss {used_bytes}\ntotal_shmem 0"
        else:
            self.write_file(group, "memory.max", limit_bytes or "max")
            statistics = f"anon {used_bytes}\nfile {GB}\nshmem 0"
        self.write_file(group, "memory.stat", statistics)

    def set_quota(self, group, quota_us):
        if self.version == 1:
            self.write_file(group, "cpu.cfs_quota_us", quota_us or -1)
            self.write_file(group, "cpu.cfs_period_us", 50_000)
        else:
            self.write_file(group, "cpu.max", f"{quota_us or 'max'} 50000")


@pytest.fixture(autouse=True)
def large_machine(tmp_path, monkeypatch):
    memory = SimpleNamespace(total=64 * GB, available=60 * GB)
    monkeypatch.setattr(cgroups, "PROCESS_DIRECTORY", tmp_path)
    monkeypatch.setattr(psutil, "virtual_memory", lambda: memory)
    monkeypatch.setattr(psutil, "cpu_count", lambda logical: 16)
    monkeypatch.setattr("os.sched_getaffinity", lambda _: range(32), raising=False)


@pytest.fixture(params=[1, 2])
def tree(request, tmp_path):
    return CgroupTree(tmp_path, request.param)


def test_system_without_cgroups_has_the_limits_of_the_machine():
    assert measure_allocatable_bytes(PROCESS, 4 * GB) == 57 * GB
    assert get_default_thread_count() == 8


def test_throttled_periods_include_those_of_ancestors(tree):
    assert cgroups.count_throttled_periods() == 0
    tree.write_file("/office/worker", "cpu.stat", "nr_periods 90\nnr_throttled 3")
    tree.write_file("/office", "cpu.stat", "usage_usec 7\nnr_throttled 4\nthrottled_usec 9")
    assert cgroups.count_throttled_periods() == 7


def test_tightest_memory_limit_applies_after_the_use_of_other_processes(tree):
    assert measure_allocatable_bytes(PROCESS, 4 * GB) == 57 * GB
    tree.set_memory("/office/worker", 10 * GB, used_bytes=GB)
    assert measure_allocatable_bytes(PROCESS, 4 * GB) == 9 * GB
    tree.set_memory("/office", 20 * GB, used_bytes=16 * GB)
    assert measure_allocatable_bytes(PROCESS, 4 * GB) == 3 * GB
    assert measure_allocatable_bytes(PROCESS, 0) == 5 * GB


@pytest.mark.parametrize("memory_gb", [None, 24])
def test_cap_follows_a_limit_that_is_lowered_while_the_worker_runs(tree, tmp_path, memory_gb):
    sampler = LimitSampler(WorkerConfig(data_directory=str(tmp_path), memory_gb=memory_gb))
    assert sampler.sample_limits().memory_bytes == (memory_gb or 32) * GB
    tree.set_memory("/office", 10 * GB)
    assert sampler.sample_limits().memory_bytes == 8.1 * GB


@pytest.mark.parametrize("version", [1, 2])
def test_container_mounts_only_its_own_cgroup(tmp_path, version):
    CgroupTree(tmp_path, version, root="/office/worker").set_memory("/office/worker", GB, 5)
    assert list_memory_limits(64 * GB) == [MemoryLimit(GB, 5)]


@pytest.mark.parametrize(
    ("version", "name", "content"),
    [(1, "memory.stat", f"hierarchical_memory_limit {GB}"), (2, "memory.high", GB)],
)
def test_limit_of_a_hidden_ancestor_and_throttling_limit_count(tmp_path, version, name, content):
    CgroupTree(tmp_path, version).write_file("/office/worker", name, content)
    assert list_memory_limits(64 * GB) == [MemoryLimit(GB, 0)]


def test_default_threads_stay_within_the_affinity_and_each_quota(tree, monkeypatch):
    assert get_default_thread_count() == 8
    monkeypatch.setattr("os.sched_getaffinity", lambda _: range(5))
    assert get_default_thread_count() == 5
    tree.set_quota("/office/worker", 175_000)
    assert get_default_thread_count() == 3
    tree.set_quota("/office", 10_000)
    assert get_default_thread_count() == 1


async def test_only_default_threads_follow_a_changed_quota(tree, monkeypatch):
    monkeypatch.setattr(worker_process, "CPU_LIMIT_POLL_INTERVAL_S", 0.001)
    counts = asyncio.Queue()
    worker = SimpleNamespace(set_thread_count=counts.put_nowait)
    await worker_process._follow_cpu_limits(WorkerConfig(threads=3), worker)
    task = asyncio.create_task(worker_process._follow_cpu_limits(WorkerConfig(), worker))
    for quota_us, expected_count in [(None, 8), (100_000, 2), (None, 8)]:
        tree.set_quota("/office", quota_us)
        assert await counts.get() == expected_count
    task.cancel()
