"""Resolves the coordinator's --model option, and keeps an import equal to its checkpoint."""

from __future__ import annotations

import contextlib
import logging
import os
from hashlib import sha256
from itertools import chain, count
from pathlib import Path

from layerpool.coordinator.state import SQLITE_FILE_NAME, STATE_FILE_NAME
from layerpool.models.directory import ModelDirectory, open_model
from layerpool.models.files import (
    LAYERS_DIRECTORY_NAME,
    MANIFEST_FILE_NAME,
    ModelError,
    compute_model_digest,
    compute_tokenizer_digest,
    hash_tokenizer_files,
    report_file_errors,
)
from layerpool.models.import_refusal import check_refusal

IMPORTS_DIRECTORY_NAME = "models"
SOURCE_STAMP_FILE_NAME = "source.v1.stamp"
FILE_STAMP_FILE_NAME = "source-file.v1.stamp"  # of a GGUF file, without its siblings
STORE_MARGIN_BYTES = 400_000_000  # managed etcd's quota begins above about 350 MB
_CHECKPOINT_SUFFIXES = (".json", ".jinja", ".safetensors", ".gguf")

logger = logging.getLogger(__name__)


def open_or_import_model(
    source: str,
    data_directory: Path,
    max_context_tokens: int | None = None,
    applies_config: bool = False,
    allows_original_tokenizer: bool = False,
    option_name: str = "--model",
) -> ModelDirectory:
    """Open a model directory, or the import of a checkpoint under `data_directory`.

    With `applies_config`, an import that lacks a local checkpoint's tokenizer settings is old.
    With `allows_original_tokenizer`, a new import omits those settings if they are invalid. Pass it
    only if an existing pool's policy then checks the tokenizer.
    """
    with report_file_errors(f"cannot open {option_name} {source}"):
        model = open_model(
            _find_model_directory(source, data_directory, applies_config, allows_original_tokenizer)
        )
    is_import = model.path != Path(source).expanduser()
    if is_import and not allows_original_tokenizer:
        check_refusal(model.path)
    # Without that directory, an origin supplies the weights.
    if is_import or (not model.is_synthetic and (model.path / LAYERS_DIRECTORY_NAME).exists()):
        try:
            if is_import:
                _restore_missing_layers(source, model)
            model.check_layer_files(reads_content=False)
        except ModelError as error:  # the workers or another coordinator may have every layer
            logger.warning(
                "this coordinator cannot supply the weights: %s; restore the checkpoint, or the "
                "layer files in %s",
                error,
                model.path,
            )
    if max_context_tokens is not None:
        model.limit_context(max_context_tokens)
    return model


def pin_source(source: str, revision: str) -> str:
    """Return a name with its revision, or an absolute path.

    The path keeps its links, since their targets may differ between machines.
    """
    path = Path(source).expanduser()
    if revision and not os.path.exists(path):
        return f"{source.partition('@')[0]}@{revision}"
    return str(resolve_source(source) if ".." in path.parts else path.absolute())


def resolve_source(source: str) -> Path:
    """Follow links, except the one that gives a GGUF file its name, as in a Hugging Face cache."""
    path = Path(source).expanduser()
    target = Path(os.path.realpath(path))
    if path.suffix.lower() == ".gguf" != target.suffix.lower() and not os.path.isdir(path):
        return path.parent.resolve() / path.name
    return target


def _restore_missing_layers(source: str, model: ModelDirectory) -> None:
    if not (layer_indexes := model.list_missing_layers()):
        return
    from layerpool.models.llama.importer import restore_layer_files

    source = pin_source(source, model.manifest.revision)
    logger.warning(
        "%d layer files of %s are missing; importing them again from %s",
        len(layer_indexes),
        model.path,
        source,
    )
    restore_layer_files(source, model.path, layer_indexes)


