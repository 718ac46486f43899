# The loss of an idle draft process stopped the coordinator

Found by an independent tester (a model), on real processes with `--draft-model`. No release had it.

**Cause.** uvloop raises `RuntimeError` at a write to a closed pipe, where asyncio's own loop only warns. The tests ran on asyncio's loop, and the restart covered only `OSError` and `EOFError`.

**Fix.** The draft process and the sampler process check the pipe before each write. **Test.** `tests/promises/test_speculation_process.py`, which runs on uvloop.
