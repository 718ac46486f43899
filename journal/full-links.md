# A full link is a measurement

## Problem

After three ports of `slow-ports.toml` dropped to 100 Mb/s, their workers reported 1 Gb/s for about a minute ([warm-up.md](warm-up.md) has the chain).
Every limit on copies and pushes was then ten times too high, the planner saw no reason to move, and streams paused for 5 to 12 s in simulation.

## The estimate

| Option | Result |
| --- | --- |
| The kernel's round trip or delivery rate | Not built. Only Linux gives it to Python, and most office desktops run Windows. |
| The queueing delay of heartbeats | Not built. With `fq_codel`, a sparse flow sees no queue at its own host. |
| The leader attributes late paths to ports | Not built. Its evidence would have to cross the full link first. |
| **Late frames start a check at both ends** | The slow end's estimate falls 1 to 2 s after the event, and the other end confirms its own within 0.03 s (simulated). |

A microbatch carries its sender's time, and the fastest frame of a connection defines a delay of zero. Lateness decides nothing by itself, because a CPU quota, a freeze or the
other end's port cause it too. The check counts time only while the event loop runs. `test_a_cpu_quota_lowers_no_estimate` failed at a quota of 10% until a low
periodic probe got the same test.

### What went wrong on the way

Each row was found in a trace of the bytes on one link, by class and second.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A decode step took 3 s to cross a slow port, and no check started | It waited behind prompt chunks of 0.75 s each **on the same connection** | A connection for each route |
| The slow end did not check for up to 9 s | Its periodic probe was running on the full link | Checks and probes are separate tasks |
| Estimates of 200% | Bytes in socket buffers counted as carried, and the scheduler then let more in | The sockets' backlog is subtracted, and a push connection's is at most 50 ms |
| An estimate of 290% for 4 s | A closed connection's discarded backlog counted as carried | Bytes count only once they have left an open connection |
| Estimates of 135%, and healthy ports at 98% during copies | The highest of three windows or probes, and then the upper quartile of all workers | The mean of 6 s, and the median of the ordinary workers |
| **Probes took 10 to 60% of a slow port** | Low results on a full link started further probes, and checks kept the fast link's download size | Traffic of half the estimate replaces both, but for one download that looks for a recovery. Probes then took 0 to 11%. |
| At a cold start no limit applied | Workers probed only owners, and the first plan has none | Any eight members are the peers until then |

A wrong guess: that the activations need a rule that delays copies whenever they are late. With separate connections and an unbiased estimate, none was needed.

## Results

Simulated, with the default hardware.

| `test_full_link.py`, 16 slowdowns | Longest pause, from 30 s after the slowdown |
| --- | --- |
| The check and the order of shedding alone | 4 seeds over 3 s, up to 4.0 s. Two seeds paused for 11 and 13 s in the first 20 s. |
| With separate connections, unbiased estimates and 60% for urgent copies | Five seeds, with those four: at most 1.4 s, and 2.8 s in the first 20 s |

A pool of six with 24 layers and 56 streams, in which two ports drop to 100 Mb/s. It made about 480 tokens/s before.

| Version | Tokens/s afterwards, by seed | Longest pauses |
| --- | --- | --- |
| Release 0.4.0 with the request ledger, 55 s | 32, 23 and 33% of the ceiling | 4.8, 9.6, 1.7 s |
| The check and separate connections, 90 s | 95, 97, 99, 99 | 2.8, 1.7, 3.5, 2.1 s |
| Without the probes' traffic | 119, 297, 127, 123 | 7.1, 0.8, 2.7, 3.2 s |
| With the planner's handling of slow ports; seeds 1, 3 and 4 | 250, 132, 237 | 1.2, 1.4, 2.4 s |

The long pauses of the third row were cutovers to or from a slow port, whose new owner lacked up to 2% of the cache.

On real processes, one run of that pool at `--scale 16`: both estimates fell within a second, and the first cutover came 1.0 s after the event. The longest pause was 0.85 s, nothing was revoked,
and the pool kept 55% of a ceiling that ignores links. A fast worker's estimate stayed at 60% of its rate for 40 s, because its traffic seemed to confirm it. Traffic must now reach 70%, not half.

