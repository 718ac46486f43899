"""Runs `layerpool` with an event loop that blocks in each iteration, for admission_burst.py.

The first argument names a file. Once it exists, it holds the delay of an iteration in seconds.
Each commit of the ledger is printed.
"""

from __future__ import annotations

import asyncio
import sys
import time
from collections.abc import Coroutine
from pathlib import Path
from typing import Any

import uvloop

from layerpool.cli.main import main
from layerpool.ledger.committer import HeadWriter
from layerpool.ledger.layout import Head
from layerpool.store.interface import Page

POLL_INTERVAL_S = 0.1

iteration_count = 0
commit_writes = HeadWriter.commit_writes


async def commit_and_print(writer: HeadWriter, head: Head, writes: Page) -> None:
    start_s, first_count = time.monotonic(), iteration_count
    await commit_writes(writer, head, writes)
    print(
        f"ledger commit at {start_s:.1f}: {time.monotonic() - start_s:.2f} s, "
        f"{iteration_count - first_count} iterations, {len(writes)} keys, "
        f"{sum(len(value or b'') for value in writes.values())} bytes, "
        f"{sum('/record/' in key and value is not None for key, value in writes.items())} records",
        flush=True,
    )


async def delay_iterations(delay_path: Path) -> None:
    global iteration_count
    while not delay_path.exists():
        await asyncio.sleep(POLL_INTERVAL_S)
    delay_s = float(delay_path.read_text())
    while True:
        time.sleep(delay_s)
        iteration_count += 1
        await asyncio.sleep(0)


async def run_with_delays(coroutine: Coroutine[Any, Any, None], delay_path: Path) -> None:
    task = asyncio.create_task(delay_iterations(delay_path))
    try:
        await coroutine
    finally:
        task.cancel()


if __name__ == "__main__":
    path, run_loop = Path(sys.argv.pop(1)), uvloop.run
    uvloop.run = lambda coroutine: run_loop(run_with_delays(coroutine, path))  # type: ignore[assignment, misc]
    HeadWriter.commit_writes = commit_and_print  # type: ignore[assignment, method-assign]
    main()
