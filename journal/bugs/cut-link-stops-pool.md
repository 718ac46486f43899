# One cut link stopped a pool that needed both of its ends

**Found by** the developer of the peer tests, as a limit; an independent tester (a model) reproduced it.

**Symptom.** Three workers each held a third of the model. With the link between the first two cut, the pool refused all
requests, although the third could have computed the stage between them.

**Cause.** The only answer to a cut link was the exclusion of one end. The planner did not know of links.

**Fix.** `DetourPolicy` admits both ends once the hops of another order pass a test, and gives the link to the planner,
for which a hop or a handover across it is a violation. The link is tested until it works. If no order is left, one end
is excluded again. The drain of the worker in between waits.

**Rejected on paper.** Admitting the nodes without a test of the hops: in a partition most crossing links are untested,
so the pool would move layers and lose caches for each of them.

**Cost and limits.** Full nodes exchange layers, so their cache is replayed. The search is bounded, and first gave each node
one stage. Standbys are placed without regard to the link; one behind it stays cold.

**Test.** `tests/simulation/test_cut_links.py`.
