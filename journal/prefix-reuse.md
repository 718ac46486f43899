# Prefix reuse

## Problem

Every turn of a conversation computed its whole history again. A reused prefix must survive layer moves, crashes,
fences, a leader's change and preemption, leave every token as it was, and cost little when nothing is shared.

## Options

Only the last was built, so the others have no numbers.

| Option | Objection |
| --- | --- |
| Reference-counted blocks, and a fork message that every holder applies | Forks must be ordered against pushes, pulls and fences on every holder. A standby that starts later needs the sharing structure, or it copies a shared block once for each reader. |
| The next turn takes over a finished sequence's id | It does not share a system prompt, or a history between the choices of `n`. |
| Content-addressed blocks as the unit of replication | It replaces the length tables, which make replication cheap, with a record for every 32 tokens. |
| **Extents**: a sequence stores only what it computed, and each row names its prefix | A chain grows by one extent a turn, and an extent must be truncated when only its start is shared. |

With extents, replication, fences and entry counts see independent sequences whose positions start at 0. Only job
creation joins block tables, and only the leader counts references. `LiveSequences.max_lengths` is the truncation.

## Decisions

- A block is indexed when the decode route has it, not when the prompt route commits it. Otherwise a reader could
  block running streams. So a request waits for another's prompt only if they share a quarter of what remains.
- A sequence with a prefix takes the prompt route only while that route's owners are warm.
- A fence that breaks a prefix readmits its readers, which match what survives. They lose their own extents, but the
  shared part is replayed once.
- A read renews an extent only if it reaches the extent's end. Otherwise the readers of a system prompt would keep its
  first conversation in memory for ever.
- Retained blocks are replicated, so that a turn right after a crash is fast. Their limit follows the hit ratio, so
  that a load without hits copies little more than before.
- A new leader does not learn the retained extents: their hashes would have to be in the sequence log.
- A gateway remembers only the last whole block of each prompt. A next turn contains that block; another conversation
  behind the same system prompt usually does not, so a system prompt does not attract all load to one pipeline.

## Measurements

All are single runs, on a 32-core machine under other load.

`layerpool simulate benchmarks/scenarios/conversations.toml`:

| Variant | Tokens/s | Median first token | Median gap | Longest pause |
| --- | --- | --- | --- | --- |
| `--no-prefix-reuse` | 162.3 | 148 s | 0.80 s | 1.67 s |
| Reuse, `MIN_CONTINUATION_TOKENS = 32` | 450.0 | 3.88 s | 0.54 s | 1.50 s |
| Reuse, 96 (chosen) | 444.5 | 2.73 s | 0.57 s | 1.88 s |

The gain is 2.74 times, below the target of 3. Without reuse the rate still falls during the run, from 182 to 139
tokens/s by phase, because the streams that the cheap warm-up started are ending.

`MIN_CONTINUATION_TOKENS` alone, in 110 s of that scenario without its events. It was tuned on this scenario only.

| Value | Tokens/s | Median first token |
| --- | --- | --- |
| 32 | 494.7 | 4.04 s |
| 80 | 477.1 | 2.76 s |
| 128 | 452.7 | 2.55 s |

Simulated tokens/s without shared prefixes, with reuse on and off: 376.6 and 373.9 in `small-render.toml`; 548.1 and
506.8 in `render.toml`. No two prompts there share a block: the runs chose different plans after the throttle, so a
single pair cannot resolve 2%. Under cProfile, the whole simulation of `small-render.toml` took 71.9 s and 70.8 s.
Most of the difference was late pushes to truncated extents, which are now dropped on arrival.

`pytest -s tests/pool/measure_prefix_reuse.py`: SmolLM2-135M-Instruct on three workers, behind a system prompt of
about 1,300 tokens. Times to the first token:

| Case | Reuse | No reuse |
| --- | --- | --- |
| Turn 1 | 1.91 s | 1.61 s |
| Turn 10 | 0.12 s | 1.56 s |
| Turn 11, sent right after the largest owner was killed | 0.11 s | 2.05 s |
| Thirty users at once, no system prompt (median) | 0.93 s | 1.26 s |
| The same, behind a new system prompt | 2.04 s | not measured |
| The same, behind a cached one | 0.46 s | |

An earlier run gave 0.99 s and 1.87 s for the thirty users. The run without a system prompt is the pool's first load.

## Failures and wrong guesses

- The seeded simulation detects a hash that ignores the tokens in its first seed. It did not detect, within 70 s, a
  worker that omits the presence check of a prefix. `tests/worker/test_shared_prefixes.py` tests that check.
- Workers took the number of cached sequences for their load, so retained extents made an idle worker look busy.
- The planner derived the mean context from the cache size, which counts a shared block once. It now also gets the
  streams' lengths.
