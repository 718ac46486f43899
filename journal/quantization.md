# 8-bit and 4-bit weights

## Problem

One stream reads every weight for each token, so its speed is memory bandwidth over model size. Smaller layers
also make standbys and moves cheaper. The goals on SmolLM2-1.7B: 1.7x and 2.7x for one stream, no loss at 64
streams, perplexity up by at most 0.5% and 8%, and equal bits on every processor. The byte ratios are only 1.88
and 3.30, so each millisecond outside the multiplication counts.

All timings are from four virtual Zen 5 cores of a machine with a load average of 20 to 35 on 32 cores. Other
processes shared those cores, and the rounds of one run differ by up to 2x. Variants ran alternately.

## Integer products

Widening the weights to float32 would keep the inputs exact, but adds work to a kernel that is already at the FMA
roofline at 64 rows. I did not build it. Rounding the inputs to 8 bits in blocks of 32 makes each block's product
an exact integer, whatever instruction computes it: VPDPBUSD with biased weights, VPMADDUBSW with the weight's
sign moved to the input so that it cannot saturate, or SDOT. Only the chain over blocks needs a fixed order.

There are three formats, so that GGUF's Q8_0, Q4_0 and Q4_K import without rounding. Q4_K's 6-bit scales are
widened to bytes: 4.625 bits instead of 4.5, with no unpacking in the kernel. Its last group may be short, so
rows of 576 weights need no other type. Q6_K has no kernel and becomes Q8_0, whose step is a quarter of its own;
a Q4_K_M file of the 1.7B model then gives 1.27 GB of layers, with the tied embedding stored twice.

## Accuracy

The first version fitted each block's scale and offset by least squares from 16 clipped ranges. It passed at 8
bits (+0.16%) and **missed at 4 bits (+9.8%)**. I compared remedies in torch on two other texts of 400 tokens, so
as not to tune on the benchmark's text. Each row is one change to the first version:

| Change | KL divergence | Perplexity | Cost |
| --- | --- | --- | --- |
| None | 0.158 | +9.0% | |
| Queries and keys unrounded | 0.141 | +8.9% | 10% more bytes at 8 bits |
| Values unrounded | 0.117 | +7.0% | 5% |
| `down` unrounded | 0.103 | +6.2% | 21% |
| First two layers, last two layers unrounded | 0.121, 0.122 | +7.1%, +6.6% | 7% each |
| Columns scaled by the root of the norm's weight | 0.148 | +9.0% | None |
| By the root of the inverse column norm | 0.122 | +8.0% | None |
| By the root of the activations of 256 tokens of text | 0.085 | +6.8% | A forward pass, and a text |
| **By the root of the activations of 256 random tokens** | **0.076** | **+3.9%** | A forward pass |
| Random tokens and column norms | 0.067 | +3.5% | Another pass over the weights |
| Text and column norms | 0.056 | +3.5% | Both |

I had expected the norms' weights to reveal the large channels, and random tokens to be useless. Both guesses were
wrong. The scales fold into the preceding norm or matrix, so they cost nothing at run time and need no format. The
exact kernels compute the activations, so two coordinators that quantize independently get one digest. Column
norms are not built: their gain was measured for each matrix alone, while fused matrices must share their scales.

| Perplexity | Benchmark text, before | After | Four further texts of 1,024 tokens, after |
| --- | --- | --- | --- |
| `int8` | +0.16% | -0.03% | +0.17% (+0.11 to +0.21%) |
| `int4` | +9.8% | +5.5% | +5.9% (+3.2 to **+13%**) |

The worst text is a licence that the model has largely memorized (perplexity 3.69).

## Speed

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| VPDPBUSD as inline assembly; GCC 12 copied and spilled the sums around the intrinsic | Q4_K at 64 rows, one thread, relative to BF16 in the same run | 1.9x | 2.2x |
| The same | Q8_0 | 1.5x | 2.3x |
| One tile reads its panels in address order | Q4_K at one row, GB/s | 29 | 35 |
| Tasks of 16 panels instead of 4, since nothing prefetches a task's first weights | BF16 at one row, GB/s | 49 | 54 |
| Prefetch into the first-level cache | Q8_0 at one row, GB/s | 35 | 42 |
| Addresses from the buffer protocol instead of `ndarray.ctypes` (removed by the next change) | Python's time per token | 6.3 ms | 5.1 ms |
| One native call for a layer instead of eight | The same | 4.1 ms | 1.9 ms |
| The same | One stream over HTTP, `int8` and `int4` to BF16 | 1.62x, 2.66x | 2.02x, 3.25x |

The last row's two runs were minutes apart, and 2.02x exceeds the byte ratio, so noise favoured the second.
Unrolling a block for every tile size doubled the compile time with no gain beyond the noise; only tiles of one and
two rows are unrolled. I moved the forward pass to C reluctantly, since it read better in Python. It now also takes
the GIL once for a layer instead of eight times.

## Result

One stream relative to BF16 with the final code, in the order of the runs; each is the median of 9 alternating
rounds, and the seventh of 60:

