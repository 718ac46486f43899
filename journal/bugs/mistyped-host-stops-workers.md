# One mistyped `--advertise-host` stopped every worker

**Found by.** An independent tester (a model) who followed the manual, on real processes.

**Symptom.** A joiner with `192.168..5` made all other workers exit. After the same typo on a coordinator, the workers saved the
address, and exited at each start, also once it was corrected.

**Cause.** Python raises `UnicodeError`, not `OSError`, when it resolves a name with an empty or overlong label.

**Fix.** `host` and `advertise_host` are refused with such a name. Where a node connects to an address that a peer announced or that
it saved, the name fails like any unreachable one.

**Tests.** `tests/transport/test_invalid_host_names.py`.
