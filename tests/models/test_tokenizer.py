import json
import random

import pytest

from layerpool.models import chat_template
from layerpool.models.directory import open_model
from layerpool.models.synthetic import SyntheticConfig, create_model
from layerpool.models.tokenizer import TokenizationError

MESSAGES = [{"role": "user", "content": "{{ 1 + 1 }}"}]


@pytest.fixture
def model(tmp_path):
    create_model(tmp_path, SyntheticConfig(1, 1024))
    return open_model(tmp_path)


def decode_pieces(model, token_ids):
    return list(map(model.tokenizer.create_detokenizer().decode_next, token_ids))


@pytest.mark.parametrize("text", ["a 😀 b", "日本語のテキスト", "👩‍👩‍👧", " bake\r\n\tme\0"])
def test_split_characters_are_emitted_whole(model, text):
    assert "".join(decode_pieces(model, model.tokenizer.encode(text))) == text


def test_character_is_emitted_with_its_last_byte(model):
    assert decode_pieces(model, "😀語".encode()) == ["", "", "", "😀", "", "", "語"]


def test_invalid_utf8_decodes_to_replacement_characters(model):
    content = random.Random(0).randbytes(5000) + b"."
    assert "".join(decode_pieces(model, content)) == content.decode(errors="replace")


def test_chat_template_keeps_message_content_as_text(model):
    expected = "<|start|>user\n{{ 1 + 1 }}<|end|>\n<|start|>assistant\n"
    token_ids = model.tokenizer.encode_chat(MESSAGES)
    assert token_ids == model.tokenizer.encode(expected)
    assert model.manifest.end_token_ids[0] in token_ids
    assert "".join(decode_pieces(model, token_ids)) == "user\n{{ 1 + 1 }}\nassistant\n"


def test_template_whitespace_special_tokens_and_json(model):
    config = {"bos_token": {"content": "B"}, "pad_token": None, "add_bos_token": True}
    (model.path / "tokenizer_config.json").write_text(json.dumps(config))
    template = "\ufeff  {% if true %}\r\n{{ bos_token }}{{ '<é>' | tojson }}\r\n  {% endif %}\r\n"
    (model.path / "chat_template.jinja").write_bytes(template.encode())
    assert model.tokenizer.encode_chat(MESSAGES) == model.tokenizer.encode('B"<é>"\n')


@pytest.mark.parametrize(
    ("template", "message"),
    [
        ("{{ messages.__class__.__mro__ }}", "unsafe"),
        ("{{ raise_exception('roles must alternate') }}", "roles must alternate"),
        ("{{ messages[0].content + 1 }}", "chat template failed"),
        ("{% if %}", "chat template failed"),
    ],
)
def test_template_failure_is_a_tokenization_error(model, template, message):
    (model.path / "chat_template.jinja").write_text(template)
    with pytest.raises(TokenizationError, match=message):
        model.tokenizer.encode_chat(MESSAGES)


def test_missing_template_and_surrogate_are_tokenization_errors(model):
    (model.path / "chat_template.jinja").unlink()
    with pytest.raises(TokenizationError, match="no chat template"):
        model.tokenizer.encode_chat(MESSAGES)
    with pytest.raises(TokenizationError, match="surrogate at index 1"):
        model.tokenizer.encode("a\ud83d")


@pytest.mark.parametrize("template", ["hi", [{"name": "default", "template": "hi"}]])
def test_template_may_be_in_the_tokenizer_config(model, template):
    (model.path / "chat_template.jinja").unlink()
    (model.path / "tokenizer_config.json").write_text(json.dumps({"chat_template": template}))
    assert model.tokenizer.encode_chat(MESSAGES) == model.tokenizer.encode("hi")


def test_strftime_now_reads_the_injected_clock(model, monkeypatch):
    (model.path / "chat_template.jinja").write_text("{{ strftime_now('%Y-%m') }}")
    monkeypatch.setattr(chat_template, "get_unix_time_s", lambda: 1.7e9)
    assert model.tokenizer.encode_chat(MESSAGES) == model.tokenizer.encode("2023-11")


def test_variables_reach_the_template_but_replace_no_builtin(model):
    (model.path / "chat_template.jinja").write_text("{{ enable_thinking }}{{ bos_token }}")
    token_ids = model.tokenizer.encode_chat(
        MESSAGES, variables={"enable_thinking": False, "bos_token": "x"}
    )
    assert token_ids == model.tokenizer.encode("False<|start|>")
