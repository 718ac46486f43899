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
- A sequence with a prefix takes the prompt route if that route's owners can pull what they lack of it within 5 s.
- A fence that breaks a prefix readmits its readers, which match what survives. They lose their own extents, but the
  shared part is replayed once.
- A read renews an extent only if it reaches the extent's end. Otherwise the readers of a system prompt would keep its
  first conversation in memory for ever.
- Retained blocks are replicated, so that a turn right after a crash is fast. Their limit follows the hit ratio, so
  that a load without hits copies little more than before.
- A new leader does not learn the retained extents: their hashes would have to be in the sequence log.
- A gateway remembers only the last whole block of each prompt. A next turn contains that block; another conversation
  behind the same system prompt usually does not, so a system prompt does not attract all load to one pipeline.

## What limits conversations.toml

All figures are single runs of `layerpool simulate benchmarks/scenarios/conversations.toml`. The goal is three times the
tokens/s of `--no-prefix-reuse`, with a median first token within 3 s.

The first version gave 2.74 times. I suspected the hit rate, and counted for each request the tokens that a cache
without eviction would have saved. Until the crash the two were within 5%: about 140 of 2,000 prompt tokens were computed. The
limit is the token gap. 300 clients think for 27 s and then read 305 tokens, so the rate is
`300 * 305 / (27 s + first token + 305 * gap)`. Three times 165 tokens/s needs a mean gap of 0.50 s. The healthy decode route
has 0.51 s without any prompt token, and the two faults take 12% of the pool's speed. The run without reuse has no such limit, and
profits from the streams that the cheap warm-up started: its prompts alone would allow about 140 tokens/s while the pool is healthy.

The planner's search was replaced during this work, which changed the victims of the events.

| Search | Change, added to the row above unless stated | Tokens/s | Median first token |
| --- | --- | --- | --- |
| Old | `--no-prefix-reuse` | 161 | 143 s |
| Old | Reuse; continuations of up to 96 tokens on the decode route | 442 | 2.73 s |
| Old | Only those of up to 32 tokens; the planner's context length starts from its measurements | 458 | 3.52 s |
| Old | Chunks of at most 35% of a typical prompt; 16,384 tokens kept free instead of 10% of the cache; the queue charges only uncached tokens | 464 (2.88x) | 2.57 s |
| New | `--no-prefix-reuse` | 165 | 143 s |
| New | Reuse as above, stopped at 360 s | About 370 after the render | |
| New | Prompt owners without the whole cache pull a prefix on demand | 452 | 3.33 s |
| New | Up to 96 tokens take the decode route while the prompt route takes over 2 s (chosen) | 448 (2.72x) | 2.91 s |

The last run has a median gap of 0.55 s and a longest pause of 1.5 s. The new search loses a desktop of speed 0.95 to the crash,
and the old one lost one of 0.3; with the old search, a variant of the third row whose crash hit a decode node gave 431 tokens/s.

- Continuations on the decode route were a tenth of its tokens, and cost 6% of the healthy rate (470 against 500 tokens/s). They
  were there because a chunk of 100 tokens takes 3.5 s through the prompt route, and one of 32 takes 1.3 s. By calculation, the small chunk
  keeps about 80% of the route's capacity.
- A slower pool has more running streams, which evicted the waiting conversations, whose turns then slowed it further. After
  a crash, a turn computed 250 to 300 tokens instead of 120, while 47,000 entries of the cache were kept free. With the smaller reserve, the old search's run had no such miss.
- The planner assumed a context of 970 tokens at the start, where it was 2,250. Correcting it changed no plan.
- The new search gives prompt layers to nodes without their cache. Waiting for those copies kept every turn on the decode route for two minutes.

No gain: chunks of at least 16 instead of 32 tokens (first token 0.2 s earlier while healthy, no earlier after the render); chunks of at most an eighth of the
backlog; a narrower window with a stronger preference for short prompts; and a planner that follows changes of the load of 10% instead of 25%.
Those runs were stopped early. Not built: sampling the first token on the prompt route, which saves 0.7 s but makes a slow handover a pause;
and streams on the prompt route's idle time, which by calculation lose what the others gain.

