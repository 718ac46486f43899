# Authority expires

## Problem

In 0.5.0, a coordinator that had lost only its store accepted a revoked key for as long as a tester watched. Caches of keys and of the policy were refreshed at each
change, and nothing noticed that the notifications had stopped.

## Options

| Option | Result |
| --- | --- |
| Read the key for each request | Rejected: a linearizable read for each request, and still nothing for open streams. |
| Trust the caches while the lease is valid | Rejected: the lease lasts 2.9 s, and a new one says nothing about a cache that has not been read again. |
| Let a peer or the ledger vouch for the cache | Not built. It would keep one more coordinator serving, but it cannot read requests or files anyway, and each hop adds to the age. |
| **A cache grants access for 2 s after the store has confirmed it** | Chosen. etcd's watcher already verifies all watches every 0.5 s in one request, so this adds none. SQLite cannot lose a notification. |

The first version deferred a stream's callback in the coordinator while the keys were expired. A simulated test then received 34 tokens after the revocation: an update from the ledger
also makes a generation take its stream's tokens. The check is now in the one function that takes them.

## Audit

| Place | Found | Now |
| --- | --- | --- |
| `ApiKeys.find_key`, for authentication and the batch feeder | No time limit | Expires |
| A key between the headers and the body, with its cache group and priority | Up to 60 s old, and older for an upload | Checked again after the body |
| A file's download | Continued to its end | Checked for each part |
| Tokens of open streams | Continued within their grants, and with new ones | Withheld while the keys are expired |
| The ledger's admissions, grants and limits | Ignored a revocation | It checks the key. Its own cache is at most as old as its lease, and gateways check too. |
| The ledger's gateways | Any coordinator's certificate | Only those with a lease in the same store |
| A gateway's connections to leaders | Opened without a lease, also to a restored pool | Opened only with a lease |
| Admin changes: keys, drains, removals, rebalancing, pool limits | Unconditional | Conditional on the key's revision |
| `/admin/join`, `/admin/status`, `/metrics`, the history | Followed the keys | The same, so they expire. `/metrics` on loopback and `/health` need no key. |
| The proof in `/authority.pem` | Uses a cached digest | Unchanged: a digest never changes, and the proof grants nothing. |
| Cache groups of admitted requests | Stored with the request, and used by each resume | A computation starts in the key's current group. One that runs keeps its group. |
| A leader's retained prefixes of a revoked key | Freed by its cache | Unchanged: a leader without the store loses its lease. |
| Batches | Run with the ledger, under its lease | Unchanged |
| A worker's enrollment | Reads the policy | Unchanged |
| A coordinator's enrollment | Used the cached policy | [Only to regain a quorum](bugs/revoked-token-enrolls-without-the-store.md), after asking the members |
| Certificate renewal; `token create`, `revoke` and `change-model` | Checked the caller against the cached policy | Check the stored policy, the changes within their compare-and-swap |
| Weights from a coordinator, an origin or a worker | No time limit | `busy` without a current list |
| A worker's cache connections | No time limit | New ones need a current list. Open ones get no entry without a leader. |
| Activations | Need the stamp of a valid epoch | Unchanged |
| A worker's control connection | Uses the cached list | Unchanged: a store without a quorum needs its witnesses. Without a lease it carries no request. |
| Peers' calls for etcd's recovery, and the history's copies | Use the cached and the reported lists | Unchanged: they must work without a quorum, and only a coordinator's certificate opens them. |
| The tokens in `access.json` | From the cached policy | Unchanged: a revoked one enrolls nobody. |

## What stays open (Q6)

**A revoked coordinator keeps the authorities' keys.** Every coordinator must be able to enroll the others after a majority has lost its disks, so each has the keys, and a copy
cannot be taken back. A rotation in place fails too: whatever message makes the nodes trust a new authority, the holder of the old keys can sign as well, and deliver first to a desktop that was off.
New trust must come from outside, as a new join token does. `restore --trial` already creates new authorities with the same data.
Expected failure: `test_revoked_coordinator_cannot_issue_itself_another_name`.

**The HTTPS authority can sign any private address.** A client's copy of `authority.pem` must verify a coordinator that joins later or gets another address from DHCP. At the time
of the copy, that address cannot be told from a router's. Permitting only the coordinators' /24 breaks the copies when one joins from another network, and still includes the router.
Permitting only their addresses breaks the copies at each change ([https.md](https.md)). `--https-certificate` avoids the pool's authority.
Expected failure: `test_authority_permits_no_other_private_address`.
