# Merging microbatches paused streams on a throttled node

**Found.** An unrelated commit made `test_probes_of_a_throttled_node_with_costly_tokens_pause_no_stream` pause for 3.13 s.

**Cause.** The throttled node needed 2.2 s for each gap. For a waiting prompt, the budget went from three microbatches to two. The streams that missed one waited for
the next, half a gap later. The cost of a merge counted that wait as lost throughput, but not as a pause.

**Fix.** No lower count is selected if its gap and that wait exceed both 2.4 s and the present gap. With many microbatches the wait is short, so large pools merge as before.
Over six seeds and three times of the slowdown, the longest pauses were 2.16 to 2.83 s instead of 2.41 to 3.13 s. That node's decodes alone take about 2.2 s.

**Test.** `test_microbatches_merge_only_if_no_stream_then_pauses`.
