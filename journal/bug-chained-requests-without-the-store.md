# Chained requests are refused late and uncounted without the store

Open. Found by an independent tester (a model) that checked records of requests against the promises.

| How it showed | Cause | Expected failure in `tests/gateway/test_store_outage.py` |
| --- | --- | --- |
| Of 100 requests with `previous_response_id`, the last got its 503 after 15.1 s; a single one after up to 6.2 s. | A key has 32 lookups at a time, each with its own timeout, before the admission's timeout. | `test_chained_requests_share_one_store_timeout` |
| `admission_rejections_total` counted none of them. | The lookup and the authentication precede the code that counts. | `test_refused_chained_request_counts_as_a_rejection` |

No fix has been tried. One deadline and one counter around a new request's whole handler would cover both.
