"""Imports of GGUF files, against imports of the same weights from safetensors."""

import json
import re
from pathlib import Path

import gguf
import numpy as np
import pytest

from benchmarks.llama_gguf import add_config, interleave_rotary_rows
from layerpool.models.directory import open_model
from layerpool.models.files import ModelError
from layerpool.models.llama import create_backend, import_checkpoint
from layerpool.models.llama.gguf_tokenizer import build_tokenizer_files
from layerpool.models.llama.kernels import INSTRUCTION_SET_VARIABLE, list_instruction_sets
from layerpool.models.tokenizer import ModelTokenizer
from tests.models.llama.checkpoints import (
    DEFAULT_SETTINGS,
    MIXTRAL_SETTINGS,
    QWEN_EXPERT_SETTINGS,
    assert_identical,
    generate_tensors,
    run_sequences,
    select_architecture,
    write_checkpoint,
)

SETTINGS = DEFAULT_SETTINGS | {"hidden_size": 256, "intermediate_size": 256, "rope_theta": 512.0}
SETTINGS |= {"num_attention_heads": 4, "head_dim": 64, "rms_norm_eps": 2.0**-17}
TOKENS = ["a", "b", "<end>", "ab"] + [f"<unused{index}>" for index in range(297)]
EXPERT_NAMES = {"w1": "gate", "w2": "down", "w3": "up"}
EXPERT_NAMES |= {f"{name}_proj": name for name in EXPERT_NAMES.values()}
EXPERT_SIZES = {key: SETTINGS[key] for key in SETTINGS if SETTINGS[key] != DEFAULT_SETTINGS[key]}
SEQUENCES = [np.arange(40) * 37 % 301, np.arange(3)]


def encode_tensor(tensor, type_name):
    """The gguf package cannot round to K types, so those get random levels and small units."""
    quantization_type = gguf.GGMLQuantizationType[type_name]
    if not type_name.endswith("_K"):
        return gguf.quantize(tensor, quantization_type)
    shape = (len(tensor), gguf.GGML_QUANT_SIZES[quantization_type][1])
    blocks = np.random.default_rng(int(abs(tensor).sum())).integers(0, 256, shape, np.uint8)
    if type_name == "Q4_K":
        blocks[:, :4] = np.float16([2e-4, 1.5e-3]).view(np.uint8)
    else:
        blocks[:, -2:] = np.float16([4e-5]).view(np.uint8)
    return blocks


