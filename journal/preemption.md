# Preempting a prompt chunk inside a layer

## Problem

With any layer on any node, 19 simulated tuning days still reached only 79.5% of the ceiling in the mean. Their pools were about 70% busy, weighted by speed.
A decode job that found a prompt chunk running waited for the rest of a layer: 16 ms at speed 1, and 40 ms on a slow desktop, in a cycle of 300 to 700 ms.
So the planner kept the routes on different nodes. That needs a second copy of the weights, and every failover breaks it.
routes.md had concluded that the compute thread needs no preemption. That was wrong.

## Options

| Option | Result |
| --- | --- |
| Smaller chunks | Lost earlier (routes.md): they pay the fixed cost more often. |
| A second thread of low priority | Not built. It would use a second core unless both were pinned to one. |
| **The layer calls back every 3 ms, and the callback runs the queued decodes** | Chosen. A node can then serve both routes with one copy of its weights, and prompts fill its idle time. |

The synthetic layer spends the same CPU time as before. Only its padding is interrupted, so its real work, 3 to 7% at `--scale 16`, is not.

## Each change by itself

Simulated tuning days, in points of `work_ratio`, paired by day, with the standard error. The samples are small, and mostly pools of 8 to 16 nodes.

| Change | Effect |
| --- | --- |
| Preemption | +5.6 ± 3.1 on six days; one of them lost 5. one-copy.toml from 76 to 89%. |
| Urgent copies paced at 80%, in chunks of 20 ms | +2.4 ± 1.3 on five days. Their window had kept a queue of 16 ms in front of each hop. |
| Together: a price for several decode stages on one node, the shortest stage first, more microbatches while the gap is longer than predicted, and evictions for a throttled node's prompt layers | +2.1 on seven days, most of it on one |
| A cache reserve for the growth of young streams, with the rest of that commit | real-size.toml from 82 to 89%. The plan had been made for short contexts, and their growth then split off one layer from each full node: 17 decode stages instead of 12. |
| A cache reserve of 25% for waiting streams, instead of 2% | Day 3 began with 175 of 192 streams running, not 65. With a lasting queue, a third of the reserve stayed unused, so it is 12%. |
| Standby weights for the largest groups first; the origin and idle throttled peers as sources at once | Each follows from one trace. Not measured by itself, or within the noise. |

A queue model of 441 logged decode routes gave the price: with three or more repeated visits, the gap is 20% above the formula. The excess is
0.49 times the sum of `load² · (1 - 1 / stages)` over the nodes, divided by the largest and the total load. The shortest stage first gains 4 of those points, and one more microbatch 3.

## What did not help

- **Merging the microbatches that wait at a stage:** no gain in that queue model, and 1% worse with repeated visits. It was not built.
- **A microbatch count that follows the prompt queue:** -0.8 ± 0.7. First tokens came 10% sooner, and pauses were 8% longer.
  Raising it only while that queue is short, or lowering it when the gap is shorter than predicted, gained nothing either.
- **More microbatches while the gap is longer than predicted** gave -0.1 ± 0.8 by itself, on ten days. The held-out days had started by then,
  so the rule is still there. It should be deleted.
- **Parameters.** 124 runs of 20 days each drew one of two values for 26 factors, and a regression separated them, each to about ± 0.7.
  Only a lower cost for a standby's hop mattered: 0.1 instead of 0.4 loses 2.6. Overflow in the planner's model gained 0.5, and was deleted.
  Among the rest are the stage prices, the repair share, third copies under load, the prefetch distance and the horizons.
  The contention ratio (0.3), the chunks' latency (5 s) and their duration on a link (24 ms) moved towards their better value, each by a gain of about 1.

## What limits it

Every 30 s, a long search with free moves gave the best plan that the planner's model knows.

- **With short prompts or few streams, that plan is itself at 92 to 99%** of the ceiling, which has no hop delays and no noise. With long prompts it is at 100 to 110%.
- **A render costs 10 to 30 s at a third of the rate** in a small pool, where the victim has 10 to 25 layers and their standbys read three or four each.
  A second render is worse, because the large desktops are each other's standbys.
