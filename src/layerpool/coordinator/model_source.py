"""Resolves the coordinator's --model option."""

from __future__ import annotations

import logging
from hashlib import sha256
from pathlib import Path

from layerpool.models.directory import ModelDirectory, open_model
from layerpool.models.files import MANIFEST_FILE_NAME
from layerpool.models.interface import Model

logger = logging.getLogger(__name__)


def open_or_import_model(
    source: str, data_directory: Path, max_context_tokens: int | None = None
) -> Model:
    model = _open_or_import(source, data_directory)
    if max_context_tokens is not None:
        model.limit_context(max_context_tokens)
    return model


def _open_or_import(source: str, data_directory: Path) -> ModelDirectory:
    """Open a model directory, or import a checkpoint into `data_directory` at its first use."""
    path = Path(source).expanduser()
    if (path / MANIFEST_FILE_NAME).exists():
        return open_model(path)
    if path.exists():
        source = str(path.resolve())
    model_directory = data_directory / "models" / sha256(source.encode()).hexdigest()[:16]
    if not (model_directory / MANIFEST_FILE_NAME).exists():
        from layerpool.models.llama import import_checkpoint

        logger.info("importing checkpoint %s into %s", source, model_directory)
        import_checkpoint(source, model_directory)
    return open_model(model_directory)
