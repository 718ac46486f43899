# LiteLLM must be 1.116 or later, and its stream guards are deleted

**Problem.** LiteLLM 1.83 takes a lost connection for the end of a stream. The gateway followed each event with a padded,
unfinished line that LiteLLM's parsers reject at a cut: three kinds of line, and 512 bytes to 4 KiB for each event. Three repairs
later (`bugs/litellm-*.md`, `bugs/lagging-litellm-accepts-cut-answers.md`), a cut inside a large event still passed as a complete answer.

**Measurement.** LiteLLM 1.116.2 with openai 3.80, against the gateway without any guard. Each row ran synchronously, and asynchronously
on both transports (aiohttp and httpx). The APIs are `openai/`, `hosted_vllm/`, `text-completion-openai/`, Responses and the bridge from chat to Responses.

| Fault | Raises an error |
| --- | --- |
| An error event, after 0 or 5 tokens | Always, and it now names the cause |
| A cut, after 0 or 5 tokens | Always |
| A cut with a lagging reader; also with log probabilities, and inside an event above 16 KiB | Always |
| An error after the whitespace of an answer that is not streamed | Always, without the invalid JSON that we appended |
| `n=2`: an error event after the first choice has finished | Always |
| `n=2`: a cut after the first choice has finished | **Not with asynchronous `hosted_vllm/`** |

In the last case LiteLLM logs "stream lost its upstream connection after finish_reason=length, ending it normally". It catches `httpx`'s
exceptions there. It also permits openai 2.x, which does not wrap those: with openai 2.54, asynchronous `openai/` and
`text-completion-openai/` hid that cut too (6 of 9 combinations, against 2 of the 6 tried with 3.80). The old tests had only an error event after a finished choice.

**Options for that case.**

- Keep the old deferral, which held back each choice's last chunk until `[DONE]`. Rejected unbuilt: that chunk has a token, so a
  reader that is cut between two such chunks still loses text without an error.
- Send every token at once, and each `finish_reason` after the last token of all choices, in a chunk without a token. Chosen.
- Do that for all clients. Rejected: the manual says that the last token's chunk has the `finish_reason`.

It applies with several choices to the user agent `litellm/`, and to raw responses of `AsyncOpenAI` 2.x. With it, all cases
pass with openai 2.54 and with 3.80; only 3.80 is in the test suite. A cut among the closing chunks can still hide a later choice's `finish_reason`, or the usage, but no text.

**Cost.** LiteLLM 1.83 again returns a cut answer as complete. The gateway does not refuse it, since its `openai/` provider sends no version.

**Tests.** LiteLLM 1.116 requires `tokenizers<1`, and layerpool `>=1`. So it has a virtual environment in `.tools/litellm`, and each
pytest worker shares one process of it: the import took 17 s on two busy cores. That process exits if it resolves any host but 127.0.0.1.

**Wrong guesses.**

- The bridge seemed to hang for six cases. Its call returns only at the first token, which the test was withholding.
- Responses seemed to stream without a `Router`. An earlier test's router had registered the model in the shared process. 1.116 still emulates that stream.
