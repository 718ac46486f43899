"""Resolves the coordinator's --draft-model option."""

from __future__ import annotations

from pathlib import Path

from layerpool.coordinator.model_files.model_source import open_or_import_model
from layerpool.models.directory import ModelDirectory
from layerpool.models.files import ModelError
from layerpool.models.interface import Model

COMPARED_TOKEN_COUNT = 200
MIN_EQUAL_RATIO = 0.9  # the models of one family differ in their added tokens


def open_draft_model(source: str, data_directory: Path, model: Model) -> ModelDirectory:
    """Raise ModelError unless the model at `source` has weights, and the vocabulary of `model`."""
    draft_model = open_or_import_model(source, data_directory, option_name="--draft-model")
    if draft_model.list_missing_layers():
        raise ModelError(f"--draft-model {source} lacks layer files in {draft_model.path}")
    size = min(model.manifest.vocabulary_size, draft_model.manifest.vocabulary_size)
    token_ids = range(0, size, max(size // COMPARED_TOKEN_COUNT, 1))
    equal_count = sum(
        model.tokenizer.decode_bytes(token_id) == draft_model.tokenizer.decode_bytes(token_id)
        for token_id in token_ids
    )
    if equal_count < MIN_EQUAL_RATIO * len(token_ids):
        raise ModelError(
            f"--draft-model {source} has another vocabulary than {model.manifest.name}; "
            "pass a small model of the same family"
        )
    return draft_model
