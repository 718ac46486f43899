# Checksums of the cache

## Problem

One flipped bit in the cache changed tokens without an error ([the bug](bugs/flipped-cache-bit-changes-tokens.md)). The cache is up to half of what a desktop
lends, and a wrong entry also reached standbys and reused prefixes. [faulty-memory.md](faulty-memory.md) had covered only the weights.

## The invariant

An entry has a checksum from the kernel that wrote it, and nobody computes a new one for it. Every use checks it before a result leaves the layer.
A copy, a move between the two caches and a reused prefix therefore need no rule of their own to be safe. The other checks only find a fault sooner:

- **The sender checks each copy**, so that a standby stays intact for the repair, and the right desktop is named. The receiver does not check again; its first use does.
- **A background pass checks the standbys** at 64 MB/s, so that a failover does not meet a fault that needs a replay.

## The checksum

It is the sum, modulo 2^32, of each 16-bit word times an odd multiplier of its index. Every instruction set already had that product for the integer attention.
No one or two flipped bits cancel in an entry of up to 32 KiB, which a test shows for all of them.

| Option | Verdict |
| --- | --- |
| In the entry | Not built: it changes `cache_bytes_per_token`, and so every manifest and known answer. A table beside the entries changes no stored format. |
| One for each block | Not built: drafts, replays and copies that arrive out of order all rewrite parts of a block. |
| CRC32C | Not built: a task reads only some heads, and CRCs of parts do not simply add. |
| A separate pass after attention | Kept for prompt chunks, whose tasks read each entry many times. It runs after the last of them, so it covers all their reads. |
| Sums inside the tasks | Kept for decode steps. The tasks of a sequence add up their parts of all entries, and a second sum weighs each entry by its position. |

The synthetic kernel reads only the first word of most entries, so half of its checksum covers that word alone.

## Cost

Change in the time of attention alone against 0.5.0, in percent, with the cache in main memory. The two libraries alternate on one Zen 5 core of a busy machine.
Each cell has the median and range of three runs, and each run is the median ratio of 15 rounds. Decodes are 12 streams at position 2,000.

| Cache | Decodes: 360M | 1.7B | 8B | 70B | 8B: 5 tokens at 8,000 | 16 at 4,000 | 128 at 2,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `F16`, `avx512_bf16` | -3 (-5 to +6) | -4 (-12 to -1) | -2 (-3 to 0) | -3 (-4 to -3) | 0 (-3 to 0) | +11 (+10 to +13) | +5 (+5 to +5) |
| `I16`, `avx512_bf16` | +3 (0 to +7) | +19 (+7 to +20) | +8 (0 to +10) | +6 (+4 to +6) | +5 (+1 to +7) | +4 (+2 to +5) | +3 (+2 to +4) |
| `F16`, `avx2` | +2 (-1 to +7) | -14 (-23 to -10) | -11 (-14 to -4) | -5 (-7 to -3) | -4 (-5 to -2) | +4 (+3 to +7) | 0 (-4 to +4) |
| `I16`, `avx2` | +8 (+5 to +21) | +21 (+18 to +24) | +12 (+10 to +13) | -6 (-10 to +4) | +1 (0 to +5) | +2 (-4 to +2) | +1 (0 to +3) |

The gains on `F16` decodes are unexplained; the added loads may fetch each line sooner. A whole layer changes less, since it also reads its weights.

**Failed attempts on the integer cache.** Summing a span after its queries cost 10 to 23% on decodes. Spreading the prefetches over that pass gained nothing, so
memory was not idle: the pass read each line from the second-level cache again. Each group of 16 keys is now summed next to its load. Its keys are thus checked
microseconds before their use instead of after it, while they stay in the processor's cache. A model with one query for each head still pays most, since it does the least with each entry.

The synthetic kernel's real work grew, and stays inside the cost model's time. These are microseconds for one layer, in three alternating runs, with the weighted checksum of its weights:

| | 16 decodes, scale 16 | 256 tokens, scale 16 | 16 decodes, real size | 256 tokens, real size |
| --- | --- | --- | --- | --- |
| 0.5.0 | 37 to 65 | 160 to 180 | 163 to 168 | 2,135 to 2,297 |
| Now | 91 to 106 | 312 to 334 | 239 to 250 | 3,236 to 3,989 |

