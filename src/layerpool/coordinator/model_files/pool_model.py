"""Finds the files of the pool's model by its identity, wherever this machine has them.

An import's directory is named after the source as it was typed, and that source may be readable
only by the account that typed it. Neither matters here.
"""

from __future__ import annotations

import contextlib
import logging
import os
from pathlib import Path

import msgspec

from layerpool.coordinator.model_files.model_source import (
    get_last_use_ns,
    list_import_directories,
    open_or_import_model,
    resolve_source,
)
from layerpool.coordinator.storage.policy import ModelIdentity
from layerpool.models.directory import ModelDirectory, open_model
from layerpool.models.files import (
    LAYERS_DIRECTORY_NAME,
    MANIFEST_FILE_NAME,
    ModelError,
    report_file_errors,
)
from layerpool.models.interface import Model

SECOND_IMPORTS_DIRECTORY = "models/second"

logger = logging.getLogger(__name__)


def identify_model(model: Model) -> ModelIdentity:
    manifest = model.manifest
    return ModelIdentity(
        manifest.name,
        manifest.digest,
        model.tokenizer_digest,
        manifest.revision,
        manifest.max_context_tokens,
        model.original_tokenizer_digest if isinstance(model, ModelDirectory) else "",
        msgspec.json.encode(manifest.config).decode(),
    )


def find_pool_model(identity: ModelIdentity, source: str, data_directory: Path) -> ModelDirectory:
    """Return the model directory `source`, or else another one, if it can serve `identity`.

    The others are the last target of the link `source`, and the imports. Import nothing.
    If none can, raise the `ModelError` of `source`.
    """
    imports = [
        path
        for directory in (data_directory, data_directory / SECOND_IMPORTS_DIRECTORY)
        for path in list_import_directories(directory)
        if os.path.exists(path / MANIFEST_FILE_NAME)
    ]
    target_path = data_directory / f"model-{identity.digest[:16]}.v1.path"
    try:
        model = open_model(resolve_source(source))
        check_model_files(model, identity)
        if model.path != Path(source):
            with contextlib.suppress(OSError):  # a full disk must not stop a start
                target_path.write_bytes(os.fsencode(model.path))
        return model
    except ModelError:
        targets = [Path(os.fsdecode(target_path.read_bytes()))] if target_path.exists() else []
        for path in *targets, *sorted(imports, key=get_last_use_ns, reverse=True):
            with contextlib.suppress(ModelError):
                check_model_files(model := open_model(path), identity)
                if model.has_weights:
                    return model
        raise


def check_model_files(
    model: ModelDirectory, identity: ModelIdentity, reads_content: bool = False
) -> None:
    """Raise `ModelError` unless `model` is `identity`, and this process can read its files.

    Without a directory of layers, an origin supplies the weights.
    """
    _check_identity(model, identity)
    with report_file_errors(f"cannot read the layers of {model.path}"):
        if (model.path / LAYERS_DIRECTORY_NAME).exists():
            model.check_layer_files(reads_content)


def load_pool_model(identity: ModelIdentity, source: str, data_directory: Path) -> ModelDirectory:
    """Import `source` only if `find_pool_model` fails. The result may lack layer files."""
    with contextlib.suppress(ModelError):
        return find_pool_model(identity, source, data_directory)
    model = open_or_import_model(source, data_directory, allows_original_tokenizer=True)
    model = match_pool_tokenizer(model, identity)
    is_same_model = identity.is_same_model(identify_model(model))
    if not is_same_model and model.manifest.digest == identity.digest:
        # An import with the original tokenizer counts as current, but the pool has the other one.
        model = open_or_import_model(
            source, data_directory / SECOND_IMPORTS_DIRECTORY, applies_config=True
        )
    _check_identity(model, identity)
    return model


def match_pool_tokenizer(model: ModelDirectory, identity: ModelIdentity) -> ModelDirectory:
    """Return `model` with the tokenizer that the pool uses.

    A pool that has the checkpoint's original tokenizer keeps it, and so its prompts.
    """
    if identity.is_same_model(identify_model(model)):
        return model
    original = ModelIdentity("", model.manifest.digest, model.original_tokenizer_digest)
    if not identity.is_same_model(original):
        return model
    logger.warning(
        "the pool's tokenizer lacks settings of tokenizer_config.json; to apply them, run "
        "`layerpool model import`, and `layerpool change-model` with its directory"
    )
    return model.restore_original_tokenizer()


def _check_identity(model: ModelDirectory, identity: ModelIdentity) -> None:
    is_same_weights = model.manifest.digest == identity.digest  # needs no read of the tokenizer
    if not (is_same_weights and identity.is_same_model(identify_model(model))):
        raise ModelError(f"{model.path} has other weights or another tokenizer on this machine")
