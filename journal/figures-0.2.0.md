# The figures of release 0.2.0

Two routes, one stage of each on a node, and the planner of [plan-search.md](plan-search.md). The runs are from several commits
on the way to that release. [docs/performance.md](../docs/performance.md) defines the terms; values in bold miss their goal.

## Real size

`real-size.toml` at `--scale 1`, [on several machines](../docs/testbed.md#several-machines): 140 GB of weights on 24 virtual
machines with 8 cores and 32 GiB, and a round trip of 3 to 4 ms. The first layer's owner drops to 30% speed at 30 s, and another desktop crashes
at 270 s. One run of commit 82c1542. All tokens were exact, no request failed, and at least 388 streams ran.

| Phase | Share of the ceiling | Pause | Recovery (goal: 60 s) |
| --- | --- | --- | --- |
| Healthy | **73%** (goal: 95%) | 1.3 s | |
| After the render | **71%** | 2.0 s | **Not in 240 s** |
| After the crash | 76% (goal: 60%) | 2.1 s | |

The healthy phase is not a steady state: a desktop missed its heartbeats in the warm-up, and the prompt route returned only 23 s before the measurement.
The render's miss is structural. These desktops hold seven layers each, so memory is nearly full, and each slow desktop is the only standby of some layers.
A render beside one leaves it three or four layers to decode, and no faster desktop has room for them.
At `--scale 8` on 2-core machines, where desktops hold eight layers and the victim owned only prompt layers, 235f327 reached 98%, 90% at once, and 81%.
[journal/separate-machines.md](separate-machines.md) has every run.

## Scenarios

```sh
sudo .venv/bin/layerpool bench benchmarks/scenarios/NAME.toml --scale 16 --output-directory runs/NAME
```

Sizes and link rates are divided by 16, on one machine with 32 virtual AMD EPYC cores. All compared tokens equalled the reference.

| Scenario | Commit | Share of the ceiling | Pause | Other |
| --- | --- | --- | --- | --- |
| office-day; one run, with 6% of the CPU time withheld | 82c1542 | **91%** (goal: 100%); 101% before its first event | 2.2 s | Recovery within 3 s; first token after 7.3 s, and 27 s at p99 |
| office-day, its first 270 s; three runs, alternately with release 0.1.0 | 8a9c344 | 94, 88 and 97%, against 74, 87 and 86% | 2.6, **10.1** and 2.5 s | The first pair had 9% and 22% of the CPU time withheld |
| half-memory, its first 270 s; three runs | b70ffef | 91 to 101% healthy; 89 to 91% after the render; **50**, 74 and 68% after the crash (goal: 60%) | 2.5 s | Recovery from the render in 0, 2 and 2 s |

The pause of 10.1 s probably came from a preemption that b70ffef prevents ([journal/plan-search.md](plan-search.md#mistakes)).
The other scenarios have run on real processes only with [an earlier search](objective.md#real-runs-on-one-machine).

## Simulated

`layerpool simulate` and `sweep` [differ from real runs](../docs/simulation.md#accuracy) by up to 13 points in a scenario, and more in a short phase.

| `layerpool simulate` | Commit | Result |
| --- | --- | --- |
| steady | 8a9c344 | 110%; first token after 6.5 s, and 25 s at p99 |
| render | d0cb75f | 110% before the render, and 99% after it; recovery 0 s; pause 1.7 s |
| office-day, four seeds | d0cb75f, with three copies | **94 to 99%**; pause 2.3 s |
| real-size, three seeds | d0cb75f | 93, 78 and 60% after the render; recovery 0 s, **166 s** and **never**; 63 to 70% after the crash |
| join | 8a9c344 | 103% after the joins; pause 0.9 s |
| rejoin | 27f194a | 81% after the loss, and 90% after the return; pause 2.2 s |
| noise | 27f194a | 90%; no move |
| power-strip | 45c5a5c | 84% after the second loss, without a replay; pause 3.4 s |
| conversations, against `--no-prefix-reuse` | See [the journal](prefix-reuse.md) | **2.7 times** the tokens/s (goal: 3); first token after 2.9 s; gap 0.55 s; pause 1.5 s |
| render, `--standby-mode off` | 45c5a5c | **76%** once the layers have left, after 107 s; pause 2.6 s |
| replay: every holder of twelve layers is lost | 92ccddc | Half of the streams resume after **139 s**, and all after **478 s** (goals: 80 s and 260 s; [causes](replay.md)) |

| `layerpool sweep`, commit 235f327 | Cases | Recovery: median, worst | Worst pause | Other |
| --- | --- | --- | --- | --- |
| `--pool-count 20 --seed 100 --victim-count 5` | 92 | 0 s; **1 case never** | 2.2 s | That case stays at 57%. Healthy pools: 93% at the median, 67% at worst. |
| `--pool-count 6 --seed 200 --max-node-count 12 --victim-count 3 --fault render-crash --memory-ratio 2` | 17 | 13 s; **5 cases never** | 2.0 s; **15.9 s** at the crash | **One replay** |
| `steady.toml --fault double-crash --victim-count 24` | 24 | | 2.5 s | No replay |

## Large pools

There is no valid figure for 300 desktops with the present planner. Release 0.1.0 [reached 79 and 85%](figures-0.1.0.md#large-pools) of
`company.toml`'s ceiling. `company-64.toml` is one coordinator's share of it, and simulates at 86% (d69d015). Its pauses are 2.4 s, and 7.1 s when a coordinator
dies; the worst 30 s after its joins have **94%** of the throughput before them (goal: 95%). All searches of a coordinator share what its other work leaves of 70% of the event loop.
