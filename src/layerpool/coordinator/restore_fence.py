"""Decides which of two pools that a restore separates may lead a worker.

A restored pool takes a worker only if no other pool with a lease has it. From then on, the pools
that the worker has served refuse it. A restored coordinator that starts beside a running pool is a
trial, and takes no worker until its restart, because that pool may only be restarting.
"""

from __future__ import annotations

from collections.abc import Callable

from layerpool.environment import get_time_s
from layerpool.protocol.messages import RestoreStatus
from layerpool.transport.connection import PeerRefusedError

OTHER_POOL_TIMEOUT_S = 5.0  # longer than the interval at which a refused worker reconnects
TAKEOVER_DELAY_S = 2.0  # in which a worker that has just started reaches its own pool
TRIAL_THRESHOLD_S = 15.0  # longer than workers report the lease of a frozen coordinator
ORIGINAL_ID = ""  # the restore id of a pool that was never restored


class RestoreFence:
    def __init__(
        self, get_restore_ids: Callable[[], list[str]], log_warning: Callable[[str], None]
    ) -> None:
        self.replaced_ids: set[str] = set()  # not saved, since each worker's list has them
        self._get_restore_ids = get_restore_ids
        self._log_warning = log_warning
        self._successor_ids: dict[str, set[str]] = {}  # by own id, as workers have shown them
        self._other_pool_expiry_s = 0.0
        self._first_report_s: float | None = None  # of another pool with a lease
        self._has_accepted_worker = False  # whose list is of this pool
        self._running_ids: set[str] = set()  # of pools that ran for TRIAL_THRESHOLD_S beside it

    def get_status(self, has_lease: bool) -> RestoreStatus:
        own_id = [ORIGINAL_ID, *self._get_restore_ids()][-1]
        return RestoreStatus(own_id, has_lease, frozenset(self._successor_ids.get(own_id, ())))

    def check_worker(
        self, restore_ids: list[str], replaced_ids: list[str], has_other_pool: bool
    ) -> bool:
        """Raise `PeerRefusedError` unless this pool may lead a worker whose list has these ids.

        Return whether the list is of another pool, so that leading the worker is a takeover.
        """
        own_ids = [ORIGINAL_ID, *self._get_restore_ids()]
        *earlier_ids, worker_id = [ORIGINAL_ID, *restore_ids]
        if worker_id != own_ids[-1]:
            if own_ids[-1] in (*earlier_ids, *replaced_ids):
                self._successor_ids.setdefault(own_ids[-1], set()).add(worker_id)
                self._refuse_worker(
                    "a restore has replaced this coordinator's state, so it refuses the restored "
                    "pool's workers; stop it, or, to return to its state, back it up and restore "
                    "that"
                )
            if has_other_pool:  # a worker that has just started has not reached that pool yet
                self._record_running_pool(worker_id)
            is_trial = self._running_ids and not self._has_accepted_worker
            if is_trial or worker_id in self._running_ids:
                self._refuse_worker(
                    "the pool has kept running on other coordinators, so this restored one takes "
                    "none of its workers; to replace that pool, stop those and restart this one"
                )
            if get_time_s() < self._other_pool_expiry_s:
                self._refuse_worker(
                    "the pool still runs on other coordinators, so this restored one takes none "
                    "of its workers; stop those, or this one"
                )
        else:
            self._has_accepted_worker = True
        self.replaced_ids |= {*restore_ids, *replaced_ids}.difference(own_ids)
        return worker_id != own_ids[-1]

    def _record_running_pool(self, restore_id: str) -> None:
        """With workers of its own, this pool counts only reports without an interruption."""
        time_s = get_time_s()
        is_interrupted = self._has_accepted_worker and time_s >= self._other_pool_expiry_s
        if self._first_report_s is None or is_interrupted:
            self._first_report_s = time_s
        self._other_pool_expiry_s = time_s + OTHER_POOL_TIMEOUT_S
        if time_s - self._first_report_s >= TRIAL_THRESHOLD_S:
            self._running_ids.add(restore_id)

    def _refuse_worker(self, message: str) -> None:
        self._log_warning(message)
        raise PeerRefusedError(message)
