# Two batch requests made interactive streams seven times slower

**Found by** an independent tester (a model) of the workers' data path.

**Symptom.** One batch request decoded after a short prompt while another had a long prompt. An interactive stream's gap
rose from 35 to 260 ms.

**Cause.** The batch share was a number of tokens, priced at the mean position of the running batch requests.

**Fix.** The share also has a duration, against which each row counts at its own position. Remainders and debts of up to
one token carry over, so that an expensive token is neither starved nor free.

**Cost.** Such a batch prompt is slower, as it is without the decoding request.

**Test.** `tests/scheduler/test_batch_requests.py::test_long_batch_prompt_beside_a_batch_stream_at_most_doubles_the_gap`.
