# A real checkpoint on the pool

## Problem

The scheduler and the planner were tuned on synthetic layers, whose cost is exactly linear. Do their
choices suit real ones? The goals, for the 1.7B model, are 3x for four workers against one, and 2x for
rebalancing against fixed boundaries with one worker at 30% speed.

All runs use 64 streams of 16 + 48 tokens. Up to [the 1.7B model](#the-17b-model), they use SmolLM2-135M
and one virtual core per worker. The same in-cache multiplication ran at 83 to 145 GFLOP/s on those
cores, so small differences mean little.

## First result

One worker made 260 tokens/s (229 to 353), four made 600 and 601: 2.3x. Throttled, fixed boundaries
made 278 and 234, and the rebalanced pool 535 and 539: 2.1x. Stages were 62 to 93% busy, and the
busiest one changed from run to run.

## What I suspected

- **Too few microbatches: wrong.** The policy chose 5. Forced counts, in two passes on one pool: 4 gave
  652 and 629, 5 gave 604 and 556, 6 gave 570 and 582, 8 gave 560 and 487. The policy's own choice gave
  605 and 632. Four may be slightly better, but not by more than the noise.
- **An inaccurate probe: wrong.** The fitted cost was 0.42 ms + 0.065 ms per token, or 1.25 ms for 13
  rows. Layers took 1.0 to 1.5 ms.
- **A slow kernel at 8 to 16 rows: wrong.** On matrices of the 1.7B shape, from memory, one thread
  reached 153 GFLOP/s at 8 rows, 169 at 16 and 173 at 64 (float16 weights). With bfloat16 inputs it
  reached 193, 346 and 364.
- **Huge pages for the weights** gained 2 to 7% in the same test, with one loss of 4%. Not adopted.
- **Standbys cost about 10%.** Without them, forced counts of 4, 5 and 6 gave 700, 675 and 656. With one
  core per worker, cache replication interrupts the compute thread.

I changed neither the scheduler nor the planner.

## The output head

The last layer, with the head and sampling, takes 7 to 8 times as long as another. The first plan does
not know that: two workers began with 12 and 18 layers, and the first revision gave them 20 and 10, for
a predicted gain of 34%. Of four workers, the last usually gets 1 to 3 layers.

The head's factor is a median over microbatches, and most of them are decodes. Prefill samples one row
per prompt, so the last stage needed 0.24 s for the prompts where the others needed 0.6 to 0.9 s. A cost
per sampled row would model that; it was not built. The 1.7B model's head has the weights of 1.5 layers
instead of 8, so the error should be smaller there.

## The throttled worker

In both rounds the planner took all layers from it. Its stalls of 70 ms are nearly a whole token gap
(90 ms).

## The 1.7B model

Commit 422811e, two virtual cores per worker, on an idle machine with 32 Zen 3 virtual cores (AVX2).
The last section has the command and every run. Ten minutes
held four runs of one worker, but only two rounds of each pool.

One worker made 32.6 tokens/s: 2.8x conda-forge's llama.cpp, and 1.6x a native build. The native build
had beaten our default on Zen 5, whose bfloat16 instruction this processor lacks. Our bfloat16 inputs
gained nothing here either (31.7). Rebalancing gained 2.2x. Four workers made 2.4x one, and missed 3x.

### Why 2.4x

| | Round 1 | Round 2 |
| --- | --- | --- |
| Four workers against the median of one | 2.6x | 2.2x |
| Mean busy share of the stages | 81% | 83% |
| Sum of their busy times; one worker needs 94 s | 117 s | 142 s |
| Busy time of three stages, over their time while the fourth is throttled | 1.05 to 1.22 | 1.20 to 1.29 |

- **Contention is the larger loss.** The same layers on the same cores took up to 29% longer when all
  stages computed at once. At 13 rows a worker reads weights at 12.8 GB/s, against 2.7 GB/s at 64 rows.
  Four need 51 GB/s, and eight cores of this machine read 44 to 51 GB/s with nothing else running. The
  virtual cores also seem to share physical ones: the FMA test gave 102 GFLOP/s per thread on one or two
  threads, and 51 on eight. These runs do not separate the two effects.
- **Idle stages cost 18%.** All 64 requests start together, so the time includes filling and emptying
  the pipeline. The busiest stage was 87 and 91% busy, and the least busy 74%.
- **Small microbatches alone cost little.** The kernel reached 166 GFLOP/s at 13 rows, 174 at 16 and
  176 at 64. The microbatch count was not recorded; 13 rows correspond to five.
- **Standbys are not the cause.** One run without them made 72.4 tokens/s, 2.2x one worker.

Without contention, these figures predict 4 x 0.82 x 166 / 176 = 3.1x. That is an estimate: the next
measurement should put each worker on its own machine, as in an office. On one machine, 3x needs fewer
reads of the weights, that is, more rows per microbatch from more streams, or stages that are almost
never idle. Nothing was tuned after these runs.

### The throttled worker

The planner again ended with no layers on it, in all four rounds of both input types, although the token
gap is now 0.7 s. The other three made 89% of the throughput of four, which also points to contention.

## A failed download

"Cannot find the requested files" is the Hub client's message for any unreachable Hub. I reproduced it
offline with the weights cached: a mirror's 404 for the optional `chat_template.jinja` is not cached, so
the importer cannot know that the file is absent. Guessing could select the wrong template, so the import
still fails, and now names the underlying error.

## Every run of the 1.7B model

SmolLM2-1.7B-Instruct with BF16 weights, over HTTP: 64 streams of 16 prompt and 48 output tokens, with
two virtual cores for each worker or server. The machine is otherwise idle, and has 32 virtual AMD EPYC
cores (Zen 3: AVX2, no AVX-512).

```sh
layerpool model import HuggingFaceTB/SmolLM2-1.7B-Instruct f32
layerpool model import HuggingFaceTB/SmolLM2-1.7B-Instruct bf16 --input-type BF16
python benchmarks/llama_gguf.py HuggingFaceTB/SmolLM2-1.7B-Instruct model.gguf  # needs gguf
python benchmarks/llama_pool.py --cores 0-31 --duration-s 600 --model f32=f32 --model bf16=bf16 \
  --gguf model.gguf --llama-server native=NATIVE_SERVER --slow-llama-server conda=CONDA_SERVER
```

All configurations run at the same time, so they share memory bandwidth. The single servers exchange
cores after each run, except conda-forge's. In each round, all pools of a model generated the same text.

| Output tokens per second | Median | Runs | With bfloat16 inputs |
| --- | --- | --- | --- |
| llama.cpp 9222 from conda-forge | 11.8 | 12.2, 11.3 | |
| llama.cpp of llama-cpp-python 0.3.38, built for this processor | 20.9 | 22.4, 20.2, 20.2, 21.6 | |
| One worker | 32.6 | 34.4, 28.8, 33.1, 32.0 | 34.4, 31.4, 32.0, 31.0 |
| Four workers | 78.2 | 85.2, 71.3 | 88.2, 74.8 |
| One of the four at 30% speed, fixed boundaries | 31.1 | 30.9, 31.3 | 31.2, 30.2 |
| The same, while layers move | 59.3 | 58.0, 60.6 | 56.8, 60.7 |
| The same, rebalanced | 69.5 | 67.6, 71.4 | 64.1, 72.5 |

| Ratio of the medians | Goal | Measured | Result |
| --- | --- | --- | --- |
| One worker to conda-forge's llama.cpp | 1x | 2.8x (1.6x the native build) | Met |
| Four workers to one | 3x | 2.4x | **Missed** |
| Rebalanced to fixed boundaries | 2x | 2.2x | Met |

The four stages are busy 82% of the time, and together need 1.2 to 1.5 times the compute time of one
worker. Microbatches read the weights several times per token gap, and these workers share one
machine's memory bandwidth and physical cores. Workers on separate machines are not measured.

One worker limits the prefill in each microbatch. Its longest token gap is 3.0 to 3.8 s, against 31 to
37 s for the native build, but its slowest first token arrives after 43 to 50 s, against 32 to 38 s.
