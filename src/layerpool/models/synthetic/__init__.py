"""A model with real byte sizes, exact integer arithmetic and a tunable CPU cost."""

from layerpool.models.synthetic.backend import create_backend, create_probe_layers
from layerpool.models.synthetic.config import SyntheticConfig
from layerpool.models.synthetic.creation import create_model, derive_manifest

__all__ = [
    "SyntheticConfig",
    "create_backend",
    "create_model",
    "create_probe_layers",
    "derive_manifest",
]
