"""Converts the pool's policy to format version 2, at which releases up to 0.4.0 exit."""

from __future__ import annotations

from typing import Any

import msgspec

from layerpool.environment import get_unix_time_s
from layerpool.migrations.schema import StepContext

POLICY_KEY = "security/policy"
HISTORY_KEY = "security/history"
DAY_S = 86400
FIRST_ERA = -(2**20)


async def convert_policy(context: StepContext) -> None:
    while entry := await context.store.get(POLICY_KEY):
        policy: dict[str, Any] = msgspec.json.decode(entry.value)
        if policy["format_version"] > 1:
            return
        policy["format_version"] = 2
        if not policy.get("tokenizer_digest"):  # 0.1.0 stored none
            policy["tokenizer_digest"] = context.tokenizer_digest
        # 0.1.0 and 0.2.0 printed the first worker token without an expiry, for a command line.
        token = policy["tokens"][0]
        if token["label"] == "initial" and token.get("expires_at_s") is None:
            token["expires_at_s"] = (int(get_unix_time_s()) // DAY_S + 2) * DAY_S
        puts = {POLICY_KEY: msgspec.json.encode(policy)}
        if await context.store.get(HISTORY_KEY) is None:  # a restore by a later release writes it
            # Each restore by 0.4.0 replaces its predecessor. Era 0 is that of release 0.5.0, which
            # did not count them, so no conversion may follow it.
            era = FIRST_ERA + len(policy.get("restore_ids", ()))
            puts[HISTORY_KEY] = msgspec.json.encode({"format_version": 1, "era": era})
        await context.commit(puts, (), {POLICY_KEY: entry.revision})
