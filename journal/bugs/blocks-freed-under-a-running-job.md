# Cache blocks were freed under a running job

Suspected by an independent tester (a model) of the workers, from the code. Another one then showed it on real
processes, with a frozen prompt owner, an unwritable store and delayed copies: 1 or 2 of 32 streams had wrong tokens, in
three of three runs.

**Order of events.** A prompt owner fails, and the leader discards the prompt route's microbatches. Its list of live
sequences, which shortens one of them to a reusable prefix, reaches a worker before the plan that voids the
microbatches, since the plan waits for the store. The worker starts such a microbatch, and allocates blocks past the
prefix. A late copy of the sequence's entries then makes `apply_segments` enforce the maximum length, which frees those
blocks. The next sequence gets them while the job still writes there, and its tokens can be wrong.

**Fix.** `truncate_extent`, through which every such path goes, leaves a sequence alone while a job writes to it. The
end of the job enforces the length.

**Test.** `test_late_entries_free_no_block_of_a_running_job` in `tests/worker/test_shared_prefixes.py` forces that
order. Without the fix, the second sequence gets the job's slots.
