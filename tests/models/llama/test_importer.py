"""Checkpoint variants that the importer accepts, and those that it refuses by name."""

import itertools
import json

import msgspec
import numpy as np
import pytest

from layerpool.models.checksums import BlobChecksums
from layerpool.models.directory import open_model
from layerpool.models.files import ModelError
from layerpool.models.llama import create_backend, import_checkpoint
from layerpool.models.llama.safetensors_checkpoint import SafetensorsCheckpoint
from layerpool.models.llama.settings import create_config, parse_settings
from tests.models.llama.checkpoints import (
    DEFAULT_SETTINGS,
    generate_tensors,
    select_architecture,
    write_checkpoint,
)

TENSORS = generate_tensors(DEFAULT_SETTINGS)


@pytest.fixture
def checkpoint_path(tmp_path):
    write_checkpoint(tmp_path / "checkpoint", DEFAULT_SETTINGS, TENSORS)
    return tmp_path / "checkpoint"


def assert_refused(source, directory, message):
    with pytest.raises(ModelError, match=message):
        import_checkpoint(str(source), directory / "model")
    assert not (directory / "model" / "manifest.json").exists()


def test_shards_bom_and_rope_parameters_give_same_model(tmp_path, checkpoint_path):
    expected = import_checkpoint(str(checkpoint_path), tmp_path / "expected")
    settings = dict(DEFAULT_SETTINGS)
    settings["rope_parameters"] = {"rope_type": "default", "rope_theta": settings.pop("rope_theta")}
    source = write_checkpoint(tmp_path / "sharded", settings, TENSORS, shard_count=3)
    text = json.dumps(settings, indent=1)
    (tmp_path / "sharded" / "config.json").write_text(text, "utf-8-sig", newline="\r\n")
    actual = import_checkpoint(source, tmp_path / "actual")
    assert (actual.digest, actual.layers) == (expected.digest, expected.layers)
    assert open_model(tmp_path / "actual").manifest == actual


@pytest.mark.parametrize("location", ["string", "list", "file"])
def test_end_tokens_and_chat_template_are_imported(tmp_path, checkpoint_path, location):
    template = "{{ bos_token }}{{ messages[0].content }}"
    value = {"string": template, "list": [{"name": "default", "template": template}], "file": "a"}
    tokenizer_config = {"bos_token": "c", "chat_template": value[location]}
    (checkpoint_path / "tokenizer_config.json").write_text(json.dumps(tokenizer_config))
    if location == "file":
        (checkpoint_path / "chat_template.jinja").write_text(template)
    (checkpoint_path / "generation_config.json").write_text('{"eos_token_id": [9, 7]}')
    assert import_checkpoint(str(checkpoint_path), tmp_path / "model").end_token_ids == (2, 7, 9)
    tokenizer = open_model(tmp_path / "model").tokenizer
    assert tokenizer.encode_chat([{"role": "user", "content": "ba"}]) == [2, 1, 0]


@pytest.mark.parametrize(
    ("config", "generation_config", "expected_token_ids"),
    [
        ({}, {"eos_token_id": 7}, (7,)),
        ({}, {}, (2,)),
        ({"eos_token_id": 5}, {}, (5,)),
        ({"eos_token_id": None}, {}, ()),
    ],
)
def test_default_end_token_applies_only_if_no_file_has_one(
    tmp_path, checkpoint_path, config, generation_config, expected_token_ids
):
    settings = {key: value for key, value in DEFAULT_SETTINGS.items() if key != "eos_token_id"}
    (checkpoint_path / "config.json").write_text(json.dumps(settings | config))
    (checkpoint_path / "generation_config.json").write_text(json.dumps(generation_config))
    manifest = import_checkpoint(str(checkpoint_path), tmp_path / "model")
    assert manifest.end_token_ids == expected_token_ids


