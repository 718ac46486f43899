# One line kept its batch from ending (BG3)

**Found by.** Two testers (models), and a review of the code.

**Symptom.** With a quoted line of 4.06 MiB, or one with 980 nested arrays, a batch could not end, expire or be cancelled.

**Cause.** The run parsed the input with other limits than the upload, and any exception restarted the whole run.

**Fix.** The run's reader has no limit. Any error but an outage of the store becomes its line's result, and a half-written answer is undone. A first fix read the ids on
a thread, whose stack seemed shallower than the upload's. That failed 1 of 3 runs, since Python's specializations change the depth; the fallback now removes the nesting
without recursion.

**Cost.** None.

**Test.** tests/batches/test_line_errors.py.
