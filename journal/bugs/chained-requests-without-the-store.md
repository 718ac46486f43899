# Chained requests were refused late and uncounted without the store

Found by an independent tester (a model) that checked records of requests against the promises.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Of 100 requests with `previous_response_id`, the last got its 503 after 15.1 s. | A key has 32 lookups at a time, each with its own timeout. Resumes had the same fault. | A store error also fails the lookups in the queue. |
| A single one got it after up to 6.2 s. | An optional read timed out before the admission did. | The lookup begins with a required read. |
| `admission_rejections_total` counted none of them. | The lookup and the authentication preceded the code that counted. | A middleware counts by status. |

**Rejected unbuilt.** One deadline around the handler: a request may rightly wait for its predecessor's remaining tokens.

**Cost.** One more read for each chained request.

**Tests.** `tests/gateway/test_store_outage.py`.
