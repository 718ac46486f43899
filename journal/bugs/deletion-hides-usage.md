# A deletion hides the last tokens of a failed coordinator

**Found.** An independent tester (a model) of the fixes to usage. A coordinator lost power while it streamed a response, and the client deleted that response 2.5 s later. Of 147 received tokens, 132 were counted.

**Cause.** The leader [counts a lost gateway's tokens](usage-lost-at-stop.md) from the request's record, which has the key and the stop strings. The deletion removes it before the leader notices the loss.

**Fix.** The deletion's marker keeps the key's id and the prompt's length, and the leader counts from those.

**Cost.** The marker has no stop strings. A response has none of its own, but a checkpoint's can end one that has tools. If its gateway fails before the save, the tokens that were generated past that string count too.

**Tests.** `test_orphaned_output_counts_after_its_deletion` in `tests/gateway/test_usage.py`.
