"""Reads a GGUF file, or the parts of a split one."""

from __future__ import annotations

import re
from pathlib import Path
from typing import Any, get_args

import gguf
import msgspec
import numpy as np

from layerpool.models.files import ModelError, report_file_errors
from layerpool.models.interface import ByteArray
from layerpool.models.llama.blobs import EMBEDDING_TENSOR_NAME, HEAD_TENSOR_NAME, list_sections
from layerpool.models.llama.checkpoint import Tensor, stack_experts
from layerpool.models.llama.gguf_tokenizer import build_tokenizer_files
from layerpool.models.llama.quantization import quantize_to_q8_0
from layerpool.models.llama.repository import GGUF_PART_PATTERN, Repository
from layerpool.models.llama.settings import create_config, list_end_token_ids, parse_settings
from layerpool.models.llama.weights import BLOCK_SIZE, WeightType, encode_q4_k

_ARCHITECTURES = {
    "llama": gguf.MODEL_ARCH.LLAMA,  # Mistral and Mixtral too
    "qwen2": gguf.MODEL_ARCH.QWEN2,
    "qwen3": gguf.MODEL_ARCH.QWEN3,
    "qwen3moe": gguf.MODEL_ARCH.QWEN3MOE,
}
_SETTING_KEYS = {  # the keys of config.json, by the GGUF key after the architecture's name
    "block_count": "num_hidden_layers",
    "context_length": "max_position_embeddings",
    "embedding_length": "hidden_size",
    "feed_forward_length": "intermediate_size",
    "attention.head_count": "num_attention_heads",
    "attention.layer_norm_rms_epsilon": "rms_norm_eps",
    "rope.freq_base": "rope_theta",
    "expert_count": "num_local_experts",
    "expert_used_count": "num_experts_per_tok",
    "expert_feed_forward_length": "moe_intermediate_size",
}
_YARN_KEYS = {  # the same, for the keys after "rope.scaling."
    "original_context_length": "original_max_position_embeddings",
    "yarn_beta_fast": "beta_fast",
    "yarn_beta_slow": "beta_slow",
}
_EXPERT_MODEL_TYPES = {"llama": "mixtral", "qwen3moe": "qwen3_moe"}
_EXPERT_PATTERN = re.compile(r"blk\.([0-9]+)\.ffn_(gate|up|down)(?:_exps|(\.[0-9]+))\.weight")
_EXACT_TYPES: dict[str, WeightType] = {name: name for name in get_args(WeightType)}
_FREQUENCY_DIVISORS_NAME = "rope_freqs.weight"


