"""Reads the files of a Hugging Face checkpoint."""

from __future__ import annotations

import json
import math
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from layerpool.models.files import ModelError
from layerpool.models.llama.matrices import WordArray

_WEIGHTS_FILE_NAME = "model.safetensors"
_INDEX_FILE_NAME = "model.safetensors.index.json"


@dataclass(frozen=True)
class Tensor:
    path: Path
    offset_bytes: int
    shape: tuple[int, ...]
    dtype: str

    def read_rows(self, start_row: int, end_row: int) -> WordArray:
        """Read part of a 16-bit tensor. Rows outside the tensor are omitted."""
        start_row, end_row, _ = slice(max(0, start_row), max(0, end_row)).indices(self.shape[0])
        row_size = math.prod(self.shape[1:])
        offset = self.offset_bytes + 2 * start_row * row_size
        words = np.fromfile(self.path, "<u2", (end_row - start_row) * row_size, offset=offset)
        return words.reshape(end_row - start_row, *self.shape[1:])


class Checkpoint:
    """A local directory, or a Hugging Face repository whose files are downloaded on first use."""

    def __init__(self, source: str) -> None:
        self.source = source
        self._directory = Path(source).expanduser()
        self._is_local = self._directory.is_dir()
        self.name = self._directory.resolve().name if self._is_local else source

    def find_file(self, file_name: str) -> Path | None:
        if self._is_local:
            path = self._directory / file_name
            return path if path.is_file() else None
        from huggingface_hub import hf_hub_download
        from huggingface_hub.errors import (
            EntryNotFoundError,
            HfHubHTTPError,
            LocalEntryNotFoundError,
        )

        try:
            return Path(hf_hub_download(self.source, file_name))
        except (OSError, ValueError, EntryNotFoundError) as error:
            # A file that is neither cached nor reachable may exist. A mirror's 404 without the
            # Hub's error header is also reported as LocalEntryNotFoundError.
            cause: BaseException = error
            if isinstance(error, LocalEntryNotFoundError):
                cause = error.__cause__ or error  # its own message omits the network error
                if isinstance(cause, HfHubHTTPError) and cause.response.status_code == 404:
                    return None
            elif isinstance(error, EntryNotFoundError):
                return None
            raise ModelError(
                f"{self.source} is not a directory, and downloading {file_name} from the "
                f"Hugging Face repository of that name failed: {' '.join(str(cause).split())}"
            ) from error

    def require_file(self, file_name: str) -> Path:
        path = self.find_file(file_name)
        if path is None:
            raise ModelError(f"checkpoint {self.source} has no {file_name}")
        return path

    def read_document(self, file_name: str, is_required: bool = False) -> dict[str, Any]:
        """Return the object in a JSON file, or an empty one if an optional file is absent."""
        path = self.require_file(file_name) if is_required else self.find_file(file_name)
        try:
            document = json.loads(path.read_bytes()) if path else {}
        except ValueError as error:
            raise ModelError(f"{path} is not valid JSON: {error}") from error
        if not isinstance(document, dict):
            raise ModelError(f"{path} does not hold a JSON object")
        return document

    def list_tensors(self) -> dict[str, Tensor]:
        if path := self.find_file(_WEIGHTS_FILE_NAME):
            return _read_header(path)
        weight_map = self.read_document(_INDEX_FILE_NAME).get("weight_map")
        if not isinstance(weight_map, dict):
            raise ModelError(
                f"checkpoint {self.source} has neither {_WEIGHTS_FILE_NAME} nor a weight_map in "
                f"{_INDEX_FILE_NAME}; only safetensors weights are supported"
            )
        tensors = {}
        for file_name in sorted(set(map(str, weight_map.values()))):
            if Path(file_name).name != file_name:
                raise ModelError(f"{_INDEX_FILE_NAME} names {file_name!r}, which is no file name")
            for name, tensor in _read_header(self.require_file(file_name)).items():
                if weight_map.get(name, file_name) == file_name:
                    tensors[name] = tensor
        return tensors


def _read_header(path: Path) -> dict[str, Tensor]:
    """The safetensors library validates the file, but cannot return bfloat16 to numpy."""
    from safetensors import SafetensorError, safe_open

    try:
        with safe_open(path, "numpy") as validated_file:
            names = validated_file.keys()
    except SafetensorError as error:
        raise ModelError(f"{path} is not a valid safetensors file: {error}") from error
    with path.open("rb") as file:
        header = json.loads(file.read(int.from_bytes(file.read(8), "little")))
        data_offset = file.tell()
    return {
        name: Tensor(
            path,
            data_offset + header[name]["data_offsets"][0],
            tuple(header[name]["shape"]),
            header[name]["dtype"],
        )
        for name in names
    }
