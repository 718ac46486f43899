# The synthetic kernel, sampler and reference

## Problem

The kernel must expose any fault in moving weights or cache, yet its real work must fit inside a
cost of about 4.6 ms per layer and microbatch, and a million tokens through 80 layers must verify in
seconds. Figures are from a shared 32-core AMD EPYC virtual machine with numpy 2.4, mostly single runs.

## Cache reads

Reading every entry would move 4 MB per token and layer at real size and 1,000 tokens of context.
Reading only a few random entries leaves a lost one unread for hundreds of tokens. Neither was built.
The kernel reads two whole entries and one word from each of 32 evenly spaced entries. That pattern
advances one position per token, so it covers a 1,000-token context in 32 tokens. Slot indexes are
computed once per microbatch and shared by a stage's layers.

| Real work, back-to-back calls | Scale 16 | Real size |
| --- | --- | --- |
| 31 decode tokens, first layer of a stage | 130 µs | 340 µs |
| 31 decode tokens, later layers | 80 µs | 290 µs |
| Prefill, per token | 0.5 µs | 8 µs |

With padding between the calls, the first layer's work took 265 µs and 520 µs. The cause was not
isolated; colder processor caches are likely. Either way it is inside the budget.

Row hashes use `einsum`: 18 µs for 31 rows of 16 KiB, against 35 µs for `@` or multiply and sum.

**Failure.** The first cache entry depended on the activation alone. Two of 27 weight mutations then
left the tokens unchanged, both in the last layer, whose outputs for prompt tokens are discarded.
Entries now include a hash of the weight row. That raised the later-layer figures from 63 µs and
190 µs, and all mutations are detected.

## Weights

Each word is a multiply-xorshift hash of its index, so any row can be derived alone. The reference
therefore never builds a layer: it derives the one row that each token reads. zlib output is 1.0003
times the input.

**Failure.** The first generator allocated two 256 KiB arrays per chunk, and spent two thirds of its
time in the operating system. A reused scratch array alone raised it from 1.8 to 5.5 GB/s per core,
and cut the digests of 140 GB from 14.6 s to 4.2 s on 32 cores.

## Padding

Padding is one `hashlib.pbkdf2_hmac` call, sometimes followed by a short one. It releases the GIL,
touches a few hundred bytes, and takes any duration in steps of 0.4 µs. Hashing a buffer would use
memory bandwidth, and a Python loop would hold the GIL; neither was measured. The iteration time is
re-estimated after each call and the error is carried forward. Over 201 calls, `kernel_cpu_s` was
within 0.05% of the cost model, and the calling loop's thread time was 0.2 to 0.6% above it.

The carried overshoot is limited to 5 ms. Otherwise a warm-up at a `cost_scale` near 0 would
accumulate seconds of credit, and the measured phase would start with free layers.

## Sampler

`exp` and floating-point sums differ among processors. The sampler rounds `log2` of each weight to
1/4096, looks it up in a table built from integer square roots, and sums integers. Top-k and top-p
rank the logits, not the rounded weights, so `top_k = 1` equals greedy. The recorded results also hold
with numpy's AVX2 and AVX-512 paths disabled. No other architecture was tested.

| µs per token | Greedy | Temperature | Top-k | Top-p |
| --- | --- | --- | --- | --- |
| 418 tokens, batch of 31 | 0.5 | 6 | 15 | 37 |
| 49,152 tokens, one row | 24 | 220 | 440 | 550 |

## Reference

Verification prefills prompt and output together, in chunks of 256 KiB of activations, with one
layer's cache. On 30 processes and 80 layers:

| Size | Tokens | Time | Largest process |
| --- | --- | --- | --- |
| Scale 16 | 1,017,525 | 5.4 s | 68 MB |
| Real size | 151,659 | 8.4 s | 123 MB |

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### What a layer computes

For each token, a layer:

1. hashes the whole activation and the position, and reads the activation-sized weight row that the
   hash selects, which must match its 16-bit checksum;
2. writes a full cache entry that depends on the activation and that row;
3. reads the previous entry, one pseudorandom earlier entry, and the first 8 bytes of 32 evenly
   spaced entries;
4. combines all of these into the next activation.

A lost, shifted or foreign entry in a context of `n` tokens is read within about `n / 32` tokens,
and changes the output from there. Damage past an entry's first 8 bytes is found only by the two
full reads. A changed weight row fails its checksum when a token selects it, so a block of 1/1000 of a
layer takes about 1,000 tokens.

### Cost

One layer takes this much thread CPU time for one microbatch, its real work included:

```
(batch_cost_ms + token_cost_ms * tokens + context_cost_ms * attended tokens / 1000)
    * layer factor * cost_scale / (speed * noise)
```

Embedding, sampling and checksums count against the same budget. A preemptible layer yields the thread after every 3 ms
of padding; the time of the jobs that preempt it does not count. Costs change neither the tokens nor the model
digest. `LAYERPOOL_SYNTHETIC_PROFILE` names an optional JSON file, which is read every 0.2 s:

| Key | Default | Meaning |
| --- | --- | --- |
| `speed` | 1 | Divides the cost. |
| `speed_noise` | 0 | `noise` is uniform in `1 ± speed_noise`, redrawn every 2 s. |
| `noise_seed` | 0 | Give each node its own, or their noise is identical. |
| `cost_scale` | 1 | Multiplies the cost. At 0, only the real work remains. |

The backend counts `kernel_cpu_s` (spent), `cost_model_cpu_s` (prescribed) and `real_work_cpu_s`
(the part of `kernel_cpu_s` that is not padding). `journal/synthetic-kernel.md` has measurements.
