"""The files of a checkpoint: in a directory, or at one commit of a Hugging Face repository."""

from __future__ import annotations

import contextlib
import hashlib
import json
import logging
import re
from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from layerpool.models.files import ModelError, report_file_errors

logger = logging.getLogger(__name__)

HUB_TIMEOUT_S = 30.0
GGUF_PART_PATTERN = re.compile(r"(.*)-\d{5}-of-(\d{5})(\.gguf)", re.IGNORECASE)


class Repository(ABC):
    source: str  # for messages
    name: str  # the model's name in the API
    revision = ""

    @abstractmethod
    def has_file(self, file_name: str) -> bool: ...

    @abstractmethod
    def fetch_file(self, file_name: str) -> Path:
        """Return the path of a file, after its download if it needs one."""

    def count_download_bytes(self, file_names: Iterable[str]) -> int:
        return 0

    def verify_file(self, file_name: str) -> None:
        """Raise `ModelError` if the file differs from the digest that its source has published."""
        if expected := self._get_sha256(file_name):
            path = self.fetch_file(file_name)
            with report_file_errors(f"cannot read {path}"), path.open("rb") as file:
                if (actual := hashlib.file_digest(file, "sha256").hexdigest()) != expected:
                    raise ModelError(
                        f"{path.resolve()} has the SHA-256 {actual}, but {self.source} lists "
                        f"{expected} for {file_name}; delete that file, and import again"
                    )

    def _get_sha256(self, file_name: str) -> str | None:
        return None

    def describe_absence(self, description: str) -> str:
        return f"checkpoint {self.source} has no {description}"

    def read_file(self, file_name: str) -> bytes:
        path = self.fetch_file(file_name)
        with report_file_errors(f"cannot read {path}"):
            return path.read_bytes()

    def read_document(self, file_name: str, is_required: bool = False) -> dict[str, Any]:
        """Return the object in a JSON file, or an empty one if an optional file is absent."""
        if not is_required and not self.has_file(file_name):
            return {}
        try:
            document = json.loads(self.read_file(file_name))
        except ValueError as error:
            raise ModelError(f"{file_name} of {self.source} is not valid JSON: {error}") from error
        if not isinstance(document, dict):
            raise ModelError(f"{file_name} of {self.source} does not hold a JSON object")
        return document


class LocalRepository(Repository):
    def __init__(self, directory: Path) -> None:
        self.source, self.name = str(directory), directory.resolve().name
        self._directory = directory

    def has_file(self, file_name: str) -> bool:
        """A dangling link counts, so that it is reported instead of ignored."""
        path = self._directory / file_name
        with report_file_errors(f"cannot read {path}"):
            return path.is_symlink() or path.is_file()

    def fetch_file(self, file_name: str) -> Path:
        path = self._directory / file_name
        if not self.has_file(file_name):
            raise ModelError(self.describe_absence(file_name))
        with report_file_errors(f"cannot read {path}"):
            path.open("rb").close()
        return path


