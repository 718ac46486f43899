# Stored data is converted once

**Problem.** Live code opened old data in branches: four versions of a request, values without a checksum, two old policies, and etcd
directories without a history. Each start scanned for them, and one branch was a known bug: a response from 0.3.0 ran to its end when
it was cancelled. The [request ledger](ledger.md) then changed every key of a request, which no branch could have hidden.

**Design.** The key `schema-version` counts the steps in `migrations/runner.py` that a store has had. A start runs the rest; a restore
is followed by a start. Three rules make that safe.

| Rule | Prevents |
| --- | --- |
| A coordinator takes no lease before the last step, and a step waits while any lease exists. | A running earlier release that stores requests, or adds usage, behind the conversion |
| The first step sets the policy's `format_version` to 2, at which earlier releases exit. | The same for one that starts or thaws later, and a downgrade that would find no request |
| Each commit of a step requires the revision of `schema-version`. | A frozen coordinator that writes a request again after its client has deleted it |

**Options for the requests.**

| Option | Result |
| --- | --- |
| Convert a request at its first read | Rejected: the old formats stay in live code, and unfinished background responses are never read. |
| Write all new keys, then delete all old ones | Rejected: it doubles the store, which may already be at half of its quota. |
| One coordinator under a lock | Rejected: the lock needs a lease and a fence, and the fence alone is enough. |
| Move one request at a time, on condition of its old record | Chosen. Concurrent coordinators derive equal values, since shared values stay until the next step. |

**Usage in local files.** 0.4.0 counted each token in its coordinator's data directory before it sent it, and that coordinator can
start days after the others. The import therefore runs at each start that finds the files, on the new format. They hold a request's
totals, so it adds the difference to the request's `charged_usage`, and a repeated import adds nothing.

The first version replaced the ledger's head by compare-and-swap, which makes the ledger load the store again. Beside eight clients it did not
win once in 60 s, because a busy ledger commits without a pause. It now takes the ledger's claim, which nothing else rewrites, under a lease of its
own. That costs one failover of the ledger for each upgraded coordinator.

**What is not converted.**

- *The original tokenizer.* Imports before 0.4.0 ignored settings of `tokenizer_config.json`. Applying them changes a pool's prompts and
  breaks its stored requests, and a joining coordinator must be able to reproduce either import. It stays a variant of a model.
- *`%json` and `%schema_v1` in a stored grammar.* Other rules give other tokens.
- *Reading a value without a checksum.* A recovery of etcd and a backup read the store before any migration can run. The scan is gone.
- *Histories without ancestors.* The missing history file is now written once, but its ancestors were never recorded.
- *SQLite's file version 1.* It is converted when the file is opened, which a restore does too.

**Costs.**

- A cancellation right after the upgrade returns the stored tokens. A client of 0.3.0 or earlier can have half a second more (up to a
  checkpoint's 128 tokens with 0.1.0), and one of 0.4.0 whatever it received while the disk was full. Computing the whole answer instead was the bug above.
- Tokens that only a local file has counted are lost if their request was deleted or released before the kill.
- 3,000 requests with 2,000 prompt and 500 output tokens took 3.6 s on SQLite, and 14 s with three etcd members on four cores (6 s and 35 s on overloaded ones).
- There is no downgrade, except by a backup.

**Tests.** `tests/upgrade/test_migrations.py` kills the migration of eight backups after each commit, runs four at once, and suspends one at
15 points. The fixtures of 0.4.0 also hold the usage that the release itself reported after a restart and after resuming everything.
