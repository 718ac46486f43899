# Leads that nobody has run

An independent tester (a model) of release 0.5.0 found these by reading the code, and had no time to try them. None is a confirmed bug.

| Lead | Where |
| --- | --- |
| A new leader also discards all cache if the one log holder that it asks takes over 1.5 s, or reconnects late after a coordinator's restart. | [The same cause](bugs/outage-of-log-holder-discards-cache.md) |
| A worker's hanging disk also stalls drains, and moves off a slow worker. | [The same cause](bugs/hanging-worker-disk-blocks-failover.md) |
| Streams that are paused at their grant lose their cache after 20 s without the ledger. | `_apply_grant` in leader/requests.py |
| Each turn of a conversation pins one extent, and those count towards the limit of admitted sequences. Twenty agents with 300 turns each could block admission while memory is free. | `MAX_ADMITTED_COUNT` |
| More than 32 choices that wait for a shared prompt fill the list of candidates, so that key's short prompts cannot bypass them. | `MAX_CANDIDATE_COUNT` |
| During a blocked drain, a prompt within `max_prompt_token_count` can fail after 30 s. | `is_plan_undersized` in planner/snapshot.py |

Other testers (models) found these by reading the changes since 0.5.0.

| Lead | Where |
| --- | --- |
| After the rotation of a join token, the restore of an earlier backup leaves `access.json` without a valid token. | coordinator/storage/revocations.py |
| Tokens that one restore has lost stay revoked in the restore of a newer backup. | `_append_lost_tokens` |
| `_adopted_revocations` never shrinks. | coordinator/storage/store_guard.py |
| A lasting cgroup limit counts as a temporary cap, so a request that can never fit waits. | `withheld_memory_bytes` in desktop/limits.py |
| Cancelling 30,000 to 50,000 waiting lines paused another key's stream for about 2 s, on busy cores (run once). | `_end_lines` in gateway/batches/run.py |
| Behind the proxy, a key at its concurrency limit gets a 429 after a coordinator's kill, because the client's retries end before its slot is freed. | `GATEWAY_TIMEOUT_S` |