Left: the healthy plan's prompt route is half idle. The old search rated a plan with more decode nodes 4% better, but did not
reach it within the 120 s before the render.

## First tokens of a real model

`MODEL_DIRECTORY=bf16 pytest -s tests/pool/measure_prefix_reuse.py -k True`: SmolLM2-1.7B-Instruct on three workers with one
thread each, behind a system prompt of 1,300 tokens. One run, at a load average of 20 to 24 on 32 cores.

| Case | Time to the first token |
| --- | --- |
| Turn 1 | 16.3 s |
| Turn 10 | 0.82 s; turns 2 to 9 took 0.5 to 1.2 s |
| Turn 11, sent right after the largest owner was killed | 0.67 s |
| Thirty users at once, no system prompt (median; three repetitions) | 9.7, 7.7 and 10.6 s |
| The same, behind a cached system prompt | 3.9, 4.8 and 4.2 s |
| The same, behind a new one | 19.3, 19.6 and 20.4 s |

A cached system prompt is faster than none, because the template then adds its own, which is shorter than a block. A new one
must be computed once, which alone takes 1.7 times as long as the users wait without it.

With the 135M model, turns 1, 10 and 11 took 1.91, 0.12 and 0.11 s, and 1.61, 1.56 and 2.05 s without reuse.

## Cost without shared prefixes

[token-overhead.md](token-overhead.md) has the CPU time. Simulated tokens/s of the first version, with reuse on and off, were 376.6 and 373.9 in
`small-render.toml`, and 548.1 and 506.8 in `render.toml`, whose runs chose different plans after the throttle.

## Failures and wrong guesses

- The seeded simulation detects a hash that ignores the tokens in its first seed. It did not detect, within 70 s, a
  worker that omits the presence check of a prefix. `tests/worker/test_shared_prefixes.py` tests that check.
- Workers took the number of cached sequences for their load, so retained extents made an idle worker look busy.
- The planner derived the mean context from the cache size, which counts a shared block once. It now also gets the
  streams' lengths.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Shared prefixes

A sequence's cache is a **prefix** of whole blocks that other sequences computed, followed by its own **extent**.
Workers store and replicate each extent once, under its sequence's id, so a move or a failover carries a shared
block once. Each row names its prefix, and the owner joins the block tables for that job.

- `scheduler/prefixes.py` indexes blocks by a hash of the cache group and all tokens so far, once the decode route
  has committed them. A request waits for a prefix that another one is computing, if that saves enough.
- A finished extent is *pinned* as far as admitted sequences read it, and counts as cache in use. The rest is
  *retained*: admission and the planner ignore it. The leader truncates or frees it, least recently used first, to
  keep a reserve free. Retained blocks lengthen every copy of a layer, so their limit follows the hit ratio.
- The higher the hit ratio, the more room the planner leaves for retained blocks, and the more it prefers a layer's prompt owner for
  the second copy, so that a next turn pulls no prefix.
- After a fence, a sequence whose prefix is incomplete in some layer is admitted again with what remains.
- A new leader keeps the prefixes of running sequences, and frees the retained blocks.

### First tokens with prefix reuse

The 1.7B model in BF16 on three workers with one thread each, behind a system prompt of 1,300 tokens. One run, at a load average of 20 to 24.

```sh
MODEL_DIRECTORY=bf16 pytest -s tests/pool/measure_prefix_reuse.py -k True
```

| Case | First token |
| --- | --- |
| Turn 1 of a conversation | 16.3 s |
| Turn 10 | 0.8 s |
| Turn 11, right after the largest owner was killed | 0.7 s |
| Thirty users at once without the system prompt: median, in three repetitions | 7.7 to 10.6 s |
| The same behind the cached system prompt | 3.9 to 4.8 s |
| The same behind a system prompt that is not cached yet | 19.3 to 20.4 s: 1.9 to **2.5** times as long (goal: 2) |
