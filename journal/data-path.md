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

## The simulator was not refitted

The time for each sent frame fell by 4%, which is within the noise, so the simulator's cost of a frame stands, and it gains from the fewer frames by itself.
On the overloaded host, real loops took about twice the simulator's time for their frames. A refit needs a quiet machine.
