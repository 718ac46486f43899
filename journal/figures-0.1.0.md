# The figures of release 0.1.0

One route, and the planner of [planner.md](planner.md). [docs/performance.md](../docs/performance.md) defines the terms.

## One machine

```sh
sudo .venv/bin/layerpool bench benchmarks/scenarios/NAME.toml --scale 16 --output-directory runs/NAME
```

Default settings with TLS, on a virtual machine with 32 AMD EPYC cores; one run each of commit 15247cf. All tokens
equalled the reference, and no request was refused, failed or lost. Runs of one scenario have differed by up to four points
on a quiet machine. When the hypervisor withheld 10% of the CPU time, office-day fell to 78%.

| Scenario | Share of the ceiling | Pause | Recovery | Goal |
| --- | --- | --- | --- | --- |
| steady | 90.9% | 1.2 s | | 90% |
| render | 88.7% | 1.8 s | 7 s | 3 s, 10 s |
| render-peak | 93.2% | 2.4 s | 0 s | 3 s, 10 s |
| office-day | 86.5% | 1.9 s | at most 13 s | 85%, 3 s |
| crash: worker killed, worker frozen, leader killed | 81.0% | 1.7, 2.0, 6.7 s | 20 s, 39 s, none in 30 s | 3 s, 3 s, 8 s |
| noise | 83.7% | 1.3 s | last move at 0 s | no move after 60 s |
| daytime | | 2.4 s | | 3 s |
| crash-cold | 34.5% | 2.7 s after a stream resumed | half of the streams in 104 s, all in 442 s | 300 s, 500 s |

- **Time to first token.** In steady, 7.2 s at the median and 27 s at p99 (goals: 12 s and 40 s). In render-peak, 12.5 s and 52 s.
- **Running streams.** At least 385 of the 400, except in crash-cold.
- **daytime.** Keys other than the burst's get their first token after 7 s at the median, and 30 s at most.
- **crash-cold.** Four adjacent desktops fail, and with them every copy of some caches, so streams resume one by one.
  The pause leaves out the deliberately slow readers.

### Variants of render

These runs are of earlier commits.

| Variant | Commits | Share of the ceiling | Pause | Recovery |
| --- | --- | --- | --- | --- |
| The victim owns the last layer; 240 s, and 75 s | 4592acf to 15247cf | 89.7%, 93.7% | 1.9, 1.8 s | **20 s**, 3 s |
| The victim owns the first layer; 150 s, with other load | before 4ac9b98 | 86.2% | 1.8 s | 3 s |
| `--throttle-method signal` | 4ac9b98 to 3c6ae26 | 88.8% | 1.8 s | 2 s |
| `--throttle-method busy` | the same | 91.2% | 2.0 s | 2 s |
| `--standby-mode off`, with 9% of the CPU time withheld | the same | 59.2% | **3.6 s** | **not within 190 s** ([why](replication.md#why-a-pool-without-standbys-misses-p5)) |
| `--pipeline-count 2`, against one pipeline's ceiling | the same | 92.3% | 1.9 s | 0 s |

With two pipelines, office-day reached 86.9%, but paused for 4.6 s. So a pool of 24 desktops runs one pipeline by default.

### Small pools

One run each of 15247cf on 8 cores, without `--scale`; all tokens were exact.

| Scenario | Result |
| --- | --- |
| small-render with `duration_s = 210` | 89% of the ceiling before its render and 86% after it; recovery 1 s; pause 0.4 s |
| all-faults | No request failed; pause 4.8 s |
| shrink | All 20 requests that arrived while the model did not fit were refused; no admitted one failed |

## Real size

`real-size.toml` at `--scale 1`, [on several machines](../docs/testbed.md#several-machines): 140 GB of weights on 24
virtual machines with 8 cores and 32 GiB. Links carried 123 MB/s at the median, with a round trip of 4.3 ms.
One run of commit bd0bc76, which lacks the pacing of cache updates and the present standby placement and prefill rule; all 226,576 tokens were exact.

| Phase | Share of the ceiling | Pause | Recovery |
| --- | --- | --- | --- |
| Healthy | 76% | 1.4 s | |
| After the render | 70% | 2.9 s | 159 s: **the promised 120 s are missed**, and so is the goal of 10 s |
| After the crash | 65% | 1.8 s | not in 150 s |

These desktops hold only seven layers each, so the standbys allowed a poor plan, and a better one needed
7 GB over one link. The healthy pool is already below 80%, probably because of the network's jitter.
[journal/real-size.md](real-size.md) compares this with `--scale 16`, and has a second run that
took 194 s.

## Large pools

`company.toml` at `--scale 16`: 300 workers on 60 virtual machines with 8 cores, 5,000 streams, 5 coordinators
and 18 pipelines. Links were limited per machine, not per worker, which is optimistic. Two runs of earlier
commits, 52188fe and 01ab214, with all tokens exact; [journal/scale-300.md](scale-300.md) has the method.

| | Runs | Goal |
| --- | --- | --- |
| Share of the ceiling | 78.9%, 84.5% | 80% |
| Throughput per desktop, against 24 desktops | 89%, 96% | 90% |
| Pause from 12 renders and 3 worker crashes | 2.5, 2.4 s | 3 s |
| Median pause on the pipelines of a killed coordinator | 6.1, 5.6 s | |

In those runs, 85 and 17 streams paused for up to 61 s after the coordinator's death. The likely cause is
fixed, but not measured at this size.

| Part | Figure | Command |
| --- | --- | --- |
| One coordinator, 5,000 connections, cheap layers | 8,916 tokens/s on 8 cores. An earlier commit reached 9,541 there, and another 11,968 on the idle 32 cores (goal: 10,000). | `layerpool bench benchmarks/scenarios/cheap-layers.toml --output-directory DIR` |
| Planning one pipeline | 0.04 ms without a change; the longest re-plan of three runs took 38, 50 and 51 ms (goal: 50 ms), and a first plan 96 ms | `python -m benchmarks.planner_model office-day` |
| Dividing 300 nodes into pipelines | 5 ms | see [journal/planner.md](planner.md) |
