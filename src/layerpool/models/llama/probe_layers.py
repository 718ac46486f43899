"""Layers that cost as much as a checkpoint's, and need none of its weights."""

from __future__ import annotations

import math

import msgspec
import numpy as np

from layerpool.models.checksums import CheckedRows, RowRange
from layerpool.models.files import ModelError
from layerpool.models.interface import ModelManifest, ProbeLayers, YieldCallback
from layerpool.models.llama.blobs import Section, list_decoder_sections, list_sections
from layerpool.models.llama.config import MAX_EXPERT_COUNT, LlamaConfig
from layerpool.models.llama.kernels import Kernels
from layerpool.models.llama.layer import LlamaLayer
from layerpool.models.llama.manifest import parse_config
from layerpool.models.llama.random_weights import generate_section

WEIGHT_BUFFER_BYTES = 40 * 2**20  # above a desktop's last-level cache
FILL_STEP_BYTES = 2 * 2**20
MAX_SIZES = {
    "layer_count": 1024,
    "vocabulary_size": 2**22,
    "hidden_size": 2**15,
    "intermediate_size": 2**17,
    "query_head_count": 512,
    "key_head_count": 512,
    "head_size": 256,
}
"""The config comes from a request, and these bound the memory and the time of one forward pass."""


class _WeightBuffer:
    """Zeros that matrices take in turn, so that each is read from memory and not from a cache."""

    def __init__(self, size_bytes: int, yield_thread: YieldCallback) -> None:
        self._yield_thread = yield_thread
        self._data = np.empty(size_bytes + 64, np.uint8)
        self._offset = -self._data.ctypes.data % 64
        self._start_offset = self._offset
        # Untouched pages would all map to one physical page.
        for offset in range(0, len(self._data), FILL_STEP_BYTES):
            self._data[offset : offset + FILL_STEP_BYTES] = 0
            yield_thread()

    def create_rows(self, section: Section) -> CheckedRows:
        """Return placeholder weights for `section`.

        The router and the norms are pseudorandom, so that rows select different experts.
        """
        self._yield_thread()
        if section.name == "router" or section.name.endswith("_norm"):
            return CheckedRows.trust_rows(generate_section(section))
        row_count, row_bytes = section.stored_shape
        row_count = min(row_count, (len(self._data) - self._start_offset) // row_bytes)
        if section.name == "expert_up":  # it would read the panels that `expert_gate` has just read
            row_count -= row_count // 3
        if self._offset + row_count * row_bytes > len(self._data):
            self._offset = self._start_offset
        rows = RowRange(self._offset, row_count, row_bytes).get_rows(self._data)
        self._offset += rows.nbytes + -rows.nbytes % 64
        return CheckedRows(rows, np.zeros(row_count, np.uint32))


def create_probe_layer(config: LlamaConfig, kernels: Kernels) -> LlamaLayer:
    """Return a layer whose matrices share one buffer, and repeat its panels if necessary."""
    sections = list_decoder_sections(config, config.layer_count // 2)
    size_bytes = min(WEIGHT_BUFFER_BYTES, max(section.data_bytes for section in sections))
    size_bytes = max(size_bytes, *(section.stored_shape[1] for section in sections))
    buffer = _WeightBuffer(size_bytes, lambda: None)
    return LlamaLayer(
        config, kernels, {section: buffer.create_rows(section) for section in sections}
    )


def create_probe_layers(
    manifest: ModelManifest, thread_count: int, yield_thread: YieldCallback
) -> ProbeLayers:
    config = parse_config(manifest)
    _check_sizes(config)
    kernels, buffer = Kernels(thread_count), _WeightBuffer(WEIGHT_BUFFER_BYTES, yield_thread)

    def create_layer(config: LlamaConfig, sections: list[Section]) -> LlamaLayer:
        return LlamaLayer(
            config, kernels, {section: buffer.create_rows(section) for section in sections}
        )

    sections = list_decoder_sections(config, config.layer_count // 2)
    layer_count = math.ceil(WEIGHT_BUFFER_BYTES / sum(section.data_bytes for section in sections))
    layers = [create_layer(config, sections) for _ in range(min(layer_count, config.layer_count))]

    narrow_config = msgspec.structs.replace(config, hidden_size=32, intermediate_size=32)
    attention_layer = create_layer(narrow_config, list_decoder_sections(narrow_config, 0))

    # Sampling never yields the thread, so it is timed on a part of the vocabulary.
    head_bytes = sum(
        section.data_bytes for section in _list_output_sections(config) if section.name == "head"
    )
    part_size = config.vocabulary_size // math.ceil(head_bytes / WEIGHT_BUFFER_BYTES)
    part_config = msgspec.structs.replace(config, vocabulary_size=part_size)
    output_layer = create_layer(part_config, _list_output_sections(part_config))
    return ProbeLayers(
        layers,
        attention_layer,
        narrow_config.activation_bytes,
        output_layer,
        config.vocabulary_size / part_size,
    )


def _list_output_sections(config: LlamaConfig) -> list[Section]:
    return [
        section
        for section in list_sections(config, config.layer_count - 1)
        if section.name != "embedding"
    ]


def _check_sizes(config: LlamaConfig) -> None:
    for name, max_size in MAX_SIZES.items():
        if not 0 < (size := getattr(config, name)) <= max_size:
            raise ModelError(f"{name} is {size}; expected 1 to {max_size}")
    if not 0 <= config.expert_count <= MAX_EXPERT_COUNT:
        raise ModelError(f"expert_count is {config.expert_count}; expected 0 to {MAX_EXPERT_COUNT}")
