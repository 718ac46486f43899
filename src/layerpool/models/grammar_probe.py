"""A program that compiles the grammar on its standard input, within a limit of CPU time.

llguidance cannot be interrupted, and some small schemas take it minutes. So a process compiles a
request's grammar only after this program has. It imports little, as each new grammar starts it.
"""

from __future__ import annotations

import contextlib
import os
import re
import signal
import subprocess
import sys
import threading
import time
from functools import lru_cache

import llguidance

from layerpool.errors import PoolUnavailableError
from layerpool.models.json_grammar import (
    create_library_matcher,
    expand_grammar,
    name_tool,
    split_grammar,
)
from layerpool.models.schemas.validation import InvalidSchemaError

MAX_COMPILE_CPU_S = 1.0
POLL_INTERVAL_S = 0.05
CACHED_RESULT_COUNT = 256
EXIT_TIMEOUT_S = 15.0  # for a suspended child
MAX_ATTEMPT_COUNT = 2

_TIMEOUT_EXIT_CODE = 3  # an exception and Windows' `TerminateProcess` give 1
_EACH_SCHEMA_OPTION = "--each-schema"


@lru_cache(CACHED_RESULT_COUNT)
def describe_timeout(grammar: str) -> str | None:
    """Return None if `grammar` compiles in time. Otherwise name the schema that does not.

    Raises `PoolUnavailableError`, which is not cached, if no child gives a verdict.
    """
    if _run_child(grammar).returncode == 0:
        return None
    problem = f"does not compile within {MAX_COMPILE_CPU_S:g} s of CPU time"
    tool_names = [tool_name for tool_name, _ in split_grammar(grammar)]
    index = 0
    if len(tool_names) > 1:
        index = len(_run_child(grammar, _EACH_SCHEMA_OPTION).stdout)
    if index >= len(tool_names):
        return f"the combination of the schemas {problem}"
    return name_tool(tool_names[index], f"the schema {problem}")


def _run_child(grammar: str, *options: str) -> subprocess.CompletedProcess[bytes]:
    command = [sys.executable, "-P", "-m", __name__, *options]
    verdict_codes = [0, _TIMEOUT_EXIT_CODE]
    if sys.platform != "win32":
        verdict_codes.append(-signal.SIGPROF)
    for _ in range(MAX_ATTEMPT_COUNT):
        try:
            child = subprocess.run(
                command, input=grammar.encode(), stdout=subprocess.PIPE, timeout=EXIT_TIMEOUT_S
            )
        except subprocess.TimeoutExpired:
            cause = f"did not exit within {EXIT_TIMEOUT_S:g} s"
        except OSError as error:
            cause = f"cannot start: {error.strerror}"
        else:
            if child.returncode in verdict_codes:
                return child
            cause = f"ended ({child.returncode})"
    raise PoolUnavailableError(f"the process that checks the request's schemas {cause}")


def _compile_grammars(grammars: list[str]) -> None:
    """Write one byte after each."""
    for grammar in grammars:
        with contextlib.suppress(InvalidSchemaError):
            # The vocabulary of single bytes lacks the model's special tokens.
            source = re.sub(r"<\[\d+\]>", "<[256]>", expand_grammar(grammar).source)
            create_library_matcher(llguidance.LLTokenizer("byte"), source).compute_bitmask()
        print(end=".", flush=True)


def run_probe() -> None:
    """Exit with 0 if the compilation ended in time, with or without an error."""
    grammars = [sys.stdin.buffer.read().decode()]
    if _EACH_SCHEMA_OPTION in sys.argv:
        grammars = [part for _, part in split_grammar(grammars[0])]
    thread = threading.Thread(target=_compile_grammars, args=[grammars])
    deadline_s = time.process_time() + MAX_COMPILE_CPU_S
    if sys.platform != "win32":  # the signal also ends a call that holds the GIL
        signal.setitimer(signal.ITIMER_PROF, MAX_COMPILE_CPU_S)
    thread.start()
    while thread.is_alive() and time.process_time() < deadline_s:
        thread.join(POLL_INTERVAL_S)
    os._exit(_TIMEOUT_EXIT_CODE if time.process_time() >= deadline_s else 0)


if __name__ == "__main__":
    run_probe()
