# A new user's trial

This is a trial by a language model in the role of an office administrator, not by a person. It had
not written the product. It ran the commands of README.md and the linked pages. While it waited for
machines it read source code for other work, so it saw the causes of problems 1 and 2 before or
soon after their symptoms.

## Setup

Five virtual machines without internet: a coordinator with 2 cores, and four desktops with 1 core
and 4 GB. The model was a copy of SmolLM2-135M-Instruct. Their traffic passed through tunnels that
use the same cores, and their speeds vary, so the times are indications. They have no multicast and
no running systemd: mDNS was not tried, and the unit's `ExecStart` line was run by hand.

An openai client repeated one seeded request of 300 tokens throughout; eight more joined later.

| Step | Result |
| --- | --- |
| Build the wheels | 49 s; 61 files, 71 MB |
| Install offline | 19 to 28 s on each machine |
| Start and join | The printed command worked on all four. A missing token, a truncated token and a second worker each got a clear error. |
| Create, use and revoke a key | 200, then 401 |
| Drain a desktop | `drained` within 4 s; longest token gap 0.25 s |
| Cut the power of the desktop with the most layers, and restart it | Longest token gap 0.57 s. It rejoined without a token. At least six unsynced layer files were damaged; it detected that and fetched them again. |
| Back up, stop, restore into an empty directory, start | Ready 8 s after the stop, with a new import of the checkpoint. Workers returned by themselves. A valid key stayed valid, a revoked one revoked, and one created after the backup was refused. |
| Revoke a serving desktop | Its layers moved, its log named the cause, and `status` had dropped it four minutes later. |

All 81 completed streams had the same text as their client's first one. One stream and three
connection attempts failed, all while the only coordinator was stopped.

## Problems

| # | Problem | Change |
| --- | --- | --- |
| 1 | The README's `layerpool status` failed on the coordinator's machine, and advised `layerpool up`. `drain`, `key` and `chat` share that code. | They fall back to the local coordinator's `access.json`. Checked on the same pool with a new wheel. |
| 2 | A drain waits forever, without a message, if the other nodes lack memory (found in a [test](user-reports.md)). With no workers, `status` said only `not ready`. | `status` explains both, and `insufficient_memory`. |
| 3 | The documented upgrade installed nothing and reported no error: the rebuilt wheel had the same version. | The manual uses `--force-reinstall`. |
| 4 | No page said how much memory a pool needs, how a coordinator without internet gets its model, how to administer from another machine, or how to remove a desktop. | Added to deployment.md. |
| 5 | The coordinator's options were only in `--help`, and the pool's defaults were not even there. | A table in configuration.md. |
| 6 | After a restore, `key list` shows a second `admin` and a second `default`. | Documented. The backup holds only digests, so the new `access.json` needs new keys. |
| 7 | A worker in a terminal is not at low priority; see below. | Documented, not fixed. |
| 8 | `key revoke ana` fails, because it takes an id. | None: names are not unique, as 6 shows. |
| 9 | Layers moved often: 19 epochs in the first five minutes, with one stream, a drain and a crash. Reasons promised up to "+222% throughput", but a stream took 11 to 14 s on every plan (17 s across the crash). During a move, `status` shows overlapping ranges. | Open. No stream was harmed. |

### The owner's share of a core

A busy loop ran three times for 3 s on a one-core desktop, while the pool served nine streams.

| Worker | The loop's share of the core |
| --- | --- |
| Paused | 88%, 93%, 87% |
| Serving at niceness 10, in another session | 49%, 50%, 46% |
| The same, with `/proc/PID/autogroup` set to 10 | 80%, 84%, 91% |

Linux first divides the CPU between sessions, so niceness alone does nothing. The worker could set
its autogroup, but from a terminal that group also holds the user's shell and everything started
from it. We left the remedy to the service's `CPUWeight`, which this trial could not run.

## An independent load generator

Problem: every throughput figure came from `layerpool bench`, which we wrote ourselves.

`benchmarks/aiperf_comparison.py` runs aiperf 0.13.0 against `layerpool up`, then `bench`, three
times alternately. Both use `small-render.toml`: four synthetic workers on loopback, 32 clients,
50 prompt and 50 output tokens, 90 s, and the fastest worker limited to 30% by signals from 30 s on.
It ran on an otherwise idle virtual machine with 8 AMD EPYC cores.

| Repetition | aiperf (tokens/s) | Its requests | Its errors | `bench` (tokens/s) | Difference |
| --- | --- | --- | --- | --- | --- |
| 1 | 298.7 | 544 | 0 | 293.7 | +1.7% |
| 2 | 304.8 | 576 | 0 | 277.0 | +10.0% |
| 3 | 284.9 | 544 | 0 | 287.1 | -0.8% |
| Median | 298.7 | | | 287.1 | +4.0% |

The medians agree within the goal of 5%; the second pair does not. Each tool's own runs span 6 to 7%,
so three repetitions cannot resolve a smaller bias. The time windows also differ: aiperf starts on an
empty pool and waits for its last requests (91 to 95 s), and `bench` counts 90 s of a running load.

Layers moved in every run: one cutover under aiperf, and 22 layers under `bench`. All 123,849 tokens of
the `bench` runs equalled the reference; aiperf does not check tokens. `bench` reached 71 to 75% of
this scenario's ceiling, and 68 to 77% before the throttle. That distance was not investigated.
