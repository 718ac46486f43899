# Preempting a prompt chunk inside a layer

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
