# Faster prompts: integer groups and tiled attention

## Problem

`int4` prompts of 512 and 4,096 tokens ran at 0.95 and 0.87 of OpenVINO GenAI's speed, and a 70B layer at 57% (VNNI) and 52% (AVX2) of the roofline. The targets were 1.5 and 75%.
Q4_K follows each 8 dot product instructions by a conversion, a multiplication and two FMAs. Attention summed across lanes for every key.

All timings are CPU time on one virtual Zen 5 core at a load average of 40 to 90 on 32 cores, with variants alternating in one process. The peak loops ran at 530 to 730 GOP/s (AVX-512 VNNI) and 210 to 320 (AVX2)
from minute to minute without steal time, probably as the other hardware thread of the core was busy or idle. Instruction counts then matter more than ports.

## The format

| Design | Multiplier operations for 128 weights, with VNNI | Built |
| --- | --- | --- |
| Q4_K | 32 + 12 | Before |
| Integer block scales, applied after each block, as in llama.cpp | 32 + 8 | For tiles of up to 6 rows, and on AVX2 |
| The weight is `unit * (step * level + base)`, and the bracket fits a byte | 32 + 2 | Q4_8 |

The last two give the same integer, so each instruction set and tile size takes the faster. Q4_8 has Q4_K's 4.625 bits. Inputs are rounded in groups of 128, which adds 0.001 to 0.002 to a KL divergence of 0.1 to 0.6.
`int8` keeps its arithmetic, since its error is mostly that of the inputs. GGUF's Q4_K cannot become Q4_8 without a second rounding.

## Accuracy

Integer steps fit worse than Q4_K's scales. The first version raised the KL divergence of SmolLM2-135M from 0.46 to 0.68. Trials in torch, on 19 short prompts:

| Change | KL divergence |
| --- | --- |
| Q4_K | 0.59 |
| Q4_8 | 0.93 |
| With the error weighted by each input's mean square | 0.86 |
| With error feedback between columns (GPTQ), within a group; across the matrix | 1.76; 1.69 |
| No feedback, and exact weights for the first token alone | **0.16** |
| No feedback, and 32 first tokens in the weighting | **0.18** |
| Feedback, and those tokens | 0.33 |

I had expected error feedback to win; 256 tokens are probably too few for it. Its failure pointed to the first token, which calibration had excluded, and which caused four fifths of the divergence.

That halved the divergence of all three models, but hid a loss: on four other texts, the 1.7B model's perplexity was up to 4% worse than with Q4_K. So I measured the squared error of 40 of its matrices on
the activations of real text, relative to Q4_K:

| Change | Error |
| --- | --- |
| Q4_8 as above | 1.04 |
| The exponent of the channel rescaling: 1.2, 0.75, 0.5 and 0.25 times the former | 1.17, 0.95, **0.91**, 0.92 |
| 0.5, and a minimum importance of 1 instead of 0.25 | 0.90 |
| And the largest weight at 124 units instead of 128 | **0.89** |
| And the best of two or three units for each group, at that multiple of the rounding time | 0.87, 0.86; not kept |

| Q4_K, then Q4_8 | KL divergence | Mean logit error | Different greedy tokens | Perplexity (float32) |
| --- | --- | --- | --- | --- |
| SmolLM2-135M | 0.459, 0.099 | 2.32, 1.02 | 1,024, 514 | 20.81, 17.29 (16.17) |
| SmolLM2-360M | 0.267, 0.123 | 0.84, 0.59 | 782, 603 | 12.19, 11.95 (11.65) |
| SmolLM2-1.7B | 0.305, 0.169 | 0.71, 0.60 | 456, 415 | 8.526, 8.455 (8.081) |

On the four other texts, perplexity changed by -10.5%, +0.1%, -1.1% and -1.4% (1.7B), and by -0.5%, -1.8%, +0.3% and -4.0% (360M). They were not used for the last tuning. The Q4_K quantizer is in the parent of dcb22627.
A matrix without calibration, such as an expert's `down`, gets no weighting, and was not compared.

## Speed

Each row is one change, as a speed ratio of a whole layer.

