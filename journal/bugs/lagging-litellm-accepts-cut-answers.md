# LiteLLM still took cut answers for complete ones

**Found by.** An independent tester (a model) of recent fixes, on real processes.

**Symptom.** Eight consumers that took 30 ms for a chunk all got `stop` after about 200 of 8,000 tokens, when their
coordinator was stopped or killed. The `hosted_vllm/` provider did so without a lag, also after an error event.

**Cause.** At a cut, aiohttp discards the bytes that the client has not read. LiteLLM reads 16 KiB at a time, so the
body ended inside an event, and not at the unfinished line of `litellm-accepts-cut-answers.md`. `hosted_vllm/`
has its own parser, which tolerates invalid UTF-8 and error events.

**Fix.** In `gateway/stream_guards.py`, each event and its unfinished line are padded to a power of two. LiteLLM's own
parser gets a line that it rejects, and only `[DONE]` finishes the last such line.

**Rejected unbuilt.** A body that ends with the connection would keep the unread bytes, but would hide a cut from other
clients with the same headers.

**Limits.** A read can still end inside an event that exceeds its block, or when the socket buffers are full. The error
of `hosted_vllm/` does not name the cause.

**Cost.** Each event of those streams takes 512 bytes, and 1 to 4 KiB with log probabilities.

**Tests.** The LiteLLM tests in `tests/gateway/test_client_limits.py`.
