# Faulty memory

## Problem

Office desktops have no ECC, and 0.4.0 hashed weights only when it loaded them. One bit, flipped through `/proc/PID/mem`, made 6 of 6
answers wrong. The worker kept serving after a peer had rejected that layer, and the prefix cache kept the error after the worker was
killed. A flipped bit in `manifest.json` passed `model verify`, and changed the end token.

## The invariant

Weights are checked during or after their use, and before a result enters the cache or leaves the layer. So no wrong entry ever exists,
and nothing has to be recalled from standbys or from the prefix index. A periodic hash cannot give that: its tokens have already been sent.

- **Order at load.** A row's checksum is recorded before its bytes enter the digest. An earlier flip fails the digest, and a later one
  the checksum. The opposite order leaves a window in which a flip becomes the expected value.
- **Before the cache write, not at the end of the job.** A replay overwrites committed entries for the duration of a layer, and the event
  loop answers pulls meanwhile. A check at the end would have let those out.
- **The next job.** A worker queues a second job that relies on the first one's entries. In the synthetic backend it reads other rows,
  passes its checks, and would attend to entries that were never written. So a failure marks the layer's cache on the compute thread.
- **Decoded copies.** Norms and biases are read from float32 copies, which no digest covers. They and the RoPE frequencies are now one
  array with its own checksum.
- **`needs_fence`.** The leader already revokes when an owner lacks a layer, but a small layer reloads between two of its ticks. The lost
  microbatch would then count as a stall.
- **The layer's cache is discarded**, although no kernel wrote a wrong entry: the fault may extend to it. Without a standby, that is a replay.
- **A peer's rejection only triggers a verification.** If it evicted the layer, one receiver with bad memory could evict every healthy source.
- **A fault in several layers counts once.** Otherwise one event would exclude the only worker of a pool.

## The checksum

It is the sum of a panel's 64-bit words: one addition for each vector, equal on every instruction set, and cheap in numpy at load. Opposite
flips of the same bit position in one panel cancel. A second, position-dependent sum would catch those, but doubles the additions where one
already cost over 10%; it was not built.

Change in time against 0.4.0, in percent, on one shared Zen 5 core. Versions alternate, and each figure is the median ratio of 11 to 21
rounds; repeated runs differ by up to 7 points. 360M and 135M are SmolLM2 sizes.

| Design | Worst cases | Verdict |
| --- | --- | --- |
| A. A separate pass over each block of 32 KiB, from the processor's cache | 360M, BF16, AVX-512: +6, +14, +15 at 1, 2, 4 rows | Memory is idle during the pass. Kept only for large tiles without AVX-512. |
| B. Sum in tiles of up to 4 rows | The same: +3, +3, +2; but +13 at 6 rows. int8, AVX2: up to +13. | |
| C. Sum in the last tile of any size | BF16, AVX2: +13 to +16 from 6 rows, also in prefill | The full tile had no register left. |
| D. As C, without full AVX2 tiles | 135M, AVX2: int8 +11, +16 and int4 +16, +8 at 1, 2 rows | |
| E. Sum each word next to its multiplication, with a compile-time flag | int4 +7, +6; int8 still +11, +17 | |
| F. An empty `asm` on the integer products | int8 +3, +3; int4 +1, -3 (E in the same run: +10, +10; +10, +12) | Kept |
| G. Sum in every AVX-512 tile | int8, 6 rows: +1 instead of +5 | Kept |

**Wrong guess.** After E, the AVX2 cost looked inherent: a sixth vector operation after five. The disassembly showed 20 spills in a block of
two rows, without the checksum too, because GCC reassociates the products. F removes them. It is a gain of its own, which 0.4.0 could have
had. Without it, the checksum costs those kernels 6 to 17% at one or two rows.

The result, with the median and range of three runs:

| Weights | 360M: 1 stream | 4 | 6 | 16 | Prefill of 128 | 1.7B: 1 stream | 4 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| BF16, `avx512_bf16` | +2 (+1 to +3) | +2 (+1 to +5) | +1 (0 to +4) | +1 (-1 to +1) | +3 (-1 to +4) | +3 (+2 to +5) | +1 (0 to +1) |
| BF16, `avx2` | +6 (+4 to +8) | +3 (+2 to +4) | +7 (+7 to +8) | +1 (-1 to +3) | +1 (0 to +1) | +2 (+1 to +2) | +1 (0 to +1) |
| int8, `avx512_bf16` | +7 (+6 to +9) | -3 (-6 to -2) | -1 (-1 to +2) | +2 (0 to +4) | -2 (-2 to -1) | +4 (0 to +6) | 0 (-1 to 0) |
| int8, `avx2` | -3 (-4 to +4) | +1 (+1 to +1) | 0 (-1 to +2) | -3 (-3 to -2) | -5 (-5 to -3) | -2 (-3 to 0) | -1 (-3 to 0) |
| int4, `avx512_bf16` | +4 (+3 to +8) | +4 (-2 to +4) | +4 (+3 to +5) | +3 (+2 to +4) | +1 (-1 to +1) | 0 (-1 to +2) | 0 (-3 to +1) |
| int4, `avx2` | -1 (-1 to +5) | -4 (-4 to -2) | -3 (-4 to -2) | -6 (-8 to -5) | -9 (-10 to -7) | -3 (-4 to -2) | -3 (-3 to -2) |

