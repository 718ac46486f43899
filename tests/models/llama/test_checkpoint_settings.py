"""Settings beside tokenizer.json are applied as transformers 5.27 applies them, or refused."""

import json

import pytest

from layerpool.coordinator.model_files.model_source import open_or_import_model
from layerpool.models.files import ModelError
from layerpool.models.llama import tokenizer_files
from layerpool.models.llama.settings import parse_settings
from tests.models.llama.checkpoints import (
    DEFAULT_SETTINGS,
    MIXTRAL_SETTINGS,
    generate_tensors,
    select_architecture,
    write_checkpoint,
)
from tests.models.test_chat_prompts import decode_all
from tests.models.tokenizer_files import create_document, write_tokenizer

NEXT_TOKEN_ID = create_document("byte_level")["added_tokens"][-1]["id"] + 1
LLAMA_CLASS = {"tokenizer_class": "LlamaTokenizer"}


def open_import(directory):
    return open_or_import_model(str(directory / "checkpoint"), directory / "data")


def import_model(directory, family, config, architecture="Llama"):
    settings = DEFAULT_SETTINGS | select_architecture(architecture) | {"vocab_size": 400}
    if architecture == "Mixtral":
        settings = MIXTRAL_SETTINGS | {"vocab_size": 400}
    write_checkpoint(directory / "checkpoint", settings, generate_tensors(settings))
    write_tokenizer(directory / "checkpoint", create_document(family), **config)
    return open_import(directory)


@pytest.mark.parametrize(
    ("architecture", "config", "expected"),
    [
        ("Llama", LLAMA_CLASS, " b<s>c</s> d"),
        ("Llama", LLAMA_CLASS | {"legacy": False}, " b<s>c</s> d"),
        ("Llama", LLAMA_CLASS | {"legacy": True}, " b<s> c</s> d"),
        ("Llama", LLAMA_CLASS | {"add_prefix_space": False}, "b<s>c</s> d"),
        ("Llama", {"legacy": False}, " b<s> c</s>  d"),
        ("Mistral", LLAMA_CLASS | {"legacy": False}, " b<s> c</s>  d"),
        ("Mixtral", LLAMA_CLASS | {"legacy": False}, " b<s> c</s>  d"),
        ("Qwen2", {"add_prefix_space": True}, " b<s> c</s> d"),
        ("Qwen2", {"add_prefix_space": False}, "b<s>c</s> d"),
    ],
)
def test_spaces_follow_the_tokenizer_class(tmp_path, architecture, config, expected):
    family = "byte_level" if architecture == "Qwen2" else "byte_fallback"
    tokenizer = import_model(tmp_path, family, config, architecture).tokenizer
    assert decode_all(tokenizer, tokenizer.encode("b<s>c</s> d")) == expected


@pytest.mark.parametrize(
    "config", [{}, {"added_tokens_decoder": {NEXT_TOKEN_ID: {"content": "<end>"}}}]
)
def test_token_of_the_config_alone_is_added(tmp_path, config):
    tokenizer = import_model(tmp_path, "byte_level", config | {"eos_token": "<end>"}).tokenizer
    assert tokenizer.encode("<end>") == [NEXT_TOKEN_ID]
    assert NEXT_TOKEN_ID in tokenizer.end_token_ids
    assert tokenizer.special_token_ids["<end>"] == NEXT_TOKEN_ID


def test_flags_of_the_config_have_priority(tmp_path):
    config = {"added_tokens_decoder": {1: {"content": "<s>", "special": True, "rstrip": True}}}
    tokenizer = import_model(tmp_path, "byte_level", config).tokenizer
    assert tokenizer.encode("<s> b") == tokenizer.encode("<s>b")


@pytest.mark.parametrize("token_id", [1, NEXT_TOKEN_ID + 1])
def test_token_with_a_conflicting_id_is_refused(tmp_path, token_id):
    config = {"added_tokens_decoder": {token_id: {"content": "<end>"}}}
    with pytest.raises(ModelError, match=f"added_tokens_decoder .*<end>.* {token_id}"):
        import_model(tmp_path, "byte_level", config)


