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

Huge pages for mapped weights, and a prefill attention kernel with transposed keys. At 1 to 8 rows the
matmul reached only 66 to 75% of its roofline; [quantization.md](quantization.md) examines that loss.

## Other platforms

A C program calls each primitive on fixed inputs and prints hashes; it is cross-compiled with the
arguments of setup.py, and its output must equal that of the installed library.

- **NEON** matched on its first run under qemu-user. FMIN and FMAX order zeros and NaN unlike x86-64, so the
  selections are a comparison and a blend. A processor without SDOT uses the portable code. Clang 14 rejected
  `.arch` and `.arch_extension` in inline assembly, and has the intrinsic only with a global flag; a target
  attribute with a bare instruction works in both compilers.
- **Windows** matched on four vector instruction sets and failed on `portable`: MinGW's `fmaf` is not
  correctly rounded, although the C standard requires it. x86-64's portable code now multiplies in float64 and
  rounds the sum to odd. The worker's known-answer test would have refused such a machine.
- GCC for Windows aligns the stack to 16 bytes only, so the assembler makes every vector move unaligned.
- Once, CPython 3.11 for Windows ran 195 of the backend's tests under Wine 8 with the cross-compiled library,
  including the digests of quantized imports. It needed Microsoft's ucrtbase.dll and a stand-in for
  bcryptprimitives.dll, so it is not in the suite. setup.py's Windows branch has not run.

## The figures of release 0.1.0

On a shared virtual machine with AMD EPYC (Zen 5) processors, where timings of one command differed by up
to 1.6x between runs.

### Accuracy

`benchmarks/llama_accuracy.py` compares every logit at 3,171 positions of 56 prompts with
transformers 5.27 in float32. Perplexity is over a text of 1,212 tokens. The tolerances for the
default input type are 0.15 for the largest logit error, 0.005 for the mean and 0.5% for perplexity.

| Model | Largest error | Mean error | Different greedy tokens | Perplexity | In transformers |
| --- | --- | --- | --- | --- | --- |
| SmolLM2-135M-Instruct | 0.045 | 0.0023 | 0 | 16.1753 | 16.1742 |
| SmolLM2-1.7B-Instruct | 0.104 | 0.0017 | 4 | 8.0808 | 8.0811 |
| 135M, bfloat16 inputs | 0.73 | 0.042 | 12 | 16.1861 | 16.1742 |

The float16 cache causes the default's error: with its own cache rounded to float16, transformers
deviates by 0.103 (mean 0.0017) on the 1.7B model.

### Distance from the rooflines

`benchmarks/llama_kernels.py` multiplies by every matrix of the 1.7B model, with AVX-512 and float32
inputs. `benchmarks/roofline.c` measures the limits on the same cores. Medians of three runs, with
other load on the machine:

| | 1 thread | Share of the lower roofline | 8 threads | Share of the lower roofline |
| --- | --- | --- | --- | --- |
| Memory roofline | 23.9 GB/s | | 94 GB/s | |
| FMA roofline | 159 GFLOP/s (154 to 188) | | 803 GFLOP/s (775 to 864) | |
| 1 row | 16.0 GB/s | 67% | 70 GB/s | 75% |
| 8 rows | 116 GFLOP/s | 73% | 62 GB/s | 66% |
| 16 rows | 135 GFLOP/s | 85% | 678 GFLOP/s | 84% |
| 64 rows | 178 GFLOP/s | within its range | 815 GFLOP/s | within its range |

With AVX2 and two threads on the idle Zen 3 machine, the rooflines are 204 GFLOP/s and 22 to 28 GB/s.
One row reaches 26 GB/s; 8, 16 and 64 rows reach 75%, 85% and 86% of the FMA roofline.

### Against llama.cpp with AVX-512

SmolLM2-1.7B-Instruct, BF16 weights, float16 cache, 8 threads on the same 8 virtual cores, 128 prompt
tokens and 16 output tokens per stream, in tokens per second. Both sides run without HTTP:

```sh
python benchmarks/llama_kernels.py MODEL_DIRECTORY --threads 8
llama-batched-bench -m MODEL.gguf -t 8 -c 16384 -npp 128 -ntg 16 -npl 8,16,64
```

| | Prefill | Decode, batch of 64 | Batch of 16 | Batch of 8 |
| --- | --- | --- | --- | --- |
| layerpool, two runs | 226, 297 | 171, 249 | 148, 239 | 125, 142 |
| layerpool with bfloat16 inputs, one run | 421 | 347 | not measured | not measured |
| llama.cpp 9222 from conda-forge, one run | 86 | 36 | 4.1 | 4.2 |
| llama.cpp of llama-cpp-python 0.3.38, built for this processor, one or two runs | 374, 368 | 288, 250 | 167 | 143 |

The CPU library of the conda-forge build contains no AVX instructions, so the native build is the
meaningful baseline. On this processor, at a batch of 64, the default input type is slower than that
build, and bfloat16 inputs are faster. The runs are too few and too noisy for precise ratios.
`benchmarks/llama_throughput.py URL` applies such a load to any OpenAI-compatible server.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Arithmetic

Activations and sums are float32. The cache has 16 bits a value, and saturates at ±65,504. It is float16, except with `--quantize int4` or `--input-type BF16`.
Those have integers, whose attention is about twice as fast on long prompts. Their scales add 1.6% to the cache of a 70B model, and 3% to that of SmolLM2-1.7B.
The forward pass and its primitives are a C library in `models/llama/native/`.

| Primitive | Fixed order |
| --- | --- |
| Matrix multiplication | One chain of fused multiply-adds (FMA) per output. Threads divide outputs, never a sum. |
| The same with quantized weights | Inputs are rounded to 8 bits in blocks of 32, or of 128 with Q4_8. A block's dot product is an exact integer, and one FMA chain adds the blocks. |
| Experts | Their outputs are added to the residual stream in ascending expert index. |
| Normalization, attention scores, softmax | 16 partial sums, folded in half four times. |
| Attention | Reads every key and value from the cache, with one softmax over the whole context. |
| Attention on integers | Scores are exact. So is the weighted sum of each span of 64 keys, which starts at a multiple of 64. Spans are added in ascending position. |
| exp, sin, cos | Polynomials, independent of the system's libm. RoPE frequencies are in the manifest. |

The manifest holds the digest of a fixed computation through every primitive and the sampler, which each
worker must reproduce. A worker selects the first of `avx512_bf16`, `avx512`, `avx2_vnni`, `avx2`, `neon`
and `portable` that its processor supports. `LAYERPOOL_INSTRUCTION_SET` forces one. `portable` is too
slow for service on x86-64.

Decode jobs preempt a prompt chunk between the tasks of a primitive, about every 3 ms. A task computes whole
outputs, so preemption does not change the bits. For chunks of 64 and 256 tokens in a layer of the 1.7B model, the
callbacks cost at most 1% on one thread of an AMD EPYC. On two threads they cost 1% to 4%, and 14% at the end of the
context (`python benchmarks/llama_preemption.py bf16 --threads 2`).
