"""Set-up shared by the commands that launch a pool."""

from __future__ import annotations

import contextlib
import signal
from collections.abc import Iterator

from layerpool.desktop.operating_system import raise_descriptor_limit
from layerpool.models.parallel import get_core_count
from layerpool.testbed.hosts.pool import LocalPool
from layerpool.testbed.progress import console

MAX_FILE_COUNT = 1_000_000


def list_limitations(pool: LocalPool) -> list[str]:
    """Print and return the reasons why this machine cannot reproduce the scenario's conditions."""
    worker_count = sum(worker.name in pool.local_hosts for worker in pool.spec.workers)
    limitations = []
    if (core_count := get_core_count()) < worker_count:
        limitations.append(
            f"{worker_count} workers share {core_count} cores: speed figures are not meaningful"
        )
    if pool.network.kind == "loopback":
        limitations.append("the hosts use loopback, without link limits")
    for limitation in limitations:
        console.print(f"Warning: {limitation}")
    return limitations


def raise_file_limit() -> None:
    """Each stream needs a socket here and in a coordinator, which inherits the limit."""
    raise_descriptor_limit(MAX_FILE_COUNT)


@contextlib.contextmanager
def interrupt_on_termination() -> Iterator[None]:
    """Make SIGTERM act like Ctrl-C, also in a background job, where the shell ignores SIGINT."""
    previous_handlers = {
        signal.SIGINT: signal.signal(signal.SIGINT, signal.default_int_handler),
        signal.SIGTERM: signal.signal(
            signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT)
        ),
    }
    try:
        yield
    finally:
        for signal_number, handler in previous_handlers.items():
            signal.signal(signal_number, handler)