class HubRepository(Repository):
    """`source` is NAME or NAME@REVISION. Without the Hub, the cached snapshot is all there is."""

    def __init__(self, source: str) -> None:
        import huggingface_hub

        self.source = source
        self.name, _, revision = source.partition("@")
        self._file_sizes: dict[str, int] = {}
        self._digests: dict[str, str] = {}  # the Hub lists those of large files
        self._listing_error = ""
        self.revision = find_cached_revision(source) or ""
        with self.report_errors("finding it"):
            try:
                # This also records the branch's commit in the cache, for a later offline import.
                commit = huggingface_hub.resolve_revision(self.name, revision=revision or None)
                self.revision = commit.resolved
                listing = huggingface_hub.model_info(
                    self.name, revision=self.revision, files_metadata=True, timeout=HUB_TIMEOUT_S
                )
                files = listing.siblings or ()
                self._file_sizes = {file.rfilename: file.size or 0 for file in files}
                self._digests = {file.rfilename: file.lfs.sha256 for file in files if file.lfs}
            except Exception as error:
                if not self.revision:
                    raise
                self._listing_error = _describe_error(error)
                logger.warning("using only the cached files of %s: %s", source, self._listing_error)

    def has_file(self, file_name: str) -> bool:
        return file_name in self._file_sizes or self._find_cached_file(file_name) is not None

    def fetch_file(self, file_name: str) -> Path:
        from huggingface_hub import hf_hub_download

        if path := self._find_cached_file(file_name):
            return path
        if file_name not in self._file_sizes:
            raise ModelError(self.describe_absence(file_name))
        with self.report_errors(f"downloading {file_name}"):
            return Path(hf_hub_download(self.name, file_name, revision=self.revision))

    def count_download_bytes(self, file_names: Iterable[str]) -> int:
        missing_names = (name for name in file_names if self._find_cached_file(name) is None)
        return sum(self._file_sizes.get(name, 0) for name in missing_names)

    def _get_sha256(self, file_name: str) -> str | None:
        return self._digests.get(file_name)

    def describe_absence(self, description: str) -> str:
        if not self._listing_error:
            return super().describe_absence(description)
        return (
            f"the Hugging Face cache of {self.source} has no {description}, "
            f"and the Hub is unavailable: {self._listing_error}"
        )

    @contextlib.contextmanager
    def report_errors(self, action: str) -> Iterator[None]:
        """The Hub's client and its HTTP and download libraries share no error class."""
        try:
            yield
        except Exception as error:
            raise ModelError(
                f"{self.source} is not a directory, and {action} on the Hugging Face Hub failed: "
                f"{_describe_error(error)}"
            ) from error

    def _find_cached_file(self, file_name: str) -> Path | None:
        from huggingface_hub import try_to_load_from_cache

        with report_file_errors("cannot read the Hugging Face cache"):
            path = try_to_load_from_cache(self.name, file_name, revision=self.revision)
        return Path(path) if isinstance(path, str) else None


def open_repository(source: str) -> Repository:
    path = Path(source).expanduser()
    with report_file_errors(f"cannot read {path}"):
        if path.is_dir():
            return LocalRepository(path)
        if path.exists():
            raise ModelError(f"{path} is neither a checkpoint's directory nor a .gguf file")
    if path.anchor or source.startswith("."):
        raise ModelError(f"checkpoint {source} does not exist")
    return HubRepository(source)


def locate_gguf_files(source: str) -> tuple[Repository, list[str]] | None:
    """Return the repository and the file names of a GGUF `source`, or None for another source."""
    path = Path(source).expanduser()
    hub_match = re.fullmatch(r"(\w[^/]*/[^/]+)/([^@]+\.gguf)(@.+)?", source, re.IGNORECASE)
    repository: Repository
    if hub_match and not path.parent.is_dir():
        repository, file_name = HubRepository(hub_match[1] + (hub_match[3] or "")), hub_match[2]
    elif path.suffix.lower() == ".gguf" and not path.is_dir():
        repository, file_name = LocalRepository(path.parent), path.name
    else:
        return None
    if match := GGUF_PART_PATTERN.fullmatch(file_name):
        numbers = range(1, max(int(match[2]), 1) + 1)
        return repository, [f"{match[1]}-{number:05}-of-{match[2]}{match[3]}" for number in numbers]
    return repository, [file_name]


def find_cached_revision(source: str) -> str | None:
    """Return the commit that NAME[@REVISION] has in the Hugging Face cache, without a request."""
    from huggingface_hub import resolve_revision
    from huggingface_hub.errors import RevisionResolutionError

    name, _, revision = source.partition("@")
    name = "/".join(name.split("/")[:2])
    with contextlib.suppress(RevisionResolutionError, OSError, ValueError):
        return resolve_revision(name, revision=revision or None, local_files_only=True).resolved
    return None


def _describe_error(error: BaseException) -> str:
    from huggingface_hub.errors import LocalEntryNotFoundError

    if isinstance(error, LocalEntryNotFoundError):
        error = error.__cause__ or error  # its own message omits the network error
    return " ".join(str(error).split()) or type(error).__name__