@pytest.mark.parametrize("config", [LLAMA_CLASS, {"added_tokens_decoder": {1: {"content": "<a>"}}}])
def test_import_that_ignored_the_config_stays_current(tmp_path, monkeypatch, config):
    with monkeypatch.context() as patch:
        patch.setattr(tokenizer_files, "apply_tokenizer_config", lambda *arguments: {})
        previous_path = import_model(tmp_path, "byte_fallback", config).path
    (tmp_path / "checkpoint/config.json").touch()
    assert open_import(tmp_path).path == previous_path
    assert json.loads((previous_path / "tokenizer.json").read_text())["normalizer"]


def test_bidirectional_attention_is_refused():
    with pytest.raises(ModelError, match="is_causal"):
        parse_settings(DEFAULT_SETTINGS | {"is_causal": False})


def test_mistral_has_its_window_whatever_use_sliding_window_says():
    settings = select_architecture("Mistral") | {"sliding_window": 64, "use_sliding_window": False}
    assert parse_settings(DEFAULT_SETTINGS | settings).max_context_tokens == 64


@pytest.mark.parametrize(
    ("config", "files"),
    [
        ({"pad_token": "<b>", "unk_token": "<a>"}, {}),
        ({"eot_token": "<b>", "eos_token": "<a>"}, {}),
        ({"additional_special_tokens": ["<b>"], "extra_special_tokens": {"x_token": "<a>"}}, {}),
        ({"additional_special_tokens": ["<c>"], "extra_special_tokens": ["<a>", "<b>"]}, {}),
        ({"eos_token": "<b>"}, {"added_tokens": {"<b>": NEXT_TOKEN_ID + 1, "<a>": NEXT_TOKEN_ID}}),
        ({}, {"special_tokens_map": {"additional_special_tokens": ["<a>", "<b>"]}}),
    ],
)
def test_new_tokens_get_the_ids_of_transformers(tmp_path, config, files):
    import_model(tmp_path, "byte_level", config)
    for name, document in files.items():
        (tmp_path / f"checkpoint/{name}.json").write_text(json.dumps(document))
    tokenizer = open_or_import_model(str(tmp_path / "checkpoint"), tmp_path / "new").tokenizer
    assert tokenizer.encode("<a><b>") == [NEXT_TOKEN_ID, NEXT_TOKEN_ID + 1]


def render_template(directory, family, config, architecture, template):
    config = config | {"chat_template": template + "{{ messages[0].content }}"}
    tokenizer = import_model(directory, family, config, architecture).tokenizer
    return tokenizer, tokenizer.encode_chat([{"role": "user", "content": "b"}])


@pytest.mark.parametrize(
    ("architecture", "family", "config", "expected"),
    [
        ("Llama", "byte_fallback", LLAMA_CLASS, "<s></s><unk>"),
        ("Llama", "byte_fallback", LLAMA_CLASS | {"bos_token": None}, "</s><unk>"),
        ("Llama", "byte_level", LLAMA_CLASS, ""),
        ("Mistral", "byte_level", {"tokenizer_class": "GPT2Tokenizer"}, ""),
        ("Llama", "byte_level", {"tokenizer_class": "GPT2Tokenizer"}, "<|endoftext|>" * 3),
        ("Qwen2", "byte_level", {}, "<|endoftext|>" * 2),
        ("Llama", "byte_level", {"extra_special_tokens": {"image": "<a>"}}, "<a>"),
        ("Llama", "byte_level", {"model_specific_special_tokens": {"image": "<a>"}}, "<a>"),
    ],
)
def test_template_gets_the_named_tokens_of_transformers(
    tmp_path, architecture, family, config, expected
):
    template = "{{ bos_token }}{{ eos_token }}{{ unk_token }}{{ image }}"
    tokenizer, token_ids = render_template(tmp_path, family, config, architecture, template)
    assert decode_all(tokenizer, token_ids) == expected + "b"
    assert len(token_ids) == expected.count("<") + 1


def test_special_tokens_are_split_on_request(tmp_path):
    config = {"split_special_tokens": True}
    tokenizer, token_ids = render_template(tmp_path, "byte_level", config, "Llama", "<s><|turn|>")
    assert len(token_ids) == len("<s>") + 2
    assert tokenizer.encode("<s><|turn|>b") == token_ids
    token_ids = tokenizer.encode_chat([{"role": "user", "content": "<|turn|>"}])
    assert decode_all(tokenizer, token_ids) == "<s><|turn|><|turn|>"
    assert len(token_ids) == len("<s>") + 1 + len("<|turn|>")

    earlier_tokenizer = open_import(tmp_path).restore_original_tokenizer().tokenizer
    assert len(earlier_tokenizer.encode("<s>")) == 1
