# Congested links in the simulator

## Problem

After three ports of `slow-ports.toml` dropped to 100 Mb/s, with all other ports at 1 Gb/s, the simulator gave 78% of the ceiling and one real run 45%.
A prototype of switch uplinks carried only 82 to 87% of its payload rate when it was saturated.

## Measurement

`sudo .venv/bin/python benchmarks/shaped_links.py --duration-s 20` saturates one link of the testbed at `--scale 16` with Reno flows, and times heartbeats (400 bytes)
and activations (16 kB) that cross it. The same traffic runs in the simulator. `port` is a 100 Mb/s port, `fast` a 1 Gb/s one, and the last number counts the flows.
The model was fitted to one run on a loaded machine. The real column is a second run, on an idle one. Delays are the median and the 90th percentile, in ms.

| Case | Real drops | Heartbeat: real | before | now | Activation: real | before | now |
| --- | --- | --- | --- | --- | --- | --- | --- |
| port-out-2 | 0 | 41, 58 | 3, 11 | 44, 56 | 99, 103 | 24, 25 | 108, 108 |
| port-out-4 | 0 | 82, 99 | 3, 14 | 86, 103 | 178, 183 | 24, 25 | 193, 193 |
| port-out-8 | 0 | 177, 203 | 3, 13 | 181, 191 | 341, 380 | 24, 25 | 384, 435 |
| port-out-16 | 0 | 448, 578 | 3, 13 | 359, 360 | 3,313, 4,324 | 24, 25 | 4,577, 7,195 |
| port-in-2 | 3.0% | 30, 36 | 3, 11 | 31, 32 | 153, 268 | 24, 25 | 125, 355 |
| port-in-4 | 6.1% | 32, 37 | 3, 14 | 31, 33 | 261, 577 | 24, 25 | 169, 399 |
| port-in-8 | 10.9% | 34, 142 | 3, 13 | 31, 262 | 872, 1,885 | 24, 25 | 324, 514 |
| port-in-16 | 16.3% | 35, 246 | 3, 13 | 31, 262 | 1,192, 2,038 | 24, 25 | 4,650, 7,103 |
| fast-out-8 | 0 | 16, 16 | 3, 3 | 18, 19 | 33, 33 | 5, 6 | 37, 38 |
| fast-in-8 | 0.5% | 30, 53 | 3, 3 | 31, 32 | 92, 246 | 5, 6 | 80, 81 |
| uplink-4 | 0.2% | 14, 30 | 5, 6 | 31, 31 | 42, 103 | 7, 8 | 72, 72 |
| uplink-16 | 1.1% | 19, 29 | 9, 10 | 31, 32 | 58, 138 | 11, 11 | 98, 98 |
| uplink-64 | 3.4% | 30, 32 | 9, 10 | 31, 33 | 219, 848 | 11, 12 | 201, 298 |

Real activations at a switch's port vary by a factor of two between runs: port-in-8 had medians of 394, 872 and 324 ms. The first run dropped at most 13.4%, which became `MAX_LOSS_RATIO`.

A saturated real port carries 95.5% of its rate as payload. An uplink that is saturated in both directions carries 92 to 94.5%, and the simulated one 95%.
In `two-switches.toml` the uplinks carried 96% of their rate with headers on real processes, and 91% as payload in the simulator. That is the same load.

## Model

**Wrong guess:** that loss was the main omission. The larger error was that a short frame passed a saturated link ahead of all flows. That fits the brief
saturation of a healthy pool ([simulator.md](simulator.md)), and is wrong by a factor of 4 to 15 on a link that stays full, even where nothing is lost.

| Part | Rule | Source |
| --- | --- | --- |
| Onset | A link is congested once it has been saturated for 0.1 s. Shorter bursts keep the old rules. | Chosen, not measured: about three round trips of a full queue, and longer than a healthy pool's largest frame. |
| A host's queue | Two offload packets for each flow, and no loss. | The `out` cases: 20 ms for each flow. Hosts that have a slow port from the start use smaller packets, and were not measured. |
| A switch's queue | 30 ms. With N packets of capacity it drops 1.3 / N^1.5 for each flow, up to 13%. | The drop counters of `tc`. |
| A loss | In a frame's last four packets, it costs a timeout of 200 ms plus the round trip, which doubles. A longer frame also takes a second round trip. | The delays' percentiles. |
| Shares | Max-min fair. Each segment updates the links of its path from the others' last shares. | Otherwise a port counted as full when a slower link limited its flows. |
| Long frames | The receiver sees activity every 0.5 s. | See [warm-up.md](warm-up.md). |

Tried and dropped:

- A loss ratio of 0.3 / N for each flow fitted the slow port, and was three times too high at 1 Gb/s: uplink-64 had gaps of 7 s, against 2 to 3 s.
- Losing a retransmission as often as a first transmission gave heartbeats of 3.5 s, where no real one took 0.8 s. It is now half as likely.
- A simulation of single packets was not built. It was estimated to double the cost of every run.

## Result

Work ratio and longest pause after the ports slow down, with the product of release 0.4.0 ([baselines-0.4.0.md](baselines-0.4.0.md)):

| Scenario | Real | Simulated without congestion | Simulated now, two seeds |
| --- | --- | --- | --- |
| slow-ports with all other ports at 1 Gb/s | 71%, 9.2 s; earlier 45%, 9 s | 78% (earlier) | 43%, 3.2 s; 70%, 7.2 s |
| slow-ports | 10%, 186 s | 45%, 4.5 s | 31%, 8.1 s; 28%, 11.3 s |
| two-switches, whole run | 28%, 11.2 s | 21%, 17.1 s | 24%, 10.1 s; 28%, 8.5 s |

**The simulator is still too optimistic about failures.** Both real runs with the new warm-up declared a slowed, living desktop unreachable within 9 s, and then reported
that peers could not connect to one. No simulated run of these scenarios declared one unreachable. Not modelled: the burst of losses when a large congestion window meets a slower link, losses in
the TCP and TLS handshakes, lost acknowledgements, and starvation. With 8 and 16 flows into a slow port, single real flows received no frame for 10 and 20 s.
Test any change to failure detection on real processes.
