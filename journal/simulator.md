# One simulator for faults and for performance

## Problem

The planner was tuned on a fluid model whose truth was the planner's own cost model. That model gave real-size.toml
93% of the ceiling and no replay; 24 real machines gave 52% and a full replay. A real run takes ten minutes and
24 cores, so nothing was tested with a second victim or a second pool. The seeded fault tests ([simulation.md](simulation.md))
ran the real code, but with patched module globals, a made-up compute thread, and a network without shared links.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| The compute thread | The production thread function runs in a greenlet, and `Layer.forward` blocks in virtual time. | A simulated executor would repeat the ordering logic and the speed probe. A step function would constrain that logic. Greenlets also let disk reads and the testbed's blocking calls run unchanged. |
| Payloads | An array subclass over one read-only mapping ignores writes, and the transport delivers array views as a length. Headers are really encoded. | Dividing all sizes by 4,096 breaks every constant in bytes: a 16 KiB chunk would take 0.5 s. Skipping the headers' encoding would gain 4%, and let processes share mutable messages. |
| Warm-up, events, records | The classes of `bench`, on an abstract `Pool`. | A second implementation could differ in what it measures. |
| Many victims | `fork` after the warm-up and 20 healthy seconds. | Suspended coroutines and greenlets cannot be pickled. |
| Disk rate in the warm-up | The true rate. It adds up to 105 simulated seconds, or 9 s of CPU time for 12 nodes. | Lifting it, as for links: workers report the rate of their last three reads, and the planner would take a disk for eight times faster than it is. |

The fluid model was last in commit 56f7720, and worked up to 5c5fbe3.
