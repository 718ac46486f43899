# LiteLLM took a cut answer for a complete one

**Found by.** An independent tester (a model) of the clients.

**Symptom.** After a coordinator's SIGTERM, `acompletion` returned 50 of 600 tokens with `stop`. An error
after the early 200 became an answer without text.

**Cause.** LiteLLM's default asynchronous transport suppresses the exception for an incomplete body.

**Fix.** The body with the error object is no longer valid JSON. For streams, the manual names
`litellm.disable_aiohttp_transport`.

**Still open.** Streams with the default transport. A killed coordinator can send nothing, and an error event
at a clean stop would keep released clients from resuming.

**Tests.** The `test_litellm_` tests in `tests/gateway/test_request_ends.py`; the open case is an expected
failure.