def write_gguf(
    path,
    settings,
    select_type,
    metadata=None,
    extra_tensors=None,
    stacks_experts=True,
    **writer_options,
):
    """Return the values of the file's tensors, in the names and the row order of transformers."""
    model_type = settings["model_type"]
    architecture = {"mixtral": "llama", "qwen3_moe": "qwen3moe"}.get(model_type, model_type)
    writer = gguf.GGUFWriter(path, architecture, **writer_options)
    add_config(writer, settings)
    if "num_experts_per_tok" in settings:
        writer.add_expert_count(settings.get("num_experts", settings.get("num_local_experts")))
        writer.add_expert_used_count(settings["num_experts_per_tok"])
    if "moe_intermediate_size" in settings:
        writer.add_expert_feed_forward_length(settings["moe_intermediate_size"])
    if scaling := settings.get("rope_scaling"):
        writer.add_rope_scaling_type(gguf.RopeScalingType(scaling["rope_type"]))
        writer.add_rope_scaling_factor(scaling["factor"])
        writer.add_rope_scaling_orig_ctx_len(scaling["original_max_position_embeddings"])
    writer.add_eos_token_id(2)
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre("qwen2")
    writer.add_token_list(TOKENS)
    writer.add_token_types([3 if token == "<end>" else 1 for token in TOKENS])
    writer.add_token_merges(["a b"])
    writer.add_chat_template("{{ messages[0].content }}{{ eos_token }}")
    for key, value in (metadata or {}).items():
        writer.add_key_value(key, value, gguf.GGUFValueType.get_type(value))
    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH.QWEN3, settings["num_hidden_layers"])
    values, stacks = {}, {}
    for name, tensor in generate_tensors(settings).items():
        type_name = select_type(name) if tensor.ndim == 2 and ".gate." not in name else "F32"
        quantization_type = gguf.GGMLQuantizationType[type_name]
        data = encode_tensor(tensor, type_name)
        values[name] = gguf.dequantize(data, quantization_type)
        if architecture == "llama" and name.endswith(("q_proj.weight", "k_proj.weight")):
            data = interleave_rotary_rows(data, len(data) // settings["head_dim"])
        stored_name = names.get_name(name, try_suffixes=(".weight", ".bias"))
        if match := re.search(r"layers.(\d+).*experts.(\d+).(\w+)", name):
            prefix = f"blk.{match[1]}.ffn_{EXPERT_NAMES[match[3]]}"
            stored_name = f"{prefix}.{match[2]}.weight"
            if stacks_experts:
                stacks.setdefault((f"{prefix}_exps.weight", quantization_type), []).append(data)
                continue
        elif ".gate." in name:
            stored_name = f"blk.{name.split('.')[2]}.ffn_gate_inp.weight"
        writer.add_tensor(stored_name, data, raw_dtype=quantization_type)
    for (name, quantization_type), experts in stacks.items():
        writer.add_tensor(name, np.stack(experts), raw_dtype=quantization_type)
    for name, tensor in (extra_tensors or {}).items():
        writer.add_tensor(name, tensor)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
    return values


def import_both(tmp_path, settings, select_type, **options):
    values = write_gguf(tmp_path / "tiny.gguf", settings, select_type, **options)
    source = write_checkpoint(tmp_path / "checkpoint", settings, values, "F32")
    import_checkpoint(source, tmp_path / "expected")
    return import_checkpoint(str(tmp_path / "tiny.gguf"), tmp_path / "actual")


@pytest.mark.parametrize("architecture", ["Llama", "Qwen2", "Qwen3"])
def test_unquantized_file_gives_the_bits_of_its_checkpoint(tmp_path, architecture):
    settings = SETTINGS | select_architecture(architecture)
    settings["tie_word_embeddings"] = architecture == "Qwen2"
    manifest = import_both(tmp_path, settings, lambda name: "F16")
    assert (manifest.name, manifest.end_token_ids) == ("tiny", (2,))
    actual, expected = (run_sequences(tmp_path / n, SEQUENCES) for n in ("actual", "expected"))
    assert_identical(actual, expected)
    tokenizer = open_model(tmp_path / "actual").tokenizer
    assert tokenizer.encode_chat([{"role": "user", "content": "aba"}]) == [3, 0, 2]


@pytest.mark.parametrize("stacks_experts", [True, False])
@pytest.mark.parametrize(
    "settings", [MIXTRAL_SETTINGS, QWEN_EXPERT_SETTINGS], ids=["mixtral", "qwen"]
)
def test_experts_with_yarn_give_the_bits_of_their_checkpoint(tmp_path, settings, stacks_experts):
    scaling = {"rope_type": "yarn", "factor": 4.0, "original_max_position_embeddings": 256}
    settings = settings | EXPERT_SIZES | {"rope_scaling": scaling}
    manifest = import_both(tmp_path, settings, lambda name: "F16", stacks_experts=stacks_experts)
    assert manifest.max_context_tokens == 1024
    actual, expected = (run_sequences(tmp_path / n, SEQUENCES) for n in ("actual", "expected"))
    assert_identical(actual, expected)


def test_quantized_experts_may_differ_in_type_between_matrices(tmp_path):
    def select_type(name):
        return "Q6_K" if name.endswith("w2.weight") else "Q4_0" if "w3" in name else "Q4_K"

    manifest = import_both(tmp_path, MIXTRAL_SETTINGS | EXPERT_SIZES, select_type)
    assert sorted(manifest.config["tensor_types"].values()) == ["Q4_0"] * 2 + ["Q8_0"] * 2
    actual, expected = (
        run_sequences(tmp_path / n, SEQUENCES)[0][0] for n in ("actual", "expected")
    )
    assert np.median((actual - expected).std(axis=1)) < 0.08 * expected.std()  # 8-bit inputs


def select_q4_k_m_type(name):
    return "Q6_K" if any(part in name for part in ("v_proj", "1.mlp.down", "lm_head")) else "Q4_K"


@pytest.mark.parametrize("file_type", ["Q8_0", "Q4_0", "Q4_K_M"])
def test_quantized_file_is_accurate_and_invariant(tmp_path, monkeypatch, file_type):
    select_type = select_q4_k_m_type if file_type == "Q4_K_M" else lambda name: file_type
    manifest = import_both(tmp_path, SETTINGS, select_type)
    assert manifest.config["weight_type"] == file_type[:4]
    actual = run_sequences(tmp_path / "actual", SEQUENCES)
    expected_logits = run_sequences(tmp_path / "expected", SEQUENCES)[0][0]
    assert (actual[0][0] - expected_logits).std() < 0.08 * expected_logits.std()  # 8-bit inputs
    for instruction_set in list_instruction_sets():
        monkeypatch.setenv(INSTRUCTION_SET_VARIABLE, instruction_set)
        assert_identical(run_sequences(tmp_path / "actual", SEQUENCES, 3, 7), actual)
        assert create_backend(manifest, 2).compute_known_answer() == manifest.known_answer


@pytest.mark.parametrize("type_name", ["Q8_0", "Q4_0", "Q4_K"])
def test_weights_are_imported_without_rounding(tmp_path, type_name):
    values = write_gguf(tmp_path / "tiny.gguf", SETTINGS, lambda name: type_name)
    manifest = import_checkpoint(str(tmp_path / "tiny.gguf"), tmp_path / "model")
    layer = open_model(tmp_path / "model").load_layer(create_backend(manifest, 1), 0)
    actual = layer.embed(np.arange(301))
    np.testing.assert_array_equal(actual.view(np.float32), values["model.embed_tokens.weight"])


def test_split_file_gives_the_same_model(tmp_path):
    write_gguf(tmp_path / "tiny.gguf", SETTINGS, lambda name: "Q8_0")
    expected = import_checkpoint(str(tmp_path / "tiny.gguf"), tmp_path / "expected")
    write_gguf(tmp_path / "tiny.gguf", SETTINGS, lambda name: "Q8_0", split_max_tensors=11)
    source = str(tmp_path / "tiny-00001-of-00002.gguf")
    assert import_checkpoint(source, tmp_path / "actual") == expected
    (tmp_path / "tiny-00002-of-00002.gguf").unlink()
    with pytest.raises(ModelError, match=r"has no tiny-00002-of-00002\.gguf"):
        import_checkpoint(source, tmp_path / "incomplete")


def test_rope_frequencies_are_divided_by_their_tensor(tmp_path):
    divisors = np.float32([1] * 16 + [8] * 16)
    path = tmp_path / "tiny.gguf"
    write_gguf(path, SETTINGS, lambda name: "F16", extra_tensors={"rope_freqs.weight": divisors})
    actual = import_checkpoint(str(path), tmp_path / "model").config["rope_frequencies"]
    np.testing.assert_allclose(actual, 512.0 ** -np.arange(0, 1, 1 / 32) / divisors, rtol=1e-7)


@pytest.mark.parametrize(
    ("metadata", "message"),
    [
        ({"general.architecture": "gemma3"}, "architecture 'gemma3'"),
        ({"llama.expert_count": 8}, r"unsupported tensor blk\.0\.ffn_gate"),
        ({"llama.rope.scaling.type": "longrope", "llama.rope.scaling.factor": 4.0}, "longrope"),
        ({"llama.rope.scaling.type": "yarn", "llama.rope.scaling.attn_factor": 2.0}, "attn_factor"),
        ({"llama.attention.key_length": 64, "llama.rope.dimension_count": 32}, "partial rotation"),
        ({"tokenizer.ggml.pre": "falcon"}, "falcon.*--tokenizer"),
    ],
)
def test_unsupported_metadata_is_refused_by_name(tmp_path, metadata, message):
    write_gguf(tmp_path / "tiny.gguf", SETTINGS, lambda name: "Q8_0", metadata)
    with pytest.raises(ModelError, match=message):
        import_checkpoint(str(tmp_path / "tiny.gguf"), tmp_path / "model")


def test_tokenizer_can_come_from_another_checkpoint(tmp_path):
    path = tmp_path / "tiny.gguf"
    values = write_gguf(path, SETTINGS, lambda name: "Q8_0", {"tokenizer.ggml.pre": "falcon"})
    source = write_checkpoint(tmp_path / "checkpoint", SETTINGS, values)
    import_checkpoint(str(path), tmp_path / "model", tokenizer_source=source)
    assert open_model(tmp_path / "model").tokenizer.encode("abc") == [0, 1, 2]


@pytest.mark.parametrize("size_bytes", [0, 3, 100, 5000, -1000])
def test_truncated_file_is_refused(tmp_path, size_bytes):
    path = tmp_path / "tiny.gguf"
    write_gguf(path, SETTINGS, lambda name: "Q8_0")
    path.write_bytes(path.read_bytes()[:size_bytes])
    with pytest.raises(ModelError, match=r"tiny\.gguf is truncated or not a GGUF file"):
        import_checkpoint(str(path), tmp_path / "model")


@pytest.mark.parametrize("architecture", ["Llama", "Qwen2"])
@pytest.mark.parametrize("window_length", [0, 48])
def test_sliding_window_limits_the_context(tmp_path, architecture, window_length):
    settings = SETTINGS | select_architecture(architecture)
    metadata = {f"{settings['model_type']}.attention.sliding_window": window_length}
    write_gguf(tmp_path / "tiny.gguf", settings, lambda name: "Q8_0", metadata)
    manifest = import_checkpoint(str(tmp_path / "tiny.gguf"), tmp_path / "model")
    assert manifest.max_context_tokens == (window_length or settings["max_position_embeddings"])


def test_tool_template_is_imported_from_both_formats(tmp_path):
    template = "{{ tools[0].function.name }}{% for call in messages[-1].tool_calls %}"
    template += "[TOOL_CALLS][{{ call.function | tojson }}]{% endfor %}"
    metadata = {"tokenizer.chat_template.tool_use": template}
    values = write_gguf(tmp_path / "tiny.gguf", SETTINGS, lambda name: "Q8_0", metadata)
    source = Path(write_checkpoint(tmp_path / "checkpoint", SETTINGS, values))
    (source / "chat_template.jinja").write_text("{{ messages[0].content }}")
    (source / "additional_chat_templates").mkdir()
    (source / "additional_chat_templates/tool_use.jinja").write_text(template)
    messages, tools = [{"role": "user", "content": "a"}], [{"function": {"name": "b"}}]
    for path in (tmp_path / "tiny.gguf", source):
        import_checkpoint(str(path), tmp_path / f"import-{path.name}")
        tokenizer = open_model(tmp_path / f"import-{path.name}").tokenizer
        assert tokenizer.encode_chat(messages, tools) == [1]
        assert tokenizer.encode_chat(messages)[0] == 0


PIECES = {"▁": -9, "a": -9, "b": -9, "▁a": -3, "ab": -1, "▁ab": -2, "ba": -4}
CONTROL_TOKENS = ["<s>", "</s>", "[INST]", "<|eom_id|>", "<|end_of_text|>"]
SENTENCEPIECE_TOKENS = ["<unk>", *CONTROL_TOKENS, *(f"<0x{n:02X}>" for n in range(256)), *PIECES]


def create_sentencepiece_tokenizer(directory, **values):
    values |= {"model": "llama", "tokens": SENTENCEPIECE_TOKENS}
    values |= {"bos_token_id": 1, "eos_token_id": 2, "scores": [0] * 262 + list(PIECES.values())}
    values["token_type"] = [2] + [3] * len(CONTROL_TOKENS) + [6] * 256 + [1] * len(PIECES)
    files = build_tokenizer_files({f"tokenizer.ggml.{k}": v for k, v in values.items()})
    for file_name, content in files.items():
        (directory / file_name).write_bytes(content)
    assert json.loads(files["tokenizer_config.json"]) == {"bos_token": "<s>", "eos_token": "</s>"}
    return ModelTokenizer(directory)


@pytest.mark.parametrize(
    ("values", "text", "expected"),
    [
        ({}, "ab bab é", "<s> ▁ab ▁ b ab ▁ <0xC3> <0xA9>"),
        ({}, "[INST] ab</s>ab", "<s> [INST] ▁ab </s> ab"),
        ({}, " ab", "<s> ▁ab"),
        ({"add_space_prefix": False, "add_eos_token": True}, "ab ab", "<s> ab ▁ab </s>"),
    ],
)
def test_sentencepiece_vocabulary_encodes_as_its_checkpoint(tmp_path, values, text, expected):
    token_ids = create_sentencepiece_tokenizer(tmp_path, **values).encode(text)
    assert [SENTENCEPIECE_TOKENS[token_id] for token_id in token_ids] == expected.split()


def test_end_tokens_that_the_file_does_not_name_end_an_answer(tmp_path):
    token_ids = create_sentencepiece_tokenizer(tmp_path).end_token_ids
    actual = [SENTENCEPIECE_TOKENS[token_id] for token_id in token_ids]
    assert actual == ["</s>", "<|eom_id|>", "<|end_of_text|>"]
