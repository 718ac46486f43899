# After a power loss, a slot was freed after 14 s instead of 8

**Found by.** A tester (a model) of release 0.5.0, on real processes (US9).

**Symptom.** A key with one slot was refused for 14 s after its coordinator lost power.

**Cause.** The 8 s began at the disconnection, which takes 6 to 7 s to detect.

**Fix.** They begin at the gateway's last heartbeat. The same run measures 8.2 s.

**Cost.** A gateway that was silent for seconds has less time to reconnect. It takes its grants back when it returns.

**Test.** `test_silent_gateway_loses_its_slot_counted_from_its_last_heartbeat` in `tests/ledger/test_limit_changes.py`.
