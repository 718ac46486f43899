# A stale log won a recovery

**Found by** two independent testers (models), of failover and of the operator's tools.

**Symptom.** A coordinator that had been off during a restore, or left out by `--lost-coordinator`,
erased all later writes at the next restart of the pool.

**Cause.** The highest generation won, although generations of different histories have no order,
and every attempt raised one before etcd had started.

**Fix.** `etcd/history.json` lists each recovery with the position from which it continued, so a log
is contained in another only along that chain. An attempt runs on a copy, and is undone unless a
second member has caught up. Coordinators that a restore separates ignore each other. Diverged logs
are all kept.

**Failed attempts.** The seeded test rejected three rules that passed every reproduction:

- Members were related if their peer lists shared an identity. One that kept its identity and joined
  the restored pool then let the old majority win. The creator's identity now decides.
- A majority outvoted any diverged history, also one chosen with `--lost-coordinator`.
- That option outranked the abandoned member's later recoveries, so a returning disk image won.

The final rules pass 40,000 seeds; the suite runs 1,500.

**Cost.** A recovery copies `etcd/`. Some combinations of faults now wait for the operator.

**Tests.** `test_log_from_before_a_restore_never_wins`, and `test_recovery_rules.py`, which also puts
five faulty rules back.
