# Requests waited for cache while an avoided pipeline was idle

An independent tester (a model) of the workers' memory and routing fixes found it.

**How it showed.** Four workers formed two pipelines. One worker froze twice and was then healthy. Of twelve long requests,
three had no first token for 78 s or more, and there were three preemptions, while that worker's pipeline served nothing. Without the
freezes, every request started within 9 s.

**Cause.** The fix in `freezing-worker-in-small-pipeline.md` counted such a pipeline as 64 requests, whatever the others'
cache could hold. A waiting request moved only off a queue of over 12, so it stayed even after the failures had expired.

**Fix.** A pipeline's load says whether requests have waited for its cache for 5 s. The weight applies only while a reliable
pipeline has no such wait, and the waiting requests move to the avoided pipeline. All twelve started within 12 s.

**Failed attempt.** Without the 5 s, requests that would have waited a moment for short streams went to the failing worker.

**Cost.** Under a full cache, more streams run on the failing worker, and pause at its failures.

**Test.** `test_avoided_pipeline_takes_a_request_that_lacks_cache_elsewhere`.
