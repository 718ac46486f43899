"""What the importer needs from a checkpoint of any file format."""

from __future__ import annotations

from dataclasses import dataclass
from typing import Protocol

from layerpool.models.interface import ByteArray
from layerpool.models.llama.config import LlamaConfig
from layerpool.models.llama.repository import Repository
from layerpool.models.llama.weights import WeightType


@dataclass(frozen=True)
class Tensor:
    name: str  # in the checkpoint's files
    shape: tuple[int, ...]
    weight_type: WeightType  # of the rows that `Checkpoint.read_rows` returns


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
