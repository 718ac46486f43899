"""Gives a managed etcd member of a release before 0.4.0 the history file of its log."""

from __future__ import annotations

import contextlib
from pathlib import Path

import msgspec

from layerpool.security.files import write_private_file
from layerpool.store.etcd_log import CorruptLogError, read_log_tail


def convert_member_files(data_directory: Path) -> None:
    """Change nothing if a file is damaged: the member reports that, and replaces its log."""
    member_path, log_path = data_directory / "etcd-member.json", data_directory / "etcd.previous"
    if not log_path.exists():
        log_path = data_directory / "etcd"
    history_path = log_path / "history.json"
    with contextlib.suppress(OSError, ValueError, CorruptLogError):
        if history_path.exists():
            return
        member = msgspec.json.decode(member_path.read_bytes(), type=dict)
        if not member.get("lineage") or (tail := read_log_tail(log_path)).position is None:
            return
        if member.get("is_new_cluster"):  # those releases accepted writes in this state
            write_private_file(member_path, msgspec.json.encode(member | {"is_new_cluster": False}))
        history = {"cluster": member["lineage"], "origin_id": tail.cluster_id}
        content = msgspec.json.encode({"format_version": 1, "history": history})
        write_private_file(history_path, content)
