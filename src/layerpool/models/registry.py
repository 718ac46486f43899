"""Creates the backend that a manifest names."""

from __future__ import annotations

from layerpool.models.files import import_backend
from layerpool.models.interface import Backend, ModelManifest


def create_backend(manifest: ModelManifest, thread_count: int) -> Backend:
    backend: Backend = import_backend(manifest.backend).create_backend(manifest, thread_count)
    return backend
