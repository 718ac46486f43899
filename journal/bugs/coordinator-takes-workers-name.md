# A coordinator could enroll under a worker's name

A lead from a model's review, reproduced by the test below.

**How it showed.** Both nodes had one name, and revocation is by name.

**Cause.** Only a worker's enrollment compared its name with those of the other role.

**Fix.** A chosen name is refused, and a host name gets a suffix. The check is skipped for a coordinator that the pool
already has, and while the store has no quorum, which may need that very coordinator.

**Tests.** `test_coordinator_cannot_take_a_workers_name` in `tests/coordinator/test_operator_commands.py`.
