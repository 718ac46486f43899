# Schemas, tool calls and penalties without replicated state

## Problem

These features make a token depend on the earlier ones. The tokens must still equal the reference's after any move,
crash or resume, and other requests must not pay. [json-grammar.md](json-grammar.md) describes the rules that later replaced
llguidance's JSON compiler.

## Where the state lives

| Option | Outcome |
| --- | --- |
| On the owner of the last layer | Not built: every standby of that layer would need the tokenizer, the grammar and the output, and a cutover would have to compile. |
| On the leader, which sends each row its mask | Chosen. The leader has every token, and workers stay stateless. A new leader rebuilds the sampler from the tokens on another thread. |

One `SequenceSampler` serves the leader and the reference run. Masks are compressed: for SmolLM2, a row averaged 170 to
570 bytes instead of 6,144, and 2.5 kB with penalties over 1,000 tokens. A mask took 0.03 to 0.13 ms on average for
ordinary schemas, and 1 ms for a string with both a pattern and `maxLength`. The worst found, `^.*[aeiou].{200}$`, took
5 to 9 ms and reached llguidance's limit at its 13th token. Masks are computed on the leader's loop, so hundreds of such
streams would slow the others; moving them off needs a scheduler state for "waiting for a mask".

At such a limit llguidance allows only the end token, which would give invalid JSON with the reason `stop`. So the
grammar's end token lies outside the vocabulary, real end tokens are allowed only in an accepting state, and an empty
mask fails the request.

Log probabilities are not in the sequence log. A leader that lacks some restarts the sequence from its reader's tokens,
which costs one prefill, for those requests alone.

## Schemas that harm the compiler

| Schema | Effect | Remedy |
| --- | --- | --- |
| A chain of 1,500 `$ref`, 65 kB | Segmentation fault | A limit on the nesting levels of references |
| A `const` of 60,000 characters | 94 ms for the first mask, as the forced text was tokenized | `no_forcing` |
| An `allOf` of 1,500 patterns, within all of those limits | Still compiling after 150 s | A child process compiles first, with 1 s of CPU time |

I had assumed that size limits were enough, and found the third by trying 13 more schemas. The child adds about 0.15 s to
a schema's first use on a gateway.

## Tool calls

The grammar's vocabulary has the bytes that a client sees, so the grammar and the parser read the same text, whether
`<tool_call>` is one token or several. The template's own rendering of a sample call selects one of three forms. A
template without tools gets instructions. Three wordings were tried on SmolLM2-1.7B, greedy, with five conversations
(model-labelled): two that need the tool, two that do not, and one that has its result.

| Wording | Right | Faults |
| --- | --- | --- |
| Mentions `<tool_response>` | 1 | The model wrote that tag itself in four answers. |
| "You are a helpful assistant with these functions" | 4 | One call was missed, and the persona would contradict a user's system prompt. |
| "Answer the user in plain text. When a question needs one of these functions" | 4 | One needless call. Chosen. |

## Results

`pytest tests/pool/measure_structured_output.py` runs SmolLM2-135M on three workers, with 24 concurrent requests, through
3 worker crashes, 2 coordinator crashes and 20 moves. All 248 answers (13,532 tokens, 48 resumes) were valid and equal
to the reference, log probabilities included; 219 had ended by the last fault.

Requests without these features were compared with the preceding commit: 64 streams on two synthetic workers, six
alternated runs each, on a machine with a load of 30 to 70 on 32 cores.

| | Before | After |
| --- | --- | --- |
| Tokens/s | 480 to 788, median 541 | 453 to 823, median 604 |
| Coordinator CPU for each token | 167 to 182 µs, median 173 | 177 to 208 µs, median 179 |

The noise hid a difference of 6%. [token-overhead.md](token-overhead.md) has a measure that resolves it, and its removal.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### A coordinator's processes

| Where | Work | Bound |
| --- | --- | --- |
| The event loop | Lease, commits, scheduling, the ledger | |
| | HTTP and the encoding of answers | A time slice for each API key in each iteration |
| | Plan searches | Slices from the time that other work leaves, with a minimum share |
| | Workers' reports | Frequent from the workers that it leads, and at a fixed total rate from all others. A change of state arrives at once. |
| A thread pool | Tokenization and validation | Keys take turns. Requests with a schema have a queue of their own. |
| A thread | The history's file and its queries | Nothing else waits for it. |
| The sampler process, started on demand | Grammar masks and penalties | Each key has queues for new, fast and slow samplers. A sequence stays out of the microbatches until its mask arrives. If the process ends or freezes, another rebuilds the samplers from their tokens. Only a request that is in the process at several such losses in a row fails. |
| Validator processes, started on demand | Validation of finished JSON values, for the sampler process and the gateway | 2 s of CPU time for a value, and on Linux 512 MiB. One that ends, or is silent for 10 s, is replaced, for up to three attempts. |
