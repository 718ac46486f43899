# The sequence log lacked sent tokens

**Found.** Seed 801 of the [promise check](../promise-check.md). A leader was killed with its disk 0.8 s after a cutover, and 49 of a stream's 68 received tokens were counted.

**Cause.** A worker drops a message whose epoch it has not been sent. If the leader proposes a plan in the step that activates the previous one, it sends no assignment in between, but it stamped its log updates with the new epoch. Each update continues the previous one, so after one dropped update the holder refused all later tokens of those sequences, while its log's version kept rising. Nine of about 90 seeds of `tests.simulation` had dropped updates, seven of them for this reason. The history of seed 801 was not kept, so this cause fits it, but is not proven for it.

The rule is that [a leader can count](usage-lost-at-stop.md) every token that a failed gateway has sent. A reading of the code found more exceptions:

| Tokens | Were lost because | Now |
| --- | --- | --- |
| After a dropped update | See above | An update has the epoch that its holder was sent. |
| Of a finished or preempted sequence | Its entry went within 0.1 s, possibly before the gateway's save. | The log keeps such outputs for 30 s, also through a further failover. |
| Of a finished or closed stream on another coordinator | The leader forgot the request at its `Detach`. | It keeps what that gateway had received for 30 s. |
| Committed during a recovery | Only a running pipeline was logged. | A recovering one is too. |
| In the first second after a fence | No new copy started then. | Only the second copy waits. |
| In a log that missed the takeover | It was ignored. | It is requested when its holder reports, and its outputs are counted. |

**Wrong guesses.** That the stream had finished: it had 68 of 400 tokens. That the takeover's 33 ms were too short: it ends early only if all members have reported.

**Cost.** A finished output is sent to the two holders once more. Each holder, and the leader for each gateway, keeps up to 250,000 such tokens. After a failure, each kept output costs one store read.

**Remaining.** A coordinator that fails together with the holders loses what it had not written to its disk. So does one whose saves have failed for longer than the outputs are kept.

**Tests.** `tests/simulation/test_orphaned_outputs.py` forces each case. After the fix, 120 seeds of `tests.simulation` had no dropped update.
