"""Reads a Hugging Face checkpoint. Its weights are downloaded only when their rows are read."""

from __future__ import annotations

import json
from pathlib import Path
from typing import Any

import numpy as np

from layerpool.models.files import ModelError, report_file_errors
from layerpool.models.interface import ByteArray
from layerpool.models.llama.blobs import EMBEDDING_TENSOR_NAME, HEAD_TENSOR_NAME
from layerpool.models.llama.checkpoint import Tensor, stack_experts
from layerpool.models.llama.repository import HubRepository, Repository
from layerpool.models.llama.settings import create_config, list_end_token_ids, parse_settings
from layerpool.models.llama.tokenizer_files import GENERATION_FILE_NAME, read_tokenizer_files
from layerpool.models.llama.weights import get_row_bytes

_WEIGHTS_FILE_NAME = "model.safetensors"
_INDEX_FILE_NAME = "model.safetensors.index.json"
_HEADER_LENGTH_BYTES = 8
_MIXTRAL_NAMES = {"block_sparse_moe": "mlp", "w1": "gate_proj", "w2": "down_proj", "w3": "up_proj"}


class SafetensorsCheckpoint:
    """Implements `Checkpoint`."""

    def __init__(self, repository: Repository) -> None:
        self.name, self.repository = repository.name, repository
        settings = parse_settings(repository.read_document("config.json", is_required=True))
        self.config = create_config(settings)
        self.max_context_tokens = settings.max_context_tokens
        generation_value = repository.read_document(GENERATION_FILE_NAME).get("eos_token_id")
        self.end_token_ids = list_end_token_ids(settings, generation_value)
        self.tensors: dict[str, Tensor] = {}
        self._locations: dict[str, tuple[str, int]] = {}  # file name, and offset after the header

        weight_map = self._read_weight_map()
        self.weight_file_names = sorted(set(weight_map.values())) or [_WEIGHTS_FILE_NAME]
        for file_name in self.weight_file_names:
            for name, entry in self._read_header(file_name).items():
                # Older checkpoints store the RoPE frequencies, which follow from config.json.
                if weight_map.get(name, file_name) == file_name and not name.endswith(".inv_freq"):
                    self._add_tensor(name, entry, file_name)
        self.tensors = stack_experts(self.tensors, self.config.expert_count)
        if settings.tie_word_embeddings and EMBEDDING_TENSOR_NAME in self.tensors:
            self.tensors.setdefault(HEAD_TENSOR_NAME, self.tensors[EMBEDDING_TENSOR_NAME])
        self._files: dict[str, tuple[Path, int]] = {}  # the path, and the offset of the data

    def read_rows(self, tensor: Tensor, start_row: int, end_row: int) -> ByteArray:
        file_name, tensor_offset = self._locations[tensor.name]
        if file_name not in self._files:
            path = self.repository.fetch_file(file_name)
            self._files[file_name] = path, _read_local_header(path)[1]
        path, data_offset = self._files[file_name]
        row_bytes = get_row_bytes(tensor.weight_type, tensor.shape[-1])
        rows = np.empty((end_row - start_row, row_bytes), np.uint8)
        with report_file_errors(f"cannot read {path}"), path.open("rb") as file:
            file.seek(data_offset + tensor_offset + start_row * row_bytes)
            if file.readinto(rows.data) != rows.nbytes:
                raise ModelError(f"{path} was truncated during the import")
        return rows

    def read_tokenizer_files(self) -> dict[str, bytes]:
        return read_tokenizer_files(self.repository)

    def _read_weight_map(self) -> dict[str, str]:
        """Return the file of each tensor, or nothing for a checkpoint of one file."""
        if self.repository.has_file(_WEIGHTS_FILE_NAME):
            return {}
        weight_map = self.repository.read_document(_INDEX_FILE_NAME).get("weight_map")
        if not isinstance(weight_map, dict):
            description = f"{_WEIGHTS_FILE_NAME} and no weight_map in {_INDEX_FILE_NAME}"
            raise ModelError(self.repository.describe_absence(description))
        for file_name in weight_map.values():
            if not isinstance(file_name, str) or Path(file_name).name != file_name:
                raise ModelError(f"{_INDEX_FILE_NAME} names {file_name!r}, which is no file name")
        return weight_map

    def _read_header(self, file_name: str) -> dict[str, dict[str, Any]]:
        repository = self.repository
        if isinstance(repository, HubRepository) and repository.count_download_bytes([file_name]):
            from huggingface_hub import parse_safetensors_file_metadata

            with repository.report_errors(f"reading the header of {file_name}"):
                metadata = parse_safetensors_file_metadata(
                    repository.name, file_name, revision=repository.revision
                )
            return {name: vars(entry) for name, entry in metadata.tensors.items()}
        return _read_local_header(repository.fetch_file(file_name))[0]

    def _add_tensor(self, name: str, entry: dict[str, Any], file_name: str) -> None:
        if entry["dtype"] not in ("BF16", "F16", "F32"):
            raise ModelError(
                f"unsupported dtype {entry['dtype']} of tensor {name}; expected BF16, F16 or F32"
            )
        key = ".".join(_MIXTRAL_NAMES.get(part, part) for part in name.split("."))
        self.tensors[key] = Tensor(name, tuple(entry["shape"]), entry["dtype"])
        self._locations[name] = file_name, entry["data_offsets"][0]


def _read_local_header(path: Path) -> tuple[dict[str, dict[str, Any]], int]:
    """Return the entry of each tensor, and the offset of the data.

    The safetensors library validates the file, but cannot return bfloat16 to numpy.
    """
    from safetensors import SafetensorError, safe_open

    with report_file_errors(f"cannot read {path}"), path.open("rb") as file:
        try:
            with safe_open(path, "numpy") as validated_file:
                names = validated_file.keys()
        except SafetensorError as error:
            raise ModelError(f"{path} is not a valid safetensors file: {error}") from error
        header = json.loads(file.read(int.from_bytes(file.read(_HEADER_LENGTH_BYTES), "little")))
        return {name: header[name] for name in names}, file.tell()
