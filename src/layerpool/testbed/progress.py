"""Progress of long steps, on standard error."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Callable, Iterator

from rich.console import Console
from rich.progress import BarColumn, Progress, TextColumn, TimeElapsedColumn

from layerpool.environment import get_time_s

POLL_INTERVAL_S = 0.2

console = Console(stderr=True, markup=False, highlight=False, soft_wrap=True)


@contextlib.contextmanager
def show_progress(description: str) -> Iterator[Callable[[float | None, str], None]]:
    """Yield a function that takes the completed fraction, if known, and a detail text.

    A terminal shows a bar during the step. One line with its duration remains in any case.
    """
    columns = TextColumn(description), BarColumn(), TimeElapsedColumn()
    started_s = get_time_s()
    with Progress(
        *columns,
        TextColumn("{task.description}", markup=False),
        console=console,
        transient=True,
        disable=console.quiet or not console.is_terminal,
        refresh_per_second=2,
    ) as progress:
        task = progress.add_task("", total=None)
        yield lambda fraction, detail: progress.update(
            task, total=None if fraction is None else 1, completed=fraction, description=detail
        )
    console.print(f"{description}: {get_time_s() - started_s:.0f} s")


async def wait_for_progress(
    description: str,
    get_fraction: Callable[[], float | None],
    get_detail: Callable[[], str],
    timeout_s: float,
) -> bool:
    """Return True once `get_fraction` reaches 1, or False after `timeout_s`."""
    deadline_s = get_time_s() + timeout_s
    with show_progress(description) as update:
        while ((fraction := get_fraction()) or 0) < 1:
            if get_time_s() >= deadline_s:
                return False
            update(fraction, get_detail())
            await asyncio.sleep(min(POLL_INTERVAL_S, deadline_s - get_time_s()))
    return True


async def wait_for_time(description: str, end_s: float, get_detail: Callable[[], str]) -> None:
    """Show progress until `get_time_s()` reaches `end_s`."""
    duration_s = max(end_s - get_time_s(), 1e-9)
    await wait_for_progress(
        description, lambda: 1 - (end_s - get_time_s()) / duration_s, get_detail, duration_s
    )
