# Changes of the division into pipelines stopped requests

**Found by.** An independent tester (a model) of the core, on real processes. All but the last need two pipelines.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a desktop joined, a request of 12 tokens waited 78 s. | A split began although the staying nodes could not hold the streams. The leader deferred it, but admitted only within their memory. | A pipeline gives up a node only if the others hold its streams' cache and growth. |
| A drain caused an outage of 95 s. | It dissolved the only serving pipeline, since another one had the memory, though not yet the weights. | A serving pipeline dissolves only while another one serves. |
| After a freeze of 5 s, streams waited for a download. | The router moved them to a loading pipeline, and never back. | A stream with tokens leaves its pipeline only for a serving one; see also `removed-pipeline-strands-streams.md`. |
| One cut link gave 47 layouts in 80 s, and a stall every 6 s. | The cut was known only to the leader of the removed pipeline, and the next split chose the same pair. | No split for 120 s after such a removal, doubling up to an hour. |
| A needed desktop that slept for 130 s lost its cache: a pause of 29 s instead of 0.9 s. | The layout dropped it after 120 s, and it was released before it was added again. | A pipeline that cannot run keeps its absent members. |

**Rejected.** Cancelling a split when the streams outgrow it would move layers back and forth. Keeping the isolated node out of the
next split does not help, since the pipeline that remains can be the cut pair.

**Cost.** A fixed count of pipelines is reached later under load, and after a cut link. A lasting cut can still cause a pause of
about 3 s at each retry.

**Changed test.** `test_layout_converges_and_assigns_every_node` required that absent members are always dropped, which was the last
bug. It still does if the live nodes hold the model.

**Open.** The drain of a dissolved pipeline's worker waits for that pipeline's longest stream, and its SIGTERM replays those streams
(`test_drain_does_not_wait_for_the_streams_of_a_dissolved_pipeline`).
Cache moves only within a pipeline, so the alternative is a replay, which a planned move must not cause. No fix was built.

**Tests.** `tests/simulation/test_pipeline_division.py`.
