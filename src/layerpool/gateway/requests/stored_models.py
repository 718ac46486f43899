"""Keeps each model's tokenizer in the store, so that finished results outlast a model change."""

from __future__ import annotations

import asyncio
import contextlib
import zlib
from pathlib import Path

import msgspec

from layerpool.models.directory import ModelDirectory, ModelSnapshot
from layerpool.models.interface import Model, ModelManifest
from layerpool.store.interface import DamagedValueError, Store

MODEL_PREFIX = "models/"
PART_BYTES = 2**18  # before compression


class _StoredModel(msgspec.Struct, frozen=True, kw_only=True):
    """Is written after the parts of its tokenizer files."""

    format_version: int = 1
    manifest: ModelManifest
    part_count: int


def _get_model_key(model_digest: str, tokenizer_digest: str) -> str:
    return f"{MODEL_PREFIX}{model_digest}-{tokenizer_digest}"


async def save_model(store: Store, model: ModelDirectory) -> None:
    """Store what decodes the outputs of `model`, unless the store has it.

    Coordinators may do this concurrently, since each part has the same content for all of them.
    """
    model_key = _get_model_key(model.manifest.digest, model.tokenizer_digest)
    with contextlib.suppress(DamagedValueError):
        if await store.get(model_key):
            return
    data = msgspec.msgpack.encode(model.snapshot.tokenizer_files, order="sorted")
    starts = range(0, len(data), PART_BYTES)
    for index, start in enumerate(starts):
        part = await asyncio.to_thread(zlib.compress, data[start : start + PART_BYTES])
        await store.commit({f"{model_key}/{index}": part})
    stored = _StoredModel(manifest=model.manifest, part_count=len(starts))
    await store.commit({model_key: msgspec.msgpack.encode(stored)})


async def load_model(store: Store, model_digest: str, tokenizer_digest: str) -> Model | None:
    """Return a model without weights, or None if `save_model` has not stored it."""
    model_key = _get_model_key(model_digest, tokenizer_digest)
    if (entry := await store.get(model_key)) is None:
        return None
    stored = msgspec.msgpack.decode(entry.value, type=_StoredModel)
    parts = await asyncio.gather(
        *(store.get(f"{model_key}/{index}") for index in range(stored.part_count))
    )

    def open_model() -> Model:
        data = b"".join(zlib.decompress(part.value) for part in parts if part)
        files = msgspec.msgpack.decode(data, type=dict[str, bytes])
        model = ModelDirectory(Path(model_key), False, ModelSnapshot(stored.manifest, files))
        model.tokenizer.create_detokenizer()  # parses the files, which would block the event loop
        return model

    return await asyncio.to_thread(open_model)
