# Exact speculative decoding

## Problem

One stream reads all weights for each token. On one virtual Zen 5 core, at position 200, with sampling (ms for a pass of the whole model):

| Tokens in the row | 1 | 2 | 3 | 5 | 7 | 9 | 16 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| SmolLM2-1.7B, BF16 | 196 | 199 | 209 | 244 | 282 | 334 | 553 |
| int8 | 140 | 154 | 157 | 174 | 184 | 215 | 294 |
| int4 | 68 | 69 | 75 | 86 | 100 | 134 | 203 |
| SmolLM2-135M, int4 | 8.5 | 9.7 | 11 | 13 | 16 | 17 | 27 |

The 135M model guesses the int8 1.7B model's next token in 72%, 83% and 90% of the greedy cases (chat, rewriting, JSON), and in 62%, 73% and 89% at
temperature 0.7. Its int4 and int8 imports are within 1.1 points of each other. With a fixed draft of four, a BF16 cycle costs 1.25 + 4 × 0.043 of one
token's, and yields 2.4 tokens at 62% and 4.0 at 89%. So the bound is 1.7 to 2.8 for BF16, and 1.4 to 2.3 for int4, whose cycle costs 1.77.

## Where rejected entries go

| Option | Verdict |
| --- | --- |
| Write and replicate draft entries as usual, and truncate after a rejection | Every rejection would be a small fence. The caches are append-only, a present prefix is never replaced, and pushes and pulls of a rejected entry can arrive after the truncation. |
| Count no draft entry, and compute accepted tokens again in the next row | Needs no protocol, but a row of 5 becomes one of 8: 306 ms instead of 244. It is the path after a new plan. |
| A verdict message to every owner after each commit | One more frame for each owner and cycle. A former owner could also answer a settlement's catch-up before its verdict arrives. |
| A worker that lacks the accepted entries drops the row, and the leader issues it again | A second way for a microbatch to end, in the worker, the scheduler and the stall detector. |
| **Count no draft entry until the next row names it** | Chosen. `committed_length` never includes a draft, so fences, settlements, copies, the sequence log and prefixes did not change. |

The one gap is a cutover while that next row is in flight: the new owner lacks the entries, and the former one may never see the row. Each `Assignment`
therefore lists the accepted drafts in flight. Without it the row only stalls, until a fence. In 22 simulated pools with drains and random moves, omitting that
list caused such a revocation in 2, reusing entries across a plan in 4, and the real code in none.

Sampling options with state get one set of parameters for each draft token, from a copy of the sampler. A grammar cuts the draft at its first excluded token.

## Which token to guess

The guess was that a draft model which shares the request's random number is accepted much more often. The sampler inverts the cumulative distribution
in the order of token ids, so one early difference shifts all later intervals:

| Accepted first tokens | Temperature 0.7 (1,353 tokens) | 1.0 (693) |
| --- | --- | --- |
| The draft model's own sample, with the same random number | 75.1% | 64.1% |
| Its most probable token | 75.9% | 64.1% |
| The interval most likely to have the number, with an error of scale 0.05; **0.1**; 0.3 | 76.1; **76.3**; 76.2% | 67.1; **67.0**; 66.1% |

A Gumbel sampler would couple the models better, but would change every stored request's tokens. As a predictor of acceptance, the token's probability at
temperature 1 had a Brier score of 0.101, that at the request's temperature 0.107, and the number's distance from the interval's ends 0.148.

## What a draft token costs

1. **The planner's linear cost** said 10.6 ms for an int4 token that took about 6, so drafts were short. On AVX2 beside other load it once said 64 ms of a 91 ms cycle, where about 27 was true; that pool never drafted.
2. **A least-squares correction of that prediction** gave 0.13 to 0.18 of a cycle where 0.3 was true: the prediction itself moves after each prompt.
3. **The ratio of consecutive round trips** gave 0.27 on the same trace, and is used. One stream's first estimate is at most 0.3, so that a wrong prediction gets refuted.
   It first took any microbatch that was alone at its return; with three streams, queueing then made drafts look free. Now the microbatch must have every sequence.

## The lookup

It scores its proposals against the output whether or not a row verifies them, so learning costs nothing. Replayed on 45 recorded answers in three orders,
with a draft token at 0.25 of a cycle:

| | Mean gain | Worst answer |
| --- | --- | --- |
| Levels by match length | 1.103 | 0.935 |
| With acceptance adapted to each stream (not kept) | 1.101 | 0.958 |
| With levels for earlier matches that agree or disagree, by counting all of them | 1.118 | 0.947 |
| The same with a margin of 0.09 | 1.112 | 0.972 |
| **The same, but only the previous match is compared** | 1.111 | 0.966 |