@pytest.mark.parametrize(
    ("tokenizer_config", "mapped_token", "expected_token_id"),
    [
        ({}, "c", 2),
        ({"bos_token": None}, {"content": "c", "lstrip": False}, 2),
        ({"bos_token": "b"}, "c", 2),
        ({"bos_token": "b", "added_tokens_decoder": {}}, "c", 1),
    ],
)
def test_special_tokens_map_is_imported(
    tmp_path, checkpoint_path, tokenizer_config, mapped_token, expected_token_id
):
    special_tokens = {"bos_token": mapped_token, "additional_special_tokens": []}
    (checkpoint_path / "special_tokens_map.json").write_text(json.dumps(special_tokens))
    (checkpoint_path / "tokenizer_config.json").write_text(json.dumps(tokenizer_config))
    (checkpoint_path / "chat_template.jinja").write_text("{{ bos_token }}a")
    import_checkpoint(str(checkpoint_path), tmp_path / "model")
    tokenizer = open_model(tmp_path / "model").tokenizer
    assert tokenizer.encode_chat([{"role": "user", "content": ""}]) == [expected_token_id, 0]


def test_generation_block_renders_its_body(tmp_path, checkpoint_path):
    (checkpoint_path / "chat_template.jinja").write_text(
        "{% set suffix = 'a' %}{% for message in messages %}\n"
        "  {% generation %}\n{% set suffix = 'c' %}{{ message.content }}{% endgeneration %}\n"
        "{{ suffix }}{% endfor %}"
    )
    import_checkpoint(str(checkpoint_path), tmp_path / "model")
    tokenizer = open_model(tmp_path / "model").tokenizer
    assert tokenizer.encode_chat([{"role": "assistant", "content": "b"}]) == [1, 0]


@pytest.mark.parametrize(
    ("overrides", "expected_token_count"),
    [
        (select_architecture("Mistral") | {"sliding_window": 128}, 128),
        (select_architecture("Mistral") | {"sliding_window": None}, 512),
        (select_architecture("Mistral") | {"max_position_embeddings": 32768}, 4096),
        (select_architecture("Qwen2") | {"sliding_window": 128}, 512),
        (select_architecture("Qwen2") | {"sliding_window": 128, "use_sliding_window": True}, 128),
    ],
)
def test_sliding_window_limits_the_context(overrides, expected_token_count):
    assert parse_settings(DEFAULT_SETTINGS | overrides).max_context_tokens == expected_token_count


def test_end_tokens_and_stop_strings_of_every_file_are_imported(tmp_path, checkpoint_path):
    expected_digest = import_checkpoint(str(checkpoint_path), tmp_path / "before").digest
    (checkpoint_path / "tokenizer_config.json").write_text('{"eos_token": "a"}')
    (checkpoint_path / "special_tokens_map.json").write_text('{"eos_token": {"content": "b"}}')
    (checkpoint_path / "generation_config.json").write_text('{"stop_strings": "cc"}')
    assert import_checkpoint(str(checkpoint_path), tmp_path / "model").digest == expected_digest
    config = json.loads((tmp_path / "model" / "tokenizer_config.json").read_text())
    assert (config["end_tokens"], config["stop_strings"]) == (["a", "b"], ["cc"])


