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

## A second attempt (Q33)

**Old versions.** In 1.83.0, only the asynchronous aiohttp transport, the default, hides a cut; the other two raise an error. A bisection of the wheels found that handler in 1.91.0 and 1.93.0, and not in
1.94.0, which raised the error on all three transports. A request whose user agent is `litellm/` below 1.94 now gets a 400 before its admission. With 1.83.0, that covers `hosted_vllm/`, Responses and the bridge.

`openai/` and `text-completion-openai/` cannot be refused. Their requests have the same header names and values, and the same JSON, in 1.83.0 and 1.116.2. Only the order of two headers and of two keys differs,
which is an accident of other libraries and which a proxy may change. No framing helps them either: that transport turns each incomplete body into a normal end, and a killed process sends nothing more.
Only bytes sent ahead can do so, which were the deleted guards.

**The closing chunks.** LiteLLM 1.116.2 with `hosted_vllm/`, cut after the first closing event:

| Closing events | Whole | Cut |
| --- | --- | --- |
| One for each choice, then the usage | Right | Loses a `finish_reason`, and estimates the usage: 1 token instead of 555, **also with `n=1`** |
| All choices in one, then the usage | Right | Estimates the usage |
| The usage first | Right | An error; but the usage is no longer last, as the protocol has it |
| **All choices and the usage in one, then the usage** | Right | Right |

The last applies to chats with the user agent `litellm/`. With text completions, LiteLLM reads only a chunk's first choice, and a client that only resembles LiteLLM might add both usages.
For those, the closing events are one write, after the ledger has stored the end. With openai 2.x, a cut inside that write can still hide one; openai 3.x raises an error.

**Tests.** LiteLLM 1.116 requires `tokenizers<1`, and layerpool `>=1`. So it has a virtual environment in `.tools/litellm`, and each
pytest worker shares one process of it: the import took 17 s on two busy cores. That process exits if it resolves any host but 127.0.0.1.

**Wrong guesses.**

- The bridge seemed to hang for six cases. Its call returns only at the first token, which the test was withholding.
- Responses seemed to stream without a `Router`. An earlier test's router had registered the model in the shared process. 1.116 still emulates that stream.
