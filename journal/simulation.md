# Deterministic simulation

## Problem

The epoch, fencing and migration code was new, and its faults need rare orderings: a leader that
dies between two steps of a cutover, or a store that is restored while a gateway keeps running.
Real processes reach such an ordering by chance, and cannot repeat it.

## Decision: simulate the event loop, not the ports

| Option | Covers | Cost per seed |
| --- | --- | --- |
| Drive `PipelineController` and `WorkerNode` through their ports | the sans-I/O classes; routing, leases, replication and weight loading must be written a second time | not built |
| Run `Coordinator`, `Worker` and `GenerationRegistry` unchanged on a virtual-time asyncio loop | everything above the socket, the compute thread and the disk | 0.52 s of CPU |

The second was chosen. Five of the six bugs that it found are, at least in part, in code that the
first would have replaced. It misses the goal of 0.2 s per seed. The profile is flat: leader ticks
take 23%, the leader's handling of worker messages 10%, jobs 10% and heartbeats 8%.

Each process has its own loop and clock offset. A freeze suspends its callbacks. A kill closes its
connections, or drops them silently. Replaced are TLS, the store, the compute thread, the weight
files and HTTP. The model is a CRC chain over the weights and all earlier cache entries. Every job
that ends after the store has revoked its epoch computes wrong activations and cache entries.

`python -m tests.simulation --seeds 10000 --jobs N` runs many seeds, and `--replay SEED` prints
the events of one. A seed reproduces a run of one version of the code; any change of timing gives
it a different course. The seeds below date from the time of each finding.

## Bugs found

| Seed | Symptom | Cause |
| --- | --- | --- |
| 72, 143, 180, 190, 210 | a worker evicts and reloads an owned layer for ever | free but resident cache blocks counted against the limit, and fewer than 64 were never trimmed |
| 162 | all streams of a gateway hang after a restored store | the router ignored a leader with a lower revision |
| 99 | a worker keeps the state of a removed pipeline | nobody addressed workers outside the layout |
| 99 | a drain never ends | a blocked planner preferred a faster plan to its warm target |
| 24 | 30 s without service after a restored store | the fence was refused with a low layout version, and not sent again |
| 647 | 45 s without service during a partial partition | each layer waited 5 s for the same unreachable peer |

No seed produced a wrong, repeated or skipped token, or a commit from a revoked epoch.

## Wrong guesses

- At first every fault healed. After the first bug, about 900 seeds passed. But healing also
  rescues a failover that would never complete. Half of the seeds now lose a machine or a link for
  good, or drain a worker, and half add up to ten overlapping faults. The other five bugs appeared
  within 650 seeds.
- Seeds 160 and 196 then failed through the simulation's own error: it removed a worker for good
  although `min_worker_count` required all of them for a first plan.
- Wrong values alone were expected to expose a missing epoch check. In 16 seeds they did not change
  a token, because the fence and the microbatch ids also stop stale work. The checker therefore
  tests fencing at each hop as well.
- Sets of strings and of objects were expected to break reproduction. With one random generator
  per link and per machine they do not: 30 seeds gave identical events under two values of
  `PYTHONHASHSEED`, run in opposite orders.

## Planted bugs

`tests/simulation/planted_bugs.py` holds them, and the quick set requires each to be detected.

| Bug | Detected as |
| --- | --- |
| no epoch check | a job on input from a revoked epoch |
| rows run without their prefix | a wrong token |
| plans retired before the handoff | no owner has the committed cache |
| resume index off by one | a wrong token |
| HTTP 200 before the write | an admitted request is not in the store |
| no truncation at a fence | a wrong token |
| lease ignored | a commit without leadership |
| finished sequences kept | cache remains in an idle pool |

## Results

Seeds 0 to 1378 passed on commit 254c2fb with the fix for unreachable weight sources; the full set
is at the end of this page. These seeds cover 9.7 simulated hours, 175,241 checked tokens,
2,485 planned cutovers, 8,086 revocations and 1,815 jobs with wrong values.
After healing, all open streams completed within 7 s at the median and 69 s at most.

## Limits

- The memory invariant is strict for weights only. Cache may exceed the limit for as long as the
  worker's guard allows, 9.5 s. It did so on a worker with its full limit in 38 of
  these seeds.
- A refusal for lack of memory is required within 2.5 s, and only while the coordinators, the store
  and the network are healthy. Only 2 of these seeds stayed in that state long enough for the check.
- Waiting requests stay on their pipeline when another one becomes idle. In small pools that
  stretched recovery to about a minute (seed 957).
- Not simulated: duplicate node names, the automatic pipeline count, send buffers that fill, and
  races between the compute thread and the event loop.

## 10,000 seeds

The first full run (bd0bc76, 200 s on 32 cores) failed 14 seeds. The 1,400 seeds of earlier runs had shown
none of these.

