# Long bursts of steal time moved layers back and forth (fixed)

**Found by** an independent review (a model), on machines with 17 to 27% steal time: pools stayed at 64 to 66% of the ceiling, and one moved 147 layers in four minutes.

**Measurement.** The simulated pool of test_throughput.py, with 25% steal time on every node, in stalls of an exponential duration. The figures are shares of the ceiling from 30 to 150 s after a slowdown
of node a or b, in one run each. The corrected ceiling has the speeds that the steal time leaves.

| Mean stall | Nominal ceiling | Corrected ceiling | Recovery to 80% of the latter | Longest pause |
| --- | --- | --- | --- | --- |
| 5 ms | 77, 84% | 102, 111% | 1, 1 s | 2.1 s |
| 50 ms | 67, 67% | 89, 89% | 3, 0 s | 2.2 s |
| 300 ms | 50, 47% | 67, 63% | Never | 4.0 s |

So short stalls explain shares of 64 to 73% without a broken promise: the nominal ceiling counts time that the nodes do not have. The lengths of the real machines' stalls were not recorded.

**Symptom.** Long stalls do harm, even without a slowdown. In 150 s the planner made 32 cutovers, and the pool reached 53% of the corrected ceiling. With rebalancing off, it reached 80%.
The stalls alone paused streams for 3.4 s.

**Cause,** from the log and the code. The estimator takes 0.55 s of lost time within a few jobs for a severe slowdown, whatever a probe shows, so that layers leave a throttled node within seconds. A few long stalls look the same:
each of the four nodes was reported as slow, at 9 to 39% of its speed. Each report and each recovery moves layers, and the hold-down time of a flapping node keeps its wrong estimate for longer.

**Fix.** The estimator records each node's longest stall that ended by itself in the last 120 s. The threshold is three times that of the typical node, if that is above 0.55 s. A single slow probe then marks
no node either. The test's pool made 1 cutover in 180 s instead of 23, and generated 10% more tokens (simulated, one run each). A pool without such stalls reacts as fast as before.

**Rejected without a run:** a threshold that follows the speed noise. The stalls showed as a noise of 0.2, too near the 0.12 of an ordinary noisy pool.

**Cost.** Where stalls of 0.5 s are common, a real slowdown is detected about 1.5 s later (calculated). The first stall after the start can still mark a node.

**Test.** `test_bursts_of_steal_time_do_not_move_layers_back_and_forth`.
