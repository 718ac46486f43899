# Ctrl-C on a replicated coordinator logged a crash of etcd

**Found by.** An independent tester (a model) of the manual.

**Symptom.** The warning "etcd exited: it printed no error, so it was probably killed". No key or usage was lost, with one
coordinator or with three.

**Cause.** A terminal sends SIGINT to the process group, so etcd stops while the coordinator still saves its state.

**Fix.** An exit by SIGINT is logged as that, at level info. The member may still start again during the stop, since the
coordinator needs its store until then. A separate process group for etcd was rejected: Ctrl-Z, and the testbed's freezes, must stop both processes.

**Test.** `test_sigint_of_etcd_is_not_logged_as_a_crash` in tests/coordinator/test_operator_mistakes.py.
