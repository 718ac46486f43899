# How layers change owner

## Problem

A 30% node stretches the token gap 3.3 times until its layers have left. At peak load the healthy
gap is 1.06 s, so the cutover decides whether the 3 s promise holds. The starting design had two
mechanisms: an in-band barrier for unhurried moves, and revoke-and-reissue for sharp slowdowns,
because a barrier queues behind the microbatches that wait at the slow node.

## Options

All three are in the code, behind `--cutover-mode`. They differ in one field of the plan.

- **barrier.** The new plan applies from a given microbatch on. Earlier ones finish on the old path.
- **revoke.** Everything in flight is discarded, caches are truncated, and the pipeline refills.
  It costs about one cycle of output at every move.
- **reroute** (default). The barrier is set at microbatch 0, so every worker applies the new plan to
  whatever it holds or receives next. The slow node hands its queue, uncomputed, to the new owners.
  Nothing is discarded and nothing waits behind the slow node.

Rerouting was not in the starting design. It became possible once two other decisions were made: a
microbatch names its next layer, not its next stage, and a row waits for its cache prefix wherever
it arrives. A microbatch may then cross from one plan to the next at any hop. Each layer is still
computed by its owner in a plan that was stored first and is not revoked, and commits stay in order.

render-peak.toml on a quiet machine, one run each, at commit 16e0246:

| Mode | Share of the ceiling | Longest pause | Back to 80% |
| --- | --- | --- | --- |
| barrier | 0.882 | 4.42 s | 5 s |
| revoke | 0.867 | 11.21 s | 2 s |
| **reroute** | 0.898 | 2.23 s | 1 s |

The barrier's pause is what the starting design predicted (3.6 to 4.4 s). Revocation was predicted at
2.8 s. Its 11 s were not traced; the likely cause is that the throttled node had not yet sent its newest
entries, which a revocation then has to compute again and a reroute merely waits for.

## When the old plan ends

A fixed delay would have been simplest, and wrong on a throttled source. The leader instead waits
for three facts: all owners know the new plan; all earlier microbatches are committed; and each new
owner has pulled from the previous one afterwards and found nothing missing. Until then both keep
the layer. Up to four plans may be live, so a second slowdown need not wait for the first cutover.

## What went wrong

- **A woken node looked warm.** The leader judges a standby by its entry count against the committed
  count. A node that had been frozen for 60 s still held the entries of sequences that had finished
  since, so its count was full. The planner cut over to it, rows waited for their prefixes, and the
  stall detector revoked the epoch: a 4.1 s pause in crash.toml, with exact tokens. A returning node
  now counts only after it has applied the current list of live sequences.
- **Tombstones were not needed.** The design asked for them, because a free can overtake an update.
  The leader sends the live ids and the next unused id instead; any other id is finished. That is
  3 KB per finished request and worker, and has no state to expire.
- **A warm copy that lagged.** In one run of office-day.toml, a cutover gave a node five layers whose copies
  each lacked up to 2%, from a source with a saturated link. Rows waited for 1.7 s, the stall detector
  revoked the epoch, and streams paused for 4.2 s. The planner now charges 4% of the cycle time for each
  second of link time that a copy lacks. That left the fluid model's result at 0.914, and one real run cannot
  show that it removes so rare a case. A lower limit for "warm" was not tried, because it would also turn
  warm failovers into cold ones.

## A cutover during a replay

In a run of crash-cold.toml, two planned moves stopped all streams for 3 s, and the second excluded a healthy node as
stalled. Each gave a layer to a standby that had only 83% and 15% of the owner's cache, against P6.

A fence report held one length per sequence, the least over the stage. A stage with one lost layer therefore made its
intact layers look empty too. The leader expected few entries in those layers, the standby copied the owner's many in
arbitrary order, and its count passed for complete. The report now has the lengths of each run of equal layers.

The next run had four moves during its replay, and no pause above 2.7 s. After the replay it moved 38 layers in three steps
for a predicted gain of 63% that did not exist; the speeds in the status were right, and the cause is not traced.
