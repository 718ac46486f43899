# LiteLLM took a cut answer for a complete one

**Found by.** An independent tester (a model) of the clients.

**Symptom.** After a coordinator's SIGTERM, `acompletion` returned 50 of 600 tokens with `stop`. An error
after the early 200 became an answer without text.

**Cause.** LiteLLM's default asynchronous transport suppresses the exception for an incomplete body.

**Fix.** The body with the error object is no longer valid JSON. A stream whose request has the headers of
LiteLLM's asynchronous calls ends each write inside a two-byte character of a comment, and the next write
completes it. After a kill, the openai package fails to decode that last line and raises an error. At a clean stop,
these streams also got the error `coordinator_stopped`, until `stop-event-prevents-resume.md`.

**Rejected.** HTTP framing cannot help: aiohttp reports a short chunked, sized or compressed body with the one
exception that LiteLLM suppresses. A pending `data: {` was tried, and is dropped silently. An error event for
all clients would keep released ones from resuming, and the split character would break clients that decode each
read on its own.

**Incomplete.** See `lagging-litellm-accepts-cut-answers.md`.

**Tests.** The `test_litellm_` tests and `test_guarded_stream_has_the_events_of_a_plain_one` in
`tests/gateway/test_request_ends.py`.
