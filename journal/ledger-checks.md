# Checking the request ledger

**Problem.** The seeded simulation stubbed limits and usage, and the check on real processes exempted resumes from the daily limit. Neither could
find a wrong charge of the [ledger](ledger.md). These checks were not written by its author.

| Option | Result |
| --- | --- |
| Add limits to the existing seeds | Not tried: it changes the workload of every regression seed, and refusals would remove load from the faults of workers. |
| A second pool type, `--limits`, with the same faults and six more | Chosen. A seed takes about 3 s. |
| Compare each stored commit, not the ledger's memory | Chosen. A crash leaves exactly that state, so each commit is checked as if the ledger had crashed after it. |

Outputs have at most 40 tokens, so grants shrink to 4, 8 or 16 in four seeds of five. Half of the outputs end with a stop token. Otherwise a
lost grant would equal the output's length, and a missing refund would pass.

| Seed | Found | Fix |
| --- | --- | --- |
| 2 | A report that crossed the deletion of a background response was charged without a reservation. | The author had just fixed it too. |
| 0, 54 | `stream_stalled` 0.7 s after an admission that had waited for a failover. | The timeout starts at the stored admission. |
| 510 | A finished stream that was read from a gateway's memory, during a broken connection to the ledger, expired 5 s later with a retention of 6 s. | The gateway reports the read later. |
| 666 | A resume never got a token. Its generation had become idle while it read the stored output, and still referred to the cancelled task. | Closing it clears the task. |
| 804 | Wrong rule: one commit had a grant and the request's deletion, so the store never showed the grant. | A deleted request's committed tokens are exempt. |
| 6 | Wrong rule: a token under an unstored grant, whose gateway then died, had to be charged. | Exempt, but only if that process has died. |
| 413 | Wrong rule: a restored backup had half of a record, and the request had to exist. | Such a request counts as absent from the backup. |

A planted bug that appended tokens after the end took 184 s to detect, because a report must cross a cancellation. One that cancels a
completed response replaced it.

**Not covered by the seeds:** requests with several choices or without streaming, stop strings, log probabilities, `failed`, and a change of the model.