class GgufCheckpoint:
    """Implements `Checkpoint`. A type without a kernel, such as Q6_K, is rounded to Q8_0."""

    def __init__(self, repository: Repository, file_names: list[str]) -> None:
        self.repository, self.weight_file_names = repository, file_names
        self.name = GGUF_PART_PATTERN.sub(r"\1\3", Path(file_names[0]).name)[: -len(".gguf")]
        parts = [_read_part(repository.fetch_file(file_name)) for file_name in file_names]
        self._metadata = parts[0][0]
        self._stored = {tensor.name: tensor for _, tensors in parts for tensor in tensors}
        self._architecture = str(self._metadata.get("general.architecture"))
        if self._architecture not in _ARCHITECTURES:
            raise ModelError(
                f"unsupported GGUF architecture {self._architecture!r}; "
                f"expected one of {', '.join(_ARCHITECTURES)}"
            )
        settings = parse_settings(self._translate_settings())
        self.config = create_config(settings)
        self.max_context_tokens = settings.max_context_tokens
        self.end_token_ids = list_end_token_ids(settings, None)
        if divisors := self._stored.pop(_FREQUENCY_DIVISORS_NAME, None):  # of llama3 RoPE
            if divisors.data.shape != (self.config.head_size // 2,):
                raise ModelError(f"tensor {divisors.name} has shape {divisors.data.shape}")
            frequencies = np.array(self.config.rope_frequencies, np.float32) / divisors.data
            self.config = msgspec.structs.replace(
                self.config, rope_frequencies=tuple(frequencies.tolist())
            )
        self.tensors = self._list_tensors()

    def read_rows(self, tensor: Tensor, start_row: int, end_row: int) -> ByteArray:
        stored = self._stored[tensor.name]
        indexes = np.arange(start_row, end_row)
        if self._architecture == "llama" and re.search(r"\.attn_[qk]\.weight", tensor.name):
            # llama.cpp rotates adjacent rows of a head, and transformers pairs its two halves.
            head_size = self.config.head_size
            halves, pair_indexes = np.divmod(indexes % head_size, head_size // 2)
            indexes = indexes - indexes % head_size + 2 * pair_indexes + halves
        data = np.asarray(stored.data)
        rows: ByteArray = data.reshape(-1, data.shape[-1])[indexes].view(np.uint8)
        if stored.tensor_type.name == "Q4_K":
            return _widen_q4_k(rows)
        if stored.tensor_type.name == tensor.weight_type:
            return rows
        try:
            return quantize_to_q8_0(gguf.dequantize(rows, stored.tensor_type))
        except NotImplementedError as error:
            raise ModelError(
                f"unsupported type {stored.tensor_type.name} of tensor {tensor.name}"
            ) from error

    def read_tokenizer_files(self) -> dict[str, bytes]:
        return build_tokenizer_files(self._metadata)

    def _translate_settings(self) -> dict[str, Any]:
        prefix = f"{self._architecture}."
        values = {
            key.removeprefix(prefix): value
            for key, value in self._metadata.items()
            if prefix in key
        }
        model_type = self._architecture
        if values.get("expert_count") or model_type == "qwen3moe":
            if model_type not in _EXPERT_MODEL_TYPES:
                raise ModelError(
                    f"unsupported setting {prefix}expert_count={values['expert_count']}"
                )
            model_type = _EXPERT_MODEL_TYPES[model_type]
        else:
            values = {key: value for key, value in values.items() if "expert" not in key}
        if (embedding := self._stored.get("token_embd.weight")) is None:
            raise ModelError("tensor token_embd.weight is missing")
        end_keys = [f"tokenizer.ggml.{name}_token_id" for name in ("eos", "eot", "eom")]
        document = {name: values[key] for key, name in _SETTING_KEYS.items() if key in values} | {
            "model_type": model_type,
            "norm_topk_prob": values.get("expert_weights_norm", True),
            "vocab_size": int(embedding.shape[-1]),
            "num_key_value_heads": values.get("attention.head_count_kv"),
            "head_dim": values.get("attention.key_length", values.get("rope.dimension_count")),
            "sliding_window": values.get("attention.sliding_window") or None,
            "use_sliding_window": True,
            "eos_token_id": [self._metadata[key] for key in end_keys if key in self._metadata],
        }
        if values.get("rope.dimension_count", document["head_dim"]) != document["head_dim"]:
            raise ModelError(f"unsupported partial rotation: {prefix}rope.dimension_count")
        factor = values.get("rope.scaling.factor", values.get("rope.scale_linear"))
        rope_type = values.get("rope.scaling.type", "linear" if factor else "none")
        if rope_type != "none":
            yarn_settings = _translate_yarn_settings(values) if rope_type == "yarn" else {}
            document["rope_scaling"] = {"rope_type": rope_type, "factor": factor} | yarn_settings
        if "expert_count" in values:  # the default of Mixtral's config.json is another
            document.setdefault("rope_theta", 10000.0)
        return document

    def _list_tensors(self) -> dict[str, Tensor]:
        layer_count = self.config.layer_count
        name_map = gguf.get_tensor_name_map(_ARCHITECTURES[self._architecture], layer_count)
        names = {
            name_map.get_name(name, try_suffixes=(".weight", ".bias")): name
            for layer_index in range(layer_count)
            for section in list_sections(self.config, layer_index)
            for name in section.tensor_shapes
        }
        tensors = {}
        for name, stored in self._stored.items():
            weight_type = _EXACT_TYPES.get(stored.tensor_type.name, "Q8_0")
            shape = tuple(map(int, reversed(stored.shape)))
            key = names.get(name, name)
            if match := _EXPERT_PATTERN.fullmatch(name):  # older files have a tensor for each one
                key = f"model.layers.{match[1]}.mlp.experts{match[3] or ''}.{match[2]}_proj.weight"
            tensors[key] = Tensor(name, shape, weight_type)
        tensors.setdefault(HEAD_TENSOR_NAME, tensors[EMBEDDING_TENSOR_NAME])
        return stack_experts(tensors, self.config.expert_count)


def _translate_yarn_settings(values: dict[str, Any]) -> dict[str, Any]:
    settings = {}
    for key, value in values.items():
        name = key.removeprefix("rope.scaling.")
        if name in _YARN_KEYS:
            settings[_YARN_KEYS[name]] = value
        elif name != key and name not in ("type", "factor", "finetuned"):
            raise ModelError(f"unsupported setting {key}={value!r}")
    return settings


def _read_part(path: Path) -> tuple[dict[str, Any], list[gguf.ReaderTensor]]:
    with report_file_errors(f"cannot read {path}"):
        try:
            reader = gguf.GGUFReader(path)
            metadata = {key: field.contents() for key, field in reader.fields.items()}
        except (ValueError, LookupError, OverflowError) as error:
            raise ModelError(f"{path} is truncated or not a GGUF file: {error}") from error
    if reader.endianess != gguf.GGUFEndian.LITTLE:
        raise ModelError(f"{path} is big-endian; expected a little-endian GGUF file")
    return metadata, reader.tensors


def _widen_q4_k(rows: ByteArray) -> ByteArray:
    """Convert GGUF's Q4_K exactly. A group is 4 bytes of units, 12 of multiples, 128 of levels."""
    groups = rows.reshape(len(rows), -1, 144)
    scales, offsets = gguf.quants.Q4_K.get_scale_min(groups[..., 4:16].reshape(-1, 12).copy())
    multiples = np.stack([scales, offsets], axis=-1).reshape(len(rows), -1, 2)
    pairs = groups[..., 16:].reshape(len(rows), -1, 1, BLOCK_SIZE)  # two blocks share 32 bytes
    levels = np.concatenate([pairs & 15, pairs >> 4], axis=2).reshape(len(rows), -1, BLOCK_SIZE)
    return encode_q4_k(groups[..., :4].view("<f2"), multiples, levels.astype(np.uint8))
