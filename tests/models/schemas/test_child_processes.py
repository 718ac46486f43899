"""The limits on compiling a schema and on validating a value, and the loss of their processes."""

import json
import signal
import subprocess
import sys

import pytest

from layerpool.errors import PoolUnavailableError
from layerpool.models import grammar_probe
from layerpool.models.json_grammar import GrammarBuilder, OutputSchema
from layerpool.models.schemas import validator_process
from layerpool.models.schemas.validator_process import ValidationAbortedError, find_violation
from tests.models.schemas.matchers import classify_answer

pytestmark = [
    pytest.mark.multiprocess,
    pytest.mark.skipif(sys.platform == "win32", reason="needs POSIX signals"),
]

NODE = {"$ref": "#/$defs/node"}
LEAF = {"type": "array", "uniqueItems": True}


@pytest.fixture
def pending_signals(monkeypatch):
    """Each new child process gets the next signal of this list."""
    signal_numbers = []

    class SignaledProcess(subprocess.Popen):
        def __init__(self, *arguments, **options):
            super().__init__(*arguments, **options)
            if signal_numbers:
                self.send_signal(signal_numbers.pop(0))

    validator_process.stop_idle_processes()
    grammar_probe.describe_timeout.cache_clear()
    monkeypatch.setattr(subprocess, "Popen", SignaledProcess)
    return signal_numbers


def create_grammar():
    builder = GrammarBuilder()
    return builder.format_grammar({"start": builder.add_schema(OutputSchema(LEAF))})


@pytest.mark.parametrize("keyword", ["anyOf", "oneOf"])
def test_violation_under_a_recursive_union_is_located(keyword):
    branches = [
        {"type": "object", "properties": {"op": {"const": index}, "left": NODE}}
        for index in range(6)
    ]
    schema = {"$defs": {"node": {keyword: [LEAF, *branches]}}, "properties": {"filter": NODE}}
    text = '{"filter":' + '{"op":5,"left":' * 40 + "[7,7]" + "}" * 41
    violation = find_violation(json.dumps(schema), text)
    assert violation.startswith("at #/filter: ") and violation.endswith(keyword)
    assert classify_answer(schema, text) == "error"
    assert classify_answer(schema, text.replace("7,7", "7,8")) == "stop"


def test_reference_into_a_union_keeps_the_verdict():
    schema = {"anyOf": [LEAF], "items": {"$ref": "#/anyOf/0"}}
    assert find_violation(json.dumps(schema), "[[1, 1]]") == "the value violates its schema"


def test_slow_validation_ends_at_its_limit():
    schema_text = json.dumps({"items": {"not": {"pattern": "(?=.*x)(?=.*y)"}}})
    with pytest.raises(ValidationAbortedError, match="more than 2 s of CPU time"):
        find_violation(schema_text, json.dumps(["a" * 30_000] * 100))
    assert find_violation(schema_text, '["a"]') is None


def test_killed_validator_is_replaced(pending_signals):
    pending_signals.append(signal.SIGKILL)
    assert "non-unique" in find_violation(json.dumps(LEAF), "[1, 1]")
    assert not pending_signals


def test_suspended_validator_has_a_timeout(pending_signals, monkeypatch):
    monkeypatch.setattr(validator_process, "REPLY_TIMEOUT_S", 0.1)
    pending_signals += [signal.SIGSTOP] * validator_process.MAX_ATTEMPT_COUNT
    with pytest.raises(ValidationAbortedError, match="times in a row"):
        find_violation("{}", json.dumps("a" * 10**6))


def test_killed_probe_is_repeated(pending_signals):
    pending_signals.append(signal.SIGKILL)
    assert grammar_probe.describe_timeout(create_grammar()) is None


@pytest.mark.parametrize("signal_name", ["SIGKILL", "SIGSTOP"])
def test_lost_probe_is_not_cached(pending_signals, monkeypatch, signal_name):
    pending_signals += [signal.Signals[signal_name]] * grammar_probe.MAX_ATTEMPT_COUNT
    with monkeypatch.context() as patch, pytest.raises(PoolUnavailableError):
        patch.setattr(grammar_probe, "EXIT_TIMEOUT_S", 0.2)
        grammar_probe.describe_timeout(create_grammar())
    assert grammar_probe.describe_timeout(create_grammar()) is None
