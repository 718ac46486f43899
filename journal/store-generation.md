# A store is used only while it is known to be current

## Problem

Release 0.4.0 had eight known issues of one kind: an old copy of a coordinator's store answered, with revoked keys, or a restore took
or blocked workers against its operator's intent. Three mechanisms guessed: a restore fence with timeouts of 2, 5 and 15 s, a record
of the last start's mount point and time, and a record of services. Their journal entries (`bugs/trial-*`, `bugs/replaced-*`,
`bugs/absent-disk-*`, `bugs/older-restore-*`) call the remaining cases undecidable. They are, from what those mechanisms observed: a trial
and a real restore produce the same events, and an image is identical to the disk that it was made of. The missing inputs are the
operator's intent, and the memory of another machine.

## Options for the generation

The first three were rejected by a counterexample, before any code. Each counterexample is now a test.

| Option | Fails when |
| --- | --- |
| A counter that rises at each start | An image that is restarted three times passes a store that was restarted twice. |
| A counter that rises only at a confirmed start | The same, with an operator or a worker that was off confirming each start. |
| A list of the starts' random ids | A snapshot of a running coordinator has the same last start as the store that went on to revoke a key. |
| **A version vector: the last number of each coordinator process** | Chosen. |

A generation is (era, number, process id). The store keeps the last number of each process, and a node keeps one generation. The test is
containment, never order: a copy's new generations carry new process ids, so no number of restarts gives it one that it lacks.
`test_copy_contains_exactly_the_generations_of_its_ancestors` checks that on a random tree of 600 copies.

A start is not the only event worth witnessing, as the third row shows. Changes of access raise the generation before they are
acknowledged. Requests and usage raise it at most once in 10 s for the whole pool, because each raise is a durable write on every desktop,
and a report from each to each coordinator. An idle pool raises none.

## Restores

A restore must be followed although it lacks generations, so it starts an era, which contains all earlier ones. Counting eras fails twice:
two restores of one backup tie, and a restore of an old backup loses to a pool that was restored since. The era is therefore the time of
the command, but above each era that the store knows. A wrong clock makes the later restore outdated, which is safe, and `confirm --replace`
then starts an era above the one that the worker showed.

A restore that takes whatever era the workers report, plus one, needs no clock. But each copy of that unstarted directory would then take the pool
at any later time, which is the old image again.

A trial gets a new certificate authority. TLS then keeps it from the pool's nodes, and no rule is needed.

## Smaller decisions

- **`confirm` and `confirm --replace` are separate.** The 503 tells an operator to run the first. If that started an era, an operator
  who had booted an old image by mistake would discard the real store with it.
- **Diverged copies both stop.** Each has acknowledged writes that the other lacks. Choosing by time would let an image with an old clock win.
- **The coordinator compares, and the worker swaps.** An update names the generation that it was checked against, and a worker with another
  one ignores it. So two copies that run at once cannot both advance a worker, and the history never crosses the network.
- **Outdated is stored.** Otherwise a restart and a worker that was off revive the image.
- **Enrollment is gated.** Otherwise a new desktop, with a token that the image does not know to be revoked, confirms the image.
- **A managed member is not its own witness.** A coordinator that once ran on an image, and then rejoined the real cluster, would stop it.
  etcd's recovery already compares those logs.
- **Any known worker confirms**, also one that has missed generations. Accepting only those of the last generation would be stricter, but
  desktops go off one by one, and the pool would then wait for the last one's owner.

## What failed

The first version compared the reports that preceded a read with that read, and then served. With images of two coordinators, the read
took seconds while etcd recovered, and the worker's report arrived during it: the pool answered for 17 ms. A store now becomes current
only with no report left to compare.

The first version also let an image of an idle pool stop its running original: the image lacked no generation, so the workers confirmed it, and
advanced to a generation that the original lacked. A worker that is asked for a confirmation now has its running coordinators raise the
generation first. The confirmation was immediate once all known workers had reported, so a worker that started beside both copies chose one at random.
It now always takes 1 s.

`confirm --replace` sometimes answered that the store was outdated. A peer had raised the generation of the new era first, and the
synchronization returned on the failed write with its old state. It now repeats until it has decided.

## A worker that has confirmed an image

A worker that was off confirms an image, follows it, and later stopped the current store, although the image had done nothing.

| Option | Result |
| --- | --- |
| Ignore a foreign generation with a lower number | Rejected: an image that has run for longer would ignore the real store's workers. |
| Count no start as a generation | Rejected: a start is the only evidence for the first 10 s of requests. |
| **Each generation names its last change. A store with that change and a later one accepts it** | Chosen. |

Such a store has all that the other has, and more, so at most one of two copies accepts the other. If both have had a request or a change of access, both
still stop: each has acknowledged writes that the other lacks.

## Enrollment without a quorum

A coordinator that has lost its disk must enroll before the store can have a quorum, so the token is checked against a copy of the policy, which an image
has from before the revocation. Requiring a known name proves nothing, since the caller states it. Requiring the other peers blocks the recovery from two lost
disks. Comparing generations would refuse whenever a peer had raised one just before the outage. So each generation lists the revoked
coordinator tokens, and a coordinator without a quorum believes its workers. It waits for them until 6 s after its start.

## A request's generation precedes its status (Q3)

An image that lacked only the last 10 s of requests had the current generation. A snapshot leaves no trace, so any write may be the first after one.

