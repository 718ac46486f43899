# Growth that was minutes away kept a pool from rebalancing

Found by `test_last_stage_gets_fewer_layers_because_of_output_head`, in a run of the whole suite. No release had it.

**How it showed.** Two workers kept 15 layers each, although the output head makes 19 and 11 faster. It failed in four of four further runs.

**Cause.** The fix for drains (drain-preempts-growing-streams.md) raised the protected growth from 8,192 tokens to the streams' peak,
and with it the bound for ordinary moves. Until streams have ended, each is expected to reach its `max_tokens`. The even plan had room for
16 whole contexts and no other plan did, so no layer could move. The same would hold for layers on a slow node.

**Wrong guesses.** The machine's load, which was twice its cores; the test failed on free cores too. A first bisection named the next
commit, because the peak is close to the pool's capacity and one run of the faulty commit passed.

**Fix.** A move that can be undone leaves room for 120 s of expected growth, and for at least the earlier 8,192 tokens. Layers
return before the cache is full. A drain still waits for the peak.

**Tests.** That test, and `test_distant_growth_blocks_no_move_that_can_be_undone` in `tests/scheduler/test_expected_growth.py`.
