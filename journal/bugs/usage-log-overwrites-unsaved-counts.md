# On a full disk, the usage log overwrote counts that nothing else held

**Found by.** An independent tester (a model) of the usage log. A limited key's stream ended while the only coordinator's disk was
full, other streams continued, and the operator restarted the coordinator. The key then received about 1,500 of its 900 tokens.

**Cause.** The ring relied on the usage file for what it overwrote, but a full disk refuses that file and the store's writes alike.
The workers' log keeps a finished output for only 30 s.

**Fix.** The first line after each wrap repeats all unsaved updates, so one pass of the ring has every count.

**Cost.** One line of about 300 bytes for each unsaved request, once in 2 MiB. Not measured.

**Remaining.** That line replaces its predecessor in place. A power loss that tears it while the disk is full loses both. This was
not reproduced.

**Test.** `test_wrap_keeps_the_counts_that_no_snapshot_has`.
