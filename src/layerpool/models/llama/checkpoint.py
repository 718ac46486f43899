"""What the importer needs from a checkpoint of any file format."""

from __future__ import annotations

import re
from dataclasses import dataclass
from typing import Protocol

import numpy as np

from layerpool.models.files import ModelError
from layerpool.models.interface import ByteArray
from layerpool.models.llama.config import LlamaConfig
from layerpool.models.llama.repository import Repository
from layerpool.models.llama.weights import WeightType

_EXPERT_PATTERN = re.compile(r"(.*\.mlp\.experts)\.(0|[1-9][0-9]*)\.(\w+\.weight)")


@dataclass(frozen=True)
class Tensor:
    name: str  # in the checkpoint's files
    shape: tuple[int, ...]
    weight_type: WeightType  # of the rows that `Checkpoint.read_rows` returns
    experts: tuple[Tensor, ...] = ()  # the tensors in the files, if this one is their stack


class Checkpoint(Protocol):
    name: str
    repository: Repository
    weight_file_names: list[str]
    config: LlamaConfig  # without the weight types, which the importer selects
    max_context_tokens: int
    end_token_ids: tuple[int, ...]
    tensors: dict[str, Tensor]  # by the names of Hugging Face transformers

    def read_rows(self, tensor: Tensor, start_row: int, end_row: int) -> ByteArray:
        """Return `[row, byte]` in the encoding of weights.py. A vector is one row."""

    def read_tokenizer_files(self) -> dict[str, bytes]:
        """Return the content of the model directory's tokenizer files, by file name."""


def stack_experts(tensors: dict[str, Tensor], expert_count: int) -> dict[str, Tensor]:
    """Replace all `mlp.experts.INDEX.NAME.weight` by one `mlp.experts.NAME.weight`."""
    result = {}
    for name, tensor in tensors.items():
        match = _EXPERT_PATTERN.fullmatch(name)
        if not match or int(match[2]) >= expert_count:
            result[name] = tensor
        elif (stack_name := f"{match[1]}.{match[3]}") not in result:
            names = [f"{match[1]}.{index}.{match[3]}" for index in range(expert_count)]
            for expert_name in names:
                if (expert := tensors.get(expert_name)) is None:
                    raise ModelError(f"tensor {expert_name} is missing")
                if (expert.shape, expert.weight_type) != (tensor.shape, tensor.weight_type):
                    raise ModelError(
                        f"tensor {expert.name} is {expert.weight_type} of shape {expert.shape}, "
                        f"but {tensor.name} is {tensor.weight_type} of shape {tensor.shape}"
                    )
            experts = tuple(map(tensors.__getitem__, names))
            shape = (expert_count, *tensor.shape)
            result[stack_name] = Tensor(tensor.name, shape, tensor.weight_type, experts)
    return result


def read_stacked_rows(checkpoint: Checkpoint, tensor: Tensor, rows: range) -> ByteArray:
    """Read rows like `Checkpoint.read_rows`, also from a result of `stack_experts`."""
    if not tensor.experts:
        return checkpoint.read_rows(tensor, rows.start, rows.stop)
    row_count, parts = tensor.shape[1], []
    for index in range(rows.start // row_count, -(-rows.stop // row_count)):
        start, end = rows.start - index * row_count, rows.stop - index * row_count
        parts.append(
            checkpoint.read_rows(tensor.experts[index], max(start, 0), min(end, row_count))
        )
    return np.concatenate(parts)
