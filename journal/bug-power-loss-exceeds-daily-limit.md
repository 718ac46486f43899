# A power loss of the whole pool lets a key pass its daily limit

**Found.** An independent tester (a model) of request histories saw it under random faults, and a tester of fixes reproduced it. All processes were killed at once during streams that nobody resumed. Each lost the usage of 2 to 27 sent tokens, the oldest sent 0.18 s before the kill. Keys then received 402 to 427 of 400 tokens a day. With surviving workers they received exactly 400.

**Cause.** A token is sent before [its usage is on a disk](bug-usage-lost-at-stop.md), and the workers' log is in memory.

**Open.** No fix was attempted. A flush before each token would be exact, but would tie every stream to the disk's latency, and stop it on a full or hanging disk. Charging an estimate would count tokens that were never sent.

**Test.** The expected failure `test_limit_holds_after_a_power_loss_of_the_whole_pool` in `tests/gateway/test_reservation_release.py`.
