# One write above etcd's limit blocked all later ones

**Found by.** A review of release 0.5.0's code by a model.

**Symptom.** On an existing etcd with a `--max-request-bytes` below 70 kB, one long prompt made every later request fail.

**Cause.** The committer halved its batch down to one transaction, and then repeated that one forever.

**Fix.** It stores a request's oversized value as an empty one, and logs its key. An admission with such a value gets a 400 and is undone; a later
read finds the request damaged. Dropping the whole transaction was rejected, since the ledger's memory and its later transactions already include it.

**Cost.** A part of a batch's result file above that limit still blocks, with the cause in each 503: emptying it would lose charged answers, and
raising etcd's limit loses nothing.

**Test.** `test_record_above_the_limit_of_the_store_blocks_no_other_write` in `tests/gateway/test_item_failures.py`.
