# A cancellation after an upgrade lost streamed tokens

**Found by.** An independent tester (a model) of recent fixes, on real processes.

**Symptom.** Two background streams had sent 206 tokens when 0.3.0 was stopped. Cancelled right after the
upgrade, they kept 194, and 148 with log probabilities.

**Cause.** 0.3.0 sent tokens before it stored them.

**Fix.** Nothing records how many tokens 0.3.0 sent, so the sent count of its requests is their `max_tokens`. A
cancellation generates the rest, and the response finishes. A margin above the stored tokens was rejected: 0.3.0
also streamed while its store failed, so no margin is an upper bound.

**Cost.** Such a cancellation needs workers and takes as long as the rest of the answer, which counts as usage.
That applies only to responses that were unfinished at the upgrade. A deletion still stops one at once.

**Open.** A second tester measured that cost: the cancellation of a response with 8,000 tokens had no answer after
30 s, and the response kept running. No stored value of 0.3.0 proves that its store worked until it stopped, so a
prompt cancellation could lose sent tokens. Its usage is no bound either: a clean stop saves it, but leaves nothing
that a crash after a periodic save would not. So any token up to `max_tokens` may have been sent, and no fix exists. The expected failure is
`test_cancellation_stops_a_response_from_before_an_upgrade`.

**With the ledger.** Its first version cancelled at once, and lost those tokens again. The migration now stores `initial_sent_count`, and the gateway
waits for that many tokens before it cancels. It is exact for 0.4.0. For earlier releases it is the stored count plus one grant, a compromise between
the two faults above: the measured lag was at most 58 tokens, and a longer one needs a store outage at the upgrade. A stall ends the wait, so a
cancellation also works without workers.

**Tests.** `test_cancellation_*` in `tests/upgrade/test_old_records.py`.
