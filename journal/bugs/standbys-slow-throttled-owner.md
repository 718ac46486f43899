# New second copies slowed a throttled decode owner further

**Found by** a developer (a model), in the simulation of one-copy.toml. A real run had recovered, fallen to about 60% for a minute, and recovered again after 105 s.
That run's logs were not kept, so the same cause is shown only in simulation.

**Symptom.** 20 to 70 s after the slowdown, the victim's incoming link was over 90% full. Its estimated speed fell from 27% to between 10 and 17%, and the pool's throughput with it.

**Cause.** The layers that leave the victim evict second copies elsewhere, and leave it with the only free memory. So those copies were made again on the victim,
while it still decoded four to six layers. The limit of 15% of its link counts only their later pushes. The copies themselves were urgent, and ran at the link's rate.

**Fix.** While streams run, a throttled decode owner gets no new second copy. It keeps those that it has. throttled-owner-leaves-copies-in-one-domain.md adds an exception.

`work_ratio` and `work_recovery_s` in the 150 s after the slowdown, with the variants of each seed forked from one warm-up:

| Variant | Seed 31 | Seed 32 | Seed 33 | Seed 34 |
| --- | --- | --- | --- | --- |
| Before | 82%, 47 s | 83%, 25 s | 87%, 17 s | 74%, 83 s |
| **The fix** | 84%, 28 s | 84%, 23 s | 85%, 17 s | 80%, 12 s |
| Failed attempt: only if it is the busiest node by the cost model | 82%, 47 s | 83%, 25 s | 87%, 17 s | 80%, 12 s |
| Failed attempt: the copies are made, but are not urgent | 83%, 29 s | 82%, 82 s | 87%, 17 s | 77%, 118 s |

Two seeds of the pool of ten gave the same figures with and without the fix.

**Cost.** A layer for whose second copy only that node has room has one copy until the slowdown ends. These runs ended with 21 to 45 such layers of 80, and 16 to 40 before the fix.

**A wrong guess.** Three real runs seemed to collapse, to 6 to 48%. They had been ended after 400 s, and the scenario takes 510 to 545 s with its warm-up.

**Test.** `test_a_throttled_decode_owner_gets_no_new_second_copy_until_it_recovers`.
