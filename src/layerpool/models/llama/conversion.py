"""Selects each tensor's weight type, and converts a checkpoint's rows to its layers' blobs."""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Iterator
from typing import Literal

import msgspec
import numpy as np

from layerpool.models.files import ModelError
from layerpool.models.interface import ByteArray
from layerpool.models.llama.blobs import (
    EMBEDDING_TENSOR_NAME,
    HEAD_TENSOR_NAME,
    Section,
    Shapes,
    list_decoder_sections,
    list_sections,
)
from layerpool.models.llama.calibration import Calibrator, Rescaling, list_calibration_tokens
from layerpool.models.llama.checkpoint import Checkpoint, Tensor, read_stacked_rows
from layerpool.models.llama.config import InputType, LlamaConfig, is_quantizable
from layerpool.models.llama.kernels import Kernels
from layerpool.models.llama.matrices import PANEL_COLUMN_COUNT, pack_panels
from layerpool.models.llama.quantization import quantize_to_q4_8, quantize_to_q8_0
from layerpool.models.llama.weights import BLOCK_SIZE, QUANTIZED_TYPES, WeightType, decode_rows

CHUNK_ROW_COUNT = 8 * PANEL_COLUMN_COUNT

Quantization = Literal["int8", "int4"]


def select_config(
    checkpoint: Checkpoint, input_type: InputType, quantization: Quantization | None
) -> LlamaConfig:
    """Check the checkpoint's tensors, and return its config with the weight types to store."""
    shapes = _check_tensors(checkpoint)
    types = {name: _select_type(name, checkpoint.tensors[name], quantization) for name in shapes}
    matrix_names = [name for name, shape in shapes.items() if is_quantizable(name, shape)]
    matrix_types = Counter(types[name] for name in matrix_names)
    if input_type != "F32" and (input_type, set(matrix_types)) != ("BF16", {"BF16"}):
        raise ModelError(
            f"unsupported input_type {input_type!r} for {' and '.join(matrix_types)} weights"
        )
    [(weight_type, _)] = matrix_types.most_common(1)
    config = msgspec.structs.replace(
        checkpoint.config, weight_type=weight_type, input_type=input_type
    )
    # The default type of any other tensor is float32 in a quantized model, and holds it exactly.
    tensor_types = {
        name: types[name]
        for name, shape in shapes.items()
        if types[name] != config.get_tensor_type(name, shape)
        and (is_quantizable(name, shape) or weight_type not in QUANTIZED_TYPES)
    }
    config = msgspec.structs.replace(config, tensor_types=tensor_types)
    # The other imports keep float16, so that a new one still equals that of an existing pool.
    if config.has_q4_8 or input_type == "BF16":
        config = msgspec.structs.replace(config, cache_type="I16")
    return msgspec.structs.replace(config, format_version=config.min_format_version)


def _check_tensors(checkpoint: Checkpoint) -> Shapes:
    expected_shapes = {
        name: shape
        for layer_index in range(checkpoint.config.layer_count)
        for section in list_sections(checkpoint.config, layer_index)
        for name, shape in section.tensor_shapes.items()
    }
    for name, tensor in checkpoint.tensors.items():
        if name not in expected_shapes:
            raise ModelError(f"unsupported tensor {tensor.name}")
    for name, shape in expected_shapes.items():
        if name not in checkpoint.tensors:
            raise ModelError(f"tensor {name} is missing")
        if (tensor := checkpoint.tensors[name]).shape != shape:
            raise ModelError(f"tensor {tensor.name} has shape {tensor.shape}; expected {shape}")
    return expected_shapes


def _select_type(name: str, tensor: Tensor, quantization: Quantization | None) -> WeightType:
    is_rounded = quantization is not None and is_quantizable(name, tensor.shape)
    if not is_rounded or tensor.shape[-1] % BLOCK_SIZE:
        return tensor.weight_type
    if tensor.weight_type in ("Q4_0", "Q4_K"):
        return tensor.weight_type
    is_decoder_matrix = name not in (EMBEDDING_TENSOR_NAME, HEAD_TENSOR_NAME)
    return "Q4_8" if quantization == "int4" and is_decoder_matrix else "Q8_0"


