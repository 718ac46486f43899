# Sampling took a worker past its memory limit

Found by an independent tester (a model) of the desktops.

**How it showed.** With a vocabulary of 151,936 and 128 requests, a worker with a limit of 330 MB peaked at 1,000 MB.

**Cause.** Sampling held about eight arrays of rows by vocabulary. The decoder's buffer grew with the microbatch too.

**Fix.** Logits are computed in chunks of 16 MiB, and sampled in chunks of 131,072 values or one row. The forward pass
takes as many tokens at once as fit a buffer of 24 MiB. No bit changes. The same run now peaks at 188 MB.

**Cost.** Each chunk reads the weights again.
That did not show in single runs: 128 rows of SmolLM2 were sampled in 114 ms instead of 205 ms, and 256 tokens passed
a layer with 28,672 intermediate values in 114 ms instead of 121 ms.

**Tests.** `tests/models/llama/test_temporary_memory.py`.
