# Coding agents and token counts

Codex CLI 0.183 and opencode 1.19.6 ran against a coordinator and a worker, in a network namespace with only a loopback device. A bigram checkpoint called a tool, and answered after its result.
opencode worked at once. Codex had three things that got a 400:

| Part of its request | Decision | Rejected |
| --- | --- | --- |
| `client_metadata` | Ignored | |
| Tools of the type `namespace` | The model sees `namespace.name`. A response splits the name again by its stored `tools`, so no stored format changed. | The bare name where it is unique: a call in the history would change its name when a tool is added. Splitting at the dot: a plain function's name may have one. |
| `web_search` with `external_web_access: false` | Omitted, since the pool has no index to search | Omitting a live search too, which would hide from its user that nothing was searched |

The counting routes call the prompt encoding of admission on its threads, so a count cannot differ from a request's usage. They skip only the check against the context, since a client counts to learn that a prompt is too long.
