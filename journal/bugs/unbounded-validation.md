# An invalid answer took gigabytes to validate

Found by an independent tester (a model) of checkpoints and schemas.

**How it showed.** An answer of 311 bytes under a recursive `anyOf` blocked the sampler process, or the coordinator's
event loop, and took 2 GB in 5 s.

**Cause.** jsonschema-rs's `validate` collects the errors of every alternative at every level. It also holds the GIL.

**Fix.** The verdict comes from `is_valid`, which took 0.2 ms at 100 levels. The message comes from a copy of the schema
with each union inside an `if`, which collects no errors. Both run in a reused child process with 2 s of CPU time and,
on Linux, 512 MiB. The gateway waits for that on a thread, and keeps the verdict for all readers.

**Wrong guess.** That `is_valid` on a thread would do. Two lookaheads took it 1.2 s, with the GIL, for 30,000
characters.

**Cost.** 0.7 ms for each value, and 0.2 s to start a child.
A validation that has started runs to its limit even if its request ends.

**Tests.** `tests/models/schemas/test_child_processes.py`; `test_ambiguous_call_is_validated_off_the_event_loop` in
`tests/gateway/test_schema_requests.py`.
