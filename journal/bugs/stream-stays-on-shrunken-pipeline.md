# A long stream never left a pipeline that had lost memory (BG4)

**Found by.** An independent tester (a model) of the data path.

**Symptom.** After a worker's crash, a stream of 6,000 tokens got `generation_failed` at each of 25 resumes. The other pipeline was idle, and served the same prompt as a new request.

**Cause.** The router kept a stream on its pipeline for as long as that served, whatever its length.

**Fix.** When a leader refuses a stream for its length, the router submits it to a serving pipeline that holds it, and has not refused it. Only then does the stream fail.

**Cost.** The stream first waits the leader's 30 s for the memory to return, and is then replayed.

**Test.** `tests/gateway/test_larger_pipeline.py`.
