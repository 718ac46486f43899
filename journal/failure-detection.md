# Which node a failure is blamed on

## Problem

68d515b excluded one end of a stalled hop by counting stalls, and let it back after a fixed time, untested.

- With a desktop that only the coordinators reached, it excluded the healthy neighbour first.
  gray-failure.toml had a pause of 6.3 s and 451 moved layers.
- A freeze of 1 s moved 28 layers away and 27 back. Silence was not remembered, so a desktop that froze
  every other second lost and regained its layers 16 times.
- An exclusion looked like a lack of memory, so blocked ports were answered with "add memory".

## Decisions

**Peer tests.** After 0.5 s without progress, both ends of the hop connect to eight other workers, and those
to them. The verdict comes at 1.5 s, when the old guess came. The end that fails with most of its peers is
excluded, together with the peers that reach only it; of one cut link, the end with fewer layers. If every
connection works, the epoch is revoked and no node is excluded, until the same node is involved again.

| Option | Outcome |
| --- | --- |
| A greedy vertex cover of the failed pairs | Rejected on paper. After a switch cuts off five nodes, the healthy end has the most failed pairs left. |
| The same by share of failed pairs | Built first. On separate machines with saturated 62.5 Mbit/s links it excluded healthy nodes in 2 of 4 pools: two for 1 of 2 tests, and one whose handshakes took over 1 s. |
| Only a majority or the hop itself counts, and the deadline is ten of the subject's round trips | Chosen. The subject acknowledges the request over the same link, which tells slow from cut. Covered by unit tests; not repeated on those links. |
| Test all pairs in the background | 46 TLS handshakes on a stage's event loop for each node. One random pair every 2 s, escalated on a failure, finds an isolated spare too. |

**A first freeze is waited out** for 1.3 s, or less if two token gaps more would pass 3 s. A node that has
really died silently costs 0.6 s more than before. Waiting for 1.7 s would cover gray-failure's freezes of
1.5 s, but the frozen worker of crash.toml (2.0 s on 68d515b) would then pause streams for about 3 s. A
report carries the worker's own clock, so a delayed heartbeat is not counted as a freeze.

**A repeat offender** is excluded for 10 s, doubling to 120 s. A failure during the exclusion restarts it, but
does not double it: ten freezes in 30 s would otherwise cost two minutes of a healthy node. An offender that
still owns layers hands them over like a drained node. If a recovery would not fit, or would replay, the
offenders return at once.

A wrong step: offenders were marked as leaving even without layers. For up to 0.2 s after their return the
planner saw them so, dropped their copies, and once planned a stage on them ("lost a layer").

**An owner's pause** stops the worker after 20 s whatever the others can hold. A stopped worker still serves
its cache, so the failover waits up to 60 s for that copy instead of 3 s.

## Measurements

One run each. The simulator has its one-machine profile. The planner changed between the runs.

| Run | Share of the ceiling | Longest pause | Moved layers | Excluded |
| --- | --- | --- | --- | --- |
| gray-failure, simulated, with the first version of the two-route planner | 82.2% | 3.2 s | 309 | desk-23, desk-19 |
| gray-failure, simulated, 5c89a0e | 89.1% | 3.8 s | 112 | the same |
| gray-failure, simulated, ec494b0 | 93.4% | 3.3 s | 406 | the same |
| small-gray-failure, simulated, ec494b0 | 93.3% | 2.5 s | 148 | desk-2, desk-3 |
| small-gray-failure, real processes at `--scale 16`, c2f65bc, exact tokens | 87.6% | 2.6 s | 159 | the same |

In all of them the single freeze of 1 s moved nothing, and the isolated node was excluded 1.6 to 1.9 s after
the cut, once. In the small scenario, a link cut to 300 Mbit/s excluded no node; its rate was reported after 7 s.

## Limits

At real size (ee21868), a node under a 30% quota stopped sending heartbeats whenever it began to load layers.
It was excluded four times, and each return moved 10 to 19 layers. [silent-workers.md](silent-workers.md) has its causes.

One cut link keeps one of its ends excluded, although an order in which they are not adjacent could use both.
If the pipeline needs both, see [bugs/cut-link-stops-pool.md](bugs/cut-link-stops-pool.md).

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Excluded workers

Workers test connections to each other: when a microbatch has made no progress for 0.5 s, and one
random pair every 2 s. An excluded worker computes nothing, but keeps its copies.

| Evidence | Excluded | Returns |
| --- | --- | --- |
| Connections fail | The worker that fails with the largest share of its peers; of one cut link, one end | When the connections work |
| It freezes or drops its connection again within a minute | That worker, once its layers have moved | After 10 s without a failure; each repetition doubles that, up to 120 s |
| Its `cpu_fraction` makes it sleep for over 3 s at a time, and the others can hold the model | That worker, once its layers have moved | As after freezes, once that sleep has ended |
| Two memory faults within 24 hours; one that changes several layers counts once | That worker, even if the pool then stops | 10 s after the worker restarts, or after the first fault is 24 hours old |
| Microbatches stall there twice in 15 s, although its connections work | That worker | As after freezes |

A full link is no failure. A microbatch whose packets Linux reports as acknowledged counts as stalled only after 30 s, and on other systems after 6 s.
While a worker's link is over 70% full, a failed test excludes it only once a stall has lasted 4 s. Late heartbeats do not time out while its microbatches arrive. A worker whose computation has not ended
after 120 s is `unreachable`, like a frozen one, until it ends.

If the others cannot hold the model without a worker whose connections fail, the leader looks for an order of stages
that avoids the failed links, and tests its hops. If they work, that worker returns, and the unneeded workers that it
cannot reach are excluded instead. If both ends of a cut link are needed, other workers compute stages between them.
That moves layers, may replay the cache, and needs a coordinator or an origin with all weights.

Exclusions for freezes, sleeps and stalls end early if the pipeline would otherwise stop, or replay a cache that the worker holds.
`failure_count` and `explanation` in `/admin/status` show them. The `explanation` of an `unreachable` worker also says
whether its host still acknowledges packets.
