# Upgrades from 0.1.0 and 0.2.0

`python -m tests.promises.upgrade` created pools with the commands of 68d515b (0.1.0) and 92e4259 (0.2.0), and upgraded them to 506ea5c.
Each had four enrolled workers, one of them drained and one paused, a valid and a revoked key, a stored response, four earlier streams,
12 open ones and a backup. The new code started on the data directories, and then restored the backup. All processes shared three cores,
with a synthetic model.

The check has two new rules: the stored plan continues with a higher epoch, and the key's usage has every request and output token.
In every run the keys, workers, drains and plans were kept, and every stream resumed with the tokens of the old release's `reference`.

| Stop | From | Coordinators | Output tokens in the usage | Violations |
| --- | --- | --- | --- | --- |
| All nodes at once | Both | 3 | Before the new rules | 0 |
| | 68d515b | 1 | 12,180 + 577 | 0 |
| | 92e4259 | 1 | 12,180 + 48 | 0 |
| | 68d515b | 3 | 12,180 + 554 | 0 |
| | 92e4259 | 3 | 12,180 - 95, and 14 of 18 requests | 2 |
| Workers first | 68d515b | 1 | 48,180 + 852 | 0 |
| | 92e4259 | 1 | 48,180 | 0 |
| | 68d515b | 3 | 48,180 + 1,264 | 0 |
| | 92e4259 | 3 | 48,180 | 0 |

The first three rows ran on the source of f1b5974.

1. **Stopping all coordinators at once lost usage.** The four missing requests are one coordinator's share of the last 10 s. Its last save
   needs a majority, and the other two members were stopping; the logs do not record that save, so this is an inference. An old release
   cannot be changed, so the documented steps now stop the workers first, and wait for a periodic save. The check follows those steps, with
   streams of 4,000 tokens instead of 1,000, and requires that all 12 are still open. The current code's last save needs a majority too.
2. **Streams that are open during the upgrade count some tokens twice:** those after their last checkpoint, up to about 128 each from 0.1.0. Old
   records do not say what was counted. This was left; requests of the current code [count each token once](api-keys.md#each-token-once).

Not covered: a real checkpoint, separate machines, HTTPS and service units.
