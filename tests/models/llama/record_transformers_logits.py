"""Records the logits that Hugging Face transformers computes for generated checkpoints.

Run it in an environment with layerpool, torch and transformers:

    python -m tests.models.llama.record_transformers_logits
"""

import tempfile
from pathlib import Path

import numpy as np

from tests.models.llama.checkpoints import (
    DEFAULT_SETTINGS,
    MIXTRAL_SETTINGS,
    QWEN_EXPERT_SETTINGS,
    generate_tensors,
    select_architecture,
    write_checkpoint,
)

LOGITS_PATH = Path(__file__).with_name("transformers_logits.npz")
TOKEN_IDS = np.arange(40) * 37 % 301
POSITIONS = [0, 1, 17, 39]
YARN_SCALING = {"rope_type": "yarn", "factor": 4.0, "original_max_position_embeddings": 128}
VARIANTS = {
    "llama-float32": ({}, "F32"),
    "mistral": (select_architecture("Mistral") | {"sliding_window": None}, "BF16"),
    "mistral-full-window": (select_architecture("Mistral") | {"sliding_window": 40}, "F16"),
    "qwen2": (select_architecture("Qwen2") | {"sliding_window": 8}, "BF16"),
    "qwen3-tied": (select_architecture("Qwen3") | {"tie_word_embeddings": True}, "BF16"),
    "mixtral": (MIXTRAL_SETTINGS, "BF16"),
    "qwen3-moe": (QWEN_EXPERT_SETTINGS, "BF16"),
    "qwen3-moe-unnormalized": (QWEN_EXPERT_SETTINGS | {"norm_topk_prob": False}, "F16"),
    "yarn": ({"rope_scaling": YARN_SCALING | {"attn_factor": 0.88}}, "BF16"),
    "yarn-qwen3-moe": (QWEN_EXPERT_SETTINGS | {"rope_scaling": YARN_SCALING}, "BF16"),
    "yarn-bounds": (
        {"rope_scaling": YARN_SCALING | {"beta_fast": 8, "beta_slow": 2, "truncate": False}},
        "BF16",
    ),
    "yarn-attention-factor": ({"rope_scaling": YARN_SCALING | {"attention_factor": 0.8}}, "BF16"),
    "yarn-mscale": (
        {"rope_scaling": YARN_SCALING | {"mscale": 1.0, "mscale_all_dim": 0.5}},
        "BF16",
    ),
    "yarn-derived-factor": ({"rope_scaling": YARN_SCALING | {"factor": None}}, "BF16"),
}


def write_variant(name, directory):
    overrides, dtype = VARIANTS[name]
    settings = DEFAULT_SETTINGS | overrides
    tensors = generate_tensors(settings)
    if dtype == "F32":  # values that no 16-bit type holds
        tensors = {key: tensor * np.float32(1.0029) for key, tensor in tensors.items()}
    return write_checkpoint(directory / name, settings, tensors, dtype)


def main():
    import torch
    from transformers import AutoModelForCausalLM

    logits = {}
    with tempfile.TemporaryDirectory() as directory, torch.inference_mode():
        for name in VARIANTS:
            source = write_variant(name, Path(directory))
            model, report = AutoModelForCausalLM.from_pretrained(
                source, dtype=torch.float32, output_loading_info=True
            )
            assert not any(report.values()), report
            logits[name] = model(torch.tensor(TOKEN_IDS)[None]).logits[0, POSITIONS].numpy()
    np.savez(LOGITS_PATH, **logits)


if __name__ == "__main__":
    main()
