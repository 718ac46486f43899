# A line that waited for a slot starved the line that had it

**Found by.** A known issue of 0.5.0 (Q29), from a model's tests.

**Symptom.** With one slot and 1,000 tokens a day, 806 tokens took five days.

**Cause.** The running line had no tokens, but kept the slot. The waiting line had the tokens, but no slot.

**Fix.** A background request without tokens yields its slot.

**Test.** `test_waiting_line_does_not_starve_the_line_that_has_the_slot` in `tests/batches/test_several_days.py`.
