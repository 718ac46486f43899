# A deletion hides the last tokens of a failed coordinator

**Found.** An independent tester (a model) of the fixes to usage. A coordinator lost power while it streamed a response, and the client deleted that response 2.5 s later. Of 147 received tokens, 132 were counted.

**Cause.** The leader [counts a lost gateway's tokens](bug-usage-lost-at-stop.md) from the request's record, which has the key and the stop strings. The deletion removes it before the leader notices the loss.

**Open.** The loss is the unsaved usage, usually at most a second of tokens, and the coordinator's next start counts all but 0.25 s of them. A fix would keep the key's id in the deletion's marker, and without the stop strings it could count too many tokens. It was not built.

**Tests.** The expected failure `test_orphaned_output_counts_after_its_deletion` in `tests/gateway/test_usage.py`.
