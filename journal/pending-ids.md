# A request starts only once its id has left the gateway

**Problem.** An admission is stored before its status line. If the gateway died in between, no client had the id, yet a stream kept its
reservation until it expired, which blocked a key with a daily limit, and a background response ran. 0.4.0 freed such a stream within 17 s.

No protocol tells the ledger what a client has received. It can only choose the event after which it assumes so.

| Option | Result |
| --- | --- |
| End the reservation of every interrupted stream without a token | Rejected: a request that waits in the queue has had its id for minutes, and loses its promise. |
| Confirm the id in the first report, and grant at the admission | Rejected: a client could have tokens of an unconfirmed stream, and a background response that was acknowledged just before a crash would not run. |
| Withdraw an admission whose reply the ledger has not sent | Exact, but the ledger dies with the gateway in a pool with one coordinator. |
| Fail an unconfirmed background response | Rejected: a client with the status line must be able to continue. |
| **Status line, stored confirmation, and only then a grant and the body** | Chosen. |

So a request without a status never runs, and one with a body has all promises. Between them, the client has the id in a header and an incomplete
answer: the request is `closed` or running, and a read starts it.

**Cost.** One more commit before the first token of a background response, or of a stream whose key has a daily limit. Other requests
skip it, since a lost one holds nothing. The answer to a background request is chunked.

**What remains.** A gateway can die between the confirmation's commit and the body. The openai packages hide the header of a cut answer,
so for them that window has only moved. The same holds for a status line that the network or a proxy loses. Closing both needs an idempotency key,
which those packages do not send.
