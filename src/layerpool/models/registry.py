"""Selects a backend by the name in a manifest, and imports only that one."""

from __future__ import annotations

import importlib

from layerpool.models.files import ModelError
from layerpool.models.interface import Backend, ModelManifest

BACKEND_NAMES = ("synthetic", "llama")


def create_backend(manifest: ModelManifest, thread_count: int) -> Backend:
    if manifest.backend not in BACKEND_NAMES:
        raise ModelError(
            f"unknown model backend {manifest.backend!r}; expected one of {BACKEND_NAMES}"
        )
    module = importlib.import_module(f"layerpool.models.{manifest.backend}")
    backend: Backend = module.create_backend(manifest, thread_count)
    return backend
