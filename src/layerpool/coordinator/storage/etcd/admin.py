"""etcd's membership and status requests. Each goes to one member, without failover."""

from __future__ import annotations

import base64

from layerpool.coordinator.storage.etcd.majority import Membership, Voter
from layerpool.store.etcd import decode_items
from layerpool.store.etcd_client import (
    CorruptValueError,
    EtcdClient,
    EtcdError,
    Json,
    encode_base64,
)

REQUEST_TIMEOUT_S = 1.5
SCAN_TIMEOUT_S = 60.0
SCAN_PAGE_ENTRY_COUNT = 32


class EtcdAdmin:
    def __init__(self, client: EtcdClient) -> None:
        self._client = client

    async def close(self) -> None:
        await self._client.close()

    async def check_quorum(self, url: str) -> bool:
        try:
            await self.read_revision(url)
        except EtcdError:
            return False
        return True

    async def read_revision(self, url: str) -> int:
        """Return once the member has applied all that was committed before the call."""
        response = await self._client.post(url, "kv/range", {"key": "AA=="}, REQUEST_TIMEOUT_S)
        return int(response["header"]["revision"])

    async def commit_empty_entry(self, url: str) -> None:
        """Delete a key that never exists, which adds a log entry but no revision."""
        await self._client.post(url, "kv/deleterange", {"key": "AA=="}, REQUEST_TIMEOUT_S)

    async def compute_hash(self, member: Json, revision: int) -> tuple[int, int]:
        """Return the compacted revision, and a hash of the member's records up to `revision`."""
        await self.read_revision(member["clientURLs"][0])
        response = await self._client.compute_hash(member["peerURLs"][0], revision, SCAN_TIMEOUT_S)
        return int(response.get("compact_revision", 0)), int(response.get("hash", 0))

    async def has_corrupt_value(self, url: str) -> bool:
        request = {"key": "AA==", "range_end": "AA==", "limit": SCAN_PAGE_ENTRY_COUNT}
        while True:
            response = await self._client.post(url, "kv/range", request, SCAN_TIMEOUT_S)
            try:
                decode_items(url, response.get("kvs", []))
            except CorruptValueError:
                return True
            if not response.get("more"):
                return False
            last_key = base64.b64decode(response["kvs"][-1]["key"])
            if last_key < base64.b64decode(str(request["key"])):
                return True
            request["key"] = encode_base64(last_key + b"\0")

    async def get_status(self, url: str) -> Json:
        return await self._client.post(url, "maintenance/status", {}, REQUEST_TIMEOUT_S)

    async def get_cluster_version(self, url: str) -> tuple[int, ...]:
        """Return the lowest major and minor version that can join; () while it is undecided."""
        version = (await self._client.get_versions(url, REQUEST_TIMEOUT_S))["etcdcluster"]
        return () if version == "not_decided" else tuple(map(int, version.split(".")[:2]))

    async def list_members(self, url: str) -> list[Json]:
        response = await self._client.post(url, "cluster/member/list", {}, REQUEST_TIMEOUT_S)
        return list(response["members"])

    async def get_membership(self, url: str) -> Membership:
        response = await self._client.post(url, "cluster/member/list", {}, REQUEST_TIMEOUT_S)
        voters = {
            member["name"]: Voter(member["ID"], member["clientURLs"][0])
            for member in response["members"]
            if member.get("clientURLs") and not member.get("isLearner")
        }
        return Membership(response["header"]["cluster_id"], voters)

    async def change_member(self, url: str, action: str, request: Json) -> Json:
        return await self._client.post(url, f"cluster/member/{action}", request, REQUEST_TIMEOUT_S)

    async def reset_append_stream(self, url: str, status: Json) -> None:
        """Make the leader discard its queued appends for the member at `url`, which has `status`.

        It does so when that member's stream is opened again. The member then reconnects.
        """
        header = status["header"]
        peer_urls = {member["ID"]: member["peerURLs"][0] for member in await self.list_members(url)}
        if status["leader"] not in peer_urls:
            raise EtcdError(f"{url} does not list its leader {status['leader']}")
        headers = {
            "X-Etcd-Cluster-ID": f"{int(header['cluster_id']):x}",
            "X-Raft-To": f"{int(status['leader']):x}",
            "X-Server-Version": status["version"],
        }
        path = f"raft/stream/msgapp/{int(header['member_id']):x}"
        await self._client.open_and_close_stream(
            peer_urls[status["leader"]], path, headers, REQUEST_TIMEOUT_S
        )

    async def transfer_leadership(self, url: str) -> bool:
        """Make another voter the leader of the cluster at `url`. Return False if there is none."""
        leader_id = (await self.get_status(url)).get("leader")
        urls = dict((await self.get_membership(url)).voters.values())
        if leader_id not in urls or len(urls) == 1:
            return False
        leader_url, path = urls.pop(leader_id), "maintenance/transfer-leadership"
        await self._client.post(leader_url, path, {"targetID": min(urls)}, REQUEST_TIMEOUT_S)
        return True
