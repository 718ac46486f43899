"""The store's client for managed etcd. It returns only what a majority of coordinators holds.

etcd's quorum is a majority of its present voters. During a recovery or a rejoin those are fewer
than the enrolled coordinators.
"""

from __future__ import annotations

import asyncio
import ssl
from collections.abc import Awaitable, Callable, Collection, Sequence
from typing import NamedTuple, TypeVar

from layerpool.coordinator.storage.etcd.recovery import is_majority
from layerpool.store.etcd_client import (
    READ_HEDGE_DELAYS_S,
    EtcdClient,
    EtcdError,
    SingleClusterClient,
)

CONFIRMATION_TIMEOUT_S = 1.5

T = TypeVar("T")


class Voter(NamedTuple):
    member_id: str
    client_url: str


class Membership(NamedTuple):
    cluster_id: str
    voters: dict[str, Voter]  # by coordinator name


class MajorityClient(SingleClusterClient):
    def __init__(
        self,
        get_endpoints: Callable[[], Sequence[str]],
        context: ssl.SSLContext,
        get_membership: Callable[[], Membership | None],
        get_enrolled_names: Callable[[], Collection[str]],
    ) -> None:
        super().__init__(get_endpoints, context)
        self._get_membership = get_membership
        self._get_enrolled_names = get_enrolled_names
        self._read_locks: dict[str, asyncio.Lock] = {}  # by coordinator name
        self._queued_reads: dict[Voter, asyncio.Task[str | None]] = {}
        self._read_tasks: set[asyncio.Task[str | None]] = set()

    async def close(self) -> None:
        for task in self._read_tasks:
            task.cancel()
        await super().close()

    def get_cluster_id(self) -> str:
        return self._require_membership().cluster_id

    async def run_attempts(
        self,
        attempt: Callable[[str], Awaitable[T]],
        hedge_delays_s: Sequence[float] = READ_HEDGE_DELAYS_S,
        repeat_delay_s: float = 0.0,
    ) -> T:
        async def run_confirmed_attempt(endpoint: str) -> T:
            membership = self._require_membership()
            result = await attempt(endpoint)
            await self._confirm_majority(membership)
            return result

        return await super().run_attempts(run_confirmed_attempt, hedge_delays_s, repeat_delay_s)

    def _require_membership(self) -> Membership:
        membership = self._get_membership()
        if membership is None or not is_majority(membership.voters, self._get_enrolled_names()):
            raise EtcdError("no majority of the coordinators votes in etcd")
        return membership

    async def _confirm_majority(self, membership: Membership) -> None:
        """Return once a majority of the enrolled coordinators has every committed entry."""
        enrolled_names = set(self._get_enrolled_names())
        if self._require_membership().cluster_id != membership.cluster_id:
            raise EtcdError("etcd was recovered during the request")
        # `membership` may be outdated. But a rejoin takes three voters only down to two, whose
        # quorum is still two: a further removal would need the vote of a stopped member.
        # A lone etcd before 3.4.21 or 3.5.5 answers a write before its log's sync, but no read.
        if 1 < len(enrolled_names) <= 3 and membership.voters.keys() == enrolled_names:
            return
        names = enrolled_names & membership.voters.keys()
        confirmed_names: set[str] = set()
        pending = {self._queue_read(name, membership) for name in names}
        while pending:
            done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            confirmed_names.update(name for task in done if (name := task.result()))
            if is_majority(confirmed_names, enrolled_names):
                return
        raise EtcdError(f"only {len(confirmed_names)} of {len(enrolled_names)} coordinators answer")

    def _queue_read(self, name: str, membership: Membership) -> asyncio.Task[str | None]:
        """Return a linearizable read at voter `name` that has not been sent. Callers share it."""
        voter = membership.voters[name]

        async def send_read() -> str | None:
            async with self._read_locks.setdefault(name, asyncio.Lock()):
                del self._queued_reads[voter]
                try:
                    response = await EtcdClient.post(
                        self, voter.client_url, "kv/range", {"key": "AA=="}, CONFIRMATION_TIMEOUT_S
                    )
                    self.verify_cluster(voter.client_url, membership.cluster_id, response)
                except EtcdError:
                    return None
            return name if response["header"]["member_id"] == voter.member_id else None

        if voter not in self._queued_reads:
            task = self._queued_reads[voter] = asyncio.create_task(send_read())
            self._read_tasks.add(task)
            task.add_done_callback(self._read_tasks.discard)
        return self._queued_reads[voter]
