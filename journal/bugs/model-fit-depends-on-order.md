# A pool with enough memory refused every request

**Found by:** An independent tester (a model) of the desktops, on real processes.

**Symptom.** One large and four small workers with 1.9 times the needed memory reported `insufficient_memory`. A worker with
`missing_memory_bytes` did not end an outage, and `loss_effect` depended on the nodes' names.

**Cause.** The test filled one contiguous stage for each node, in the order that its caller chose. Callers chose different ones.

**Fix.** `planner/packing.py` solves the bin packing by dynamic programming over the layer sizes, and all callers use it.
Its assignment is also a start of the search.

**Limit.** With many distinct sizes the closest are rounded up, so such a model can need somewhat more memory than its best
packing. The former order is still tried first, so no pool that served is refused now.

**Tests.** `tests/planner/test_packing.py`, against an exhaustive search.