An entry has 4 more bytes in memory and on the wire: 0.1% for Llama 8B or 70B, and 1.6% in a scenario at scale 16. The first 20 MB count against the runtime's allowance,
and the worker reports the rest as if its whole memory were cache. The simulator has no entries, and charges nothing for their checksums.

## Repair

A fault discards the whole layer, as one in the weights does, and the leader's failover takes a standby or replays. Truncating only the damaged sequence would spare the other
streams when there is no standby, but would replay that sequence when there is one, and is a second recovery path. It was not built.

**Wrong guess.** The first simulated repair replayed although a standby was complete. The test's cache had 148 entries, and a copy that lacks up to 256 counts as warm. With 1,225 entries the standby took over, without a replay.

A fourth fault in 24 hours excludes the worker, not the second as for weights, because a copy can be damaged in its sender's buffers after the check. Faults within 10 s count as one.

## The rest of Q1

| Part | Result |
| --- | --- |
| Activations in transit | AES-GCM covered the wire, but not the queues and buffers at both ends. Each token's activations now have a checksum from the end of one job to the start of the next. A mismatch costs a fence, and counts against nobody, since either end may have the fault. |
| Temporaries of a running job | Open. A value that is written, read once and dropped needs a checksum in every primitive. With the interpreter, they are at most the 200 MB of the allowance and the attention's workspace, of about 27 GB. |
| Opposite flips in a row of weights | The sum is now weighted too; see below. |
| Imports | Each layer is converted twice, and a file is compared with the Hub's SHA-256 after it was read. SmolLM2-135M took 1.7 and 2.3 s of CPU time instead of 1.5 and 1.7, and as `int4` 6.4 and 6.5 s instead of 3.3 and 3.6. The digest is tested against a mock of the Hub only. A local file has no digest to compare with. |
| Processor faults, malicious workers | No fix short of computing everything twice. A wrong result has valid checksums, since they are computed from it. Algorithmic checksums of matrix products hold only up to rounding, so they miss the low bits that change a sampled token, and a malicious worker can forge them. A spot check finds a fault after its tokens were sent. Only a second worker's result, before each token is sent, prevents one; that halves the throughput, and fails against two that collude. The expected failure is `test_wrong_result_of_a_processor_changes_no_token`. |

### A weighted checksum of the weights

The plain sum missed 1 in 128 pairs of flips in a panel. It is now the same sum of products, with multipliers from a table. Change in the time of one Llama 8B layer against the plain sum,
in percent, for 1, 2, 4 and 16 rows, in one run each of 11 to 15 alternating rounds:

| Table | BF16, AVX-512 | `int4`, AVX-512 | BF16, AVX2 | `int4`, AVX2 | Verdict |
| --- | --- | --- | --- | --- | --- |
| 4 KiB, by address | +2, -1, +4, +2 | +1, +5, +4, +6 | +6, -4, +5, +2 | +5, +11, +7, 0 | Flips a page apart cancel, which a faulty DRAM column causes. |
| A period of 32 KB | +34, +33, +33, +2 | +18, +15, +11, +11 | +27, +19, +11, +2 | +19, +10, +11, +5 | The table leaves the first-level cache, and competes with the weights for its misses. |
| A period of 61 cache lines | +2, +2, +7, +2 | +3, +6, +7, +14 | +7, -1, +5, +1 | +13, +12, +9, +3 | Kept. `int8` changed by -6 to +5. |

Two more runs of the kept table had up to +9 for BF16 and +14 for `int4`, and -1 to +3 at 256 rows. Summing only in the last of two `int4` tiles gained nothing (+15 at 16 rows). Two opposite flips of one bit position still cancel if they are a multiple of 3,904 bytes apart, which is 1 in 62,000 pairs
and never a power of two; `test_opposite_flips_in_one_panel_do_not_cancel` has that expected failure. The background digest finds those later. numpy records these checksums at 6.6 GB/s instead of 51,
which adds 0.13 s of CPU time to the load of each GB.