`slow-ports.toml` on real processes, one run without steal time: 88% of the ceiling before the event and **63% after it**, against 10% and a pause of 186 s with release 0.4.0. All three estimates fell within 2 s.
Nothing was revoked, and all tokens were exact. The first token gap after the event took **3.8 s**, and no later one over 2.3 s. From 90 s after the event, the pool made about 80% of its earlier rate.
Two simulated runs of earlier commits kept 30 and 38%, with pauses of 6.6 and 3.5 s. In the first, the slow desktops kept decode layers whose only caches they had.

That run also showed that a confirming download repeated the best sample with its error, for minutes. Confirmations no longer count as samples.

A failed attempt at that first gap: when an estimate falls, close the subscriptions of all standbys, which discards the pushes in their sources' buffers. In the pool of six, with both variants of six seeds
forked from one warm-up, it made 165 against 171 tokens/s in 25 s. The longest pauses were 0.6 to 5.1 s against 0.6 to 4.7 s. So the cause of the real run's first gap is not known.
The worst seed's trace has one: the planner cut over at once, and the new owner's missing entries left the slow former owner behind prompt chunks and other pushes. After 2 s the leader
took the blocked microbatch for lost, and revoked the plan. That is open.

**What limits it:** a layer whose only warm caches are behind slow ports must cross one. In `slow-ports.toml` that is 0.7 GB, or a minute of the whole port for each layer.

## Standbys on a link that is nearly full

One second of pushes above 70% used to suspend standbys. With the leader's copy queue, a suspended standby that falls 2% behind waits for its turn and decays meanwhile, so each burst of prompts cost warm
copies. In `test_the_pushes_to_standbys_do_not_stop_the_pipeline`, 10 and 12 layers were current on two commits. With four such seconds in a row, three seeds had 13 to 15, and the first two paused for at most 1.1 s.

## Uplinks

The leader counts the copies that cross each labelled uplink, and gives each recipient an equal part of half of it. The share for the pipeline's own traffic is a
constant, from the 25 MB/s that a plan by switches sent in a simulation; nothing measures it. A first share of 80% for a stopped pipeline had no effect, because of the last row above.

An uplink without labels has no limit. A late frame pauses the prefetches at both ends for 5 s. That rule's gain was not measured.

## Pushes hold a slow port just below every limit

In a simulated pool of eight in which two ports fell to 100 Mb/s, throughput fell from 245 tokens/s to about 40 and stayed there for a minute. A trace of each link's bytes by message type showed why. A slow desktop that had handed over
12 of its 13 layers still followed all of them: 230 KB of pushes for each token, beside 32 KB of activations. Pushes slow down with the tokens, so the port never stayed full for long enough to suspend a standby.

| Finding | Change |
| --- | --- |
| Standbys, and the layers of unsettled cutovers, fill the port | The leader defers an owner's standbys, and the worker drops the layers that it has handed over |
| Each source had buffered up to 150 ms **of its own link**, or 1.5 s of the slow one, and did not pace pushes to an owner | Backlogs and pacing follow the slower end |
| Answers to `Subscribe` waited behind those pushes, so the same entries were also pulled, without a limit | On a slow path a gap is a paced copy, unless a microbatch waits for it |
| The slow desktop sent three copies at once, of layers that others had too, and served others' probes | Other sources and peers go first |

Mean tokens/s in the 60 s after the event. Other changes moved the first plan between rows, so only rows of one group share a warm-up.

| Version | By seed | Longest pauses, s |
| --- | --- | --- |
| Before | 48, 160, 108, 26 | 4.4, 2.0, 3.4, 9.8 |
| The worker alone drops layers, except urgent ones, which were most | 85, 164, 125, 53 | 3.2, 2.0, 3.3, 3.8 |
| *Another warm-up:* all changes, with 40% of the port for pushes | 111, 139, 85, 111 | 2.9, 1.9, 3.3, 2.9 |
| Also at most half of the slow desktop's outgoing link for pushes; not kept | 122, 139, 85, 112 | The same |
| **With 25% of the port for pushes** | 125, 140, 110, 123 | 2.8, 1.7, 3.3, 2.9 |

