# The CPU time of a worker's data path

## Problem

Without CPU time for frames and bytes, simulated days gain 6 points, and without hops 3. At real size, the event loop took 0.16 of a throttled desktop's 0.30 cores.

## Method

Real pools of four to six workers under `bench`, with wrappers that add up each function's thread time and stamp each step of a hop. Versions ran at the same time on
separate cores. **The host was overloaded throughout**, with up to half of the time stolen in the first runs, so absolute times are high, and only comparisons within a run count.
`py-spy` with native frames paused the workers until their connections timed out, and so profiled TLS handshakes.

## Where the time goes

Milliseconds a second of the event loop, the mean of four workers with about 20 rows in a microbatch.

| | Real size, 37 MB/s in both directions | `--scale 16` |
| --- | --- | --- |
| TLS reads and writes | 53 | 14 |
| Sending, besides TLS | 20 | 12 |
| The loop itself: polling, socket reads, waits for the GIL | 57 | 45 |
| Pushes: selecting, copying and storing entries | 28 | 22 |
| Jobs: creating, finishing and forwarding | 20 | 23 |
| Reports | 7 | 6 |
| Handshakes of link probes and peer tests | 9 | 7 |
| Total, with the rest | 217 | 147 |

The profile is flat, and the same functions take a third to a half of that time in a loop that only evicts 6 MB between calls. The loop wakes 200 to 600 times a second, each time with cold caches.

A hop to an idle worker took 5.1 ms at `--scale 16`, in a run with little steal time:

| Step | Mean, ms |
| --- | --- |
| From the job's end to the event loop | 0.8 |
| To the call that sends | 0.1 |
| TLS, the link, and the receiver's wake-up | 2.5 |
| Creating the next job | 0.6 |
| From there to the compute thread | 1.1 |

A likely cause of the two handoffs' length, not traced: the synthetic kernel starts each layer with about 25 small numpy calls, and so competes for the GIL just when the loop forwards the previous job.

## What was tried

| Change | Result | Kept |
| --- | --- | --- |
| Pushes every 0.3 s to all but decode owners, fewer polls, timers on one tick, and a frozen collector | With a prompt route: **182 to 141 ms/s**, 59 to 48 frames sent a second, and 444 to 358 wake-ups. Without one: 172 against 180. One pair of runs each, so neither change is measured alone. | Yes |
| A connection for each route | See [full-links.md](full-links.md) | Yes |
| TLS directly on the socket, without memory buffers | A frame of 1 MB: 1.67 against 1.79 ms to send, 2.15 against 2.05 ms to receive | No |
| Writes in pieces of 64 to 256 KB | 1.66 to 1.76 ms to send, and up to 10% more to receive | No |
| `SO_RCVLOWAT` during a large frame | Half of the wake-ups, and 2.30 ms to receive | No |
| No TLS, as a bound | 0.80 and 0.85 ms. Encryption outside of TLS would need a record layer of our own. | No |
| Fewer numpy calls for a job's layout | About 20 of 140 µs for a job | No |
| Sending a microbatch's first rows while the rest is computed | Calculated: splitting the last layer costs its fixed 1.5 ms again, at the desktop's speed, and saves at most half of 3.3 ms | Not built |
| A native module | No function has a large enough share. It would have to replace the loop, TLS and the job's bookkeeping. | Not built |

After a throttle, the victim's loop still took 0.11 cores, against 0.12 before. It received 2 MB/s of pushes for the layers that it had given up.

## The simulator's cost of a frame was not refitted

The time for each sent frame fell by 4%, which is within the noise, so the simulator's cost of a frame stands, and it gains from the fewer frames by itself.
On the overloaded host, real loops took about twice the simulator's time for their frames. A refit needs a quiet machine.

## Whole frames under their own keys

`perf` sees native frames without pausing the process. At real sizes, with about 20 MB/s each way, a worker's event loop took 0.29 cores: 30% in Python, 28% in the kernel, 18% in OpenSSL, 14% in libc (mostly copies) and 4% in uvloop.
It read its sockets 375 times a second, for about 50 frames.

