# A cancelled response lost streamed tokens

**Found by.** An independent tester (a model) that checked a record of requests.

**Symptom.** A background response that streamed from one coordinator and was cancelled through another kept
79 of 96 tokens, and 0 of 97 with logprobs.

**Cause.** The outcome held only the tokens that the cancelling gateway knew.

**Fix.** One invariant, in `gateway/requests/background.py`: the count of sent tokens is durable before a
stream or a poll shows them, and no cancelled outcome is shorter than that count.

- A gateway writes the tokens to `requests/sent/`. That write requires that no cancellation exists, and the
  cancellation's commit requires the revision that it has read. After one conflict the cancellation blocks
  further writes, so a fast stream cannot starve it.
- With SQLite there is one gateway. If a write takes 2 s, it keeps only the count, in a preallocated
  file, which a full disk still accepts. The count moves to the store when that works again.
- A cancellation that has the count but not the tokens generates them again.

**Incomplete first fix.** Streams continued without any durable record while the store accepted no writes, and
a cancellation asked the leader for its tokens. That lost them when the leader was cut off or had dropped the
request, and when the only coordinator was killed on a full disk. The question to the leader is gone.

**Why streams on etcd wait.** If a gateway sends without a write that others can read, and then dies, the store
is the same whether it sent nothing or everything. A cancellation is then safe only if it covers the most that
the gateway was allowed to send. Rejected unbuilt:

| Alternative | Drawback |
| --- | --- |
| A stored bound of `max_tokens` while a stream is open | After any coordinator's death, its streams could never be cancelled. |
| A stored bound some tokens ahead | Streams still stop at the bound, and ordinary cancellations would need workers and add tokens. |
| Asking the other gateways | No cancellation while any coordinator is absent. |

**Cost.** With etcd, a background stream pauses while its coordinator cannot write, and ends with
`store_unavailable` after `stall_timeout_s`. Other streams continue. Each background response with a reader
takes up to ten reads and writes a second, batched, and limited to 100,000 values a second on one gateway. Its
deltas wait for up to 0.1 s and one commit, and longer at that limit. `background-saves-pause-streams.md`
has measurements.

**Tests.** `tests/gateway/test_sent_tokens.py`, where `test_deltas_arrive_while_etcd_accepts_no_writes` is an expected failure; on real processes, `test_full_disk.py` and `test_several_gateways.py`.
