"""Lets a coordinator start on a disk that its store has filled, so that clients can delete."""

from __future__ import annotations

import shutil
from pathlib import Path

from layerpool.coordinator.state import SQLITE_FILE_NAME
from layerpool.coordinator.storage.etcd.directory import EtcdDirectory
from layerpool.store.disk_reserve import RESERVE_FILE_SUFFIX
from layerpool.store.wal_drain import finish_drain, start_drain

MIN_STARTUP_BYTES = 2**20  # for the certificates and the other small files


def free_startup_space(data_directory: Path) -> None:
    """Free what the stopped store does not need. The caller must hold the directory's lock."""

    def is_disk_full() -> bool:
        return shutil.disk_usage(data_directory).free < MIN_STARTUP_BYTES

    store_path = data_directory / SQLITE_FILE_NAME
    if is_disk_full():
        (data_directory / (SQLITE_FILE_NAME + RESERVE_FILE_SUFFIX)).unlink(missing_ok=True)
        etcd_directory = EtcdDirectory(data_directory / "etcd")
        etcd_directory.abort_replacement()
        etcd_directory.trim_log()
    if store_path.exists():
        if is_disk_full():
            start_drain(store_path)
        finish_drain(store_path)
