# One start with an older etcd discarded the newest logs

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Two of three coordinators restarted with etcd 3.4 on data of 3.5. After the operator had
installed 3.5 again, a revoked key worked, and a new one got a 401.

**Cause.** Every fatal error of etcd that was not the operating system's counted as damage, also its
refusal of a downgrade. The stale third member then became the source.

**Fix.** Only a panic, a fault, or a message about the log, a snapshot or the database counts as damage,
and never one about a version. After any other error the log stays the source, and another member tries
to start it.

**Cost.** If etcd rejects the only newest log with an unknown message, the recovery waits for the operator.

**Test.** `test_etcd_that_refuses_a_downgrade_discards_no_log`.
