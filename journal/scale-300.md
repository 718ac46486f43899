# 300 desktops

## Problem

company.toml has 300 desktops, 5,000 streams and 5 coordinators. Twelve renders start at 30 s, three workers
crash at 120 s, and a coordinator dies at 240 s. The goals are exact tokens, 80% of the ceiling, no pause over
3 s from renders or worker crashes, and 90% of the 24-node pool's throughput per desktop.

## Set-up

`--scale 16`, five workers on each of 60 virtual machines with 8 cores. Each coordinator, the origin and the
load had a machine of their own. Processors differ between machines, and the round trip is about 4 ms.

**Links were limited per machine, not per worker:** 312.5 Mbit/s for five workers. The sum is right, but one
microbatch crosses a link up to five times faster than the scenario says, so the throughput is optimistic.
With one worker per machine at 62.5 Mbit/s, noise.toml reached 75% on the same kind of network.

Each figure is from one run.

## Runs

| | Run 1 | Run 2 | 24 nodes, steady.toml for 200 s |
| --- | --- | --- | --- |
| Commit | 52188fe | 01ab214 and the wrong guess below | 52188fe |
| Links limited | throughout | from about 45 s on | throughout |
| Pipelines | 18 | 18 | 1 |
| Tokens/s | 5,629 | 6,027 | 504 |
| Share of the ceiling | 78.9% | 84.5% | 90.6% |
| Tokens/s per desktop | 18.8 (89%) | 20.1 (96%) | 21.0 |
| The same before the first fault | 20.1 | 22.1 | |
| Longest pause: renders, worker crashes | 2.45 s, 2.04 s | 2.36 s, 2.36 s | 1.30 s without faults |
| Back to 80% after the renders | 61 s | 2 s | |
| Median pause of the dead coordinator's pipelines | 6.1 s | 5.6 s | |
| Streams that paused over 8 s then | 85, up to 61 s | 17, up to 60 s | |
| Tokens compared, none wrong | 3,916,200 | 3,460,504 | 209,031 |

No request was refused, failed or lost. The mean desktop has speed 0.59 here and 0.60 in the 24-node pool.
In run 2 the renders began about 15 s before the links were limited, which flatters its 2 s.

Seven pipelines had no faulty worker in each run. They had no revocation, and between them no cutover in
run 1 and one in run 2. The router moved streams to them, about 10% more, and their mean predicted token gap
rose from 0.80 to 0.96 s in run 1, and from 0.74 to 0.85 s in run 2.

Run 1 started from a damaged layout. Its warm-up at 2% cost saturated the limited links, and about 30 workers
were declared unreachable, probably because lost heartbeats took longer than 0.7 s to retransmit. Run 2
lifted the limit for the warm-up, as the testbed does on one machine, and had one such false failure.

## Rehearsals

Before paying for 500 cores, 300 workers ran on six machines at `--scale 512`, with the layers' cost replaced
by a sleep. That loads the coordinators realistically; its throughput (60% and 62%) means nothing.

1. 254c2fb. Killing a coordinator made its 1,000 streams resume at once. Each made two etcd reads, on
   connections of their own. A second coordinator lost its lease, clients of the others timed out and resumed
   too, and sequences outlived their 5 s of retention. Well over 1,000 streams needed a replay, with pauses
   above 50 s, and throughput fell by 40%.
2. 81659f6 with two changes, measured only together: concurrent reads share a transaction, and a lost gateway's
   sequences are kept for 20 s. Only the dead coordinator's pipelines paused, for at most 7.8 s.

Both compared about 1.9 million tokens, none wrong.

## The long pauses after the coordinator's death

All of these streams had resumed on another gateway with fewer than 128 tokens, before their first checkpoint.

- Wrong guess: the router mistook them for waiting requests and moved them away from their cache. Run 2
  delayed such moves by 3 s, and still had the pauses.
- In run 1's status, the two most congested pipelines gained about 70 waiting requests within a second. A
  request that the router moves before its first token keeps the old pipeline in its stored record. Resumed
  there, it finds no cache, and regenerates its tokens in real time. The fix writes a checkpoint as soon as
  the pipeline differs from the stored one. It has a unit test, but has not run at this size.

## First limits

| Part | At 6,000 tokens/s |
| --- | --- |
| Coordinator: gateway, 3 or 4 leaders and their planners, on one event loop | 0.5 to 0.8 cores, 300 MB |
| etcd member | 0.2 to 0.35 cores |
| Load generator | 0.55 cores; it lagged by up to 0.6 s in run 2 |
| Origin | idle |

The coordinator's event loop is the first limit. By extrapolation five of them saturate at 8,000 to 10,000
tokens/s, and four have little room for a failover before that. Its profile is flat. The largest item is
`Scheduler.refresh_budget`, at roughly a tenth; planning is under half of that. Every worker also reports to
every coordinator twice a second, which more coordinators do not divide. These costs were not reduced.
