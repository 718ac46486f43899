"""The forward pass of tiny checkpoints: accuracy against float64, and bit-level invariance."""

import numpy as np
import pytest

from layerpool.models.interface import BLOCK_TOKEN_COUNT, BatchLayout
from layerpool.models.llama import create_backend, import_checkpoint, probe_layers
from layerpool.models.llama.kernels import INSTRUCTION_SET_VARIABLE, list_instruction_sets
from tests.models.llama.checkpoints import (
    DEFAULT_SETTINGS,
    MIXTRAL_SETTINGS,
    QUANTIZABLE_SETTINGS,
    QWEN_EXPERT_SETTINGS,
    assert_identical,
    generate_tensors,
    run_sequences,
    select_architecture,
    write_checkpoint,
)

pytestmark = pytest.mark.simulated

LLAMA3_SCALING = {
    "rope_type": "llama3",
    "factor": 8.0,
    "low_freq_factor": 1.0,
    "high_freq_factor": 4.0,
    "original_max_position_embeddings": 64,
}
# Rounding makes a random router select other experts, unless it selects nearly all of them.
MOST_EXPERTS_SETTINGS = QWEN_EXPERT_SETTINGS | {"num_experts_per_tok": 15}
VARIANTS = {
    "grouped": ({}, "BF16"),
    "bfloat16-inputs": ({"input_type": "BF16"}, "BF16"),
    "tied-float16": ({"tie_word_embeddings": True, "head_dim": 48}, "F16"),
    "llama3": ({"rope_scaling": LLAMA3_SCALING, "head_dim": 64, "num_key_value_heads": 6}, "BF16"),
    "linear-one-layer": (
        {
            "rope_scaling": {"type": "linear", "factor": 4.0},
            "head_dim": 128,
            "num_key_value_heads": 1,
            "num_hidden_layers": 1,
        },
        "BF16",
    ),
    "qwen2-float32": (select_architecture("Qwen2"), "F32"),
    "qwen3-mixed": (select_architecture("Qwen3"), lambda name: "F32" if "k_" in name else "BF16"),
    "int8": (
        QUANTIZABLE_SETTINGS | select_architecture("Qwen2") | {"quantization": "int8"},
        "BF16",
    ),
    "int4": (QUANTIZABLE_SETTINGS | {"quantization": "int4"}, "F16"),
    "mixtral": (MIXTRAL_SETTINGS, "BF16"),
    "experts-bfloat16-inputs": (
        MIXTRAL_SETTINGS | {"input_type": "BF16", "num_experts_per_tok": 4},
        "BF16",
    ),
    "experts-int8": (MOST_EXPERTS_SETTINGS | {"quantization": "int8"}, "BF16"),
    "experts-int4": (MOST_EXPERTS_SETTINGS | {"quantization": "int4"}, "BF16"),
}
SEQUENCES = [np.random.default_rng(size).integers(0, 301, size) for size in (1, 16, 33, 65, 100)]


@pytest.fixture(scope="module", params=VARIANTS)
def variant(request, tmp_path_factory):
    overrides, dtype = VARIANTS[request.param]
    settings = DEFAULT_SETTINGS | overrides
    tensors = generate_tensors(settings)
    directory = tmp_path_factory.mktemp(request.param)
    source = write_checkpoint(directory / "checkpoint", settings, tensors, dtype)
    manifest = import_checkpoint(
        source, directory / "model", settings.get("input_type", "F32"), settings.get("quantization")
    )
    return directory / "model", manifest, settings, tensors


def compute_frequencies(settings):
    frequencies = settings["rope_theta"] ** -np.arange(0, 1, 2 / settings["head_dim"])
    scaling = settings.get("rope_scaling", {"factor": 1})
    if scaling is not LLAMA3_SCALING:
        return frequencies / scaling["factor"]
    rotation_counts = 64 / (2 * np.pi / frequencies)
    return frequencies * np.interp(rotation_counts, [1, 4], [1 / 8, 1])


