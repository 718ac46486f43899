# A coordinator's stop kept a program of 0.3.0 from resuming

**Found by.** An independent tester (a model) of the clients, on real processes.

**Symptom.** A program read `X-Request-Id` through `AsyncOpenAI`'s `with_raw_response`, and resumed after a connection error.
After a SIGTERM it got `APIError("the coordinator has stopped")` instead, in two of two runs. It resumed after a SIGKILL, and with 0.3.0.

**Cause.** The fix of `litellm-accepts-cut-answers.md` sent the error event `coordinator_stopped` to every stream with LiteLLM's
headers. LiteLLM's `openai/` provider makes that same call, so its headers are those of the program.

**Fix.** A stop cuts every stream, as a kill does. LiteLLM detects both by the unfinished line, so the event only supplied a message.

**Rejected unbuilt.** An event that ends with `\n\r` would reach the openai package only where LiteLLM hides the cut, but that depends on
how the package splits lines.

**Cost.** At a stop, the error of LiteLLM's `openai/` provider no longer names the cause. Its tests lost the cases that told a stop from a kill.

**Test.** `test_stop_cuts_a_raw_stream_of_the_asynchronous_package` in `tests/gateway/test_request_ends.py`.
