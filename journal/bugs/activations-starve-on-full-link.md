# Activations starved on a full link, and the leader took them for lost

**Found by** the simulated day 116 of figures-0.3.0.md, and by a second reader (a model) of the first fix (standbys-fill-link.md).

**Symptom.** One desktop owned three layers and followed 21 of seven others. Without a fault, streams paused for up to 4.2 s. After all links slowed down under
a backlog, 2 of 12 seeds paused for the whole 40 s.

**Causes.** The flows on a full link get equal shares. A trace of the link's flows at each stall showed 8 to 15 of them, so the activations got about a tenth, and needed a quarter.

| Cause | Fix |
| --- | --- |
| The leader took a microbatch that was in transit for 1.5 s for lost. The revocation added void frames and restarted every copy, so the next one was late too. Then the desktop was excluded, and its cache replayed. | Workers count the microbatches on each open activation connection. While the sender's count is ahead and the peer test passes, the leader waits, for at most 6 s. |
| A chunk that is 0.15 s old leaves the window of a copy, because its source may be frozen. On a full link every chunk is that old, so up to 16 were in flight instead of four. | Once four are overdue on a full link with activations, no chunk is granted there while one is overdue, for 60 s. |
| The limit of the pushes ignored the activations, and acted only by suspending standbys, after a second. Queued pushes kept their share. | The limit is a share of what the activations leave, and the owners pace their pushes to it. |

**Result.** Simulated, one run for each seed. The 8 seeds without a fault paused for at most 1.8 s, and the 16 with the slowdown for at most 2.3 s. No node was excluded.

**Cost.** That desktop keeps fewer standbys current: 11 to 24 of its 24 layers, against 17 to 24 in the runs that did not replay. A cut link is found as
fast as before, but without Linux, a connection that delivers nothing although new ones work causes a revocation after 6.5 s instead of 1.5 s (dead-connection-counts-as-transit.md). After one owner's link fell to 10% in a pool of six,
the longest pause was 7.0 s against 3.9 s, in one run each with different streams. Reports and `Subscribe` have new fields.

**Limit.** The tests measure from 30 s after the slowdown. Workers learn the new rate from their probes, and in those 30 s streams paused for up to 7.2 s.

**Failed attempts.** Each used nine seeds with the slowdown, unless it says otherwise.

| Attempt | Result |
| --- | --- |
| Each received frame restarts the stall timer | One frame took 2.5 s, so one of three seeds still had three stalls. |
| Pacing alone, to 80% of the link minus 1.5 times the activations | One of six seeds paused for 5.9 s: the suspended standbys' copies filled the link. |
| Delaying the copies, without pacing | Up to 3.2 s, and 3.5 s with the lower limit for suspensions. |
| Delaying the copies whenever activations arrive | Up to 4.0 s: starved activations arrive too seldom. |
| Stopping the copies for any overdue chunk on a full link | All 24 seeds passed, but one source with a slow disk then held back the others. `test_a_drain_ends_in_the_time_of_its_transfers` took another course, and ended at 75% of the ceiling. |
| Stopping them only while four chunks are overdue | Two of seven seeds paused for 3.3 s. |

**Tests.** tests/simulation/test_full_link.py; `test_microbatch_that_a_working_connection_delays_is_not_lost`, `test_copies_wait_for_an_overdue_window_only_on_a_full_link`
and `test_pushes_are_paced_to_what_the_activations_leave`.
