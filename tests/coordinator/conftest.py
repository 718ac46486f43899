import contextlib
import shutil
import subprocess

import pytest

from tests.coordinator.cluster import Cluster


@pytest.fixture
async def cluster(tmp_path):
    cluster = Cluster(tmp_path)
    yield cluster
    await cluster.close()


@pytest.fixture
def mount_disk(pool):
    """Return a function that mounts a small file system as a node's data directory."""
    with contextlib.ExitStack() as stack:

        def mount_disk(name, size_mb):
            path = pool.directory / name
            path.mkdir()
            command = ["mount", "-t", "tmpfs", "-o", f"size={size_mb}m", "tmpfs", path]
            if shutil.which("mount") is None or subprocess.run(command).returncode:
                pytest.skip("needs permission to mount a tmpfs")
            stack.callback(subprocess.run, ["umount", "--lazy", path], check=True)
            return path

        yield mount_disk
