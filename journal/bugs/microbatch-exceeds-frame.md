# Valid requests made a microbatch larger than a frame

Found by an independent tester (a model) of the core.

**How it showed.** With 6,016 choices of 1,024 logit biases each, the worker refused a header of 50 MB, and the pool
looped through recoveries.

**Cause.** Decode rows were bounded by count alone. The sequence log had no bound either.

**Fix.** Each group of rows ends at 4 MiB of header, and decodes at 32 MiB of activations. A route issues nothing while
32 MiB of headers are in flight. Such loads take more microbatches. The sequence log is not updated above 4 million
output tokens, so a failover then replays more.

**Tests.** `tests/scheduler/test_microbatch_sizes.py`, and `test_sequence_log_fits_in_a_frame_and_catches_up` in
`tests/worker/test_sequence_tables.py`.
