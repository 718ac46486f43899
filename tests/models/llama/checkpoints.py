"""Tiny generated checkpoints, and a driver that runs sequences through a model's layers."""

import json

import numpy as np

from layerpool.models.directory import open_model
from layerpool.models.interface import BLOCK_TOKEN_COUNT, BatchLayout
from layerpool.models.llama import create_backend

DEFAULT_SETTINGS = {
    "architectures": ["LlamaForCausalLM"],
    "model_type": "llama",
    "vocab_size": 301,
    "hidden_size": 48,
    "intermediate_size": 528,
    "num_hidden_layers": 2,
    "num_attention_heads": 6,
    "num_key_value_heads": 2,
    "head_dim": 16,
    "rms_norm_eps": 1e-5,
    "rope_theta": 500.0,
    "max_position_embeddings": 512,
    "tie_word_embeddings": False,
    "eos_token_id": 2,
}
QUANTIZABLE_SETTINGS = DEFAULT_SETTINGS | {"hidden_size": 64, "intermediate_size": 544}
TOKENIZER = {
    "version": "1.0",
    "added_tokens": [],
    "model": {"type": "BPE", "vocab": {"a": 0, "b": 1, "c": 2}, "merges": []},
}


def select_architecture(name):
    return {"architectures": [f"{name}ForCausalLM"], "model_type": name.lower()}


MIXTRAL_SETTINGS = QUANTIZABLE_SETTINGS | select_architecture("Mixtral")
MIXTRAL_SETTINGS |= {"intermediate_size": 96, "num_local_experts": 4, "num_experts_per_tok": 2}
QWEN_EXPERT_SETTINGS = QUANTIZABLE_SETTINGS | {
    "architectures": ["Qwen3MoeForCausalLM"],
    "model_type": "qwen3_moe",
    "moe_intermediate_size": 160,
    "num_experts": 18,
    "num_experts_per_tok": 3,
    "norm_topk_prob": True,
}


def list_mlp_shapes(settings):
    hidden_size = settings["hidden_size"]
    size = settings.get("moe_intermediate_size", settings["intermediate_size"])
    shapes = [(size, hidden_size), (size, hidden_size), (hidden_size, size)]
    prefix, names = "mlp", ["gate_proj", "up_proj", "down_proj"]
    if settings["model_type"] == "mixtral":
        prefix, names = "block_sparse_moe", ["w1", "w3", "w2"]
    matrices = dict(zip(names, shapes, strict=True))
    if expert_count := settings.get("num_experts", settings.get("num_local_experts")):
        matrices = {"gate": (expert_count, hidden_size)} | {
            f"experts.{index}.{name}": shape
            for index in range(expert_count)
            for name, shape in matrices.items()
        }
    return {f"{prefix}.{name}": shape for name, shape in matrices.items()}


def generate_tensors(settings):
    """Return float32 tensors whose values are exact in both bfloat16 and float16."""
    hidden_size = settings["hidden_size"]
    query_size = settings["num_attention_heads"] * settings["head_dim"]
    key_size = settings["num_key_value_heads"] * settings["head_dim"]
    shapes = {"model.embed_tokens": (settings["vocab_size"], hidden_size)}
    shapes["model.norm"] = (hidden_size,)
    if not settings["tie_word_embeddings"]:
        shapes["lm_head"] = shapes["model.embed_tokens"]
    for index in range(settings["num_hidden_layers"]):
        for name, shape in {
            "input_layernorm": (hidden_size,),
            "post_attention_layernorm": (hidden_size,),
            "self_attn.q_proj": (query_size, hidden_size),
            "self_attn.k_proj": (key_size, hidden_size),
            "self_attn.v_proj": (key_size, hidden_size),
            "self_attn.o_proj": (hidden_size, query_size),
            **list_mlp_shapes(settings),
        }.items():
            shapes[f"model.layers.{index}.{name}"] = shape
    shapes = {f"{name}.weight": shape for name, shape in shapes.items()}
    for index in range(settings["num_hidden_layers"]):
        prefix = f"model.layers.{index}.self_attn"
        if settings["model_type"] == "qwen2":
            for name, size in (("q", query_size), ("k", key_size), ("v", key_size)):
                shapes[f"{prefix}.{name}_proj.bias"] = (size,)
        if settings["model_type"] in ("qwen3", "qwen3_moe"):
            for name in "qk":
                shapes[f"{prefix}.{name}_norm.weight"] = (settings["head_dim"],)
    generator = np.random.default_rng(0)
    return {
        name: np.float32(
            generator.integers(-128, 128, shape) / 512 if len(shape) == 2
            else generator.integers(64, 192, shape) / 128
        )
        for name, shape in shapes.items()
    }  # fmt: skip


