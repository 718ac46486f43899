# Exact kernels for real checkpoints

## Problem

A layer can move to another processor in mid-stream, and a replay recomputes as prefill what was
first computed as decode. One different bit eventually changes a sampled token. Earlier measurements
showed that numpy and torch change 88 to 97% of their float32 outputs between a batch of 1 and a
larger one, and that a fixed-order C matmul does not. Attention, normalization, exp and RoPE were open.

## Decisions

- **One source for all instruction sets.** The primitives are written once over about 15 vector
  operations, and each instruction set supplies only those. The invariance tests passed on their
  first run.
- **No online softmax.** Its rescaling depends on block boundaries. Two passes over the cache cost one
  score row per query, and make decode and prefill the same code.
- **Panels of 32 columns and tiles of up to 12 rows**, divided evenly, so that a microbatch of 8 to 12
  rows reads each weight once. Not compared with other shapes: at 64 rows the first version was
  already within the spread of the FMA roofline (815 against 775 to 864 GFLOP/s on 8 threads).
- **A float16 cache.** At 64 streams of 256 tokens, the 1.7B model's cache is as large as its weights
  even in float16, and it is also replicated. A float32 cache was not built.
- **RoPE without a table.** Frequencies come from decimal arithmetic at import; sin and cos are a
  float64 series per token.
- **ctypes instead of the Python C API.** No Python headers, one wheel, and the GIL is released.
- **Threads claim tasks from a counter** and the caller waits for tasks, not threads, so that a thread
  which the desktop's owner displaces delays at most its own task.

## A wrong guess: the tolerance

I set the largest logit error to 0.1 before measuring. The 135M model gave 0.045, and the 1.7B model
failed with 0.104. To find the cause I rounded the cache of transformers to float16 and compared it
with itself: 0.103 at most and 0.0017 on average, against our 0.104 and 0.0017. The error belongs to
the cache format, not to a kernel, and the stated tolerance is now 0.15.

## A wrong guess: the baseline

conda-forge's llama.cpp 9222 decoded 36 tokens/s at 64 streams and 4 tokens/s at 8 or 16. `objdump`
finds no ymm or zmm register in its CPU library. Beating it by 5x says little, so I also built
llama.cpp for the processor: 374 tokens/s prefill and 288 decode, against our 226 to 297 and 171 to
249. Its prefill is about 1,200 GFLOP/s, above the float32 FMA roofline that I measured, which points
to VDPBF16PS with inputs rounded to bfloat16. Tuning a float32 kernel cannot close that gap. These runs
were not alternated, and the machine had other load.

## bfloat16 inputs, exactly

Can other processors reproduce VDPBF16PS? Mismatches in 1,000,000 random cases on Zen 5, with
flush-to-zero enabled:

| Emulation | Normal range | Near underflow |
| --- | --- | --- |
| Two FMAs, odd element first | 0 | 0 |
| Two FMAs, even element first | 75,904 | 128,149 |
| Sum in float64, then rounded | 69,437 | 82,518 |

Flush-to-zero is awkward in portable C. Instead, weights and inputs below 2^-40 become zero, so that
every product and sum is a multiple of 2^-94 and never subnormal. All four instruction sets then agree
bit for bit. If another processor implements the instruction differently, it fails the known-answer
test, and `LAYERPOOL_INSTRUCTION_SET=avx512` avoids the instruction.

The gain, in one pair of consecutive runs on 8 threads: 421 tokens/s prefill and 347 decode, against
368 and 250 for native llama.cpp. The best float32 run, earlier, had 297 and 249. Three alternating
rounds are still to be run.

The cost on the 135M model: the mean logit error grows from 0.0023 to 0.042, 12 of 3,171 greedy tokens
differ from float32 instead of none, and perplexity grows by 0.07%. Many desktops lack the instruction
and would pay that without a gain, so `input_type="BF16"` is off by default.

## Not tried

Huge pages for mapped weights, int8 weights, a faster exact FMA for x86-64 without that instruction,
and a prefill attention kernel with transposed keys. At 1 to 8 rows the matmul reaches only 66 to 75%
of its roofline, which is the next loss to examine.
