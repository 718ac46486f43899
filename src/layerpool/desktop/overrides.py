"""Limits set on the desktop itself. They are stored in a file, so they survive restarts."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec

from layerpool.desktop.schedule import CpuFraction
from layerpool.desktop.state_files import read_state, write_state

FILE_NAME = "overrides.json"


class Overrides(msgspec.Struct, frozen=True):
    """Each value other than None replaces the configured cap."""

    memory_bytes: Annotated[int, msgspec.Meta(ge=0)] | None = None
    disk_bytes: Annotated[int, msgspec.Meta(ge=0)] | None = None
    cpu_fraction: CpuFraction | None = None
    is_paused: bool = False
    format_version: Literal[1] = 1


def read_overrides(data_directory: Path) -> Overrides:
    return read_state(data_directory / FILE_NAME, Overrides)


def write_overrides(
    data_directory: Path, memory_bytes: int | None = None, is_paused: bool = False
) -> None:
    """Replace all overrides. A running worker applies them within a second."""
    memory_bytes = None if memory_bytes is None else int(memory_bytes)
    write_state(data_directory / FILE_NAME, Overrides(memory_bytes, is_paused=is_paused))


def update_overrides(data_directory: Path, **changes: float | None) -> None:
    """Change the named fields of `Overrides` and keep the others."""
    overrides = msgspec.structs.replace(read_overrides(data_directory), **changes)
    write_state(data_directory / FILE_NAME, overrides)