def write_safetensors(path, tensors, dtype):
    """`dtype` is that of all tensors, or a function of a tensor's name."""
    header, data = {}, bytearray()
    for name, tensor in tensors.items():
        tensor_type = dtype(name) if callable(dtype) else dtype
        encoded = {
            "BF16": (tensor.view(np.uint32) >> 16).astype(np.uint16),
            "F16": tensor.astype(np.float16),
            "F32": tensor,
            "F64": tensor.astype(np.float64),
        }[tensor_type].tobytes()
        offsets = [len(data), len(data) + len(encoded)]
        header[name] = {"dtype": tensor_type, "shape": tensor.shape, "data_offsets": offsets}
        data += encoded
    header_bytes = json.dumps(header).encode()
    path.write_bytes(len(header_bytes).to_bytes(8, "little") + header_bytes + data)


def write_checkpoint(directory, settings, tensors, dtype="BF16", shard_count=1):
    directory.mkdir()
    (directory / "config.json").write_text(json.dumps(settings))
    (directory / "tokenizer.json").write_text(json.dumps(TOKENIZER))
    if shard_count == 1:
        write_safetensors(directory / "model.safetensors", tensors, dtype)
        return str(directory)
    weight_map = {name: f"{index % shard_count}.safetensors" for index, name in enumerate(tensors)}
    for file_name in set(weight_map.values()):
        shard = {name: tensors[name] for name in tensors if weight_map[name] == file_name}
        write_safetensors(directory / file_name, shard, dtype)
    (directory / "model.safetensors.index.json").write_text(json.dumps({"weight_map": weight_map}))
    return str(directory)


def run_sequences(model_path, sequences, thread_count=1, max_chunk_size=None, seed=0):
    """Return each sequence's logits and cache entries.

    With `max_chunk_size`, each microbatch holds random chunks of a random subset of the sequences.
    Blocks are assigned at random, and unwritten cache entries are NaN.
    """
    model = open_model(model_path)
    manifest = model.manifest
    backend = create_backend(manifest, thread_count)
    layers = [model.load_layer(backend, i) for i in range(manifest.layer_count)]
    generator = np.random.default_rng(seed)
    lengths = np.array([len(sequence) for sequence in sequences])
    block_count = len(sequences) * -(-lengths.max() // BLOCK_TOKEN_COUNT)
    tables = generator.permutation(block_count).astype(np.int32).reshape(len(sequences), -1)
    shape = (len(layers), block_count * BLOCK_TOKEN_COUNT, manifest.cache_bytes_per_token)
    caches = np.full(shape, 0xFF, np.uint8)
    positions = np.zeros_like(lengths)
    logits = [[] for _ in sequences]
    while (counts := lengths - positions).any():
        if max_chunk_size:
            counts = np.minimum(counts, generator.integers(0, max_chunk_size + 1, len(counts)))
        rows = generator.permutation(np.flatnonzero(counts))
        layout = BatchLayout(positions[rows], counts[rows], tables[rows])
        pairs = list(zip(rows[layout.token_rows], layout.token_positions, strict=True))
        activations = layers[0].embed(np.array([sequences[r][p] for r, p in pairs], np.int64))
        for layer, cache in zip(layers, caches, strict=True):
            activations.flags.writeable = False
            activations = layer.forward(activations, layout, cache)
        for (row, _), values in zip(pairs, layers[-1].compute_logits(activations), strict=True):
            logits[row].append(values)
        positions += counts
    layout = BatchLayout(np.zeros_like(lengths), lengths, tables)
    return [np.array(values) for values in logits], caches[:, layout.token_slots]


def assert_identical(actual, expected):
    """Compare the bits of two results of `run_sequences`."""
    actual_logits, expected_logits = np.concatenate(actual[0]), np.concatenate(expected[0])
    assert np.isfinite(expected_logits).all()
    np.testing.assert_array_equal(actual_logits.view(np.uint32), expected_logits.view(np.uint32))
    np.testing.assert_array_equal(actual[1], expected[1])