class LayerConverter:
    """Converts the layers in ascending order, because calibration runs each one's predecessors."""

    def __init__(self, checkpoint: Checkpoint, config: LlamaConfig, kernels: Kernels) -> None:
        self._checkpoint, self._config, self._kernels = checkpoint, config, kernels
        self._original_config = select_config(checkpoint, "F32", None)
        self._calibrator = self._create_calibrator() if self._rounds_every_matrix() else None

    def convert_layer(self, layer_index: int) -> Iterator[bytes]:
        """Yield a layer's blob. Only calibration holds more than a few rows in memory."""
        rescalings = {}
        if self._calibrator is not None:
            rescalings = self._calibrator.calibrate_layer(
                layer_index, self._load_original_layer(layer_index)
            )
        for section in list_sections(self._config, layer_index):
            yield from (chunk.tobytes() for chunk in self._convert_section(section, rescalings))
            yield bytes(section.padding_bytes)

    def _rounds_every_matrix(self) -> bool:
        """Return whether the conversion changes the weight type of every matrix.

        Rescaling would add an error to a matrix that keeps its weight type.
        """
        return all(
            section.weight_type != self._checkpoint.tensors[name].weight_type
            for layer_index in range(self._config.layer_count)
            for section in list_decoder_sections(self._config, layer_index)
            for name, shape in section.tensor_shapes.items()
            if is_quantizable(name, shape)
        )

    def _create_calibrator(self) -> Calibrator:
        table = self._checkpoint.tensors[EMBEDDING_TENSOR_NAME]
        token_ids = list_calibration_tokens(self._config.vocabulary_size)
        rows = np.concatenate(
            [self._checkpoint.read_rows(table, token_id, token_id + 1) for token_id in token_ids]
        )
        return Calibrator(self._config, self._kernels, decode_rows(rows, table.weight_type))

    def _load_original_layer(self, layer_index: int) -> dict[Section, ByteArray]:
        sections = {}
        for section in list_decoder_sections(self._original_config, layer_index):
            sections[section], row = np.empty(section.stored_shape, np.uint8), 0
            for chunk in self._convert_section(section, {}):
                sections[section][row : row + len(chunk)] = chunk
                row += len(chunk)
        return sections

    def _convert_section(
        self, section: Section, rescalings: dict[str, Rescaling]
    ) -> Iterator[ByteArray]:
        for start_row in range(0, section.row_count, CHUNK_ROW_COUNT):
            parts = []
            for name, shape in section.tensor_shapes.items():
                row_count = math.prod(shape[:-1])
                if rows := range(max(start_row, 0), min(start_row + CHUNK_ROW_COUNT, row_count)):
                    parts.append(self._convert_rows(name, rows, section, rescalings.get(name)))
                start_row -= row_count
            chunk = np.concatenate(parts)
            matrix_format = section.matrix_format
            yield (
                chunk
                if matrix_format is None
                else pack_panels(chunk, section.row_size, matrix_format)
            )

    def _convert_rows(
        self, name: str, rows: range, section: Section, rescaling: Rescaling | None
    ) -> ByteArray:
        tensor = self._checkpoint.tensors[name]
        data = read_stacked_rows(self._checkpoint, tensor, rows)
        if tensor.weight_type == section.weight_type and rescaling is None:
            return data
        weights = decode_rows(data, tensor.weight_type)
        if rescaling is not None:
            weights = rescaling.apply_to_rows(weights, rows.start)
        if section.weight_type == "Q8_0":
            return quantize_to_q8_0(weights)
        if section.weight_type == "Q4_8":
            importances = rescaling.column_importances if rescaling else None
            if importances is None:
                importances = np.ones(section.row_size, np.float32)
            return quantize_to_q4_8(weights, importances, self._kernels)
        assert section.weight_type == "F32"
        return weights.view(np.uint8)
