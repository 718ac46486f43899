"""Creates the backend that a manifest names."""

from __future__ import annotations

from layerpool.models.files import import_backend
from layerpool.models.interface import Backend, ModelManifest, ProbeLayers, YieldCallback


def create_backend(manifest: ModelManifest, thread_count: int) -> Backend:
    backend: Backend = import_backend(manifest.backend).create_backend(manifest, thread_count)
    return backend


def create_probe_layers(
    manifest: ModelManifest, thread_count: int, yield_thread: YieldCallback
) -> ProbeLayers:
    """Call `yield_thread` every few milliseconds meanwhile."""
    module = import_backend(manifest.backend)
    layers: ProbeLayers = module.create_probe_layers(manifest, thread_count, yield_thread)
    return layers
