# Attention on 16-bit integers

## Problem

Against OpenVINO GenAI with inputs in groups of 128, `int4` prompts of 4,096 tokens ran at 1.03 (target 1.5), and BF16 prompts at 0.85 and 0.72 (target 1).
Float32 attention took 60% of a 1.7B layer at position 3,840, at 40% of the FMA peak: its 16 partial sums cost an addition, a store and a load for every four FMAs.

Timings are from virtual Zen 5 cores at a load average of 30 to 50 on 32 cores, with variants alternating. One loop took 35 to 82 ms from minute to minute without steal time.

## Options

| Design | Multiply-adds an instruction, relative | Equal bits on AVX2 | Built |
| --- | --- | --- | --- |
| Float32 with one chain for each score | 1 | Yes | No: at most twice as fast |
| Bfloat16 | 2 | Only by emulation, at half the speed; 8 bits of precision | No |
| 8-bit integers | 4 | Yes | No: a key with one large channel loses the others |
| 16-bit integers (VPDPWSSD, or VPMADDWD and an addition) | 2 | Yes, in any order | Yes |

[An earlier entry](integer-groups.md) held that narrower arithmetic must be less accurate, and [the first](exact-kernels.md) rejected an online softmax because it depends on block boundaries. Both were wrong:

- Keys and queries are scaled by their Euclidean norm, not their maximum. By Cauchy-Schwarz no dot product then overflows, and each keeps about the precision of float16.
- Spans of 64 keys start at multiples of 64, whatever the chunks are. A masked key's weight is exactly 0, so decode and prefill give equal bits. The scratch memory no longer grows with the context, and no head is copied first.
- Each value has its own scale, whose logarithm is added to the score. One exponential then gives the integer weight. The denominator uses the unrounded weights, because the first token can have most of the weight and a value near 0.

The scales add 64 bytes for each 8 key heads: 1.6% of a 70B model's entry, 3% of the 1.7B model's and 8% of the 135M model's.
Only imports that differ from 0.4.0's anyway (`int4`), or that only `layerpool model import` makes (`--input-type BF16`), use it. A coordinator's own import of any other kind must still equal that of an existing pool.

## Accuracy

Against transformers in float32, at 3,171 positions. Each cell has the float16 cache, and then integers on the same weights.

| | Mean logit error | KL divergence | Different greedy tokens | Perplexity |
| --- | --- | --- | --- | --- |
| 135M, BF16 weights and float32 inputs | 0.0023, 0.0015 | 8.7e-7, 1.8e-7 | 0, 0 | 16.1753, 16.1744 (16.1742) |
| 360M, BF16 inputs | 0.0203, 0.0207 | 1.38e-4, 1.33e-4 | 40, 48 | 11.645, 11.643 (11.646) |
| 1.7B, `int4` calibrated with float16 | 0.601, 0.600 | 0.169, 0.172 | 415, 491 | 8.455, 8.438 (8.081) |
| 1.7B, `int4` calibrated with integers | 0.599, 0.601 | 0.178, 0.178 | 497, 462 | 8.473, 8.444 |

The first row isolates attention. In the last two the greedy count moves both ways, so the earlier 415 was probably a lucky rounding of inputs.
On generated vectors the error is 0.3 to 1.4 times float16's. With one key channel of 100, as Qwen2's bias makes, it is up to 2.8 times, or 0.09% of the output. No real Qwen2 weights were available.

## Speed

Attention alone, as float16's time over the integers'.

| Case | AVX-512 VNNI | AVX2 VNNI | AVX2 |
| --- | --- | --- | --- |
| 1.7B, 256 tokens at position 3,840 | 2.1 | 2.1 | 1.8 |
| 70B, 64 tokens at position 3,840 | 2.1 | 2.1 | 1.7 |
| 360M, 512 tokens from position 0 | 1.6 | 1.8 | 1.5 |
| The whole 1.7B layer, 256 tokens at position 3,840 | 1.39 | 1.28 | 1.19 |

The first version made decode slower. It prefetched the next span of all of a task's heads, up to 512 KB ahead, and nothing overlapped the first span. Decode on AVX2, by the same ratio:

