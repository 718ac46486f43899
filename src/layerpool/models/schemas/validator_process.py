"""Validates values in child processes, within limits on CPU time and memory.

jsonschema-rs holds the GIL and cannot be interrupted, and some patterns take it minutes. A child
reads one job from each line, and exits with its input. It imports little, so that it starts fast.
"""

from __future__ import annotations

import atexit
import contextlib
import json
import signal
import subprocess
import sys
import threading
from functools import lru_cache

from layerpool.errors import LayerpoolError
from layerpool.models.exact_json import decode_exact_json
from layerpool.models.schemas.validation import check_unique_keys, create_validator
from layerpool.models.schemas.violations import UNLOCATED_VIOLATION, describe_violation

MAX_VALIDATION_CPU_S = 2.0
MAX_VALIDATION_MEMORY_BYTES = 512 * 2**20  # enforced on Linux
REPLY_TIMEOUT_S = 10.0  # for a suspended child, and on Windows instead of the limit on CPU time
MAX_ATTEMPT_COUNT = 3
MAX_IDLE_PROCESS_COUNT = 2
CACHED_VALIDATOR_COUNT = 8

_idle_processes: list[subprocess.Popen[bytes]] = []


class ValidationAbortedError(LayerpoolError):
    """A validation ended without a verdict."""


def find_violation(schema_text: str, text: str) -> str | None:
    """Return why the JSON `text` is invalid, or None. An object must not repeat a key.

    Raises `ValidationAbortedError`. This blocks, so it must not run on an event loop.
    """
    job = json.dumps([schema_text, text]).encode() + b"\n"
    for _ in range(MAX_ATTEMPT_COUNT):
        process = _acquire_process()
        verdicts = _run_job(process, job)
        if len(verdicts) == 2 and len(_idle_processes) < MAX_IDLE_PROCESS_COUNT:
            _idle_processes.append(process)
        else:
            _stop_process(process)
        if verdicts:
            return verdicts[-1]
        if sys.platform != "win32" and process.returncode == -signal.SIGPROF:
            raise ValidationAbortedError(
                f"the validation takes more than {MAX_VALIDATION_CPU_S:g} s of CPU time"
            )
    raise ValidationAbortedError(
        f"the validator process ended ({process.returncode}), {MAX_ATTEMPT_COUNT} times in a row"
    )


def _acquire_process() -> subprocess.Popen[bytes]:
    with contextlib.suppress(IndexError):
        return _idle_processes.pop()
    command = [sys.executable, "-P", "-m", __name__]
    try:
        return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    except OSError as error:
        raise ValidationAbortedError(f"the validator process cannot start: {error}") from None


def _run_job(process: subprocess.Popen[bytes], job: bytes) -> list[str | None]:
    """Return the verdicts that arrive, of two. The second adds the location of a violation."""
    assert process.stdin and process.stdout
    verdicts: list[str | None] = []
    timer = threading.Timer(REPLY_TIMEOUT_S, process.kill)
    timer.start()
    with contextlib.suppress(OSError, json.JSONDecodeError):
        process.stdin.write(job)
        process.stdin.flush()
        while len(verdicts) < 2:
            verdicts.append(json.loads(process.stdout.readline()))
    timer.cancel()
    return verdicts


def _stop_process(process: subprocess.Popen[bytes]) -> None:
    with contextlib.suppress(OSError), process:
        process.kill()


@atexit.register
def stop_idle_processes() -> None:
    while _idle_processes:
        _stop_process(_idle_processes.pop())


def serve_jobs() -> None:
    if sys.platform == "linux":
        import resource

        with contextlib.suppress(ValueError):  # the inherited limit is lower
            resource.setrlimit(resource.RLIMIT_AS, (MAX_VALIDATION_MEMORY_BYTES,) * 2)
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    load_validator = lru_cache(CACHED_VALIDATOR_COUNT)(
        lambda schema_text: create_validator(decode_exact_json(schema_text))
    )
    while (line := sys.stdin.buffer.readline()).endswith(b"\n"):
        schema_text, text = json.loads(line)
        if sys.platform != "win32":
            signal.setitimer(signal.ITIMER_PROF, MAX_VALIDATION_CPU_S)
        try:
            violation = None if load_validator(schema_text).is_valid(text) else UNLOCATED_VIOLATION
            check_unique_keys(text)
        except ValueError as error:
            violation = str(error)
        print(json.dumps(violation), flush=True)
        if violation == UNLOCATED_VIOLATION:
            violation = describe_violation(decode_exact_json(schema_text), text)
        print(json.dumps(violation), flush=True)


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the parent ends this process
    if sys.platform != "win32":
        signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    serve_jobs()
