# The cost of unused features

## Problem

A request that uses no sampling option may lose 1% to those features, and traffic without shared prefixes 2% to prefix reuse.
Alternated runs on a loaded machine differed by 10% and more, and this virtual machine has no instruction counters.

## The measure

`benchmarks/token_overhead.py` runs a real pool of each source tree at once, with all coordinators on one core, so that a disturbance
hits them alike. Absolute times then differ by 50% between rounds, but their ratios by about 2%. Layers are nearly free and 400 streams
saturate the coordinator, so its CPU time per token is the inverse of the throughput: this is the worst case. At the 530 tokens/s of
`steady.toml`, 1 µs a token is 0.05% of one core.

The workers' event loops are measured too, but follow the microbatch sizes that each pool chooses, and resolve only about 5%: 2 µs a token.

## The features did cost

Two rounds, each commit against its parent:

| Commit | Coordinator |
| --- | --- |
| 6ab7844: schemas, tools, penalties and choices, with the saving of recent tokens | +6 to 7% |
| ff4f282: prefix reuse | +5 to 7% |

The commits from 0fee968, with its exact detokenizer and sampler, to the parent of 6ab7844 added 8 to 12%. They include the second route.

| Change | Gain |
| --- | --- |
| A byte-level token of whole characters comes from a table, instead of a decoded window | Not measured alone |
| A stream writes in its own task, so a token resumes no middleware; one choice skips the merging generator; the token counter has no lock; blocks are indexed only when complete | 13% together |
| The gap histogram has no lock; a reader waits without a second pass | About 4%, from separate runs |

Writing to the socket is a quarter of what remains.

## Result

Mean and standard error, on reserved cores, at a load average of 11 to 19. The present source took 78 µs a token.

| Present source against | Rounds | Coordinator | Workers' event loops |
| --- | --- | --- | --- |
| The parent of ff4f282 | 8 | -9.8% ± 0.6% | 0% ± 5% |
| The same, with `--no-prefix-reuse` | 4 | -12.2% ± 1.0% | -2% ± 6% |
| The parent of 6ab7844 | 8 | -1.4% ± 0.6%; worst round +1.2% | +5% ± 5% |
| The parent of 0fee968, before any of this and before the second route | 4 | **+8.0% ± 1.6%** | +44% ± 19% |
| Itself with `--no-prefix-reuse` | 4 | +2.6% ± 0.5% | -6% ± 5% |

Both limits hold against the parents of the features' commits, partly through gains in code that the features had not touched. The 8% against the
oldest tree are 5.5 µs a token, which I did not divide between the sampler's commit and the others.
