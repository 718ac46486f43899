# The throughput checks that 2948b58 deleted

5ec0424 added three checks to tests/simulation/test_throughput.py, and 2948b58 deleted them five minutes later. Neither its message nor the
journal gave a reason, or said whether they passed.

| Check | State |
| --- | --- |
| 80% of the ceiling, from 20 to 60 s after a drain | Restored with the same limits, including the pauses of that minute. It passes for both disk rates. |
| A healthy pool reaches 98% of the ceiling | Not restored |
| A pool reaches 98% of the ceiling that includes a joiner | Not restored |

The last two check a speed target, which no guarantee states. The ceiling has no hop delay, steal time or CPU time for messages, while their
simulated machines have all three, with a steal time of 4%. So they probably failed, but they were not run again.
