"""Applies a commit to etcd at most once, although its attempts repeat and can arrive late.

Each commit also writes its sequence number and outcome to a marker key, and does nothing if the
marker has reached that number. One commit at a time uses a marker.
"""

from __future__ import annotations

import asyncio
import base64
from collections.abc import Awaitable, Callable

from layerpool.environment import get_time_s
from layerpool.store.etcd_client import WRITE_HEDGE_DELAYS_S, CorruptValueError, Json, encode_base64
from layerpool.store.validation import MAX_NESTED_CONDITION_COUNT, MAX_OPERATION_COUNT

PostTransaction = Callable[[str, Json], Awaitable[Json | None]]
"""Sends a transaction to an endpoint. Returns None if its lease has ended."""


def create_put(encoded_key: str, value: bytes, lease_id: int = 0) -> Json:
    return {"request_put": {"key": encoded_key, "value": encode_base64(value), "lease": lease_id}}


def _nest_operations(operations: list[Json]) -> list[Json]:
    """Return `operations`, in nested transactions if they exceed `MAX_OPERATION_COUNT`.

    etcd applies `--max-txn-ops` to each path through nested transactions, not to their sum.
    """
    if len(operations) <= MAX_OPERATION_COUNT:
        return operations
    group_size = MAX_OPERATION_COUNT - MAX_NESTED_CONDITION_COUNT
    return [
        {"request_txn": {"success": operations[start : start + group_size]}}
        for start in range(0, len(operations), group_size)
    ]


class MarkedCommit:
    """Every copy of a transaction is an entry of etcd's log, which a slow link must carry.

    A further attempt therefore first sends an empty write that reads the marker. It waits in the
    log behind an earlier copy, so the values are sent again only if that copy is not in the log.
    """

    def __init__(
        self,
        post_transaction: PostTransaction,
        marker: str,
        sequence_number: int,
        conditions: list[Json],
        operations: list[Json],
    ) -> None:
        self._post_transaction = post_transaction
        self._send_time_s: float | None = None  # of the last copy
        self._unanswered_count = 0
        number = b"%020d" % sequence_number
        self._applied, self._conflict = number + b" applied", number + b" conflict"
        # A comparison of the value of an absent key is false.
        is_decided = {"target": "VALUE", "result": "GREATER", "value": encode_base64(number)}
        absent_key = encode_base64(base64.b64decode(marker) + b"/absent")
        self._probe: Json = {
            "compare": [{"key": marker, **is_decided}],
            "success": [{"request_range": {"key": marker}}],
            "failure": [{"request_delete_range": {"key": absent_key}}],
        }
        first_attempt = {
            "compare": conditions,
            "success": [*_nest_operations(operations), create_put(marker, self._applied)],
            "failure": [create_put(marker, self._conflict)],
        }
        self._transaction = self._probe | {"failure": [{"request_txn": first_attempt}]}

    async def run_attempt(self, endpoint: str) -> int | None:
        """Return the commit's revision, or None if it was not applied and never will be."""
        while (send_time_s := self._send_time_s) is not None:
            if self._unanswered_count:  # the probe must not overtake the copy
                await asyncio.sleep(send_time_s + WRITE_HEDGE_DELAYS_S[0] - get_time_s())
            response = await self._post_transaction(endpoint, self._probe)
            if response and response.get("succeeded"):
                return self._decode_outcome(response)
            if send_time_s == self._send_time_s:
                break
        self._send_time_s = get_time_s()
        self._unanswered_count += 1
        try:
            response = await self._post_transaction(endpoint, self._transaction)
        finally:
            self._unanswered_count -= 1
        return self._decode_outcome(response) if response else None

    def _decode_outcome(self, response: Json) -> int | None:
        [result] = response["responses"]
        if not response.get("succeeded"):
            is_applied = result["response_txn"].get("succeeded")
            return int(response["header"]["revision"]) if is_applied else None
        [item] = result["response_range"]["kvs"]
        if item["value"] == encode_base64(self._applied):
            return int(item["mod_revision"])
        if item["value"] != encode_base64(self._conflict):
            raise CorruptValueError("etcd has returned a corrupt marker of a commit")
        return None
