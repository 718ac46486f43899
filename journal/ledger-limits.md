# Limits that change, at a cost that follows the changes

**Problem.** In 0.5.0 the ledger applied a key's limits only when a request needed something. So a lowered limit and a revocation missed
what was already admitted. To notice a new day, it retried every exhausted line twice a second: 0.35 s a tick with 1,024 lines, and
3 to 8 s with 3,000. Unless a number is given, an option below was rejected by reasoning.

## The tick

| Option | Result |
| --- | --- |
| Keep only the reserved sum | Linear in the exhausted lines, twice a second, all night. |
| Retry the lines only at events, such as midnight | Each path that frees tokens must remember to raise one. |
| **Keep the sum, and a sorted list for each thing that requests wait for** | Chosen. A tick looks at the head of each list. |

`Accounts.index_request` maintains both. The random histories compare the sum with a fresh one after every step. An idle tick executes 56 lines
of Python with 1,000 or 10,000 exhausted lines. The first tick of a day executes 6,114 with 10,000, and 8,082 with 1,000, whose smaller reservation step
differs. One call continues at most 256 requests of a key, so removing a limit takes several ticks instead of one long one.

The lists are in the order of admission. With a queue in the order of exhaustion, each day's tokens would go to other lines, and none would
finish until all do.

An exhausted background request yields its slot, which also ends Q29's starvation. The first version continued it only at the next tick.
For that half second a batch showed `daily_token_limit` although another line had just freed tokens, and a test that then skipped a day hung.
Slots and tokens are now assigned in one function.

## A lowered limit

Interrupted streams lose their reservations first: those of a key without a limit are never released, and one would take all of a new limit.
The other reservations shrink, lowest priority first, but not below a grant: a gateway may already have sent those tokens, and taking a grant back would need
an acknowledgement from a gateway that may be frozen. So usage can exceed the new limit by the grants of that moment. Shrinking all requests
in proportion would cut every answer; this cuts as few as possible. A background response waits for the next day instead of ending with `length`, because
its `max_tokens` is part of its stored result.

That blinded two checks in `tests/promises`, which found leaked reservations by lowering a key's limit to a few tokens. They now first read the key's free tokens
from a response's `max_output_tokens`, under a limit that ends no reservation.

## The day

| Rule | Fails when |
| --- | --- |
| Follow the clock (0.5.0) | A slow clock gives a key yesterday's unused tokens, or refuses it for yesterday's usage. |
| The largest day ever seen | One clock that was 400 days ahead stops the limits from restarting for 400 days. |
| The same, plus one at each midnight | Usage has wrong dates forever. |
| **Follow the clock only when its day advances** | Chosen. |

A clock that is set back changes nothing until its next midnight. If it was two or more days ahead, the ledger then goes to the true date, which is the only
step back. A forward jump still begins a day: nothing tells it from a coordinator that was off over a weekend.