| Option | Result |
| --- | --- |
| Raise at a clean stop | Not built: it misses a kill and a power loss. |
| Raise at once, without waiting | Not built: a kill right after the answer still wins. |
| Raise for each request, on every worker | Not built: 300 durable writes for each request. |
| **Raise before each success status, and send it to two workers** | Chosen. Concurrent requests share a raise. The two change at each announcement to all workers, every 10 s. |

The status waits for the commit and not for the workers' disks, so a busy desktop delays nobody. Measured with two workers, one-token streams and four cores of a busy machine, three runs each, alternately:

| | Without | With |
| --- | --- | --- |
| First token, one client | 18, 21, 21 ms | 26, 25, 26 ms |
| First token, 50 clients | 107, 108, 108 ms | 144, 130, 146 ms |
| Requests a second, 50 clients | 334, 337, 327 | 291, 326, 291 |

Coordinators with peers do not do this. Their logs witness each write, and they would contend for one key. What remains at 10 s are the images of all of them at once,
and results that no call accompanies, such as a batch's, which are computed again with the same tokens.

## What no rule can decide (Q2, Q5)

In each row, two histories give the coordinator and every reachable node the same state. So either both serve, or both wait.

| Harmless history | Harmful history | Choice |
| --- | --- | --- |
| A restart with all workers off | An image with all workers off | Wait. Nothing could be computed, and the first worker ends the wait. |
| A restart, and one desktop is switched on | An image, and a desktop that was off since | Serve. Waiting for a majority of desktops would stop the pool each weekend. |
| A restart of a pool that never had a worker | An image from before the first worker, all off | Serve, or no first worker could enroll. It now waits 1 s, in which a running worker objects. |
| All coordinators restart | All were rolled back, and all workers are off | Serve. A running worker objects during etcd's recovery. |
| A pause of the process, or a network outage | A snapshot resumes with its memory, and all workers are off | Serve. Running workers reconnect within 0.6 s, and object. |
| Two of three coordinators restart, and the third is gone | One of the two has an old disk, and a write is only on the third | Wait for it, or for `--lost-coordinator`. |
| A later restore on a machine with a slow clock | An unused earlier restore, or its image | Wait for `confirm --replace`. Its operator has just run `restore`. |

For the last row, comparing ages instead of times would cancel the clocks' offset. But an image that boots with its old clock then looks young, and takes the pool.
Diverged copies each hold acknowledged writes that the other lacks, so any automatic choice loses data. Their revocations are now [merged](witnessed-revocations.md).

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### An outdated store

An old disk image, a directory under the mount point of an absent disk and a replaced coordinator all have
a store that looks intact, but accepts revoked keys. Other nodes tell it from the current one.

The store has a **generation**, and keeps the history of its generations. Each worker saves the last one
that it has seen. **A store is used only while its history contains every generation that a node has shown it.**
A copy that is restarted or confirmed gets generations of its own, and never gains those that it lacks.

| The generation rises | When |
| --- | --- |
| A coordinator starts, or a backup is restored | Before the first answer |
| An API key, a join token, an enrollment, a revocation or the model changes | Before the change is acknowledged, which waits up to 1 s for a connected worker to save it |
| A client's request begins or ends | Within about 10 s |
| A worker of a running pool meets an unconfirmed coordinator | Before it answers that one, so a copy that starts beside its original is outdated |

| State | When | The coordinator | What to do |
| --- | --- | --- | --- |
| Unconfirmed | A coordinator without peers has started, its store knows a worker, and none has connected | Answers each key with a 503, enrolls no node and leads no pipeline | Start a worker, or run `layerpool confirm` |
| Current | A worker or an operator has confirmed it, or it has peers, or its store knows no worker | Serves | |
| Outdated | A node has shown a generation that the store lacks | Ends its streams, and refuses all workers, enrollments and changes, with its peers and after a restart too | Stop it and start the current copy, or run `layerpool confirm --replace` |

Run both commands on the coordinator's machine, with its `--data-directory`; the 503 and the log name them.
`layerpool confirm` stands in for a worker, so a worker can still prove the store outdated. With `--replace`, the store
replaces every other copy, as a restore does, and whatever only those hold is lost. A worker's
confirmation takes 1 s, in which every running worker can object.

A coordinator that `--lost-coordinator` has left out is no peer. On an existing etcd, every registered coordinator is one, even while it is off.
A coordinator on an existing etcd saves the generation too, and so notices if that cluster is rolled back.
On managed etcd its own log has that role.

A copy is detected only by a node that has seen a later generation, and that reaches it:

- Until then, an image answers if it predates the first worker, or if a worker that was off ever since confirms it.
  So do the images of all coordinators of a replicated pool, and those of an existing etcd and of one of its several coordinators.
- A replaced coordinator answers until such a node reaches it or, if it has no peers, until it restarts.
- A snapshot that resumes with its memory has not restarted, so it needs no confirmation. Boot it from its disk instead.
- An image that still runs 0.4.0 or earlier has no generations. It answers keys, but takes no upgraded worker.
- Without a quorum, a coordinator with peers refuses a revoked coordinator token only if its last copy of the policy or a worker shows the revocation.
- If workers have followed two copies, each copy becomes outdated when it meets a worker of the other. Run `layerpool confirm --replace` on the one to keep.
  If only one copy has had a request or a change since they split, that one stays current and takes the other's workers.
- Restores are ordered by the clocks of their machines. If a later one has an earlier time, it is outdated until `layerpool confirm --replace`.
- The history holds the last 4,096 starts. A worker that was off for more of them makes the store outdated.
