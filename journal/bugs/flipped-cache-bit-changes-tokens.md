# A flipped bit in the cache changed tokens (WA6)

**Found.** Documented as a limit of 0.5.0, and shown by a tester (a model). One exponent bit, flipped through `/proc/PID/mem` in an owner's cache, gave a wrong
token within three tokens and no error. So did a bit in a standby's cache after the owner was killed.

**Cause.** Cache entries had no checksum.

**Fix.** The kernel that writes an entry also writes its checksum, which stays with it in every copy. Attention checks each entry that it reads, a worker
each entry that it sends, and a background pass those of standbys. A fault discards the layer, as for weights. [cache-checksums.md](../cache-checksums.md) has the design and the cost.

**Found on the way.** The leader could free a reused prefix while the job of a discarded microbatch still read it. That was harmless, since nobody
used the result, but would now count as a memory fault. Blocks therefore stay until the jobs that read them have ended.

**Tests.** `tests/models/llama/test_cache_checksums.py`, `tests/simulation/test_cache_faults.py`, and the cache tests of `tests/worker/test_memory_faults.py`
and `tests/models/test_checksums.py`. The tester's script passes.