No median reaches 10%, so the fallback of a periodic hash with errors for the affected streams was not built. NEON is tested under qemu, and not timed.

### Synthetic backend

A scenario's layer has 107,000 rows. At 8 bytes each, 40 layers would take 34 MB of the runtime's 200 MB, so these checksums are the sum
modulo 65,521. Three alternating runs, with the costs of a typical scenario:

| | 0.4.0 | With checksums |
| --- | --- | --- |
| CPU time over the cost model's | 0.997 to 1.000 | 0.996 to 1.001 |
| Real work, as a share of the cost: 16 decodes at scale 16 | 5.2 to 6.5% | 6.4 to 8.0% |
| The same for a chunk of 256 tokens | 1.8 to 2.1% | 1.9 to 2.9% |
| The same at real size (noise dominates) | 11 to 21% | 10 to 19% |
| Copying and verifying a layer into new pages, CPU seconds per GB | 1.05 to 1.26 | 1.17 to 1.39 |

The simulator's load cost was not raised for the last row. It does charge the hash of a layer that is written to disk, and of the background check.

## The manifest

Recomputing the digest would not have found the reported flip: a synthetic model's digest omits `end_token_ids`, and also the seed. Changing
the digest would change every pool's model. So each backend derives all dependent fields again, and new files have a `checksum` of all keys.
An older synthetic manifest has its first layer derived and hashed, which verifies the seed. The tests flip every bit of three manifests, in both forms.

**Failure.** The first version also derived a synthetic model's context length, so workers exited under `--max-context-tokens`. A pool sets that
field itself, and only the file's `checksum` covers it now.

## Since then

[cache-checksums.md](cache-checksums.md) covers the cache and activations, and replaces the plain sum of this entry by a weighted one.

## Other costs

The tiles with and without a checksum are separate code. Compiling the five x86-64 variants took 111 s of CPU time instead of 81 s, in one run on a busy machine.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Cost of the weight checksums

The kernels check every weight that they read. This is the change in time, in percent, against 0.4.0, which has no
checksums and with which the table above was measured. Each cell has the median and range of three runs of `benchmarks/llama_kernels.py`'s workloads,
with both versions alternating on one shared Zen 5 core. The quantized AVX2 kernels also spill fewer registers than in 0.4.0.

| Weights | 360M: 1 stream | 4 | 6 | 16 | Prefill of 128 | 1.7B: 1 stream | 4 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| BF16, `avx512_bf16` | +2 (+1 to +3) | +2 (+1 to +5) | +1 (0 to +4) | +1 (-1 to +1) | +3 (-1 to +4) | +3 (+2 to +5) | +1 (0 to +1) |
| BF16, `avx2` | +6 (+4 to +8) | +3 (+2 to +4) | +7 (+7 to +8) | +1 (-1 to +3) | +1 (0 to +1) | +2 (+1 to +2) | +1 (0 to +1) |
| int8, `avx512_bf16` | +7 (+6 to +9) | -3 (-6 to -2) | -1 (-1 to +2) | +2 (0 to +4) | -2 (-2 to -1) | +4 (0 to +6) | 0 (-1 to 0) |
| int8, `avx2` | -3 (-4 to +4) | +1 (+1 to +1) | 0 (-1 to +2) | -3 (-3 to -2) | -5 (-5 to -3) | -2 (-3 to 0) | -1 (-3 to 0) |
| int4, `avx512_bf16` | +4 (+3 to +8) | +4 (-2 to +4) | +4 (+3 to +5) | +3 (+2 to +4) | +1 (-1 to +1) | 0 (-1 to +2) | 0 (-3 to +1) |
| int4, `avx2` | -1 (-1 to +5) | -4 (-4 to -2) | -3 (-4 to -2) | -6 (-8 to -5) | -9 (-10 to -7) | -3 (-4 to -2) | -3 (-3 to -2) |
