"""Converts a checkpoint to a model directory, a few rows of one tensor at a time."""

from __future__ import annotations

import shutil
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np

from layerpool.models.files import (
    CHAT_TEMPLATE_FILE_NAME,
    LAYERS_DIRECTORY_NAME,
    MANIFEST_FILE_NAME,
    TOKENIZER_CONFIG_FILE_NAME,
    TOKENIZER_FILE_NAME,
    ModelError,
    compute_model_digest,
    write_layer_blob,
    write_manifest,
)
from layerpool.models.interface import ModelManifest
from layerpool.models.llama.backend import LlamaBackend
from layerpool.models.llama.blobs import EMBEDDING_TENSOR_NAME, HEAD_TENSOR_NAME, list_sections
from layerpool.models.llama.checkpoint import Checkpoint, Tensor
from layerpool.models.llama.config import (
    DEFAULT_END_TOKEN_ID,
    CheckpointSettings,
    InputType,
    LlamaConfig,
    WeightType,
    create_config,
    parse_settings,
)
from layerpool.models.llama.kernels import Kernels
from layerpool.models.llama.matrices import PANEL_COLUMN_COUNT, get_matrix_format, pack_panels

CHUNK_ROW_COUNT = 8 * PANEL_COLUMN_COUNT
SPECIAL_TOKENS_FILE_NAME = "special_tokens_map.json"


def import_checkpoint(source: str, directory: Path, input_type: InputType = "F32") -> ModelManifest:
    """Write a model directory from a Hugging Face name or a local checkpoint directory.

    `input_type="BF16"` rounds the inputs of matrix multiplications to bfloat16, which is faster on
    processors with AVX-512 BF16. It is off by default because it increases the logit error, and
    gains nothing on other processors. Use it when most workers have that extension and throughput
    matters more than agreement with float32. See journal/exact-kernels.md.
    """
    from rich.console import Console
    from rich.progress import track

    if (directory / MANIFEST_FILE_NAME).exists():
        raise ModelError(f"{directory} already holds a model; choose another directory")
    kernels = Kernels(thread_count=1)
    checkpoint = Checkpoint(source)
    settings = parse_settings(checkpoint.read_document("config.json", is_required=True))
    # Everything except the tensors is validated before the weights are downloaded.
    config = create_config(settings, "BF16")
    end_token_ids = _read_end_token_ids(checkpoint, settings)
    checkpoint.require_file(TOKENIZER_FILE_NAME)

    tensors = checkpoint.list_tensors()
    if settings.tie_word_embeddings and EMBEDDING_TENSOR_NAME in tensors:
        tensors.setdefault(HEAD_TENSOR_NAME, tensors[EMBEDDING_TENSOR_NAME])
    weight_type = _validate_tensors(config, tensors)
    if input_type not in ("F32", "BF16") or (input_type, weight_type) == ("BF16", "F16"):
        raise ModelError(f"unsupported input_type {input_type!r} for {weight_type} weights")
    config = msgspec.structs.replace(config, weight_type=weight_type, input_type=input_type)

    console = Console(stderr=True)
    layer_indexes = track(
        range(config.layer_count), "Importing", console=console, disable=not console.is_terminal
    )
    try:
        _copy_tokenizer(checkpoint, directory)
        layers = tuple(
            write_layer_blob(directory / LAYERS_DIRECTORY_NAME, _read_blob(config, index, tensors))
            for index in layer_indexes
        )
        manifest = ModelManifest(
            name=checkpoint.name,
            backend="llama",
            digest=compute_model_digest("llama", config, layers, end_token_ids),
            layers=layers,
            activation_bytes=config.activation_bytes,
            cache_bytes_per_token=config.cache_bytes_per_token,
            max_context_tokens=settings.max_position_embeddings,
            vocabulary_size=config.vocabulary_size,
            end_token_ids=end_token_ids,
            known_answer=LlamaBackend(config, kernels).compute_known_answer(),
            config=msgspec.json.decode(msgspec.json.encode(config)),
        )
        write_manifest(directory, manifest)
    except OSError as error:
        raise ModelError(f"cannot import {source} into {directory}: {error}") from error
    return manifest


