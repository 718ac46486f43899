# Workers carry the revocations across a restore

## Problem

A restore, `confirm --replace` and a lost WAL each undid every later revocation. The operator had to remember them, just after losing the disk that listed them.
Yet each revocation is already acknowledged only after a worker has saved the generation that follows it.

## Design

A generation lists the revoked token ids, node names and key ids. Revocations only accumulate, so a store takes over those of any signed generation, of any era,
also while it is outdated. It does so before it counts that generation as verified, so before a restored store answers, and before the worker may replace its copy.
The history keeps ids that the store does not know: the operator may have restored the wrong backup, and the next one has that key.

| Option | Result |
| --- | --- |
| A separate signed list that is sent only when it changes | Not built. It needs a second file, message and acknowledgement that must stay in step with the generation. |
| **The list in the generation** | Chosen. No change in the worker. Scripts can revoke any number of keys, so it holds the last 1,024 (19 kB). Tokens and nodes have no limit, as in the signed peer list. |

## Nodes

A revoked name is valid again with a later token, and a backup lacks later tokens.

| Option | Fails when |
| --- | --- |
| Revoke the name for all of the backup's tokens | A desktop was revoked, reinstalled and enrolled after the backup. It stayed in 0.5.0, and would now be refused. |
| Also append the lost tokens | The operator has revoked another node since the restore. Its lost token is now a later one, so it is valid again. |
| Insert the lost tokens in order of time | Peers compare token lists by prefix. |
| **Append them if the store's list is a prefix, and extend its own last revocations over them** | Chosen. If the lists have diverged, only the store's newer tokens validate the name. Two cases stay wrong ([one](bugs/restore-refuses-worker-that-enrolled-again.md), [the other](bugs/second-restore-admits-revoked-worker.md)). |

Lost tokens are appended as revoked, since their roles and expiry times are unknown. The store's own coordinators are exempt: a restored one often has the name of
the lost one, which the operator has revoked, and would exit at the first worker's report.

## What cannot be done

- A revocation that no connecting worker has seen exists nowhere else. An operator's `confirm`, or a worker that was off, lets the store serve until such a worker connects.
- The other writes on a lost only disk, or on a lost majority, have no second copy. Copying prompts and keys to the workers would be a replicated store on untrusted desktops.
  `--replicated` is that store on trusted ones.

**Test.** `tests/coordinator/test_witnessed_revocations.py`.
