# The baseline

Later gains need a fixed point of comparison. It is commit 2cab7eb, the first on which render.toml ran
from start to finish with exact tokens. All scenarios have 24 nodes and 400 clients.

```sh
git checkout 2cab7eb && make install    # also needs iproute2 and etcd
sudo .venv/bin/layerpool bench SCENARIO --scale 16 --output-directory DIR
```

Each column is one run. render.toml ran on a machine with other load. crash-cold.toml ran on an
otherwise idle machine with 32 virtual AMD EPYC (Zen 3) cores, with namespaces and cgroups. Its figures
were computed from the client's record by a script that is independent of the report.

| | render.toml | crash-cold.toml |
| --- | --- | --- |
| Share of the ceiling | 76.4% | 24.2% (118.6 tokens/s) |
| Longest pause | 1.79 s | 543 s |
| Time to recover to 80% of the ceiling | 140 s | never, in 570 s |
| Moved layers | 123 | 96 |
| Time to first token, median | 9.1 s | 143 s |
| Time to first token, p99 | 33.2 s | 573 s |

## crash-cold.toml

The four selectors matched three nodes, which were killed at 30 s. All 272,901 tokens equalled the
reference, and no stream was lost or malformed. The p99 token gap was 2.96 s.

384 streams were running at the crash, not counting slow readers. A stream has resumed at its first
token later than 2 s after the crash; a threshold of 5 s gives the same times.

| Resumed | First | Half | 90% | All |
| --- | --- | --- | --- | --- |
| Seconds after the crash | 93 | 193 | 402 | 544 |

Throughput was 505 tokens/s before the crash, of a ceiling of 556. Afterwards it rose to about 135 and
stayed there until the last 30 s (204), of a ceiling of 488.

The report has two warnings: the warm-up step that empties the queue was cut off after 30 s, and the
load generator lagged by up to 0.68 s.

## steady.toml: no result

One attempt on the same machine was ended by a timeout of 870 s, before it wrote its record. Its start
and warm-up took 285 s, which left less than the scenario's 600 s. Allow 16 minutes. The only baseline
figure without faults is that of the first 30 s of crash-cold.toml, 91% of the ceiling, and that window
is too short to stand in for this scenario.

## render.toml against a later commit

Alternately on an idle machine with 32 cores. Each commit ran its own testbed; all tokens were exact.

| | 2cab7eb | bd0bc76 |
| --- | --- | --- |
| Share of the ceiling | 79.7%, 83.3%, 80.8% | 88.1%, 89.0%, 88.3% |
| Back to 80% | 18, 18, 2 s | 2, 2, 2 s |
| Longest pause | 1.80, 1.68, 1.78 s | 1.95, 1.84, 1.78 s |
| Time to first token, median | 7.8, 8.4, 8.4 s | 8.8, 8.7, 8.5 s |
| Time to first token, p99 | 38, 37, 35 s | 26, 27, 29 s |