def _find_model_directory(
    source: str, data_directory: Path, applies_config: bool, allows_original: bool
) -> Path:
    path = Path(source).expanduser()
    if os.path.exists(path / MANIFEST_FILE_NAME):
        return path
    resolved_source = str(resolve_source(source))
    if os.path.exists(path) or _get_import_directory(resolved_source, data_directory).exists():
        source = resolved_source
    elif "@" in source:  # the import of NAME may be at that revision
        name, _, revision = source.partition("@")
        directory = _get_import_directory(name, data_directory)
        is_imported = (directory / MANIFEST_FILE_NAME).exists()
        if is_imported and open_model(directory).manifest.revision == revision:
            return directory
    return find_current_import(
        source, _get_import_directory(source, data_directory), applies_config, allows_original
    )


def _get_import_directory(source: str, data_directory: Path) -> Path:
    key = sha256(source.encode(errors="surrogateescape")).hexdigest()[:16]
    return data_directory / IMPORTS_DIRECTORY_NAME / key


def list_import_directories(data_directory: Path) -> list[Path]:
    """Omit the models that an operator keeps next to them."""
    patterns = [f"{IMPORTS_DIRECTORY_NAME}/{'[0-9a-f]' * 16}{suffix}" for suffix in ("", "-v*")]
    return [path for pattern in patterns for path in data_directory.glob(pattern)]


def find_current_import(
    source: str, first_directory: Path, applies_config: bool = False, allows_original: bool = False
) -> Path:
    """Return the import of what `source` holds now, and create it if there is none.

    Further versions are next to `first_directory`. None is modified or deleted: a running
    coordinator may read it, and it may be the only copy of its version.
    """
    paths = [first_directory, *first_directory.parent.glob(f"{first_directory.name}-v*")]
    for path in (directory / MANIFEST_FILE_NAME for directory in paths):
        if path.exists() and not path.stat().st_size:  # lost in a power failure
            path.unlink()
    imports = [path for path in paths if (path / MANIFEST_FILE_NAME).exists()]
    imports.sort(key=get_last_use_ns, reverse=True)
    if os.path.exists(source) and os.access(source, os.R_OK):
        return _update_imports(
            Path(source), first_directory, imports, applies_config, allows_original
        )
    if not imports:
        _import_checkpoint(source, first_directory, allows_original)
        return first_directory
    if Path(source).is_absolute():
        logger.warning(
            "checkpoint %s is missing or unreadable; serving its import %s", source, imports[0]
        )
    else:
        _report_revision(source, open_model(imports[0]).manifest.revision)
    return imports[0]


def _update_imports(
    source: Path,
    first_directory: Path,
    imports: list[Path],
    applies_config: bool,
    allows_original: bool,
) -> Path:
    from layerpool.models.llama.importer import is_import_current, open_checkpoint

    candidates = imports
    if applies_config and imports and source.is_dir():
        files = open_checkpoint(str(source), first_directory).read_tokenizer_files()
        digest = hash_tokenizer_files(files)
        candidates = [path for path in imports if compute_tokenizer_digest(path) == digest]
    stamp, file_stamp = _compute_source_stamp(source), _hash_file_states([source])
    for directory in candidates:
        stamp_path = directory / SOURCE_STAMP_FILE_NAME
        if stamp_path.exists() and stamp_path.read_bytes() == stamp:
            return directory
    if candidates and _omits_tool_template(source, candidates[0] / SOURCE_STAMP_FILE_NAME):
        logger.warning(
            "serving the import %s, which lacks the tool_use template of %s; to use that, run "
            "`layerpool model import`, and `layerpool change-model` with its directory",
            candidates[0],
            source,
        )
        return candidates[0]
    for directory in candidates:
        logger.info("comparing checkpoint %s with its import %s", source, directory)
        if is_import_current(str(source), directory, not _is_unchanged_file(source, directory)):
            break
    else:
        later_directories = (Path(f"{first_directory}-v{number}") for number in count(2))
        directory = next(
            path for path in chain([first_directory], later_directories) if path not in imports
        )
        _import_checkpoint(str(source), directory, allows_original)
    if imports and directory != imports[0]:
        logger.warning(
            "checkpoint %s has changed; pass --model %s for its previous version, or delete that "
            "directory",
            source,
            imports[0],
        )
    try:
        (directory / SOURCE_STAMP_FILE_NAME).write_bytes(stamp)
        if source.is_file():
            (directory / FILE_STAMP_FILE_NAME).write_bytes(file_stamp)
    except OSError as error:  # the next start compares again
        logger.warning("cannot write into %s: %s", directory, error)
    return directory


