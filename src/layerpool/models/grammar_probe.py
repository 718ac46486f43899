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

from layerpool.models.json_grammar import expand_grammar
from layerpool.models.schemas.validation import InvalidSchemaError

MAX_COMPILE_CPU_S = 1.0
POLL_INTERVAL_S = 0.05
CACHED_RESULT_COUNT = 256


@lru_cache(CACHED_RESULT_COUNT)
def compiles_in_time(grammar: str) -> bool:
    command = [sys.executable, "-P", "-m", __name__]
    return subprocess.run(command, input=grammar.encode(), check=False).returncode == 0


def _compile_grammar(grammar: str) -> None:
    with contextlib.suppress(InvalidSchemaError):
        # The vocabulary of single bytes lacks the model's special tokens.
        source = re.sub(r"<\[[-^,\d]+\]>", "<[256]>", expand_grammar(grammar).source)
        llguidance.LLMatcher(llguidance.LLTokenizer("byte"), source, log_level=0).compute_bitmask()


def run_probe() -> None:
    """Exit with 0 if the compilation ended in time, with or without an error."""
    thread = threading.Thread(target=_compile_grammar, args=[sys.stdin.buffer.read().decode()])
    deadline_s = time.process_time() + MAX_COMPILE_CPU_S
    if sys.platform != "win32":  # the signal also ends a call that holds the GIL
        signal.setitimer(signal.ITIMER_PROF, MAX_COMPILE_CPU_S)
    thread.start()
    while thread.is_alive() and time.process_time() < deadline_s:
        thread.join(POLL_INTERVAL_S)
    os._exit(time.process_time() >= deadline_s)


if __name__ == "__main__":
    run_probe()
