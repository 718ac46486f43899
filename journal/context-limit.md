# Prompts that exceed the pool's memory

## Problem

A pool serves once it holds the cache of 2,048 tokens, so its memory can hold less than the model's context. A longer
prompt was admitted, waited 30 s at the leader for a plan with more cache, and then failed with 503. The openai package
retries a 503 twice, so its user waited 90 s for an error that no retry could change.

## Options

| Option | Result |
| --- | --- |
| Compare with `cache_token_capacity` of the running plan | Wrong: standbys and unbalanced stages lower it, and the planner raises it for a queued prompt. |
| Shorten the 30 s | Admitted requests would fail during a brief drop of memory, which the wait exists for. |
| The leader reports the most cache that any partition of its healthy members holds | Chosen. It costs one pass over the layers when a member's memory changes. The gateway refuses before it saves the request, and routes a long prompt to a pipeline that holds it. |

The refusal is a 400 only if every known worker is in service. Otherwise it is a 503 that names an absent worker,
because a retry may succeed. `max_tokens` is not part of the check: most answers end earlier. An output that reaches
the limit fails at once if the memory has not changed for 30 s, and otherwise waits as before.
