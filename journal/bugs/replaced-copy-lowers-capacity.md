# A replaced second copy keeps memory from a waiting request

**Fixed.** Planned standbys get their memory before the other existing copies, and a copy may exceed the reserve only until its replacement is warm. Seed 72615 passes. The rest describes release 0.4.0.

**Found by:** a model that traced second-copy-takes-minimum-context.md, in the planner's test pool. It was not tried on
real processes.

**Symptom.** One stream uses 1,120 entries, and a request waits for 4,000. The standbys are placed for a reserve of 5,324, and
all are warm, but the capacity is still 4,500 after 60 s. By the code, the copy leaves when the running streams end or grow
into its memory.

**Cause.** `claim_replicas` keeps an existing second copy beyond the reserve for each layer that has a planned standby, so that
the layer is protected until the replacement is warm. It relies on `select_second_copies` to select the replacement then. That
prefers another failure domain, so it keeps selecting the old copy if the replacement is in the owner's domain.

**Why it is open.** No fix was tried. Dropping the copy once its replacement is warm is not enough: in seed 72615 the replaced
copy of layer 4 fitted, and the planned copy of layer 5 was the one beyond the reserve. The selection itself must prefer the
planned standby on a full node. That changes the standbys of every pool with failure domains, and needs the long fault runs.

**Test.** `test_copy_with_a_warm_replacement_leaves_room_for_a_waiting_request`, a strict expected failure. It passes if no
copy may exceed the reserve.