| | Runs with four threads | Median | Two threads | AVX2 | Over HTTP | Goal |
| --- | --- | --- | --- | --- | --- | --- |
| `int8` | 1.79, 1.61, 1.63, 1.59, 1.83, 1.72, 1.55, 1.76, 1.76, 1.61 | **1.68** | 2.01 | 1.80 | 2.02 | 1.7 |
| `int4` | 2.76, 3.10, 2.79, 2.64, 2.71, 2.73, 2.47, 2.85, 2.89, 2.90 | 2.78 | 3.46 | 2.29 | 3.25 | 2.7 |

BF16 itself ranged from 5.4 to 23.6 tokens/s, as other processes took the cores. The median misses the 8-bit goal;
the two fastest runs meet it (1.76 and 1.79). The multiplications alone gave 1.86x and 3.22x in the least disturbed run; the
rest is attention (2.5 ms a token, on a cache with a page for each entry), Python (1.9 ms), and threads that
lose their core while they hold a task.

## The fixed cost of a token

The output head is already Q8_0. On quiet cores, `int8` took 21.4 ms a token and BF16 36.9 ms, which leaves about 4 ms that does not
shrink with the weights. A profile gave 1 to 3 ms of Python, whose code and objects each layer's weights evict from the
caches, and 1 ms of attention; threads also waited for 7% of the time at the ends of multiplications. The variants below ran alternately in one
process, two tokens at a time; each figure is the median speed ratio of 25 to 50 pairs.

| Change, alone | BF16 | `int8` | `int4` | Kept |
| --- | --- | --- | --- | --- |
| Each thread reads one range of panels, and then helps the others | 0.98 to 1.01 | 1.02 | 0.97 to 0.99 | With the next |
| A prefetch distance of 4 KiB instead of a depth block (32, 17 and 9 KiB) | 1.03 | 1.04 | 0.98 | Yes |
| Both | 1.05 | 1.06 | 1.00 | Yes, with 8 KiB at 4 bits |
| Both, with 2 KiB | 1.00 | 1.05 | 0.96 | |
| Ranges, and a prefetch 16 KiB further ahead into the second-level cache | | 0.97 | 0.91 | |
| Non-temporal prefetches | 1.06 | 1.01 | 1.03 | Not tried with the short distance |
| Weights on huge pages, against small ones | 1.12 | 1.07 | 1.12 | No: workers use them only from 256 MiB a layer |

I had expected the quantized formats to need a longer distance; they needed a shorter one. Converting the layout once for each
stage, and taking addresses from the buffer protocol, lowered Python's time from 2.2 and 2.5 ms to 1.4 and 1.8 ms in two pairs of runs.

The short distance on the quantized formats alone gave a ratio of 1.77 to 1.80, but only by leaving BF16 5% slower than it can be. With it on all
formats, seven runs on reserved cores gave 1.60, 1.61, 1.62, 1.66, 1.72, 1.77 and 1.72 for `int8`, and 2.66, 2.66, 2.69, 2.80, 2.79, 2.85 and 2.93 for `int4`, while
BF16 fell from 25 to 17 tokens/s with the machine's other load. So **the 8-bit goal is missed**, and the 4-bit one when memory is fastest. The
multiplications alone were 1.69x: a quantized matrix is read at 70 GB/s and a BF16 one at 78. The fixed cost of starting and ending each of the 97
multiplications is the likely cause, but was not isolated. Prefetching the next matrix while a thread waits, and one native call for a whole stage, are not built.

## Not tried

Error feedback between columns (GPTQ), a Q6_K kernel, a 4-bit head, and AMX. At 64 rows the quantized
kernels reach half of the dot product roofline: each block of 8 dot products needs 3 or 4 float32 operations.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Weight types

The figures from here on are of release 0.4.0, whose `int4` is Q4_K, unless they say otherwise.
SmolLM2-1.7B-Instruct at a context of 128 tokens, on four reserved virtual AMD Zen 5 cores. Other processes used the same
memory (load average 13 to 15 on 32 cores). The models run alternately, and a run reports the median of its rounds. Values in bold miss their goal.

```sh
taskset -c 26-29 python benchmarks/llama_kernels.py bf16 int8 int4 --threads 4 --rounds 9 --output-tokens 4
```

| | BF16 | `int8` | `int4` |
| --- | --- | --- | --- |
| One stream, tokens per second, in the fastest of 7 runs | 25.8 | 41.5 | 68.5 |
| One stream relative to BF16: median and range (goals: 1.7x, 2.7x) | | **1.66x** (1.60 to 1.77) | 2.79x (2.66 to 2.93) |
| 64 streams, tokens per second, in one run | 162 | 293 (1.82x) | 284 (1.76x) |
| Multiplication of 1 row, share of the memory roofline (87 GB/s) | 90% | 81% | 79% |
| Multiplication of 64 rows, share of the arithmetic roofline | 87% of 505 GFLOP/s | 48% of 2,140 GOP/s | 48% of 2,140 GOP/s |

The ratios are lowest when memory is fastest: in the three fastest runs, `int8` reached 1.6x and `int4` **2.67x**.
`benchmarks/roofline.c` measures the rooflines, which are its best rates on four such cores. With AVX2 forced, 64 streams are
1.2x (`int8`) and 1.6x (`int4`) as fast as with BF16.
