# A throttled node's speed probes paused streams for over 3 s (fixed)

**Found by** a developer (a model), in simulation, while looking for the cause of a pause of 3.23 s that one seed of test_throughput.py had shown once.

**Symptom.** Two equal nodes with a cost of 7 ms for each token and layer had a mean gap of 0.7 to 0.8 s. After one dropped to 30%, streams paused for 3.0 to 4.1 s.

**Cause.** A probe runs in idle time for 0.5 s, and then ran its missing batches ahead of every job. Two of them have 32 tokens, which took 1.5 s on the throttled node.
The planner requests a probe as soon as it suspects a slowdown, and again 4 s later. With the costs of the 140 GB scenarios, such a batch takes under 0.1 s.

**Fix.** After a batch of over 0.2 s has delayed a job, the next one waits for 3 s. Batches of one token fill the idle time meanwhile, since the probe also measures the thread's share of a core.

The longest pause in the 15 s after the slowdown, at five start times of one seed. The pool has 8 layers and 24 streams.

| Cost of a token, median prompt | Before | With the fix | Without any probe |
| --- | --- | --- | --- |
| 6 ms, 100 tokens | 2.7 to 3.6 s | 2.1 to 2.9 s | 1.6 to 2.1 s |
| 7 ms, 100 tokens | 3.0 to 3.4 s | 2.3 to 2.8 s | 1.8 to 2.3 s |
| 7 ms, 2 tokens | 3.5 to 4.1 s | 2.8 to 3.9 s | 2.0 to 2.8 s |
| 8 ms, 30 tokens | 3.9 to 4.5 s | 3.0 to 3.7 s | 2.2 to 2.9 s |

On real processes, the second pool was throttled twice in one run of each version. Streams paused for 3.25 and 3.15 s before the fix, and for 2.80 and 2.20 s with it.

**Cost.** Such a probe's result arrives 3 s later for each long batch.

**Open.** One batch still blocks the thread. A preemptible batch would hold back prompt chunks, which cannot run inside it. A smaller one would measure another cost on a real model than the node's earlier probes.

**The pause of 3.23 s** did not recur: 80 slowdowns of that pool, at 40 start times, paused streams for at most 2.1 s. Its trace has a probe on the victim, and streams that waited 0.63 s for a microbatch.

**A wrong guess.** That wait, which `MIN_READY_DELAY_RATIO` does not cap, seemed to be the cause of such pauses. With a constant 0.25 s, 25 slowdowns of a pool with long prompts had a mean pause of 2.15 s against 2.16 s,
and the pools above still paused for up to 3.8 s. It is unchanged.

**Tests.** `test_long_probe_steps_delay_different_token_gaps` fails without the fix. `test_probes_of_a_throttled_node_with_costly_tokens_pause_no_stream` is an expected failure.

## The probe now yields

The probe is a background task: jobs, prompt chunks included, run inside its batches every 3 ms, and it keeps 2% of the thread. That replaces the spacing of long batches.
`test_long_probe_steps_yield_to_jobs` replaces the first test above.

The second test still had a gap of 3.4 s, with a share of 10% and of 2% alike. That gap began 3 s before the first probe: the victim's three layers then needed 1.9 s of each gap for decodes alone, and deferred prompt rows added to it.
It passes since the scheduler sizes both routes by one delay cost, and is no expected failure any more.
