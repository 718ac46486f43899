"""Answers are added to an output file, however an editor has saved it."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from layerpool.cli.batch_results import merge_answers, read_result_ids
from layerpool.errors import LayerpoolError

pytestmark = pytest.mark.unit

SAVED_FORMS = {
    "no_final_newline": lambda text: text.rstrip("\n").encode(),
    "blank_lines": lambda text: text.replace("\n", "\n\n").encode(),
    "byte_order_mark": lambda text: text.encode("utf-8-sig"),
    "crlf": lambda text: text.replace("\n", "\r\n").encode(),
    "utf_16": lambda text: text.encode("utf-16"),
}


def format_results(custom_ids, text="é\u2028"):
    results = ({"id": f"id-{name}", "custom_id": name, "response": text} for name in custom_ids)
    return "".join(json.dumps(result, ensure_ascii=False) + "\n" for result in results)


def merge_into(tmp_path, data, custom_ids):
    (path := tmp_path / "output.jsonl").write_bytes(data)
    (source_path := tmp_path / "source").write_bytes(format_results(custom_ids).encode())
    return merge_answers(source_path, path, {}, is_retry=True)


@pytest.mark.parametrize("form", SAVED_FORMS)
def test_saved_output_gives_the_result_of_a_clean_one(tmp_path, form):
    assert merge_into(tmp_path, SAVED_FORMS[form](format_results("ab")), "bc") == {"a", "b", "c"}
    assert (tmp_path / "output.jsonl").read_bytes() == format_results("abc").encode()


def test_answer_may_exceed_the_limit_of_a_request(tmp_path):
    assert merge_into(tmp_path, format_results("a", "x" * 2**23).encode(), "b") == {"a", "b"}


@pytest.mark.parametrize("line", [b"my notes", b'{"id": "x", "custom_id": "\xe9"}'])
def test_unreadable_output_is_left_alone(tmp_path, line):
    data = format_results("a").encode() + line
    with pytest.raises(LayerpoolError, match=r"line 2 of .*output\.jsonl is no result"):
        merge_into(tmp_path, data, "b")
    assert (tmp_path / "output.jsonl").read_bytes() == data


def test_concurrent_merges_keep_all_answers(tmp_path):
    def merge_part(name):
        custom_ids = [f"{name}-{index}" for index in range(2000)]
        (source_path := tmp_path / name).write_text(format_results(custom_ids))
        merge_answers(source_path, tmp_path / "output.jsonl", {}, is_retry=False)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(merge_part, "abcd"))
    assert len(read_result_ids(tmp_path / "output.jsonl")) == 8000
