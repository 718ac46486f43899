# One definition of a call for the grammar and the parser

## Problem

The grammar and the parser each had their own idea of a call. The parser searched any text for a literal head, so it cut
JSON answers into calls, took Mistral prose for a call because `[TOOL_CALLS]` has no text, and found calls inside
reasoning. The grammar knew one spelling for each family: `{"type": "function", ...`, `<|python_tag|>` and Mistral's
`"id"` were lost or masked. A newline after `</tool_call>` was the start of the separator, and so forced a second call.

## Decisions

- **A format is a few patterns** (`models/tool_formats.py`). One module turns them into Lark rules, another into regular
  expressions. A test feeds each spelling through the masks and the parser, with the markers as special tokens, as added
  tokens and as text, and checks that random walks through the grammar parse into valid calls or a valid answer.
- **A request stores the expressions**, not the format's name, so a later change of a format cannot change a stored answer.
  The heads of 0.2.0 convert into the same structure; keeping the old parser would have been a second copy of its logic.
  27 of 27 streams that 0.2.0 had stored (three families, chat and Responses) resumed byte for byte on a real pool.
  SmolLM2-1.7B gave the same 11 answers to tool prompts, with the same token counts, before and after.
- **Special tokens reach the parser as surrogate characters**, as they already reached stop strings. Passing token ids
  beside the text would misplace them: byte-fallback text is held back, and arrives after a later special token.
- **`regex` for partial matches.** Enumerating literal heads does not survive optional whitespace. Running an llguidance
  matcher in the gateway would compile each grammar again on the event loop, for every resume.
- **An opening must look like a call.** `<tool_call>` commits only with the following `{`, so prose can name the tag.
  Llama's bare object is a call only at the start of the answer.
- **Text after calls stays forbidden.** Allowing it would let a model that was only prompted for tools invent their results.

## What failed

- llguidance's lexer takes the longest match and never backtracks. With `"{"` and `":"` as the envelope's lexemes, a Llama
  call and a JSON answer could not run side by side, because the answer's lexemes include whitespace. In that one case the
  envelope now uses the JSON rules' own punctuation.
- One lazy lexeme for each tool's whole Llama head ended with "too many expressions constructed" at 128 tools, in a grammar
  of 97 KB. A shared lexeme up to the name, which may fall back to text, works and needs 70 KB.
- A grammar cannot say "an instance of the schema that is not a call". So with Llama, tools and a response format, the parser
  holds an object that starts like a call until its end, and validates it. If it is both, it is the answer when the schema
  names `parameters`, since running a tool is the costlier mistake, and the call otherwise, or `json_object` would lose every call.

## Reasoning

It is always a separate field, also without a schema or tools. Splitting it only under a grammar would have kept plain chat
unchanged, but one conversation would then have had two shapes. Whether a block is open follows from the prompt's last tokens,
not from `enable_thinking`, so `layerpool reference` derives the same grammar from prompt ids, and templates need no list.

## Histories

`template_traits.py` renders small conversations once, and `chat_history.py` rewrites only what the template would refuse
or drop. Retrying after a template's exception would miss the silent losses, such as Mistral's system prompt after a tool
result. Rewriting every history would change prompts that are right. Text before a call is spliced into Mistral's and Hermes's
prompts, because a message of its own breaks Mistral's alternation; Llama gets such a message, because an example of text
followed by a bare object would teach it a form that is not a call.

## Opening chunks

The openai SDKs' helpers take a choice's first chunk as its state. An empty first chunk is sent only with `logprobs` or `n` > 1,
where they need it. Sending it always, as OpenAI does, would break each program that relies on one chunk for each token.

## Python's syntax

Llama's model cards give `[f(a=1)]` and `<|python_tag|>f.call(a=1)`. Three designs were considered:

| Design | Why not |
| --- | --- |
| No grammar; the parser takes a whole answer that is a valid list of calls | `required` and response formats would still mask the model's own answer. |
| One grammar of Python literals, and validation at the end | `a="5"` for an integer would end in an error where the JSON form is corrected. |
| The schema's rules a second time, with both kinds of quotes and Python's constants | Chosen. |

The second translation doubles the compile time: 0.06 to 0.14 s for 30 tools of 5 parameters, and 0.37 to 0.79 s for 128 of 7
(one run each), against a limit of 1 s. So the forms are on only up to a quarter of the limit on the schemas' size.

Any answer that starts with `[` now passes through a lazy lexeme. That showed an older loss: after such a prefix, as after
`{"name": "`, the text could not be followed by `<|python_tag|>`.

## Published templates

The tests use small templates. 26 published ones, as the trl package ships them (Llama 3 to 3.2, Mistral 7B to Nemo, Qwen2 to Qwen3,
DeepSeek R1's distillations, SmolLM and others), rendered five histories with and without tools, and each text had to occur once.
Two faults appeared. A system message without any other was dropped by Mistral 7B v0.1's template and refused by Llama's with tools.
Qwen3-Coder's `<function=name>` with XML parameters passed for Llama's form; it now gets the instructions of any other template.
No weights of these families were available.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Forms of tool calls

The call that the chat template writes selects a family. The model may use each form of it, with or without whitespace.

| Family | Forms | Starts |
| --- | --- | --- |
| Hermes, Qwen | `<tool_call>{"name": ..., "arguments": ...}</tool_call>`, also with the name last, or with a list of calls | Anywhere |
| Mistral | `[TOOL_CALLS][{"name": ..., "arguments": ...}]`, also with `"id"`, or with the name last | Anywhere |
| Mistral Small 3.2 | `[TOOL_CALLS]name[ARGS]{...}`, also with `[CALL_ID]` | Anywhere |
| Llama 3.1 to 3.3 | `{"name": ..., "parameters": ...}`, also with `"type": "function"` first, or several with `;` or whitespace between them; `<function=name>{...}</function>` | At the start of the answer, with a tool's name; also anywhere after `<\|python_tag\|>`, there with `"arguments"` too |
| Llama, in Python's syntax | `[name(a=1), other(b='x')]`; `<\|python_tag\|>name.call(a=1)` | A list at the start of the answer, with a tool's name; either anywhere after `<\|python_tag\|>` |
| Any other template | The first row's, which instructions in the system message ask for | Anywhere |

- With a response format, calls start only at the start of the answer. A Llama answer that begins like a call is then sent
  at its end. It is a call if it is valid as one, unless it is also an instance of a schema that mentions `parameters`.
- A Python call has keyword arguments with Python's or JSON's literals. Its `arguments` are JSON, in one delta.
  These forms are off if the tools' schemas, with their descriptions, exceed 16 KiB.
- Only the last row has run with real weights (SmolLM2). The others are tested with scripted answers.

### Histories

A history means the same with every template. Results are matched to calls by id, and put in the calls' order. Further
changes apply only where the template would refuse or drop something:

| The template | The prompt has |
| --- | --- |
| Requires ids of 9 characters | Such ids |
| Takes one call in a turn | A turn for each call, followed by its result |
| Drops the text of a message with calls | That text before the calls |
| Takes one system message, or none | All of them joined, in that message or in the first user message |
| Drops the system message unless a user's message is last | It in the last user message |
| Drops or refuses a system message that is the only message | It as a user message |
| Requires alternating roles | Consecutive messages joined, and an empty message where a turn is missing |
