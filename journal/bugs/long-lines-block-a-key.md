# While a desktop was off, long lines blocked all of a key's batches (BG2)

**Found by.** Three independent testers (models).

**Symptom.** 567 of 900 short lines ran, and then none, in an idle pool and with `wait_reason` null. At a concurrency limit of 1, one long line was enough.

**Cause.** Such a line retried for as long as any desktop was absent, even if all together could not hold it. It kept its slot and its share of the 64 queued lines.

**Fix.** A line that exceeds the present memory is not admitted, and one that was admitted yields its slot, its share and its reserved tokens. A line that can never fit
gets its error. The batch shows `workers` once only such lines are left ([design](../memory-shortages.md)).

**Tests.** `tests/batches/test_memory_shortage.py`.
