# Baselines of release 0.4.0 with the new warm-up

Commit 7f32409 was on a branch that is not in this repository, so these runs cannot be repeated exactly. It was release 0.4.0 (b1b23a3) with only the testbed's and the simulator's changes: switches, the new [warm-up](warm-up.md),
and [congested links](simulated-packet-loss.md). Its planner ignores `--switch`. Some runs used its ancestor 755f9ca, which differs only in tests and the journal.

A share is the work ratio: throughput over the ceiling, with prompts counted by their cost. Each phase has its share and its longest pause.
`report.json` has `ceiling_ratio`, which counts only generated tokens, so both are given for whole runs.
"Fast annex" is `slow-ports.toml` without `link_mbit_s` on the `annex` nodes.

## Real processes

```sh
sudo taskset -c CORES .venv/bin/layerpool bench benchmarks/scenarios/NAME.toml --scale 16 --output-directory runs/NAME
```

An otherwise idle machine with 32 AMD EPYC cores. Pools ran side by side on disjoint cores: slow-ports on 19 with tight-crash on 13, fast annex on 19 with
tight-6 on 8, both memory-reclaim runs on 16 each, and two-switches alone. **Each row is one run.** All compared tokens equalled the reference.

| Scenario | Warm-up | Tokens/s | Ceiling ratio | Share | Phases | Steal | Tokens compared |
| --- | --- | --- | --- | --- | --- | --- | --- |
| two-switches | new | 151 | 28.8% | 28.2% | 36%, 4.7 s; render 27%, 11.2 s; crash 26%, 6.2 s | 0.0% | 137,113 |
| slow-ports | old | 85 | 20.1% | 17.6% | 55%, 7.3 s; slow ports 8%, 204 s | 0.1% | 87,857 |
| slow-ports | new | 138 | 32.6% | 28.2% | 102%, 0.5 s; slow ports 10%, 186 s | 0.0% | 118,880 |
| fast annex | new | 392 | 82.2% | 77.9% | 104%, 0.4 s; slow ports 71%, 9.2 s | 0.2% | 165,821 |
| memory-reclaim | old | 65 | 22.8% | 22.5% | 89%, 0.4 s; 14%, 294 s; 5%, 294 s | 0.0% | none |
| memory-reclaim | new | 78 | 27.2% | 27.2% | 74%, 0.4 s; 25%, 121 s; 12%, 154 s | 0.0% | 58,933 |
| tight-crash | old | 105 | 72.5% | 66.5% | 104%, 0.5 s; crash 33%, 115 s; return 89%, 1.0 s | 0.1% | 48,343 |
| tight-crash | new | 130 | 90.2% | 87.0% | 95%, 0.6 s; crash 86%, 11.1 s; return 82%, 1.6 s | 0.1% | 57,646 |
| tight-6 | old | 35 | 87.9% | 87.6% | 78%, 0.2 s; render 89%, 0.3 s | 0.0% | none |
| tight-6 | new | 35 | 86.9% | 86.5% | 77%, 0.2 s; render 88%, 0.3 s | 2.2% | 9,311 |

- two-switches: each uplink carried 2.2 to 2.3 GB in each direction, 96% of its rate. 855 layers moved, and two cutovers did not settle. Both waits for standbys at true rates timed out.
- slow-ports with the new warm-up: the step "placing standbys" timed out. design-1 was declared unreachable 9 s after its port slowed down, and studio-0 after 2 s with the fast annex.
- Three more runs of tight-6 were interrupted by the time limit of the measurement, and have no figures.

**The warm-up by itself** changes slow-ports before its event, from 55 to 102%. tight-6 is unchanged. The differences of tight-crash and memory-reclaim are single runs, and prove nothing:
tight-crash has both outcomes with the new warm-up in the simulator. The new warm-up takes 1 to 4 minutes longer.

## Simulated

```sh
.venv/bin/python benchmarks/simulate_scenarios.py benchmarks/scenarios/NAME.toml --seed-count 2 --output-directory runs/baseline
```

| Scenario | Seed | Tokens/s | Ceiling ratio | Share | Phases | Busiest uplink |
| --- | --- | --- | --- | --- | --- | --- |
| two-switches | 41 | 127 | 24.2% | 23.9% | 26%, 10.1 s; render 26%, 8.2 s; crash 21%, 8.5 s | 91% |
| | 42 | 144 | 27.5% | 28.2% | 25%, 7.8 s; 33%, 4.4 s; 24%, 8.5 s | 92% |
| unlabelled-switches | 42 | 140 | 26.6% | 27.3% | 35%, 4.1 s; render 45%, 4.8 s; crash 4%, 121 s | 84% |
| | 43 | 195 | 36.9% | 33.6% | 43%, 3.2 s; 33%, 5.7 s; 29%, 6.1 s | 89% |
| switch-outage | 43 | 73 | 14.5% | 11.8% | 32%; outage 3%; return 7%; a pause of 243 s | 64% |
| | 44 | 64 | 12.7% | 10.2% | 27%; 5%; 5%; a pause of 242 s | 65% |
| slow-ports | 51 | 204 | 48.2% | 45.3% | 101%, 0.4 s; slow ports 31%, 8.1 s | |
| | 52 | 171 | 40.5% | 43.0% | 103%, 0.8 s; 28%, 11.3 s | |
| fast annex | 51 | 277 | 58.2% | 54.9% | 101%, 0.4 s; slow ports 43%, 3.2 s | |
| | 52 | 346 | 72.6% | 79.0% | 115%, 0.4 s; 70%, 7.2 s | |
| many-slow-ports | 53 | 211 | 44.0% | 46.5% | 36%, 4.4 s; render 54%, 1.6 s | |
| | 54 | 126 | 26.3% | 28.8% | 21%, 77 s; 34%, 4.8 s | |
| morning | 44 | 199 | 46.7% | 43.3% | 79% or more until the eighth desktop leaves; then 12%, 265 s | |
| | 45 | 150 | 35.3% | 34.2% | 63% or more until the sixth; 9% after the eighth; a pause of 310 s | |
| memory-reclaim | 46 | 66 | 23.1% | 22.8% | 88%, 0.3 s; 14%, 294 s; 6%, 294 s | |
| | 47 | 66 | 23.2% | 21.9% | 87%, 0.3 s; 10%, 294 s; 8%, 294 s | |
| tight-crash | 45 | 135 | 86.8% | 96.5% | 103%, 0.7 s; crash 90%, 10.5 s; return 103%, 1.0 s | |
| | 46 | 64 | 44.5% | 37.7% | 100%, 0.6 s; 8%, 216 s; 38%, 216 s | |
| tight-6 | 11 | 38 | 95.7% | 95.2% | 88%, 0.2 s; render 96%, 0.3 s | |
| | 12 | 35 | 87.5% | 87.2% | 89%, 0.2 s; 87%, 0.3 s | |

In the three scenarios with switches and in many-slow-ports, the standbys never complete: "placing standbys" and "completing standbys" time out.
A simulated uplink's share counts payload, so 95% is full.

agents, busy-floor, busy-hour, company-floors, measured-costs, tight-3, tight-7 and tight-10 were simulated only until their first token. That took company-floors 157 simulated seconds
and 11 minutes of a busy core, and its step "loading standbys" timed out.
