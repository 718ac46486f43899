import json

import pytest
import tokenizers
from hypothesis import given, settings
from hypothesis import strategies as st

from layerpool.gateway.openai.text import OutputDecoder
from tests.models.tokenizer_files import FAMILIES, SPECIAL_TOKENS, create_document, write_tokenizer

pytestmark = pytest.mark.unit

texts = st.text("abc", min_size=1, max_size=4)
END_TOKEN_ID = SPECIAL_TOKENS.index("</s>")
START_TOKEN_ID = SPECIAL_TOKENS.index("<|im_start|>")


class PieceDetokenizer:
    def __init__(self, pieces):
        self.decode_next = pieces.__getitem__

    def decode_pending(self):
        return ""


def decode_until_finished(decoder, token_ids):
    text = ""
    while decoder.finish_reason is None:
        text += decoder.decode_next(token_ids[decoder.token_count])
    return text, decoder.finish_reason, decoder.token_count


def search_prefixes(prefix_texts, stop_strings, has_end_token):
    """Return the expected text, finish reason and token count, given the text after each token."""
    for token_count, text in enumerate(prefix_texts, 1):
        if offsets := [text.find(stop) for stop in stop_strings if stop in text]:
            return text[: min(offsets)], "stop", token_count
    return text, "stop" if has_end_token else "length", token_count + has_end_token


@given(st.lists(texts, min_size=1, max_size=10), st.lists(texts, max_size=3), st.booleans())
def test_output_equals_a_search_of_the_whole_text(pieces, stop_strings, has_end_token):
    prefix_texts = ["".join(pieces[: index + 1]) for index in range(len(pieces))]
    max_tokens = len(pieces) + has_end_token
    decoder = OutputDecoder(PieceDetokenizer(pieces), max_tokens, (len(pieces),), stop_strings)
    expected = search_prefixes(prefix_texts, stop_strings, has_end_token)
    assert decode_until_finished(decoder, range(max_tokens)) == expected


def test_only_a_possible_stop_string_is_held_back():
    decoder = OutputDecoder(PieceDetokenizer(["xa", "b", "xa", "a"]), 9, (), ["abc"])
    assert [decoder.decode_next(index) for index in range(4)] == ["x", "", "abx", "a"]


@pytest.mark.parametrize("family", FAMILIES)
def test_text_equals_the_decoding_of_prompt_and_output(tmp_path, family):
    document = create_document(family)
    tokenizer = write_tokenizer(tmp_path, document)
    decode = tokenizers.Tokenizer.from_str(json.dumps(document)).compile().decode
    size = len(document["model"]["vocab"])
    # Merged tokens, added tokens and an id past the vocabulary are at the end.
    frequent_ids = [*tokenizer.encode(" a\n€😀é\ufffd<s>"), *range(size - 4, size + 4)]
    runs = st.one_of(
        st.sampled_from(frequent_ids).map(lambda token_id: [token_id]),
        st.integers(END_TOKEN_ID + 1, size - 1).map(lambda token_id: [token_id]),
        st.sampled_from(["€", "😀", "\n"]).map(tokenizer.encode),
    )

    @settings(max_examples=400, deadline=None)
    @given(
        st.text(" a\n€", max_size=6).map(lambda text: tokenizer.encode(f"<s>{text}<s>")),
        st.lists(runs, min_size=1, max_size=30).map(lambda items: [x for r in items for x in r]),
        st.lists(st.text(" a\n€", min_size=1, max_size=2), max_size=2),
        st.booleans(),
    )
    def check_output(prompt, output, stop_strings, has_end_token):
        prompt_length = len(decode(prompt))
        prefix_texts = [
            decode(prompt + output[: i + 1])[prompt_length:] for i in range(len(output))
        ]
        token_ids = output + [END_TOKEN_ID] * has_end_token
        detokenizer = tokenizer.create_detokenizer(prompt)
        decoder = OutputDecoder(detokenizer, len(token_ids), (END_TOKEN_ID,), stop_strings)
        expected = search_prefixes(prefix_texts, stop_strings, has_end_token)
        assert decode_until_finished(decoder, token_ids) == expected

    check_output()


@pytest.mark.parametrize("family", ["byte_level", "byte_fallback"])
def test_output_completes_a_character_of_the_prompt(tmp_path, family):
    tokenizer = write_tokenizer(tmp_path, create_document(family))
    token_ids = tokenizer.encode("a😀b")
    decoder = OutputDecoder(tokenizer.create_detokenizer(token_ids[:-3]), 3, (), [])
    assert decode_until_finished(decoder, token_ids[-3:])[0] == "😀b"


@pytest.mark.parametrize("family", FAMILIES)
@pytest.mark.parametrize(
    ("stop", "expected"),
    [
        ("<|im_start|>", ("a\n", "stop")),
        ("\n<|im_start|>", ("a", "stop")),
        ("\n<|im_start|>b", ("a", "stop")),
        ("<|im_start|>c", ("a\nbc", "length")),
    ],
)
def test_stop_string_matches_a_special_token(tmp_path, family, stop, expected):
    tokenizer = write_tokenizer(tmp_path, create_document(family))
    prompt = tokenizer.encode("x")
    output = tokenizer.encode("xa\nbc")[len(prompt) :]
    output.insert(2, START_TOKEN_ID)
    special_token_ids = {"<|im_start|>": START_TOKEN_ID}
    decoder = OutputDecoder(tokenizer.create_detokenizer(prompt), 5, (), [stop], special_token_ids)
    assert decode_until_finished(decoder, output)[:2] == expected
