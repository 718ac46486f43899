# A worker's sequence table could overflow

A lead from a model's review, reproduced by the test below. It was not seen on real processes.

**How it showed.** The cache raised `IndexError` for its 8,193rd sequence.

**Cause.** The leader leaves 2,048 rows for frees that are under way, but nothing bounds the delay of `LiveSequences`.

**Fix.** The tables double when they are full.

**Tests.** `test_cache_accepts_new_sequences_before_the_finished_ones_are_freed` in
`tests/worker/test_sequence_tables.py`.
