# Figures of 0.3.0

Shares are `work_ratio`. One run each, unless several are listed. All compared tokens were exact.

## Real processes

| Run | Commit | Result |
| --- | --- | --- |
| office-day's first 120 s, alternated on an idle machine | 11d3c1f | 99.2, 97.4 and 98.6%, against 98.0, 94.9 and 98.3% for 92e4259. That is no gain. The median first token took 7.8 to 10.2 s, against 7.5 to 7.8 s. |
| office-day | 9acd606 | 91%, pause 2.4 s, 6% steal time. An earlier commit's simulation gave 99%. |
| office-day | Three states before preemption | 81, 89 and 82%, two of them with other work beside it |
| Day 107 | c2133e2 | 78%, pause 1.8 s, 16% steal time and other work beside it. Simulated: 87%. |
| Tuning day 1 | A prototype of preemption | 92%, pause 2.4 s. Simulated: 92 to 99%. |
| real-size.toml at `--scale 1`, victim `layer:25` | 11d3c1f | 77% healthy; 62% and no recovery; 59% after the crash. Pauses of 2.6 and 3.7 s. 231,361 tokens. No living node was revoked, but the prompt route was once. |

**The real-size run says little about the design.** Its workers lost 0.91 cores to steal time at the median, and 1.62 at most. Eleven desktops besides the victim were
reported as slow during the measurement, and 454 layers moved. The links were limited only from about time 0, and measured about 80 MB/s. The victim had no
decode layer left after 14 s. A second run was abandoned in its first minute, because its machines had as much steal time.
The records of an earlier run of 21631d8 were lost before they were scored.

## Simulated

| Run | Commit | Result | 92e4259 |
| --- | --- | --- | --- |
| Days 100 to 139 | 9acd606 | Median 84.5%, mean 85.8%, worst 51%; 98% before the first event. Eight are below 80%. Nine have a pause over 3 s without a crash, two one over 10 s, and two a first token over 120 s at p99. | Median 79%, worst 40%. With the present warm-up: mean 77.8%, worst 48%. |
| real-size.toml at 26.8 GB, victims `layer:0` and `layer:79` | 9acd606 | 92% healthy; 92 and 90%, recovery in 1 and 6 s; 85 and 84% after the crash, with pauses of 7.3 and 8.9 s | |
| The same, `layer:25` | 66bdd75 | 93%; 93% and 6 s; 82% and 8.9 s | |
| `sweep` with up to 10 nodes, ratios 1.3, 2 and 2.5 | 9acd606 | 6, 0 and 1 of 132 never recover | 6 of 109, in other pools |
| one-copy | 9acd606 | 83% after the render; 27 s; 145 streams | 64% |
| half-memory; power-strip; noise | 9acd606 | 94%; 98%, pause 2.6 s; 96%, no move | |
| evening; light | 66bdd75 | 78%, pause 5.3 s; 92% | 53% |
| render without standbys | c2133e2 | 69% after the render | 76% once the layers have left |
| replay | c2133e2 | Half after 239 s; 146 of 400 clients wait after 570 s | 139 s; all after 478 s |

Twelve of these days had been run once before, on 332b826. No change follows from either run.

## Causes

- **Day 116 (51%)** has long prompts and little spare memory. One large desktop followed about 25 layers, its incoming link was full, and activations stalled behind
  the pushes until it was excluded. Second copies have a price on a full link, but no limit. That does not explain its 59% before the first event. Day 129 (58%) was not traced.
- **The replay is slower than in 92e4259.** The plan gave a slow desktop eight decode layers, and the resumed streams filled it. A load of 12, 5 and 2.5 replayed tokens
  for each stream gives 20, 24 and 28% for the run. The choice is 5, because 2.5 fails a test of the replay's bottleneck. The load should follow the streams that have resumed.
- **The sweep's worst case** has three desktops and six streams. Four layers stay on the victim, although their standbys have the cache. Not traced.
- preemption.md has the limits that all days share.
