# The guard against cut streams ended LiteLLM's streams early, and responses had none

**Found by.** An independent tester (a model) of the clients, on real processes.

**Symptom.** Without a fault, `hosted_vllm/` with `n=2` returned 15 of one choice's 153 characters, and with `n=1` its own
estimate of the usage. That was a regression of `lagging-litellm-accepts-cut-answers.md`. Also, a cut or failed Responses
stream ended without an exception, and LiteLLM's bridge to chat reported `stop`.

**Cause.** LiteLLM's chat parser makes an empty chunk of each line that is no JSON, and ends the stream at the first empty
chunk after any `finish_reason`. A finished guard line is such a line, and so is a keep-alive. Responses were not guarded.

**Fix.** For that parser, the chunks with a `finish_reason` or the usage are sent together with `[DONE]`. Responses get a
guard line whose id LiteLLM cannot encode. The guard now accepts events that are written in pieces.

**Failed attempt.** `{"response":1}` as the line: LiteLLM delivered it as an event.

**Cost.** With that provider and `n` above 1, a choice's last token waits for the other choices, and is not sent if one of
them fails. LiteLLM's Responses events are padded like its chat events.

**Tests.** `tests/gateway/test_litellm_streams.py`.
