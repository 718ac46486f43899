"""Starts an etcd process: as the only member of a cluster, or as a learner of a running one."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import time
from collections.abc import Coroutine
from typing import Any

from layerpool.coordinator.storage.etcd.admin import EtcdAdmin
from layerpool.coordinator.storage.etcd.process import EtcdProcess
from layerpool.store.etcd_client import EtcdError, Json
from layerpool.store.etcd_database import DatabaseSummary, read_database
from layerpool.transport.tasks import run_concurrently

POLL_INTERVAL_S = 0.1
PROCESS_CHECK_INTERVAL_S = 0.25
INITIAL_START_TIMEOUT_S = 30.0
LEARNER_RETRY_DELAY_S = 0.2
OTHER_LEARNER_TIMEOUT_S = 15.0  # plus the database's transfer at MIN_TRANSFER_BYTES_PER_S
MIN_TRANSFER_BYTES_PER_S = 10_000_000

logger = logging.getLogger(__name__)


class EtcdStarter:
    def __init__(
        self, process: EtcdProcess, admin: EtcdAdmin, name: str, local_url: str, peer_url: str
    ) -> None:
        self._process = process
        self._admin = admin
        self._name = name
        self._local_url = local_url
        self._peer_url = peer_url
        self._timeout_s = INITIAL_START_TIMEOUT_S
        self._eviction_count = 0  # of other learners, since this member's last promotion

    async def start_alone(self, cluster_token: str, is_recovery: bool) -> None:
        await self._process.start_process(
            {
                "initial-cluster": f"{self._name}={self._peer_url}",
                "initial-cluster-token": cluster_token,
                "force-new-cluster": "true" if is_recovery else "false",
            }
        )

        async def wait_for_quorum() -> None:
            while not await self._admin.check_quorum(self._local_url):
                await asyncio.sleep(POLL_INTERVAL_S)

        await self._supervise_step(wait_for_quorum(), "etcd")
        member_id = (await self._admin.get_status(self._local_url))["header"]["member_id"]
        for member in await self._admin.list_members(self._local_url):
            if member["ID"] != member_id:  # `--force-new-cluster` can leave a learner
                await self._admin.change_member(self._local_url, "remove", {"ID": member["ID"]})
            elif member["peerURLs"] != [self._peer_url]:
                update = {"ID": member_id, "peerURLs": [self._peer_url]}
                await self._admin.change_member(self._local_url, "update", update)

    async def start_learner(self, url: str) -> str:
        """Replace this coordinator's member of the cluster at `url`. Return the learner's id."""
        for member in await self._admin.list_members(url):
            if member.get("name") == self._name or self._peer_url in member["peerURLs"]:
                await self._admin.change_member(url, "remove", {"ID": member["ID"]})
        member_id, members = await self._add_learner(url)
        initial_cluster = [
            f"{self._name if member['ID'] == member_id else member['ID']}={member['peerURLs'][0]}"
            for member in members
        ]
        await self._process.start_process(
            {"initial-cluster": ",".join(initial_cluster), "initial-cluster-state": "existing"}
        )
        return member_id

    async def _add_learner(self, url: str) -> tuple[str, list[Json]]:
        """Return its id and all members. Waits for any other learner: etcd allows only one."""
        request = {"peerURLs": [self._peer_url], "isLearner": True}
        start_times_s: dict[str, float] = {}  # by member id
        while True:
            try:
                response = await self._admin.change_member(url, "add", request)
                return response["member"]["ID"], response["members"]
            except EtcdError as error:
                if "too many learner" not in str(error):
                    raise
            await asyncio.sleep(LEARNER_RETRY_DELAY_S)
            await self._evict_stalled_learner(url, start_times_s)

    async def _evict_stalled_learner(self, url: str, start_times_s: dict[str, float]) -> None:
        """Remove any learner that has not caught up within its timeout.

        Each eviction doubles the timeout, so that one of two slow learners finishes.
        """
        transfer_s = int((await self._admin.get_status(url))["dbSize"]) / MIN_TRANSFER_BYTES_PER_S
        timeout_s = (OTHER_LEARNER_TIMEOUT_S + transfer_s) * 2**self._eviction_count
        for member in await self._admin.list_members(url):
            start_s = start_times_s.setdefault(member["ID"], time.monotonic())
            if member.get("isLearner") and time.monotonic() - start_s > timeout_s:
                await self._admin.change_member(url, "remove", {"ID": member["ID"]})
                self._eviction_count += 1
                logger.warning(
                    "removed the etcd learner at %s, which has not caught up within %.0f s",
                    member["peerURLs"][0],
                    timeout_s,
                )

    async def remove_learner(self, url: str) -> None:
        """Call it after a failed join: etcd allows only one learner."""
        with contextlib.suppress(EtcdError):
            for member in await self._admin.list_members(url):
                if member.get("isLearner") and self._peer_url in member["peerURLs"]:
                    await self._admin.change_member(url, "remove", {"ID": member["ID"]})

    async def synchronize_learner(self, url: str, member_id: str) -> DatabaseSummary:
        """Return the learner's database, once it has all that the cluster had at the call."""
        # etcd's own condition is 90% of the leader's index, which a long log meets too early.
        await self._check_learner(url, member_id)
        required = await self._admin.get_status(url)

        async def wait_for_entries() -> None:
            while True:
                await self._check_learner(url, member_id)
                with contextlib.suppress(EtcdError):
                    status = await self._admin.get_status(self._local_url)
                    if int(status.get("raftAppliedIndex", 0)) >= int(required["raftIndex"]):
                        return
                await asyncio.sleep(POLL_INTERVAL_S)

        await self._supervise_step(wait_for_entries(), "the learner")
        for _ in range(round(self._timeout_s / POLL_INTERVAL_S)):  # etcd writes it in batches
            async with self._process.suspend_process():
                database = await asyncio.to_thread(read_database, self._process.directory, ())
            if max(database.revision, 1) >= int(required["header"]["revision"]):
                return database
            await asyncio.sleep(POLL_INTERVAL_S)
        raise EtcdError("the learner has not written its database")

    async def promote_learner(self, url: str, member_id: str) -> None:
        async def request_promotion() -> None:
            while await self._check_learner(url, member_id):
                with contextlib.suppress(EtcdError):
                    await self._admin.change_member(url, "promote", {"ID": member_id})
                    return
                await asyncio.sleep(POLL_INTERVAL_S)

        await self._supervise_step(request_promotion(), "the learner")
        self._eviction_count = 0

    async def _check_learner(self, url: str, member_id: str) -> bool:
        """Return False if the member votes. Raise `EtcdError` if it cannot become a voter."""
        if not await self._admin.check_quorum(url):
            raise EtcdError(f"{url} has no quorum")
        members = {member["ID"]: member for member in await self._admin.list_members(url)}
        if member_id not in members:
            raise EtcdError("the learner was removed")
        return bool(members[member_id].get("isLearner"))

    async def _supervise_step(self, step: Coroutine[Any, Any, None], subject: str) -> None:
        """Raise `EtcdError` if the process exits, stays suspended or exceeds the timeout."""

        async def monitor_process() -> None:
            was_suspended = False
            for _ in range(round(self._timeout_s / PROCESS_CHECK_INTERVAL_S)):
                await asyncio.sleep(PROCESS_CHECK_INTERVAL_S)
                if self._process.pid is None:
                    await self._process.stop_process()
                    raise EtcdError(f"{subject} exited: {self._process.describe_exit()}")
                is_suspended = self._process.is_suspended
                if is_suspended and was_suspended:
                    raise EtcdError(f"{subject} is suspended")
                was_suspended = is_suspended
            timeout_s, self._timeout_s = self._timeout_s, 2 * self._timeout_s  # for a large store
            raise EtcdError(f"{subject} has not started within {timeout_s:.0f} s")

        await run_concurrently(step, monitor_process(), return_when=asyncio.FIRST_COMPLETED)
