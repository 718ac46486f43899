"""The backend for Llama, Mistral, Mixtral, Qwen2, Qwen3 and Qwen3-MoE checkpoints."""

from layerpool.models.llama.backend import create_backend
from layerpool.models.llama.importer import import_checkpoint
from layerpool.models.llama.manifest import derive_manifest
from layerpool.models.llama.probe_layers import create_probe_layers

__all__ = ["create_backend", "create_probe_layers", "derive_manifest", "import_checkpoint"]
