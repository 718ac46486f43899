# Inferring switches without labels

## Problem

With `--switch` labels the planner keeps traffic off the uplinks. Without them, two switches gave a quarter of the rate on one.
Few administrators will label 300 desktops. Most pools are on one switch, and must lose nothing.

## Options

| Option | Verdict |
| --- | --- |
| Pairs of transfers, one pair at a time | Not built. It needs a round for each node or more, and two transfers do not fill a 2 Gb/s uplink. |
| Round trips, or delays behind a filled uplink | Not built. A store-and-forward hop adds microseconds, and a busy event loop milliseconds. |
| The pool's own late frames | Not built. They show that some link is full, but not which. |
| **Random permutations** (chosen) | Each node sends and receives one transfer for 0.2 s. Those within a switch keep the port's rate, so one round tests as many pairs as there are nodes. |

Correlation clustering turns fast and slow transfers into groups. It also finds groups in pure noise, so a grouping counts only
after three pairs of fresh rounds: rings within the groups, and then a ring across them. Every group must be slowed to 65% or less each
time. The same nodes take part in both, so slow ports and throttled desktops cancel out.

## Measurements

On the model network of tests/planner/test_survey.py, with 20% noise and 3% stalled transfers:

| Switch sizes | Exact results | Rounds |
| --- | --- | --- |
| 8, 8, 8, with uplinks of 2, 1 and 1 ports | 100 of 100 | 23 |
| 4, 4 | 99 of 100 | 17 |
| 20, 4 | 100 of 100 | 15 |
| 14, 6, 4 | 96 of 100 | 20 |
| 7 x 43 | 10 of 10 | 36 |

No result put nodes of two switches into one of several groups. One switch of 6 to 24 nodes, with 40% slow nodes, 90% noise or half of its
transfers stalled, was never split in 1,600 surveys.

Real processes in namespaces at scale 16, one run each, 9 desktops and a light load: three switches were found exactly, with uplinks at 96 to 100% of
their rates. The pool gave 407 tokens/s, and 406 on one switch, where the survey ended with "one switch".
With unlabelled-switches.toml's 24 desktops and network, a smaller model and 12 cores, the three groups were exact, with uplinks at 90 to 96%.

Simulated: unlabelled-switches.toml's three groups were exact, about 15 s into the cold start. Its uplinks came out at 65 to 80% of their rates,
presumably because the first downloads of weights shared them. A pool of 10 on two switches, whose survey was withheld until it served, found its groups in 65 s. It gave
117 to 125 tokens/s meanwhile, 109 before and 118 to 127 afterwards.

Ten desktops on two unlabelled switches, with 160 streams, a throttle and a crash (simulated, one seed): `work_ratio` 0.91 and 446 tokens/s, against 1.00 and 465
on one switch. The longest pauses were 1.4 and 1.7 s. unlabelled-switches.toml itself has not run to its end.

## What failed

- **The uplink's rate from one designed round** was half of the truth, since that round met other traffic. The highest sum of all rounds gave 94 to 97%.
- **Random rounds alone** placed all of a switch of 4, beside one of 20, in only 51 of 100 surveys: its nodes seldom meet. Up to three rounds
  that pair the unplaced nodes with the smallest group gave 100.
- **A survey as soon as a quarter of the workers are new.** Three desktops joined seven on one busy switch (simulated). Their copies lowered a third or
  more of the transfers to under 35% of a port, so the screening failed, and the survey still ran after a minute. Omitting the transfers whose own
  port was full did not prevent that. A busy pool now waits until no worker has been new for 10 minutes, and repeats no survey.

## Limits

- With the simulator's `separate-machines` hardware, one connection reaches 63% of a port. Three nodes on a switch then slow each other only
  to 0.55 or 0.6, and the survey was inconclusive. Larger switches have more contrast.
- A node with a slow port is in no group. Placing it would need delays instead of rates.
- One new node costs a whole survey.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Labels and inference

`layerpool worker --switch NAME` declares a desktop's switch, and always applies. An uplink is assumed to be as fast as a port
until it is measured. If a worker has no label, the pool runs a survey: in rounds of 0.2 s, each worker downloads from another.
Transfers that cross a shared uplink slow each other down, which shows the groups and the uplinks' rates.
An inferred group takes the label of its members, or a name such as `inferred-1`. The result survives restarts.

| Property | Value |
| --- | --- |
| When it runs | In an idle pool: when a worker is new, and every 6 hours. While requests run: only 10 minutes after the last new worker has joined, or 1 minute if it is the first survey. Never while rebalancing is off. |
| Length | 3 rounds on one switch, and about 20 on three. Rounds are 0.5 s apart, or 3.5 s while requests run. |
| Smallest pool and group | 6 and 3 workers |
| Not placed | A worker with a quarter of the typical port's rate or less, one on a smaller switch, and a new one before its survey. It counts as outside every switch. |
| Not found | An uplink that all of its switch's desktops together cannot slow to about 60% |

Label the desktops of a large pool from the start. Otherwise its first pipelines mix the switches, and exchange desktops after the survey.
