# A division that converges by construction

## Problem

`plan_pool` had five rules that start a change: dissolve, keep again, split, return a remote node, and balance. Each acted alone, and the layout stored only
that a node leaves, not where it goes. A released node was assigned anew, by zones that were derived from the nodes that stayed. So one rule undid another, and
pools moved the whole model without end (bugs/equal-switches-evacuate-each-other.md, bugs/pipelines-recreated-in-a-loop.md). Of 700 random pools with four events each,
39 had no fixed point.

## Options

| Option | Result |
| --- | --- |
| Break the tie between zones differently, and exempt balanced nodes from the rule for switches | Not built. It ends three known loops, and proves nothing about the next. |
| Simulate each change to its end before starting it | Not built. Evacuations end in any order, and the order decides where nodes go, so the real end differs from the simulated one. |
| A division that depends on the nodes alone | Not built. It has no hysteresis, so one join could move most nodes. |
| Store each move's destination, and adopt a change only if it lowers a cost | Chosen. |

## Design

The stored destinations define the *target*: the division once all pending moves have ended. Its cost (`DivisionCost`) is compared in this order:

1. pipelines that block a drain;
2. pipelines that the zones lack or have too many;
3. nodes that serve in another zone's pipeline;
4. the sum of the pipelines' squared speeds.

The cost depends only on the nodes and the target, not on the load or on the progress of a move. The five rules now only propose targets, and
`Membership.adopt_if_cheaper` is the one place that accepts them. It first completes a proposal with the function that also repairs the stored target after a fault, so no accepted
target needs a repair. The end of a move leaves the target as it is. With constant inputs the cost thus only falls, and there are finitely many targets.

This replaced the guess whether evacuated nodes belong to a split, the separate limit on the zones' counts after cut links, and the new assignment of released nodes.
The thresholds of the rules stay, since they keep noise in the speeds from proposing anything.

`destinations` is an optional field of the stored layout. Without it, as 0.5.0 wrote it, leaving nodes stay and are proposed again, and a dissolving pipeline's nodes get destinations.

## Measurements

`python -m tests.planner.test_convergence 0 10000`: all 10,000 pools reach a fixed point at the start and after each of six events (joins, departures, drains and new labels, of 1 to 9 nodes).
They have one to four switches, fixed or free counts, and idle or busy pipelines, and their moves end in random order. The test suite runs the first 200.

A cost can also reject a change that the pool needs. So 3,357 fixed points were compared with those of 0.5.0, in the pools where that had one:

| Against 0.5.0 | First version | Final |
| --- | --- | --- |
| Fewer pipelines, with a fixed count | 4 | 1 |
| Fewer pipelines, with a free count | 1 | 1 |
| More, and fewer, nodes outside their pipeline's main switch | 23, 10 | 25, 41 |

The first version rejected a split after which most of the old pipeline was on a switch without a share of the fixed count: one zone then lacked a pipeline, and another had one too many.
With a fixed count, each pipeline now counts for a zone that has a share. In the remaining pool, all four pipelines are assigned to a switch whose memory holds two, and the pool runs three.

The first version of the test drew anew in each call whether a node had evacuated, so the 16 nodes of a split were almost never ready together. That looked like three pools without a fixed point.
