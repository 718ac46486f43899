"""Runs independent CPU-bound tasks over processes, with a progress bar."""

from __future__ import annotations

import multiprocessing
import os
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import Any, TypeVar

from rich.console import Console
from rich.progress import track

Result = TypeVar("Result")


def get_core_count() -> int:
    if hasattr(os, "sched_getaffinity"):
        return len(os.sched_getaffinity(0))
    return os.cpu_count() or 1


def run_tasks(
    function: Callable[..., Result],
    tasks: Sequence[tuple[Any, ...]],
    process_count: int,
    description: str,
) -> list[Result]:
    """Return `function(*task)` for each task. Below 2 processes, it runs in the caller's."""

    def collect_results(results: Iterable[Result]) -> list[Result]:
        console = Console(stderr=True)
        if not console.is_terminal:
            return list(results)
        return list(track(results, description, len(tasks), console=console, transient=True))

    process_count = min(process_count, len(tasks))
    if process_count < 2:
        return collect_results(function(*task) for task in tasks)
    # The caller may have threads, which rules out fork.
    executor = ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn"))
    try:
        return collect_results(executor.map(function, *zip(*tasks, strict=True)))
    finally:
        executor.shutdown(cancel_futures=True)
