# One call creates one file or batch

**Problem.** A commit can apply although its caller gets a 503 or a cut connection. The openai packages then repeat the call, and so does the documented nginx.
One `batches.create` ran and was charged twice.

| Option | Verdict |
| --- | --- |
| `X-Should-Retry: false` after an undecided commit | Covers no cut connection and no proxy, and turns a failover into an error. |
| Treat all equal calls within some minutes as one | Loses a deliberate second batch of the same file. |
| Mark an object as delivered once its response is written | A response can be lost after the write, which is the case to fix. |
| An id for each call (chosen where one exists) | `Idempotency-Key` from a client, else nginx's `$request_id`. At first both used one header, and nginx overwrote the client's. |
| The packages' `X-Stainless-Retry-Count` (chosen otherwise) | They send no id. A retry matches the key's newest equal call of 30 minutes whose batch has not ended early. |

The last rule has one false match: a deliberate, identical second call whose first attempt failed before its commit gets the first batch. No server can tell that from a
lost response, since the two requests are equal byte for byte. Different `metadata` or an `Idempotency-Key` excludes it. The 429 of too many batches forbids a retry for
the same reason.

The call's digest is in the object's record, so nothing else must expire. Each creation commits on condition of `creations/KEY`, which it also writes. That refuses a
late commit of the first attempt, and makes the count of 100 batches and the key's space conditions of the commit. It costs three more reads, and a key's creations take turns.