def compute_float64_logits(settings, tensors, token_ids):
    length, head_size = len(token_ids), settings["head_dim"]
    group_size = settings["num_attention_heads"] // settings["num_key_value_heads"]
    rotations = np.exp(1j * np.outer(np.arange(length), compute_frequencies(settings)))[:, None]

    def project(values, name):
        return values @ tensors[f"{name}.weight"].T + tensors.get(f"{name}.bias", 0)

    def normalize(values, name):
        mean_squares = (values**2).mean(axis=-1, keepdims=True)
        return values / np.sqrt(mean_squares + 1e-5) * tensors[f"{name}.weight"]

    def rotate(heads):
        pairs = (heads[..., : head_size // 2] + 1j * heads[..., head_size // 2 :]) * rotations
        return np.concatenate([pairs.real, pairs.imag], axis=-1)

    def run_mlp(values, prefix, names=("gate_proj", "up_proj", "down_proj")):
        gates = project(values, f"{prefix}.{names[0]}")
        gated = gates / (1 + np.exp(-gates)) * project(values, f"{prefix}.{names[1]}")
        return project(gated, f"{prefix}.{names[2]}")

    def run_experts(values, prefix, *names):
        shares = np.exp(project(values, f"{prefix}.gate"))
        shares *= shares >= np.sort(shares)[:, [-settings["num_experts_per_tok"]]]
        return sum(
            share[:, None] * run_mlp(values, f"{prefix}.experts.{index}", *names)
            for index, share in enumerate(shares.T / shares.sum(axis=1))
        )

    hidden = tensors["model.embed_tokens.weight"][token_ids].astype(np.float64)
    for index in range(settings["num_hidden_layers"]):
        prefix = f"model.layers.{index}"
        normalized = normalize(hidden, f"{prefix}.input_layernorm")
        queries, keys, values = (
            project(normalized, f"{prefix}.self_attn.{name}_proj").reshape(length, -1, head_size)
            for name in "qkv"
        )
        if settings["model_type"] in ("qwen3", "qwen3_moe"):
            queries = normalize(queries, f"{prefix}.self_attn.q_norm")
            keys = normalize(keys, f"{prefix}.self_attn.k_norm")
        scores = np.einsum("qhd,khd->hqk", rotate(queries), rotate(keys).repeat(group_size, 1))
        weights = np.tril(np.exp(scores / np.sqrt(head_size)))
        weights /= weights.sum(axis=2, keepdims=True)
        attention = np.einsum("hqk,khd->qhd", weights, values.repeat(group_size, 1))
        hidden += project(attention.reshape(length, -1), f"{prefix}.self_attn.o_proj")
        normalized = normalize(hidden, f"{prefix}.post_attention_layernorm")
        if settings["model_type"] == "mixtral":
            hidden += run_experts(normalized, f"{prefix}.block_sparse_moe", ("w1", "w3", "w2"))
        else:
            run_network = run_experts if settings["model_type"] == "qwen3_moe" else run_mlp
            hidden += run_network(normalized, f"{prefix}.mlp")
    head_name = "model.embed_tokens" if settings["tie_word_embeddings"] else "lm_head"
    return project(normalize(hidden, "model.norm"), head_name)


def test_logits_match_float64_forward_pass(variant):
    model_path, _, settings, tensors = variant
    # An error in the router's input also changes the experts' shares.
    error_factor = 1.5 if "num_experts_per_tok" in settings else 1
    for sequence, logits in zip(SEQUENCES, run_sequences(model_path, SEQUENCES)[0], strict=True):
        expected = compute_float64_logits(settings, tensors, sequence)
        assert expected.std() > 0.5
        if quantization := settings.get("quantization"):
            # Each of 14 random matrices adds an independent error: 0.8% at 8 bits, 7% at 4 bits.
            max_relative_error = {"int8": 0.04, "int4": 0.35}[quantization] * error_factor
            assert (logits - expected).std() < max_relative_error * expected.std()
            continue
        tolerance = 0.05 if "input_type" in settings else 0.005  # the cache is float16
        np.testing.assert_allclose(logits, expected, atol=tolerance * error_factor)


@pytest.mark.parametrize("instruction_set", list_instruction_sets())
def test_bits_do_not_depend_on_batch_chunks_threads_or_instruction_set(
    variant, instruction_set, monkeypatch
):
    model_path, manifest, *_ = variant
    expected = run_sequences(model_path, SEQUENCES)
    monkeypatch.setenv(INSTRUCTION_SET_VARIABLE, instruction_set)
    for seed, (thread_count, max_chunk_size) in enumerate([(2, None), (1, 1), (3, 7), (5, 50)]):
        actual = run_sequences(model_path, SEQUENCES, thread_count, max_chunk_size, seed)
        assert_identical(actual, expected)
    backend = create_backend(manifest, 3)
    assert backend.kernels.instruction_set == instruction_set
    assert backend.compute_known_answer() == manifest.known_answer


def test_probe_layer_repeats_panels_of_small_buffer(variant, monkeypatch):
    manifest = variant[1]
    monkeypatch.setattr(probe_layers, "WEIGHT_BUFFER_BYTES", 1024)
    layer = create_backend(manifest, 2).create_probe_layer()
    layout = BatchLayout(np.array([5]), np.array([3]), np.zeros((1, 1), np.int32))
    activations = np.zeros((3, manifest.activation_bytes), np.uint8)
    cache = np.zeros((BLOCK_TOKEN_COUNT, manifest.cache_bytes_per_token), np.uint8)
    np.testing.assert_allclose(
        layer.forward(activations, layout, cache).view(np.float32), 0, atol=1e-30
    )
