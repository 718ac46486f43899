# The pause after a switch returns

**Problem.** In `switch-outage.toml` all streams should advance within 10 s of the switch's return. Earlier runs had a median of 16 and 21 s, and later gaps of up to 30 s
([standbys-that-finish.md](standbys-that-finish.md)). [saved-cache.md](saved-cache.md) noted a stall right after the fence, and did not trace it.

All figures are simulated. Each variant was forked from one run just before the return, so the variants of a seed share the outage. The small scenario has 12 desktops, 40 layers,
200 streams and an outage of 55 s. A stream's **wait** is the time from the return to its next token. A **gap** is any time without a token after the return.

## Causes

A third of the streams resume during the outage, and add up to 35 tokens each. The returned copies lack those entries.

| Cause | Evidence |
| --- | --- |
| The fence waited up to 5 s for the returned desktops to pull those entries, and gained nothing | All copies of all layers pull at once through one uplink. In the traced seed, all six desktops were still pulling after 5 s, and one incomplete layer makes a stream recompute its tokens in all layers. |
| A decode row counted as one token, but has up to 32 | After the fence, the resumed streams' rows shared very few microbatches. The desktops' busy times showed that work on one stage at a time, for 9 s. No microbatch passes another, so every stream waited. |

## Options

| Small scenario, seed 1 | Median wait | Longest wait | Longest gap |
| --- | --- | --- | --- |
| Before | 15.1 s | 15.2 s | 15.2 s |
| Only: a row's weight is its token count | 7.5 s | 12.8 s | 12.8 s |
| Only: the fence comes 1.5 s after the last return | 2.7 s | 4.1 s | 8.3 s |
| Both | 2.7 s | 3.1 s | 3.2 s |
| **Both, and a row's first five tokens count as one** | 2.7 s | 3.3 s | 3.3 s |

The last row was chosen because an ordinary failover has rows of a few tokens, and keeps its microbatches. The diagnostic log of `morning.toml`, with four revocations, was identical
before and after for the 190 s that were compared.

| Seed | Median wait, before and after | Longest wait | Longest gap | Streams with a gap over 10 s |
| --- | --- | --- | --- | --- |
| 1 | 15.1, 2.7 s | 15.2, 3.3 s | 15.2, 3.3 s | 175, 0 |
| 2 | 6.5, 3.0 s | 14.1, 3.3 s | 14.1, 3.3 s | 67, 0 |
| 3 | 6.3, 2.9 s | 9.2, 3.2 s | 9.2, 3.2 s | 0, 0 |
| 4 | 7.1, 3.0 s | 13.0, 3.3 s | 13.0, 3.3 s | 37, 0 |
| 5 | 13.7, 2.9 s | 16.2, 13.6 s | 16.2, 13.6 s | 127, 10 |
| 6 | 6.5, 2.8 s | 13.0, 3.3 s | 13.0, 4.1 s | 3, 0 |
| `switch-outage.toml`, one run | 8.1, 5.3 s | 28.6, 6.3 s | 28.6, 12.6 s | 395, 5 |

The runs after the change ended 20 s after the return, and 25 s at full size. No real processes ran these scenarios.

## What remains

- In seed 5 the fence left 9,000 tokens to replay. Probably those streams had rows in flight, for which a fence keeps only the last layers; that was not verified.
- At full size, about ten streams lacked more than 32 tokens. They count as replays, and get little prefill while the other streams' rows fill the route. Five had a gap over 10 s.
- At full size, an owner also timed out for 0.4 s right after the fence, on a busy link. That cost a second revocation.

## A replay that outlasts the return

The full-size run above was forked from the old code's outage. A whole run of the new code has another warm-up and placement, and there the replay never ended: 246 of 394 streams waited over 10 s, and some over 150 s.
The first suspect was the earlier fence. Whole runs with and without it, cut 35 s after the return, refuted that:

| Seed | Median wait: fence after 5 s, after 1.5 s | Longest wait | Streams over 10 s |
| --- | --- | --- | --- |
| 1, only the latter | 5.2 s | 19.9 s | 12 |
| 2 | 8.2, 5.7 s | 14.7, 19.2 s | 3, 7 |
| 3 | 7.6, 4.9 s | 8.2, 5.8 s | 0, 0 |
| 4 | 8.2, 4.4 s | 24.8, 5.4 s | 14, 0 |
| 43, the scenario's | Over 35, 34 s | Over 35 s in both | 243, 246 |

With seed 43, the recovery during the outage gave the surviving layers 37, 38, 42 and 43 to desktops whose copies were only 37 to 82% complete. That is harmless to a replay, which recomputes all layers before
a lost one anyway. The complete copies were then released, most likely before the new owners had caught up, and one incomplete layer keeps the replay going. **Open:** while workers may return, a recovery should keep a complete copy of each surviving layer.

## morning: no change

The pauses of 29 and 40 s did not recur on this code, although no rule was changed for them. With the scenario's seed the longest pause was 12.8 s.
Four forks of that run with other random numbers in the planner's search, and with the changes above, had 8.2, 13.8, 18.7 and 20.5 s up to 185 s. They share one warm-up and load.

The pause of 12.8 s was one layer's copy from a stopped owner. That copy ran at 35 to 75% of the link: the prompt route kept computing chunks for 6 s that the revocation then discarded,
and the rate rose only slowly after that. A small variant with 12 desktops and four pauses had no gap over 2.5 s, and was dropped.

## slow-ports: traced, not fixed

The longest gap, 4.4 s, came 42 s after the event, at a cutover away from a slow port. A fast standby had sent the layer's copy until it lacked 2%. It then counts as warm, and a follower
takes the rest only from a writer. So 3,900 entries crossed the full 100 Mb/s port while all streams waited, although the standby had them.

| Option | Longest gap | Tokens/s in the 70 s after the event |
| --- | --- | --- |
| Before | 4.4 s | 230 |
| A copy's lag is priced at the rate of its owner's slow port | 4.0 s | 216 |
| The same, at the rate that the port has left for copies | 2.7 s | 219 |

The last option only avoids that cutover: three layers were still behind the slow port at the end of the run. In three events in a pool of eight it changed nothing (2.2, 3.0 and 3.3 s), so it was not kept.
The next step is in the follower: pull a gap from a named standby while the owner's port is slow, and still judge completeness by the owner's lengths.

## Liveness seed 502119

It fails on the parent of bc6dd7b6, and passes on that commit and since. That commit prices each second that a leaving node's layer waits. Whether it removes the cause or only changes
the seed's search was not examined.