| Bound or option | Nanoseconds a byte, at one end |
| --- | --- |
| AES-256-GCM alone, with the OpenSSL that `cryptography` bundles | 0.11 |
| Plain TCP (the table above) | about 0.5 |
| Python's TLS: records of 16 KiB, each through two memory buffers and with a release of the GIL | 1.2 to send, 1.5 to receive |
| Kernel TLS | Not in this kernel, nor in Python 3.11 or on Windows |
| TLS 1.3 records, written by our own code | Not built: Python exposes the session's secrets only through a key log file |
| One AES-GCM call on the joined frame | 2.4 to send: two fresh buffers, whose pages glibc returned after each frame |
| **A streaming encryptor for large frames, and one read of each** | **0.6 to send, 0.7 to receive** |

So TLS still authenticates both ends, and each then sends a random key through it. The nonce is the frame's index, and the key is replaced every 64 GiB. The client's first frame stays a TLS record: release 0.4.0 and this code
refuse each other with their versions, in both directions. With no TLS buffer in between, the reader knows how many bytes a frame lacks, so `SO_RCVLOWAT` is exact, and one wake-up replaces about ten.

The first version authenticated a frame's lengths only with its body. A review showed that one raised length then made the reader swallow all later frames, while the connection counted as alive. The lengths now have a tag of their own.

Milliseconds of thread time for one frame every 25 ms, on loopback at 120 MB/s; the sender's include its timer. Three alternated runs, of which these are the medians.

| Frame | TLS: send, receive | Now |
| --- | --- | --- |
| 2 KB | 0.39, 0.31 | 0.37, 0.31. A streaming encryptor for these took 0.53 to send. |
| 330 KB | 0.80, 1.00 | 0.75, 0.69 |
| 2 MB | 2.7, 3.3 | 1.7, 1.7 |

Three workers under `bench --scale 1`, with 12 layers and 56 streams. The CPU time beside the layers was 0.28 cores a worker before (one run), and 0.20 and 0.16 with the joined frames (two runs). Hops took 11% of the token gap before, and 8% and 5% then.
The host's load varied, so part of that is noise: relative to the interpreter's own time, the loop fell by 31%. The simulator's cost of a byte was halved to match, and that of a frame stands.

What remains is 43% in the interpreter, with no function above a tenth of it, and 22% in the kernel. A frame of 2 KB costs 0.3 ms because the loop wakes with cold caches.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### A worker's memory

Weights and cache get the limit less 200 MB. All else shares those 200 MB.

| Memory | Bound |
| --- | --- |
| A microbatch's activations, and the cache entries that it writes to one layer | 8 MiB for the prefill and 32 MiB for the decodes of each service tier |
| One copy of cache entries: a push, a pull, or a move between a worker's two caches | 4 MiB |
| Dropped layers, whose pages a thread returns in the background | New weights and replicas wait for them if both do not fit. Within 40 MB of the limit, each job or push first returns as much as it writes. |
| A cache that has outgrown the limit | Standbys are evicted after 2 s, or at once if the growth brings the resident size within 40 MB of the limit. Owned layers follow after 8 s. In both groups, weights go before cache. |
| Checksums of the loaded weights | 8 bytes for each panel or embedding row; 2 for each row of a synthetic layer |
| Freed heap | Returned every 20 s, and twice a second while the runtime has over 140 MB |

### Connections

All are TLS with certificates of the pool's authority. A frame is two lengths, a MessagePack header
and a raw payload. Each kind of traffic has its own connection, so none queues behind another. A connection
closes when its keep-alives stop, or when its send buffer is full.

| Channel | Between | Carries | Flow control |
| --- | --- | --- | --- |
| `control` | worker and every coordinator | heartbeats, assignments, token ids | |
| `activations`, `prompts` | consecutive owners on the decode and on the prompt route | microbatches | the leader's microbatch count |
| `cache` | follower and owner | new entries, pushed; older ones, pulled | what is unsent stays in the cache |
| `weights` | worker and peer or origin | chunks, pulled | a few chunks in flight |
| `echo` | any two workers | a test of the connection | |
| `peer` | coordinators | requests, tokens, load | |
| `history` | coordinators | samples and events, pulled | one page at a time |
| `ledger` | each coordinator and the ledger's | admissions, reports, grants | |

Each worker schedules its link, so that copies build no long queue in
front of activations.
