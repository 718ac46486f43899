# `resume` did not undo `pause` shortly before a paused window

**Found by** an independent tester (a model) of the core, on real processes.

**Symptom and cause.** A needed worker stopped 20 s after the `pause`, and requests got 503 from 94 s before its window. While any
pause applied, the worker only lowered its deadline.

**Fix.** The deadline is computed again when only the schedule's pause remains.

**Test.** `test_resume_before_a_paused_window_cancels_the_timeout_of_the_pause`.
