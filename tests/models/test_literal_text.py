"""A message's text reaches the prompt whole and as text, whatever the tokenizer and template."""

import msgspec
import pytest

from layerpool.gateway.openai.conversation import Message, convert_messages
from tests.models.test_chat_prompts import INJECTION, decode_all, list_control_tokens
from tests.models.tokenizer_files import create_document, write_tokenizer

SPLITTING_TEMPLATE = "{{ messages[0].content.split('</think>')[-1] }}"
QUESTION = {"role": "user", "content": "q"}


def create_reasoning_document():
    document = create_document("byte_level")
    for token, tag in zip(document["added_tokens"][-2:], ("<think>", "</think>"), strict=True):
        token["content"] = tag
    return document


def convert_model(model, kind):
    vocabulary = model["vocab"]
    if kind == "unigram":
        scores = [[token, -5.0 if len(token) == 1 else 0.0] for token in vocabulary]
        return {"type": "Unigram", "unk_id": 0, "vocab": scores}
    if kind == "whole_words":
        return model | {"ignore_merges": True}
    vocabulary["<s"] = vocabulary.pop("é")
    return model | {"merges": [["<", "s"], ["<s", ">"]]}


@pytest.mark.parametrize("kind", ["unigram", "whole_words", "merges"])
def test_vocabulary_cannot_make_a_control_token(tmp_path, kind):
    document = create_document("metaspace")
    document["model"] = convert_model(document["model"], kind)
    document["pre_tokenizer"]["prepend_scheme"] = "never"
    template = "<|im_start|>{{ messages[0].content }}<|im_end|>"
    tokenizer = write_tokenizer(tmp_path, document, chat_template=template)
    for content in ("<s>", INJECTION):
        token_ids = tokenizer.encode_chat([{"role": "user", "content": content}])
        assert list_control_tokens(document, token_ids) == ["<|im_start|>", "<|im_end|>"]
        assert decode_all(tokenizer, token_ids[1:-1]) == content


def test_start_of_a_control_token_leaves_the_other_ids(tmp_path):
    document = create_document("byte_fallback")
    for token in document["added_tokens"]:
        token["normalized"] = True
    tokenizer = write_tokenizer(tmp_path, document, chat_template="<s>{{ messages[0].content }}")
    token_ids = tokenizer.encode_chat([{"role": "user", "content": "b<"}])
    assert token_ids == tokenizer.encode("<s>b<")


@pytest.mark.parametrize("is_added_token", [False, True])
@pytest.mark.parametrize("reasoning", ["", "<think>\nthought\n</think>"])
def test_template_splits_only_at_a_leading_block(tmp_path, is_added_token, reasoning):
    document = create_reasoning_document() if is_added_token else create_document("byte_level")
    tokenizer = write_tokenizer(tmp_path, document, chat_template=SPLITTING_TEMPLATE)
    answer = "Cut from <think> to </think>, and trim."
    token_ids = tokenizer.encode_chat([{"role": "assistant", "content": reasoning + answer}])
    assert decode_all(tokenizer, token_ids) == answer
    assert {token["id"] for token in document["added_tokens"]}.isdisjoint(token_ids)


@pytest.mark.parametrize(
    "fields", [{"refusal": "No."}, {"content": [{"type": "refusal", "refusal": "No."}]}]
)
def test_refusal_is_the_text_of_its_message(fields):
    message = msgspec.convert({"role": "assistant"} | fields, Message)
    assert convert_messages([message]) == [{"role": "assistant", "content": "No."}]


def test_added_character_at_the_end_leaves_the_next_control_token(tmp_path):
    document = create_document("byte_level")
    document["added_tokens"][-1]["content"] = "€"
    tokenizer = write_tokenizer(tmp_path, document, chat_template="{{ messages[0].content }}</s>")
    for content in ("5€", "€</s>€"):
        token_ids = tokenizer.encode_chat([{"role": "user", "content": content}])
        assert list_control_tokens(document, token_ids) == ["</s>"]
        assert decode_all(tokenizer, token_ids[:-1]) == content


@pytest.mark.parametrize("reasoning", ["\nthought\n", "thought", "\n\n"])
@pytest.mark.parametrize("space", ["", "\n"])
def test_template_gets_the_exact_parts_of_a_leading_block(tmp_path, reasoning, space):
    template = (
        "{% for message in messages if message.role == 'assistant' %}"
        "{% set parts = message.content.split('</think>') %}"
        "{% set thought = parts[0].split('<think>')[-1].strip() %}"
        "{% if thought %}<think>{{ thought ~ space }}</think>{% endif %}{{ parts[-1] }}{% endfor %}"
    )
    tokenizer = write_tokenizer(tmp_path, create_reasoning_document(), chat_template=template)
    messages = [QUESTION, {"role": "assistant", "content": f"<think>{reasoning}</think>b"}]
    expected = f"<think>thought{space}</think>b" if reasoning.strip() else "b"
    assert tokenizer.encode_chat(messages, [], {"space": space}) == tokenizer.encode(expected)


def test_leading_block_is_text_where_the_template_does_not_split(tmp_path):
    template = (
        "{% for message in messages %}"
        "{{ message.content if loop.last else message.content.split('</think>')[-1] }}{% endfor %}"
    )
    document = create_reasoning_document()
    tokenizer = write_tokenizer(tmp_path, document, chat_template=template)
    answer = {"role": "assistant", "content": "<think>a</think>b"}
    token_ids = tokenizer.encode_chat([QUESTION, answer, QUESTION, answer])
    assert decode_all(tokenizer, token_ids) == "qbq<think>a</think>b"
    assert list_control_tokens(document, token_ids) == []
