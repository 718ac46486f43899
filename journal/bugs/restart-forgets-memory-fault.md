# A restart forgot a memory fault (ME5)

**Found.** By a code review and a tester (both models). After a fault, a restart and a second fault, the worker kept serving. Desktops restart daily, so
the exclusion after two faults in 24 hours could miss the very machines that it is for.

**Cause.** The times of the faults were in the process's memory only.

**Fix.** `worker/faults.py` saves them in `memory-faults.v1.json`. A restart still ends an exclusion, as documented: it keeps just so many faults that the next one excludes the worker again.

**Test.** `test_restart_ends_an_exclusion_and_the_next_fault_renews_it`. The tester's script passes.
