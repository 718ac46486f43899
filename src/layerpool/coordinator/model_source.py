"""Resolves the coordinator's --model option, and keeps an import equal to its checkpoint."""

from __future__ import annotations

import logging
import shutil
from hashlib import sha256
from pathlib import Path

from layerpool.models.directory import ModelDirectory, open_model
from layerpool.models.files import MANIFEST_FILE_NAME, compute_model_digest, report_file_errors

SOURCE_STAMP_FILE_NAME = "source.v1.stamp"
_CHECKPOINT_SUFFIXES = (".json", ".jinja", ".safetensors", ".gguf")

logger = logging.getLogger(__name__)


def open_or_import_model(
    source: str, data_directory: Path, max_context_tokens: int | None = None
) -> ModelDirectory:
    """Open a model directory, or the import of a checkpoint under `data_directory`."""
    with report_file_errors(f"cannot open --model {source}"):
        model = open_model(_find_model_directory(source, data_directory))
    if max_context_tokens is not None:
        model.limit_context(max_context_tokens)
    return model


def _find_model_directory(source: str, data_directory: Path) -> Path:
    path = Path(source).expanduser()
    if (path / MANIFEST_FILE_NAME).exists():
        return path
    if path.exists():
        source = str(path.resolve())
    directory = data_directory / "models" / sha256(source.encode()).hexdigest()[:16]
    if path.exists():
        _update_import(Path(source), directory)
    elif not (directory / MANIFEST_FILE_NAME).exists():
        _import_checkpoint(source, directory)
    elif path.is_absolute():
        logger.warning("checkpoint %s is missing; serving its import %s", source, directory)
    else:
        _report_revision(source, open_model(directory).manifest.revision)
    return directory


def _update_import(path: Path, directory: Path) -> None:
    """Import again after a change. The previous import stays, as it may be the only copy."""
    from layerpool.models.llama.importer import is_import_current

    stamp, stamp_path = _compute_source_stamp(path), directory / SOURCE_STAMP_FILE_NAME
    if not (directory / MANIFEST_FILE_NAME).exists():
        _import_checkpoint(str(path), directory)
    elif stamp_path.exists() and stamp_path.read_bytes() == stamp:
        return
    else:
        logger.info("comparing checkpoint %s with its import %s", path, directory)
        if not is_import_current(str(path), directory):
            _replace_import(path, directory)
    try:
        stamp_path.write_bytes(stamp)
    except OSError as error:  # the next start compares again
        logger.warning("cannot write %s: %s", stamp_path, error)


def _replace_import(path: Path, directory: Path) -> None:
    new_directory = directory.with_suffix(".new")
    shutil.rmtree(new_directory, ignore_errors=True)
    _import_checkpoint(str(path), new_directory)
    previous = open_model(directory)
    version = compute_model_digest(previous.manifest, previous.tokenizer_digest)[:16]
    previous_directory = directory.with_name(f"{directory.name}-{version}")
    shutil.rmtree(previous_directory, ignore_errors=True)  # an identical import
    directory.rename(previous_directory)
    new_directory.rename(directory)
    logger.warning(
        "checkpoint %s changed, and was imported again; pass --model %s for the previous version, "
        "or delete that directory",
        path,
        previous_directory,
    )


def _compute_source_stamp(path: Path) -> bytes:
    """A copy can preserve a file's size and modification time, but not its change time."""
    paths = sorted((path if path.is_dir() else path.parent).iterdir())
    states = [
        (str(file).encode(errors="replace"), status.st_size, status.st_mtime_ns, status.st_ctime_ns)
        for file in paths
        if file.suffix.lower() in _CHECKPOINT_SUFFIXES and file.exists()
        for status in [file.stat()]
    ]
    return compute_model_digest(states).encode()


def _report_revision(source: str, revision: str) -> None:
    """A name stays at the revision of its first import, so that a restart changes no token."""
    from layerpool.models.llama.repository import find_cached_revision

    cached_revision = find_cached_revision(source)
    if revision and cached_revision not in (None, revision):
        logger.warning(
            "checkpoint %s is now at revision %s, but this coordinator serves its import of "
            "revision %s; --model NAME@REVISION selects a revision",
            source,
            cached_revision,
            revision,
        )


def _import_checkpoint(source: str, directory: Path) -> None:
    from layerpool.models.llama import import_checkpoint

    logger.info("importing checkpoint %s into %s", source, directory)
    import_checkpoint(source, directory)
