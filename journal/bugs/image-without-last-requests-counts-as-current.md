# An image that lacked only the last requests counted as current (Q2, Q3)

**Found by.** The journal and the manual of 0.5.0 listed both cases.

**Symptom.** If a coordinator stopped within 10 s of a snapshot, that snapshot served, and accepted requests got a 404. An image from before the first worker answered until a running worker had connected.

**Cause.** Requests raised the generation at most every 10 s, and a store without workers needed no confirmation.

**Fix.** A lone coordinator raises the generation before each success status of a changing request. A restarted store without workers waits 1 s for an objection.
[store-generation.md](../store-generation.md) has the options, and the cases that stay undecidable.

**Cost.** About 5 ms before the first token, and up to 13% of the highest rate of admissions.

**Test.** `test_image_that_lacks_a_request_is_outdated_at_its_status`, `test_few_workers_save_each_request_and_all_save_the_last` and `test_image_from_before_the_first_worker_waits_for_an_objection`.