At 0.05 of a cycle, the last row has 1.297 and 0.989.

## The draft model's place

It runs in a process of the leader's coordinator: that has the tokens and the model files, and a worker's memory stays as planned. A thread would wait for
the interpreter's lock at each of 30 layers. The whole pipeline waits for a draft, for at most 0.3 s. If only the one sequence waited, two streams of one
microbatch would fall out of step, and each would then wait for the other's cycle.

## Measuring

docs/speculation.md has the final runs, on prompts that no tuning had used. In the BF16 run the coordinators shared the workers' cores. Other jobs filled the
machine (a load average of 40 to 100 on 32 cores), so the aim of at least 0.97 for the lookup is not shown by those times: single ratios go down to 0.77. That
run saved 13 of 95 passes for 64 draft tokens, which the first table prices at about 4 passes. A finer comparison takes the passes without a draft inside
each stream as its baseline. For int4 on AVX2, the most costly case, it gave 0.99, 0.99, 1.00, 1.02, 1.02, 1.13, 1.22 and 1.34; the ninth stream had almost no such pass.

On the tuning prompts, before the lookup had its margin, at temperature 0.7 (geometric means, and the range):

| | Lookup | Draft model |
| --- | --- | --- |
| int4, with the planner's cost; with its least-squares correction | 1.22 (0.99 to 1.73); 1.19 (0.88 to 1.45) | 1.49 (0.99 to 2.17); 1.51 (0.97 to 2.43) |
| int4 on AVX2, with consecutive round trips | 1.10 (0.87 to 1.59) | 1.32 (1.05 to 1.75) |
| int4, three streams | 1.19 (0.92 to 1.58) | 1.67 (1.20 to 2.24) |

The noise hides each single change's gain in these.

Running the three pools at the same time on separate cores was meant to give them equal noise. Two pools without a single draft then differed by
0.66 to 1.89, because the cores' own speeds differ, so the benchmark alternates.

## What stands in the way

- A draft token costs 0.06 (BF16) to 0.25 (int4 on AVX2) of a cycle, so slow arithmetic bounds the gain before acceptance does.
- A step of the draft model takes 8.5 ms on one core, and the pipeline is idle meanwhile: a fifth of an int4 cycle. It could continue during the verification, which helps when the whole draft and the next token are right.
- Two of three stages are still idle. Several drafts of one stream in flight would use them, but a row would then read entries that do not count yet.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Speed

One stream of SmolLM2-1.7B at temperature 0.7, over a pool with `--no-speculation`: three workers of one virtual Zen 5 core each, and three prompts of each kind.
The machine had other load, under which the rate without speculation varied from 2.2 to 4.1 tokens/s (BF16) and from 7.8 to 11.8 (int4), so single figures are rough.

| Weights | Drafts | Chat | Rewriting | JSON | Geometric mean |
| --- | --- | --- | --- | --- | --- |
| BF16 | SmolLM2-135M, int4 | 1.67, 2.07, 2.38 | 3.73, 1.36, 5.22 | 1.95, 2.18, 3.08 | 2.42 |
| BF16 | Lookup | 1.10, 0.84, 1.09 | 2.05, 1.42, 7.06 | 0.97, 0.77, 1.09 | 1.37 |
| int4, AVX2 | Lookup | 1.09, 1.03, 1.12 | 1.32, 1.22, 3.02 | 0.97, 0.94, 1.25 | 1.24 |

```sh
python benchmarks/speculation.py MODEL --draft-model DRAFT --workers 0 1 2 --other-cores 3 --temperature 0.7
```

A faster model gains less from a draft model: 1.5 with int4 weights, and 1.3 with those on AVX2. `layerpool model inspect` estimates a pool without speculation.

### When a pipeline drafts

A token joins a draft if its probability of acceptance exceeds the tokens that its time would generate otherwise. That time is measured from
the round trips of earlier drafts. The probability is learned for each length of a match and each confidence of the draft model, also from proposals that no row verifies.

There are no drafts while a prompt is waiting or being computed, with more than 32 streams in the pipeline, or for batch requests. They lengthen a
cycle no more than a prompt may. A synthetic model's tokens never recur, so it gets none, and `layerpool simulate` has speculation off.
After an answer that ends inside a draft, the next turn can find one block less in the prefix cache.

## On reserved cores

SmolLM2-1.7B in BF16 on 3ba1bf1f, with nine prompts that were not used for tuning, temperature 0.7 and 0.1% steal time. The lookup gave 1.40 times the speed (1.03 to 5.12), and the 135M draft 2.27 (1.59 to 4.44).
All pools returned the same tokens. An earlier 0.77 for the lookup came from a run beside other programs, and did not recur.