def _read_end_token_ids(checkpoint: Checkpoint, settings: CheckpointSettings) -> tuple[int, ...]:
    generation_value = checkpoint.read_document("generation_config.json").get("eos_token_id")
    config_value = settings.eos_token_id
    if config_value is msgspec.UNSET:
        config_value = DEFAULT_END_TOKEN_ID if generation_value is None else None
    token_ids = set()
    for value in (config_value, generation_value):
        for token_id in value if isinstance(value, list) else [] if value is None else [value]:
            if not isinstance(token_id, int) or not 0 <= token_id < settings.vocab_size:
                raise ModelError(f"eos_token_id={value!r} is outside 0..{settings.vocab_size - 1}")
            token_ids.add(token_id)
    return tuple(sorted(token_ids))


def _validate_tensors(config: LlamaConfig, tensors: dict[str, Tensor]) -> WeightType:
    """Check names, shapes and dtypes, and return the common dtype."""
    expected_shapes = {
        name: shape
        for layer_index in range(config.layer_count)
        for section in list_sections(config, layer_index)
        for name, shape in section.tensor_shapes.items()
    }
    for name in tensors:
        # Older checkpoints store the RoPE frequencies, which follow from config.json.
        if name not in expected_shapes and not name.endswith(".rotary_emb.inv_freq"):
            raise ModelError(f"unsupported tensor {name}")
    for name, shape in expected_shapes.items():
        if name not in tensors:
            raise ModelError(f"tensor {name} is missing")
        if tensors[name].shape != shape:
            raise ModelError(f"tensor {name} has shape {tensors[name].shape}; expected {shape}")
    weight_type: WeightType = "F16" if tensors[EMBEDDING_TENSOR_NAME].dtype == "F16" else "BF16"
    for name in expected_shapes:
        if tensors[name].dtype != weight_type:
            raise ModelError(
                f"unsupported dtype {tensors[name].dtype} of tensor {name}; "
                "expected all tensors in BF16 or all in F16"
            )
    return weight_type


def _copy_tokenizer(checkpoint: Checkpoint, directory: Path) -> None:
    from layerpool.models.tokenizer import ModelTokenizer

    directory.mkdir(parents=True, exist_ok=True)
    shutil.copyfile(checkpoint.require_file(TOKENIZER_FILE_NAME), directory / TOKENIZER_FILE_NAME)
    ModelTokenizer(directory)  # raises ModelError for an invalid file
    tokenizer_config = checkpoint.read_document(TOKENIZER_CONFIG_FILE_NAME)
    # As in transformers, the legacy file has priority, but `added_tokens_decoder` supersedes it.
    if "added_tokens_decoder" not in tokenizer_config:
        special_tokens = checkpoint.read_document(SPECIAL_TOKENS_FILE_NAME)
        tokenizer_config |= {k: v for k, v in special_tokens.items() if k.endswith("_token")}
    (directory / TOKENIZER_CONFIG_FILE_NAME).write_bytes(msgspec.json.encode(tokenizer_config))

    template = tokenizer_config.get("chat_template")
    if path := checkpoint.find_file(CHAT_TEMPLATE_FILE_NAME):
        shutil.copyfile(path, directory / CHAT_TEMPLATE_FILE_NAME)
    elif template:
        try:
            if isinstance(template, list):
                template = {item["name"]: item["template"] for item in template}["default"]
            (directory / CHAT_TEMPLATE_FILE_NAME).write_text(template, "utf-8")
        except (KeyError, TypeError) as error:
            raise ModelError(
                f"chat_template in {TOKENIZER_CONFIG_FILE_NAME} is neither a string nor a list "
                "with a template named 'default'"
            ) from error


def _read_blob(
    config: LlamaConfig, layer_index: int, tensors: dict[str, Tensor]
) -> Iterator[bytes]:
    matrix_format = get_matrix_format(config)
    for section in list_sections(config, layer_index):
        for start_row in range(0, section.logical_shape[0], CHUNK_ROW_COUNT):
            parts = []
            for name, shape in section.tensor_shapes.items():
                parts.append(tensors[name].read_rows(start_row, start_row + CHUNK_ROW_COUNT))
                start_row -= shape[0]
            rows = np.concatenate(parts)
            yield (pack_panels(rows, matrix_format) if section.is_packed else rows).tobytes()
        yield bytes(section.padding_bytes)