| Seeds | Symptom | Cause | Change |
| --- | --- | --- | --- |
| 6126 | **A wrong token** | After a restore of the store, a new leader reused epoch 4 before it had heard from a worker of the old epoch 4. Sequence ids derive from the epoch, and the fence compared only numbers, so that worker kept another sequence's cache. | A fence names its base by epoch and leader. A worker keeps its cache only if it has seen that very revocation. |
| 9338 | The provenance check failed; no token was wrong | One coordinator ran through a restore and reused its own epoch, which also defeats the fix above. | A process remembers the highest epoch of each pipeline that it has led. |
| 4923 | A recovery never ended | A worker at a higher epoch of the lost history refused the assignment to load layers, and the leader looked for such workers only while running. | It also looks during a recovery. |
| 271 and ten more | A drain never ended | With exactly enough memory, the only step towards the target was over 1.5 times slower than the best plan, and so outside the search. | A forced move may take any warm step. |

Seed 4923 passed again after unrelated changes, through timing alone; its fix was therefore tested on the
old commit. For the same reason, `tests/worker/test_fence.py` holds the first case without a seed.

At c25e094 all 10,000 seeds pass, in 214 s on 30 cores.

## A reused revision

After the change of the prefill rule, seed 3790 of 10,000 failed. A leader was frozen, the store was restored from a
backup, and the next leader's claim got the same revision. The old leader woke and stored a plan, because that revision
was its write's only condition. It now also needs a valid lease, and a restoration takes longer than a lease.

## Seeds 565, 1156 and 1333

| Seeds | Symptom | Cause | Change |
| --- | --- | --- | --- |
| 565, 1333 | A prompt cache kept a sequence | Its pipeline had no leader. A coordinator restarted after a power loss, and its peers and workers kept half-open connections to it for up to 7 s. It had too few workers to claim the pipeline, while its peers, without a report from it, counted it as eligible and left the pipeline to it. | A coordinator reconnects to a peer whose registration has a new revision. In seed 1333 the takeover moved from 18.6 s to 14.7 s. |
| 1156 | A worker exceeded its memory limit for 9.5 s | Two adopted sequences that no client claimed held three blocks, which the scheduler counted as none. The fence had truncated lengths without freeing blocks, and a rewind after a lost layer had set the lengths to 0. The worker evicted nothing, because one moment within the limit restarted its 8 s delay. | A fence frees the blocks beyond the trusted length, and an unclaimed sequence counts what the last fence kept. |

A wrong guess for 1156: counting `retained_lengths` changed nothing, since they are empty for short sequences.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Seeded fault tests

Each seed draws a pool of 2 to 9 workers and 1 to 3 coordinators, with real bytes and a model whose tokens depend on
every weight and cache entry. It then kills, freezes, throttles, drains and partitions hosts, corrupts disks and restores
the store from backups. Odd seeds also replace the planner's routes by random ones, and switch prompt owners between a replica and a prompt cache. A layer that is computed in a revoked
epoch gives wrong values. `--replay SEED` prints a seed's events; any change of the code can change them.

| Invariant | Holds |
| --- | --- |
| exactness, contiguity | Each client gets the reference's tokens, each once and in order. |
| durability | A request is stored before it is admitted, and can be resumed. |
| fencing, provenance, leadership | Only the lease holder commits, and only what the owners of a stored, unrevoked plan computed on that route. |
| make-before-break | Unless an owner has failed, each layer's owners have its weights and committed cache, and its prompt owners what that route computed of the sequences still on it. |
| prompt cache | Without a fault, it frees within 2 s what the prompt route no longer needs. |
| replicas | All copies of a committed cache entry are equal. |
| memory, refusal | A worker keeps its limit, and a pool that cannot hold the model refuses requests. |
| unjustified error, unjustified refusal | A stream fails only after 25 s without memory for it. A request is refused only within 30 s of a fault. |
| liveness, drain, leak | After the faults, all streams and drains finish, and an idle pool holds no cache once its blocks have expired or their key is revoked. |
| accounting | The leader's counts of pinned and retained blocks are right. In three seeds of five, most prompts continue an earlier one. |

With `--limits`, keys have daily and concurrency limits that change, and clients also poll, stream, cancel and delete background responses, or leave
them alone. Grants shrink to as few as 4 tokens, and midnight passes in a third of the seeds. Further faults aim at the request ledger, and refuse or delay its writes.
These invariants are checked at each of its commits:

| Invariant | Holds |
| --- | --- |
| grant | Sent <= committed <= stored grant, and the stored state covers every sent token. Only a key without a daily limit gets a grant that the store has refused. |
| charge, usage | A request is charged its tokens, or at most one grant more until its end. A key's usage changes in the same commit, and every reader gets the same usage. |
| daily limit, concurrency | Used and reserved tokens, and running requests, never rise above the key's limits. |
| reservation | Only the request's end or its client gives it up. |
| final state, retraction, stored content | A final state and a chunk are written once. Clients of a background response see only stored tokens, and never fewer than before. |
| settlement, ledger leak | After the faults, every request stops without a poll, and is charged all that it sent. After the retention time, no store, ledger or gateway has any of it. |

`planted_bugs.py` and `test_ledger_simulation.py` in `tests/simulation` have the bugs that the test suite must detect with these invariants.
