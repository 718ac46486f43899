# Who decides that a request can never fit

**Problem.** A leader refuses a request that its pipeline's memory has not held for 30 s. The gateway then made that final unless it saw an absent worker.
Its view was wrong in three ordinary cases: a scheduled cap, a returning worker's speed probe, and a link cut elsewhere
([bug](bugs/memory-shortage-fails-background-work.md)). When it did see one, the request retried every 10 s and kept its slot and its share of the queue
([bug](bugs/long-lines-block-a-key.md)).

**Decision.** Two numbers, in `ContextLimits`. The *present* limit is what a serving pipeline holds, as its leader reports it. The *possible* limit is what
one could hold with every known desktop on and without temporary caps. It comes from the store's records of the nodes and from the layout, so it does not
depend on what a coordinator can reach. Between the two, a request waits. The ledger applies this to admitted requests, and the feeder on the same coordinator to new lines.

| Question | Choice | Why |
| --- | --- | --- |
| Is `layerpool limit` temporary? | Yes, like a schedule and other programs' memory | A desktop's user sets it for a render. A wrong wait can be cancelled, but a wrong failure loses the night. |
| Is the pool's `memory_gb` outside a schedule temporary? | No, like a worker's own setting | Otherwise a pool with a standing cap would never refuse anything. |
| A desktop whose memory is unknown, as after an upgrade | It may have any amount | It is known from its first report. |
| A pool that is being set up | Nothing fails for 30 s after the known memory changes | The first desktop would otherwise fail the lines that the second can hold. |
| Where does a long line wait? | Unadmitted, as its index and length | Admitted, 5,000 such lines would hold store space and daily tokens, and block the short ones by those. The input is read again when memory returns. |
| Does a waiting background response keep its daily reservation? | Yes | No failure of the pool ends a reservation: the key's other requests could otherwise delay the response past midnight. |
| Is the wait stored? | No | A new ledger starts the request once, and the leader refuses it again without computing it. No format changes. |
| A leader refuses a request although the present limit holds it | It is tried again every 30 s | The running plan may lack room that another plan has. |

**Costs.** An interactive prompt that only a temporary cap excludes now gets 503 instead of 400. Long lines wait until the other lines of their batch have been admitted.
A desktop that never returns keeps such requests waiting until an administrator removes it, as before.
A waiting response without `max_output_tokens` can hold its key's whole daily limit: a tester (a model) got a 429 in an idle pool at 2,401 of 30,000 used tokens.

Of the alternatives in the table, only the release of that reservation was built. It ended that 429, and was reverted for the reason above.
