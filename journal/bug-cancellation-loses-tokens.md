# A cancelled response lost streamed tokens

**Found by.** An independent tester (a model) that checked a record of requests.

**Symptom.** A background response that streamed from one coordinator and was cancelled through another kept
79 of 96 tokens, and 0 of 97 with logprobs.

**Cause.** The outcome held only the tokens that the cancelling gateway knew.

**Fix.** A gateway writes a background response's tokens to `requests/sent/` before a stream or a poll shows
them. That write requires that no cancellation exists, and the cancellation's commit requires the revision
that it has read. After one conflict the cancellation blocks further writes, so a fast stream cannot starve
it. A stream must also continue while the store accepts no writes. It does so after 2 s, but only once a newer
token shows that its leader is in reach, or its output has ended. A cancellation therefore first ends the
request at the leader and takes the leader's tokens.

**Rejected unbuilt.** Asking the other gateways: a dead one cannot answer. A stored upper bound on the sent
tokens: the cancellation would have to generate up to it, and would need workers.

**Cost.** Up to ten reads and writes a second for each background response with a reader, batched, and limited
to 100,000 values a second on one gateway. Its deltas wait for up to 0.1 s and one commit, and longer at that
limit. A cancellation waits up to 2 s for the leader. `bug-background-saves-pause-streams.md` has measurements.

**Still open.** A gateway without the store sends tokens, and another one takes a cancellation after the
leader has lost those tokens or while it cannot be reached. Nothing that the second gateway can read holds
them. Closing this would stop streams during an outage of the store, or refuse cancellations while any
coordinator is absent.

**Tests.** `tests/gateway/test_sent_tokens.py`, with the open case as an expected failure, and
`tests/gateway/test_several_gateways.py`. On real processes whose streaming coordinator had lost only etcd,
one run sent 364 tokens, most of them unsaved, and the outcome had 364.
