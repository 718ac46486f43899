"""Refuses an import that would fill a disk, before it writes anything."""

from __future__ import annotations

import shutil
from pathlib import Path

from layerpool.models.files import ModelError, report_file_errors


def check_disk_space(
    download_bytes: int, output_directory: Path, output_bytes: int, reserved_bytes: int = 0
) -> None:
    from huggingface_hub import constants

    demands = [
        ("the download", Path(constants.HF_HUB_CACHE), download_bytes),
        ("the converted model", output_directory, output_bytes),
        ("the coordinator's store", output_directory, reserved_bytes),
    ]
    demands_by_device: dict[int, list[tuple[str, Path, int]]] = {}
    with report_file_errors("cannot read the free disk space"):
        for demand in demands:
            if demand[2] > 0:
                device = _find_existing_directory(demand[1]).stat().st_dev
                demands_by_device.setdefault(device, []).append(demand)
        for shared in demands_by_device.values():
            free_bytes = shutil.disk_usage(_find_existing_directory(shared[0][1])).free
            if sum(size_bytes for _, _, size_bytes in shared) > free_bytes:
                parts = [f"{format_size(size)} for {use} in {path}" for use, path, size in shared]
                raise ModelError(
                    f"the import needs {' and '.join(parts)}, but that disk has "
                    f"{format_size(free_bytes)} free; HF_HUB_CACHE selects the download's directory"
                )


def format_size(size_bytes: int) -> str:
    return f"{size_bytes / 1e9:.2f} GB" if size_bytes >= 1e9 else f"{size_bytes / 1e6:.1f} MB"


def _find_existing_directory(path: Path) -> Path:
    path = path.expanduser().absolute()
    return next(directory for directory in (path, *path.parents) if directory.exists())
