"""The draft process: answers each `DraftJob` on its standard input, and exits with that input.

Its argument is the draft model's directory.
"""

from __future__ import annotations

import contextlib
import os
import signal
import sys
from pathlib import Path

import msgspec

from layerpool.coordinator.drafter.model import DraftModel
from layerpool.coordinator.samplers.frames import encode_frame, read_frame
from layerpool.models.directory import open_model
from layerpool.models.parallel import get_core_count
from layerpool.protocol.draft_jobs import DraftJob

MAX_THREAD_COUNT = 4  # more gain little on a small model, and a worker may share the machine


def serve_drafts(model_directory: Path) -> None:
    output = os.fdopen(os.dup(sys.stdout.fileno()), "wb", buffering=0)
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())  # a library's output must not corrupt a frame
    thread_count = min(max(get_core_count() // 2, 1), MAX_THREAD_COUNT)
    model = DraftModel(open_model(model_directory), thread_count)
    while frame := read_frame():
        [job] = msgspec.msgpack.decode(frame, type=list[DraftJob])
        output.write(encode_frame([model.run_job(job)]))


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the coordinator ends this process
    with contextlib.suppress(BrokenPipeError, msgspec.DecodeError):  # the coordinator has ended
        serve_drafts(Path(sys.argv[1]))