| Change | Case | Ratio |
| --- | --- | --- |
| Q4_8, with weights unpacked once for many tiles | 70B, 256 tokens: AVX2, AVX2 VNNI, AVX-512 VNNI | 1.34, 1.40, 1.29 |
| Prefetching the next group of inputs | 8B, 256 tokens, AVX-512 | 1.05 |
| Writing outputs after each tile | 1.7B, 256 tokens, AVX-512 | 0.97 to 1.05 |
| Hiding the sums' address from GCC, which copied them to the stack | The same: Q4_8, with an aligned buffer; Q4_K and Q8_0 | 1.09; 1.16 and 1.13 |
| No unpacking for one tile; for two | AVX-512, 12 rows; 16 rows | 1.33; 1.15 |
| Steps applied after the block in packed tiles | AVX2 VNNI: 1 row; 6 rows | 1.15; 1.40 |
| Five rows and an unrolled block | AVX2, 128 tokens: Q4_K, Q8_0 | 1.09, 1.07 |
| Attention with a query in each lane | 1.7B, 256 tokens at position 3,840: AVX2, AVX-512 | 1.21, 1.43 |
| Copying a head's keys and values into one array first | The same, AVX-512 | 1.13 |
| Tasks ordered by head; prefetches before that copy | The same | 1.04; 1.02 |

I had expected faster attention to need new arithmetic. It does not: the 16 partial sums of a score are computed one after another, for 48 queries at once, and folded in the same order. So existing imports gain too.

Without gain: depth blocks of 256 and 1,024; 288 rows or 8 panels a task; unrolling a whole group (0.92 on AVX2); tiles of 96 queries; prefetching scores; spreading attention's prefetches; packing float inputs by rows (kept), and prefetching them.
Moving the float tiles' prefetches and checksums out of the inner loop lost 2% to 29%.

## Result

[checkpoints.md](../docs/checkpoints.md#speed) has the tables. **Only the prompt of 512 meets its target.** In the same setting, the build before these changes ran it at 137 tokens/s, against 224 twenty minutes earlier with them.
That was 1.30 of OpenVINO's defaults, and 0.95 of OpenVINO with inputs in groups of 128. The earlier measurement of 0.95 resembles the second, so that is the row to judge by. With three threads, the new pool had 1.88 (1.66 to 1.94) of the defaults.

## What stands in the way

- **AVX2** executes about 3.4 instructions for each VPMADDUBSW, and the peak loop 2. While instruction issue is the limit, that allows about 60%; the ports would allow 86%. It was never measured on an idle core.
- **With VNNI**, the dot products run near the peak. About a fifth of a 1.7B layer is outside the tiles: unpacking and outputs 9%, attention 4%, and SiLU, normalization and rounding 6%. Fusing SiLU into the multiplication is not built.
- **Long prompts and BF16** are limited by attention in float32, which takes 60% of a 1.7B layer at position 3,840 and reaches about 40% of the FMA peak. Narrower arithmetic would be less accurate, and slow to reproduce on AVX2. (That was [wrong](integer-attention.md).)
- The pool reaches 0.83 to 0.94 of the bare backend on prompts. Its coordinator shared the cores here; the rest was not traced.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Against the roofline

One layer of a 70B model with 256 prompt tokens, as a share of the same core's peak rate of 8-bit multiplications: the median and the range of five alternated rounds. The goal for Q4_8 is 75%.

```sh
LAYERPOOL_INSTRUCTION_SET=avx2 python benchmarks/llama_layer.py llama-70b Q4_K Q4_8 --tokens 256
```

| | AVX-512 VNNI | AVX2 VNNI | AVX2 |
| --- | --- | --- | --- |
| Q4_8, of `--quantize int4`, at a load average of 45 | 75% (71 to 75) | 82% (81 to 85) | **70%** (63 to 73) |
| The same at a load average of 70 | **66%** (63 to 68) | **72%** (67 to 72) | **64%** (41 to 72) |
| Q4_K, of GGUF files and earlier imports, at 70 | 52% (47 to 53) | 51% (45 to 54) | 48% (35 to 54) |
| Q4_8, milliseconds for 1, 2, 4 and 8 tokens | 20, 22, 26, 29 | 18, 21, 28, 55 | 26, 27, 36, 64 |

One core with AVX2 is bound by arithmetic from 4 tokens on. Where several cores share the memory's bandwidth, further tokens cost relatively less.
