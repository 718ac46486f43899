# Small pools stay below 80% after a render (open)

**Found by:** a model that measured the slowdown promise in pools with little memory.

**Symptom.** Pools of six and seven desktops with 1.3 copies of memory stayed at 69 to 73% of the new ceiling on real processes.

**Cause, in part.** The throttled node has most of the free memory, so it holds most second copies. Receiving their entries and
weights uses its CPU quota. These are simulated shares of the ceiling after the render, one run each:

| Variant | 3 desktops | 6 | 7 |
| --- | --- | --- | --- |
| Unchanged | 68% | 75% | 75% |
| The throttled node loads no standby's weights | 68% | 73% | 75% |
| Nor downloads them to its disk | 69% | 77% | 78% |
| `--standby-mode off` | 88% | 70% | 87% |

Neither change reached 80%, so neither was kept. Dropping the copies would turn a crash during a render into a replay, and was not
built. The pool of six already has the ceiling's layer counts; its cause is not traced.

**Test.** `tests/simulation/test_throttled_standby.py`, an expected failure.