- **A joiner's link** gives it a decode layer every 35 s, while the ceiling counts it at once. A change of the target discards partial caches.
- **Long prompts.** To keep up with them, some days need a token gap of 1.9 s, and a render would then pause streams for over 3 s.
  Decodes take more of a shared node above 1.5 s, so the queue grows instead.

## The Llama kernel

One layer of SmolLM2-1.7B's size takes 174 ms for a chunk of 256 tokens on one thread, and 512 ms at the end of the
context. A callback between the primitives would not do: attention alone takes 340 ms there.

Each primitive is already a parallel loop of tasks that write disjoint outputs. The calling thread now reads the clock
after each of its tasks. After 3 ms it withdraws the unclaimed tasks, waits for the running ones, and calls back. Nested
calls get a second workspace, because the first holds the packed input. The arithmetic is unchanged, and no estimate
of the processor's speed is needed. Fixed ranges of rows were not built: they would read the weights once for each range.

`benchmarks/llama_preemption.py` with random weights, on an AMD EPYC with `avx512_bf16`. The callback only reads the clock.
Seven alternating pairs; the ratio is their median. Other tests ran on the same three cores.

| Weights, threads | Tokens, start position | Without a callback (ms) | With one | Interval: median, longest (ms) |
| --- | --- | --- | --- | --- |
| BF16, 1 | 4, 0 | 4.7 | 1.046x | 2.5, 3.1 |
| | 64, 0 | 43.4 | 0.996x | 3.1, 3.3 |
| | 256, 0 | 173.8 | 0.980x | 3.1, 3.5 |
| | 256, 7,900 | 512.0 | 0.996x | 3.3, 3.8 |
| int4, 1 | 4, 0 | 1.2 | 1.021x | no call |
| | 64, 0 | 18.7 | 0.991x | 3.0, 3.2 |
| | 256, 0 | 78.0 | 0.996x | 3.1, 3.2 |
| | 256, 7,900 | 411.6 | 1.010x | 3.3, 3.7 |
| BF16, 2 | 4, 0 | 2.6 | **1.156x** | 3.0, 3.1 |
| | 64, 0 | 21.4 | 1.012x | 3.1, 3.3 |
| | 256, 0 | 88.8 | 1.037x | 3.3, 3.9 |
| | 256, 7,900 | 275.3 | **1.141x** | 3.6, 8.8 |

- **Without a callback nothing changed.** The new library took 1.001 to 1.007 times the CPU time of the old one, for 1
  and 64 tokens in both formats, in 100 and 15 alternating pairs. Their outputs were identical.
- **Several threads lose more.** Each callback is a barrier, and an attention task at position 7,900 takes 0.7 ms. That
  is the likely cause of the 14%; it was not isolated from the other load.
- **The first version cost a chunk of 4 tokens 17% in BF16 and 47% in int4.** One tile normally has one task for each
  thread, which cannot be interrupted, so it used the tasks of several tiles. Those alternate between four panels, while
  one tile prefetches in address order. Tasks of one panel removed most of that on one thread. Two threads still take
  alternate panels.
- The interval is elapsed time. With about six runnable processes on the three cores, the longest was 78 ms.
- A task is the lower bound. One panel of a 70B model's down projection is 3.5 times the largest task here; that size
  was not measured.

## What the review of the first version found

- A preempting job could use cache entries that the preempted one was writing: a replay restores present entries only at
  the end of a layer, and a void chunk would overwrite what a later decode had committed. Such a job now waits.
- Every decode waited for the whole slice once a cache passed its resize threshold, although it had spare blocks.
- Overlapping decode jobs could postpone the resize of the prompt cache without limit.
- A slice's wait in the queue did not count against the decodes, so its share fell below the minimum. With a debt of at
  most 0.3 s it got 13.7% beside decode jobs of 0.25 s, and with 0.6 s the intended 15%, in virtual time.
- A layer shorter than the interval need not call back, so a job also yields between layers.
