"""A program that compiles the grammar on its standard input, within a limit of CPU time.

llguidance cannot be interrupted, and some small schemas take it minutes. So a process compiles a
request's grammar only after this program has. It imports little, as each new grammar starts it.
"""

from __future__ import annotations

import os
import re
import subprocess
import sys
import threading
import time
from functools import lru_cache

import llguidance

MAX_COMPILE_CPU_S = 1.0
POLL_INTERVAL_S = 0.05
CACHED_RESULT_COUNT = 256


@lru_cache(CACHED_RESULT_COUNT)
def compiles_in_time(grammar: str) -> bool:
    command = [sys.executable, "-P", "-m", __name__]
    return subprocess.run(command, input=grammar.encode(), check=False).returncode == 0


def run_probe() -> None:
    """Exit with 0 if the compilation ended in time, with or without an error."""
    # The vocabulary of single bytes lacks the model's special tokens.
    source = re.sub(r"<\[\d+\]>", "<[256]>", sys.stdin.buffer.read().decode())
    tokenizer = llguidance.LLTokenizer("byte")
    deadline_s = time.process_time() + MAX_COMPILE_CPU_S
    thread = threading.Thread(
        target=lambda: llguidance.LLMatcher(tokenizer, source, log_level=0).compute_bitmask()
    )
    thread.start()
    while thread.is_alive() and time.process_time() < deadline_s:
        thread.join(POLL_INTERVAL_S)
    os._exit(thread.is_alive())


if __name__ == "__main__":
    run_probe()