def _is_unchanged_file(source: Path, directory: Path) -> bool:
    """Return whether the file `source` is unchanged since its import into `directory`.

    Its import stays, although this release may derive other settings from a GGUF file.
    """
    if (stamp_path := directory / FILE_STAMP_FILE_NAME).exists():
        return stamp_path.read_bytes() == _hash_file_states([source])
    import_time_ns = (directory / MANIFEST_FILE_NAME).stat().st_mtime_ns
    return source.is_file() and source.stat().st_ctime_ns < import_time_ns


def get_last_use_ns(directory: Path) -> int:
    stamp_path = directory / SOURCE_STAMP_FILE_NAME
    return (
        (stamp_path if stamp_path.exists() else directory / MANIFEST_FILE_NAME).stat().st_mtime_ns
    )


def _omits_tool_template(source: Path, stamp_path: Path) -> bool:
    """Return whether the unchanged `source` was imported without its template for tools."""
    template_path = _get_tool_template_path(source)
    return (
        stamp_path.exists()
        and template_path.exists()
        and template_path.stat().st_ctime_ns < stamp_path.stat().st_mtime_ns
        and stamp_path.read_bytes() == _compute_source_stamp(source, has_tool_template=False)
    )


def _get_tool_template_path(source: Path) -> Path:
    from layerpool.models.llama.tokenizer_files import TOOL_TEMPLATE_FILE_NAME

    return (source if source.is_dir() else source.parent) / TOOL_TEMPLATE_FILE_NAME


def _compute_source_stamp(path: Path, has_tool_template: bool = True) -> bytes:
    """Return a hash of the states of the checkpoint's files.

    A copy can preserve a file's size and modification time, but not its change time.
    """
    paths = sorted((path if path.is_dir() else path.parent).iterdir())
    paths += [_get_tool_template_path(path)] * has_tool_template
    return _hash_file_states(paths)


def _hash_file_states(paths: list[Path]) -> bytes:
    states = [
        (str(file).encode(errors="replace"), status.st_size, status.st_mtime_ns, status.st_ctime_ns)
        for file in paths
        if file.suffix.lower() in _CHECKPOINT_SUFFIXES and file.exists()
        for status in [file.stat()]
    ]
    return compute_model_digest(states).encode()


def _report_revision(source: str, revision: str) -> None:
    """Log a warning if the cached checkpoint has another revision than the import.

    A name stays at the revision of its first import, so that a restart changes no token.
    """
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


def _import_checkpoint(source: str, directory: Path, allows_original: bool) -> None:
    from layerpool.models.llama import import_checkpoint

    logger.info("importing checkpoint %s into %s", source, directory)
    import_checkpoint(
        source,
        directory,
        saves_original_tokenizer=True,
        is_managed=True,
        allows_original_tokenizer=allows_original,
        reserved_bytes=_count_reserved_bytes(directory),
    )


def _count_reserved_bytes(directory: Path) -> int:
    """Return the free space with which a store above `directory` admits requests and restarts."""
    parents = (path for path in directory.parents if (path / STATE_FILE_NAME).exists())
    if (data_directory := next(parents, None)) is None:
        return 0
    size_bytes = 0
    for path in chain(data_directory.glob(SQLITE_FILE_NAME), data_directory.glob("etcd/**/*")):
        with contextlib.suppress(FileNotFoundError):  # a running etcd has deleted it
            size_bytes += path.stat().st_size
    return size_bytes + STORE_MARGIN_BYTES