A first version applied these limits to every slow port. In a pool of four whose planner keeps such a desktop as an owner, its standbys then never became warm. They now apply only while its layers move away.

**Still open:** a cutover away from a slow port waits for up to 2% of each moved layer, and the first one for what the desktop wrote in the second before its estimate fell. That is the pause of about 3 s. And a layer without a warm copy
crosses the port at 2 to 4 MB/s beside its own activations, which takes minutes.

## A full uplink looked like slow ports

Twelve desktops that returned from their switch's outage estimated 4 to 20% of their ports for 50 s (simulated). Their only probe peers were the owners, all behind the uplink that their catch-up filled. Each worker now also gets two peers on
its own switch, and uses only one beyond it. Behind an uplink of 100 Mb/s, three desktops without layers estimated 9 to 12% before, and over half now. `switch-outage.toml` was not run again.

A probe that repeated a download of an unlimited link could also exceed its timeout on a slow port, every time, so that an idle desktop kept an estimate of 600 times its rate. The next peer now starts from a small download.

## The testbed could cut a link instead of slowing it

In a real run of three workers, the port that dropped to 100 Mb/s passed no packet afterwards. `tc qdisc replace` changes a token bucket in place, and a queued segmentation offload packet above the new burst then never gets its tokens. One TCP flow
between two namespaces reproduced it twice out of two at the sender's end. Each change now creates a new queue. Earlier real runs in which a slowed desktop became unreachable may have had this cause.

With that fixed, one real run of those three workers on an overloaded host had a longest pause of 0.9 s, no revocation and exact tokens. A fast worker's estimate changed too, probably because its only peer was the slow one.

Simulated, one run each, with adaptive copies ([copy-rate.md](copy-rate.md)) but before the shedding above: `slow-ports.toml` kept 76% after the event, with a pause of 5.4 s. `unlabelled-switches.toml` reached 99% of a ceiling that ignores links, with a
longest pause of 2.2 s and uplinks at 16 to 45%.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Slow ports

A port is slow below a quarter of the pipeline's typical rate. Pushes slow down with the tokens, so a limit on their rate alone would not free it.

| Traffic | Behind a slow port |
| --- | --- |
| Standbys | While the planner moves layers away from an owner, it keeps none current that the target plan does not need. It also stops following a layer at the cutover that moves it away. |
| Pushes to its own layers | A quarter of the port meanwhile |
| Gaps, at either end | Filled like an urgent copy, unless a microbatch waits for them |
| Copies | From another source if there is one. While its layers move away, all but the first get 20%. |
| Probes | Other workers use other peers |

### The rate of a port

Each worker estimates the rate of its own port, which the planner and the limits above use. Any download and any traffic prove a
lower bound, so one fast peer confirms an estimate, and a slow peer or a full uplink does not lower it. All peers but one are on the worker's switch, if it is known.

| Measurement | When | Effect |
| --- | --- | --- |
| Probe | Every 6 s; every second until there are three; once a minute while idle or throttled | Times downloads of about 6 ms from a random peer. The best of the last three counts. Below half of the estimate, two more peers are probed, and the best of them replaces all three. While traffic takes 70% of the estimate, one download looks for a higher rate instead. |
| Port test | Every 3 minutes under load; after 12 s if the last one raised the estimate by 30%, or the probes fell by as much | Fills the port for 0.5 s from two peers. The estimate is at least the rate of all that arrived, until a probe or a check finds a slowdown. |
| Check | At both ends of a late frame, at most once a second; not while traffic keeps taking half of the estimate | Repeats that download with up to five peers. If none delivers it in three times its duration within about 0.5 s, the estimate falls to the rate of the port's traffic. |
| Traffic | Every 2 s | The estimate is at least the mean rate of the last 6 s. |

A microbatch is late if it takes 0.1 s longer than three times its transmission, or if ten in a row take 15 ms longer. A push is late after 0.6 s.
The estimate of a port that slows down under load falls within about 2 s, and rises again with the next probe.