def test_original_context_length_has_the_priorities_of_transformers():
    key = "original_max_position_embeddings"

    def compute_frequencies(top_level_settings, rope_settings):
        rope = {"rope_type": "llama3", "factor": 8, "low_freq_factor": 1, "high_freq_factor": 4}
        document = DEFAULT_SETTINGS | top_level_settings | {"rope_scaling": rope | rope_settings}
        return create_config(parse_settings(document)).rope_frequencies

    expected = compute_frequencies({}, {key: 64})
    assert compute_frequencies({}, {key: 256}) != expected
    assert compute_frequencies({key: 64}, {key: 256}) == expected
    assert compute_frequencies({key: 64}, {}) == expected
    assert compute_frequencies({"max_position_embeddings": 64}, {}) == expected


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        (select_architecture("Qwen2Moe"), "Qwen2MoeForCausalLM"),
        ({"architectures": ["LlamaForSequenceClassification"]}, "SequenceClassification"),
        ({"hidden_act": "gelu"}, "hidden_act='gelu'"),
        ({"attention_bias": True}, "attention_bias"),
        (select_architecture("Qwen2"), r"q_proj\.bias is missing"),
        ({"quantization_config": {"bits": 4}}, "quantization_config"),
        ({"rope_scaling": {"rope_type": "yarn", "factor": 2, "beta_slow": 64}}, "beta_slow"),
        ({"rope_scaling": {"type": "dynamic", "factor": 2}}, "dynamic"),
        ({"rope_scaling": {"rope_type": "llama3", "factor": 2}}, "low_freq_factor"),
        ({"rope_parameters": {"partial_rotary_factor": 0.5}}, "partial_rotary_factor"),
        ({"head_dim": 24}, "head_dim=24"),
        ({"hidden_size": 50}, "hidden_size"),
        ({"num_key_value_heads": 4}, "num_key_value_heads=4"),
        ({"eos_token_id": 301}, "eos_token_id=301"),
        ({"num_hidden_layers": 3}, r"model\.layers\.2\..* is missing"),
        ({"num_hidden_layers": 1}, r"unsupported tensor model\.layers\.1"),
        ({"vocab_size": 300}, r"embed_tokens.weight has shape \(301, 48\)"),
    ],
)
def test_unsupported_setting_is_refused_by_name(tmp_path, checkpoint_path, overrides, message):
    (checkpoint_path / "config.json").write_text(json.dumps(DEFAULT_SETTINGS | overrides))
    assert_refused(checkpoint_path, tmp_path, message)


def test_float64_checkpoint_is_refused(tmp_path):
    source = write_checkpoint(tmp_path / "checkpoint", DEFAULT_SETTINGS, TENSORS, "F64")
    assert_refused(source, tmp_path, "unsupported dtype F64")


@pytest.mark.parametrize("file_name", ["config.json", "tokenizer.json", "model.safetensors"])
def test_truncated_or_missing_file_is_refused(tmp_path, checkpoint_path, file_name):
    path = checkpoint_path / file_name
    path.write_bytes(path.read_bytes()[:-2])
    assert_refused(checkpoint_path, tmp_path, file_name)
    path.unlink()
    assert_refused(checkpoint_path, tmp_path, file_name)


def test_bit_that_flips_during_a_conversion_fails_the_import(
    tmp_path, checkpoint_path, monkeypatch
):
    read_rows, call_indexes = SafetensorsCheckpoint.read_rows, itertools.count()

    def read_changed_rows(*arguments):
        rows = read_rows(*arguments)
        rows[0, 0] ^= next(call_indexes) == 3
        return rows

    monkeypatch.setattr(SafetensorsCheckpoint, "read_rows", read_changed_rows)
    with pytest.raises(ModelError, match="two conversions of layer 0"):
        import_checkpoint(str(checkpoint_path), tmp_path / "model")
    monkeypatch.undo()
    import_checkpoint(str(checkpoint_path), tmp_path / "model")


def test_existing_model_is_not_overwritten(tmp_path, checkpoint_path):
    import_checkpoint(str(checkpoint_path), tmp_path / "model")
    with pytest.raises(ModelError, match="already holds a model"):
        import_checkpoint(str(checkpoint_path), tmp_path / "model")


def test_backend_refuses_wrong_blob_size_and_format_version(tmp_path, checkpoint_path):
    manifest = import_checkpoint(str(checkpoint_path), tmp_path / "model")
    with pytest.raises(ModelError, match="layer 0 has 4096 bytes"):
        create_backend(manifest, 1).load_layer(0, np.zeros(4096, np.uint8), BlobChecksums([]))
    config = manifest.config | {"format_version": 99}
    with pytest.raises(ModelError, match="format_version 99; expected 1 to 3"):
        create_backend(msgspec.structs.replace(manifest, config=config), 1)
