"""Stored models hold these digests, so a change of one needs a new `config.format_version`."""

import msgspec
import psutil
import pytest

from layerpool.models.llama import import_checkpoint
from layerpool.models.llama.backend import LlamaBackend
from layerpool.models.llama.kernels import Kernels, list_instruction_sets
from layerpool.models.llama.settings import create_config, parse_settings
from tests.models.llama.checkpoints import (
    QUANTIZABLE_SETTINGS,
    generate_tensors,
    select_architecture,
    write_checkpoint,
)

KNOWN_ANSWERS = {
    ("Llama", "BF16"): "e34b9a0175f211d50298676b",  # as in 0.1.0
    ("Llama", "F16"): "3d5c5ec4dd6aad69727645b8",  # as in 0.1.0
    ("Llama", "F32"): "23527f7351facf9e65407486",
    ("Llama", "Q4_0"): "e14dae8fef94aac28699cdf9",
    ("Qwen2", "Q8_0"): "31a1e390e61fb98361884da7",
    ("Llama", "Q4_8"): "1f7c5d439ca444d8eea3a1a0",
    ("Llama", "Q4_8:I16"): "dfd3a52f51c26fcbee87d439",
    ("Qwen3", "Q4_K"): "fb2b8e1e425caa81828b1a0f",
}
MODEL_DIGESTS = {
    None: "7360bc6624f75412a96afb20",  # as in 0.1.0
    "int8": "385673e7d4ce8b6e41a850e2",
    "int4": "c92116e3a46581f35dc176c0",  # format version 3
}


def list_thread_ids():
    return {thread.id for thread in psutil.Process().threads()}


@pytest.mark.parametrize(("architecture", "types"), KNOWN_ANSWERS)
def test_arithmetic_is_unchanged(architecture, types):
    config = create_config(parse_settings(QUANTIZABLE_SETTINGS | select_architecture(architecture)))
    fields = dict(zip(("weight_type", "cache_type"), types.split(":"), strict=False))
    config = msgspec.structs.replace(config, **fields)
    for instruction_set in list_instruction_sets():
        answer = LlamaBackend(config, Kernels(2, instruction_set)).compute_known_answer()
        assert answer.startswith(KNOWN_ANSWERS[architecture, types]), instruction_set


def test_changed_thread_count_replaces_the_pool_and_keeps_the_arithmetic():
    config = create_config(parse_settings(QUANTIZABLE_SETTINGS | select_architecture("Llama")))
    backend = LlamaBackend(msgspec.structs.replace(config, weight_type="BF16"), Kernels(1))
    initial_ids = list_thread_ids()
    for thread_count in (4, 2, 3):
        backend.set_thread_count(thread_count)
        assert backend.compute_known_answer().startswith(KNOWN_ANSWERS["Llama", "BF16"])
        assert len(list_thread_ids() - initial_ids) == thread_count - 1


@pytest.mark.parametrize("quantization", MODEL_DIGESTS)
def test_import_is_unchanged(tmp_path, quantization):
    tensors = generate_tensors(QUANTIZABLE_SETTINGS)
    source = write_checkpoint(tmp_path / "checkpoint", QUANTIZABLE_SETTINGS, tensors)
    manifest = import_checkpoint(source, tmp_path / "model", quantization=quantization)
    assert manifest.digest.startswith(MODEL_DIGESTS[quantization])
