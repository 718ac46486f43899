# What the ledger cannot make exact

Each of the first three is a pair of histories that leave the same state behind, and need different results.

## A crash between a background response's confirmation and its body (Q27)

The store's commit and the write to the client are two steps. With the commit first, a crash between them runs a response whose client has no body,
and the openai packages create another. With the body first, a crash leaves a client with a response that does not run. A body that ends with the
connection instead of a last chunk is the second order again. Only an id of the call joins the two attempts, and those packages send none.

Batches join a retry with an earlier creation of the same content. For responses that was rejected: programs send one prompt many times for
independent samples, and a crash cuts all of them at once. Two callers would get one id, and either one's `DELETE` would remove the other's result.
A duplicate charge is the smaller harm. Without a crash the gateway knows that it sent no body, and [removes the response](bugs/cut-creation-runs-twice.md).

Expected failure: `test_background_response_that_the_openai_package_repeats_runs_once[crash]`.

## The charge of a stream whose coordinator crashes (Q28)

After a power loss, the store is the same whether the gateway had sent 10 or 200 tokens of its grant. The leader and the workers may have lost power
with it. So the error is the number of tokens between two durable writes. Smaller grants were measured, with 100 streams of 500 tokens on the gateway tests'
backend and SQLite, three alternating runs each, on three cores of a busy machine:

| Grant | Tokens/s | Transactions |
| --- | --- | --- |
| 256 | 15,586 to 33,238 | 600 to 665 |
| 16 | 17,295 to 21,866 | 6,400 to 6,452 |
| 1 | 4,137 to 4,920 | 50,100 |

A grant of 1 is still one token off, puts a commit into every gap, and stops all streams during the ledger's failover. One of 16 costs ten times the writes, and
covers less than a failover above 4 tokens/s. Counts in a mapped file would survive a killed process, though not a power loss. That was not built: 0.4.0 had such a file, and
[its recovery paths](ledger.md) let keys exceed their limits, while this error never does.

The undercharge needs a store that refuses writes and the loss of the gateway's disk. No copy of the count then exists, and the alternative is to stop streams on a full disk.

Expected failure: `test_stream_of_a_crashed_gateway_is_charged_only_its_tokens`.

## A cancelled response of 0.3.0 with over 256 unstored tokens (Q31)

That release stored no count of the sent tokens, and streamed while its store failed. The only safe bound is `max_tokens`, with which a cancellation would generate and charge the
whole answer, as [it once did](bugs/cancellation-after-upgrade.md). It needs a store outage at the moment of an upgrade from 0.3.0 or earlier.

Expected failure: `test_cancellation_keeps_over_a_grant_of_unstored_tokens`.

## The testers' other leads

| Lead | Result |
| --- | --- |
| A finished choice expires after 50 minutes | [Fixed](bugs/finished-choice-expires-early.md). |
| The retention clock runs while SQLite hangs | It now stops while commits fail. |
| The retention clock stops while the ledger's coordinator is cut off from the leader | True, and harmless: requests are kept longer by that time. |
| A damaged `usage/` value stops the ledger | [Fixed](bugs/damaged-value-stops-expiry-or-the-ledger.md). |
| Admissions are resent at once; a large record times out | [Fixed](bugs/resent-admissions-overflow-the-connection.md). |
| etcd counts the whole expiry index for each page of 64 | Most pages now read a prefix of 1,000 s. The gain on etcd was not measured. |
| The openai packages repeat a 503 | After a refused or timed-out admission the gateway abandons the request, so the repetition is the only one that runs. |
| Streamed background responses share 500 kB/s of saves | True, and open. In 3 s the ledger saves all of 400 such streams, but 2,210 of 5,000, so their deltas arrive in bursts, 7 s apart or more. No token is lost or delayed in its generation. A larger budget would take the log from admissions; the cure is to send within the grant, which [the ledger's design](ledger.md) rejected for cancellations. Expected failure: `test_each_streamed_background_response_is_saved_within_three_seconds[5000]`. |
