"""Python's keyword arguments and literals, in which some models write a call's arguments."""

from __future__ import annotations

import json
import re

PYTHON_CONSTANTS = {"null": "None", "true": "True", "false": "False"}
KEYWORD_REGEX = r"[A-Za-z_$@][A-Za-z0-9_$@.:-]{0,63}"  # any other key is written as a string

_JSON_CONSTANTS = {python: name for name, python in PYTHON_CONSTANTS.items()}
_TOKEN_PATTERN = re.compile(
    r"""(?P<quote>["'])(?P<characters>(?:\\.|(?!(?P=quote))[^\\])*+)(?P=quote)?"""
    rf"|(?P<keyword>{KEYWORD_REGEX})(?=\s*=)|[A-Za-z]+|\s*=\s*|\)"
)
_STRING_REPLACEMENTS = {'"': r"\"", r"\'": "'", r"\x": r"\u00"}


def convert_keywords(text: str) -> str:
    """Return the JSON object for the `text` after a call's opening parenthesis.

    Numbers and whitespace keep their spelling. An incomplete `text` gives an incomplete object.
    """
    return "{" + _TOKEN_PATTERN.sub(_convert_token, text)


def _convert_token(match: re.Match[str]) -> str:
    if match["quote"]:
        characters = re.sub(
            r'\\.|"', lambda part: _STRING_REPLACEMENTS.get(part[0], part[0]), match["characters"]
        )
        return f'"{characters}"'
    if match["keyword"]:
        return json.dumps(match["keyword"])
    return {"=": ": ", ")": "}", **_JSON_CONSTANTS}.get(match[0].strip(), match[0])