| Prefetched together | 1.7B, context 100 | 1.7B, 4,000 | 8B, 100 | 8B, 2,000 | 70B, 2,000 |
| --- | --- | --- | --- | --- | --- |
| All heads of a span | 0.71 | 0.89 | 0.86 | 1.23 | 1.58 |
| Heads with 512 dimensions | 1.01 | 1.21 | 0.78 | 1.22 | 1.58 |
| 256 | 1.20 | 1.25 | 1.01 | 1.46 | 1.57 |
| **128** | 1.40 | 1.40 | 1.16 | 1.63 | 1.60 |
| 64 | 1.30 | 1.31 | 1.16 | 1.68 | 1.57 |

I had expected long runs in address order to matter more than the distance. Loads in place of prefetches were up to four times as slow.
[checkpoints.md](../docs/checkpoints.md#speed) has the comparison with OpenVINO. **`int4` prompts still miss 1.5 against its tuned setting**, at 1.38 and 1.32.
The earlier 1.91 for 512 tokens was not reproduced: the peer ran at 169 tokens/s, and the pool at 249 instead of 224.

## Multiplication: no gain

| Attempt | Ratio for a layer |
| --- | --- |
| SiLU applied to the sums of paired panels, so that gates and values are never stored, and no prefetch loop inside a block | 256 tokens: 1.00 (AVX2), 1.01 (both VNNI), 1.03 (360M, BF16). 16 tokens: 0.97 to 1.00. Not kept. |
| Unpacking for two tiles, at 7 to 12 rows | AVX2: 0.98 to 1.01. AVX2 VNNI: 0.87 to 1.00. |

The 70B layer's shares of the roofline rose from 64%, 72% and 66% to 70%, 82% and 75% **with the same tiles**, because the machine was less busy.

## What stands in the way

In a pool that computes prompts of 512 tokens, with the first attempt above, the tiles take 68% of both cores, and run near the peak rate. Unpacking, SiLU and outputs take 6%, attention with the cache's rounding 6%,
Python 6%, and the rounding of inputs 3%. The kernel takes 4% to 7% to zero new pages, nearly all of them for the growing cache. No item is large, and 1.5 needs a third of them all.
AVX2's tile issues 74 vector operations for 32 multiplications, against 64 in the peak loop, which bounds it at 86%.

## Build time

The portable kernels took 96 s of 165 s of CPU time without debug information, since every tile inlined an emulated FMA. With that and three other operations out of line they take 14 s.
With `-g0` and one compiler for each source, `pip install` takes 54 s on two busy cores, instead of about three minutes. The portable kernels also took 0.3 to 0.8 times their former time on x86-64, in two noisy rounds.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Against OpenVINO GenAI

A pool of one worker over HTTP, divided by OpenVINO GenAI 2026.5.1 without HTTP. Each has two threads on the same two virtual Zen 5 cores, which the coordinator shares.
The load average was 30 to 50 on 32 cores, with no steal time. A cell has the median and the range of three alternated runs. Values in bold miss their goal.

```sh
python benchmarks/llama_openvino.py DIRECTORY --cores 28-29 --other-cores 28-29   # also with --avx2
```

| | Prompt of 512 | Prompt of 4,096 | 1 stream | 16 streams |
| --- | --- | --- | --- | --- |
| SmolLM2-1.7B in `int4`, tokens per second | 249 | 173 | 35 | 180 |
| Over OpenVINO's defaults (goal for prompts: 1.5) | 2.06 (1.90 to 2.07) | 1.87 (1.73 to 2.07) | 3.3 (2.3 to 10) | 2.1 (2.1 to 2.2) |
| Over OpenVINO with inputs in groups of 128 | **1.38** (1.31 to 1.64) | **1.32** (1.25 to 1.46) | 2.4 (1.7 to 7.9) | 1.6 (1.5 to 1.7) |
| SmolLM2-360M with `--input-type BF16`, tokens per second | 730 | 523 | | |
| Over OpenVINO (goal: 1) | **0.98** (0.88 to 1.10) | 1.12 (1.09 to 1.15) | | |

The pool's streams were measured with speculation, which the repetitive answers to random prompts favor, and which the command now turns off. Without a pool, one stream has 32 tokens/s and 16 have 157.
With AVX2 forced, a float16 cache and a load average of 40 to 65, the prompt of 512 ran at 81 tokens/s. That was 2.45 (2.30 to 2.70) times OpenVINO with AVX2 and unrounded inputs, since rounded ones fail on this processor.
OpenVINO's accuracy was not measured.
