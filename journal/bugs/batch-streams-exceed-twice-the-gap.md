# Batch streams more than doubled a short token gap

**Found by.** An independent tester (a model) of the clients' records measured 1.8 to 2.6 times on a busy machine. Another one reproduced it in virtual time.

**Symptom.** On four simulated workers, 100 batch streams raised an interactive stream's gap from 18 ms to 43 ms. Gaps of 0.3 s stayed below twice their length.

**Cause.** Batch requests may add 90% of the predicted gap. That prediction has allowances for each hop, such as the wait behind a prompt chunk,
which a stream alone does not incur: it was 26 ms.

**Fix.** Their share is computed without `hop_overhead_s`, so the bound holds for any actual overhead. Twelve simulated pools and loads had ratios
of up to 2.4 before, and have 1.55 to 1.95 now. On two real workers of a busy machine, beside a gap of 25 ms, batch streams caused 50 to 51 ms before and 35 to 44 ms after.

**Cost.** While an interactive stream ran, batch requests generated 0 to 5% fewer tokens in those pools with gaps of 0.3 s, up to 11% with 65 ms, and up to 36% with 18 ms.
Links with a long round trip lower their share further. Alone they are as fast as before.

**Wrong guess.** A burst of batch prompts still gave 2.8 times the gap. The tests' simulated layer yields its thread only twice; with a yield
every 3 ms, as in both backends, the ratio was below 2. Real workers on a busy machine had 1.7 to 2.03.

**Test.** `test_batch_streams_at_most_double_a_short_gap` in `tests/simulation/test_batch_gap.py`.
