from hypothesis import given
from hypothesis import strategies as st

from layerpool.gateway.text import OutputDecoder

texts = st.text("abc", min_size=1, max_size=4)


class PieceDetokenizer:
    def __init__(self, pieces):
        self.decode_next = pieces.__getitem__


@given(st.lists(texts, min_size=1, max_size=10), st.lists(texts, max_size=3), st.booleans())
def test_output_equals_a_search_of_the_whole_text(pieces, stop_strings, has_end_token):
    expected_text, expected_reason = "", "stop" if has_end_token else "length"
    for piece in pieces:
        expected_text += piece
        if offsets := [expected_text.find(stop) for stop in stop_strings if stop in expected_text]:
            expected_text, expected_reason = expected_text[: min(offsets)], "stop"
            break

    max_tokens = len(pieces) + has_end_token
    decoder = OutputDecoder(PieceDetokenizer(pieces), max_tokens, (len(pieces),), stop_strings)
    text = ""
    while decoder.finish_reason is None:
        text += decoder.decode_next(decoder.token_count)
    assert (text, decoder.finish_reason) == (expected_text, expected_reason)


def test_only_a_possible_stop_string_is_held_back():
    decoder = OutputDecoder(PieceDetokenizer(["xa", "b", "xa", "a"]), 9, (), ["abc"])
    assert [decoder.decode_next(index) for index in range(4)] == ["x", "", "abx", "a"]
