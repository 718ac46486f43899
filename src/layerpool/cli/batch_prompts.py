"""Records which prompt each answer of an output file belongs to, in a hidden file beside it."""

from __future__ import annotations

import hashlib
from pathlib import Path

import msgspec

from layerpool.cli.batch_client import FileError
from layerpool.cli.batch_results import read_lines, read_result_ids
from layerpool.errors import LayerpoolError
from layerpool.gateway.batches.lines import LineError, parse_envelope


class _Prompt(msgspec.Struct):
    """Without the other parameters, which a user may correct on every line before a retry."""

    prompt: object = None
    messages: object = None
    instructions: object = None
    input: object = None


class PromptRecord:
    def __init__(self, input_path: Path, output_path: Path) -> None:
        """Read the input now, because it may change while its batch runs."""
        self._output_path = output_path
        self._path = output_path.with_name(f".{output_path.name}.prompts.v1")
        self._digests: dict[str, str] = {}  # by `custom_id`
        try:
            for line in read_lines(input_path):
                envelope = parse_envelope(line)
                try:
                    prompt = msgspec.json.decode(envelope.body, type=_Prompt)
                except (msgspec.DecodeError, RecursionError) as error:
                    raise LineError(line.number, f"body: {error}") from None
                data = msgspec.json.encode(prompt, order="sorted")
                self._digests[envelope.custom_id] = hashlib.blake2b(data, digest_size=8).hexdigest()
        except OSError as error:
            raise FileError("read", input_path, error) from error

    def add_answers(self, source_path: Path) -> None:
        """Record the answers in `source_path` as those of the input's prompts."""
        known_entries = self._read_entries()
        with self._path.open("a") as file:
            file.writelines(
                f"{result_id} {self._digests.get(custom_id)}\n"
                for custom_id, result_id in read_result_ids(source_path).items()
                if result_id not in known_entries
            )

    def check_answers(self) -> None:
        """Raise `LayerpoolError` if the output answers another prompt under an id of the input."""
        known_entries = self._read_entries()
        for custom_id, result_id in read_result_ids(self._output_path).items():
            digest = self._digests.get(custom_id)
            if digest and known_entries.get(result_id, digest) != digest:
                raise LayerpoolError(
                    f"{self._output_path} answers another prompt for the custom_id {custom_id!r}; "
                    "remove that answer, or run every line with --new"
                )

    def _read_entries(self) -> dict[str, str]:
        """Return each prompt's digest, by the id of its answer."""
        lines = self._path.read_text().splitlines() if self._path.exists() else []
        return dict(line.partition(" ")[::2] for line in lines)
