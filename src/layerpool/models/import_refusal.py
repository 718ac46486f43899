"""Marks an import that omits invalid tokenizer settings, which only an existing pool may use."""

from pathlib import Path

from layerpool.durability import sync_file
from layerpool.models.files import ModelError

REFUSAL_FILE_NAME = "refused-settings.v1.txt"


def save_refusal(directory: Path, message: str) -> None:
    """An empty `message` deletes the file of an interrupted import."""
    path = directory / REFUSAL_FILE_NAME
    path.unlink(missing_ok=True)
    if message:
        path.write_bytes(message.encode(errors="replace"))
        sync_file(path)


def check_refusal(directory: Path) -> None:
    """Raise the `ModelError` of the settings that the import in `directory` omits."""
    if (path := directory / REFUSAL_FILE_NAME).exists():
        raise ModelError(path.read_bytes().decode(errors="replace"))
