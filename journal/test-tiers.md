# Test tiers, and the duration of CI

**Problem.** No subset of the tests ran in a minute. CI took 1,770 s on 32 cores, of which 1,087 s were one group on 8 pytest workers, although most of its
tests started no process. A single failure by chance fails the whole run.

**Decision.** tests/tiers.py gives each test one of the markers `unit`, `simulated` and `multiprocess`. Only the last tier gets four cores for each worker.
A test of another tier fails if it starts Python or etcd. That check found two modules that a profile had missed: they reused the schema validator's process of an earlier test.

| Tier | Tests | Workers | Time |
| --- | --- | --- | --- |
| unit | 2,221 | 32 | 49 s; 59 s with 4 workers on 4 cores |
| simulated | 1,261 | 32 | 325 s |
| multiprocess | 1,289 | 8 | 751 s |
| multiprocess, in a browser | 88 | 8 | 87 s |
| All, with the install and the lint | | | 1,352 s |

These are one run of 3ba1bf1f, while other work held the machine's load at about 70. The target of 1,200 s was not shown.

| Change | Gain by itself |
| --- | --- |
| The test install compiles bytecode. The machine sets `PYTHONDONTWRITEBYTECODE`, so each process compiled its imports. | A coordinator's imports take 0.9 s of CPU time instead of 2.1 s |
| Gateway tests with a fake backend leave the group of 8 workers | About 600 s of worker time, by a profile |
| `long_running` tests start in the first half of their tier | Not measured |
| The checkpoint's memory fault test verifies its streams with a prefill | Not measured. It took 390 s once, and takes 11 to 17 s on 4 cores, where its streams have at most 170 tokens |

**Not done.** Simulated tests could run beside multiprocess tests, which leave cores idle, but the load would make failures by chance likelier.
tests/simulation/test_full_link.py keeps its 41 runs, since fewer seeds or a shorter run would weaken it.

## Failures by chance

- **Ports of `layerpool up`.** Two tests restart it, and it must get its saved ports again. Each preferred port 8000, and one took it during the other's restart,
  once the new order ran them together. The other saved ports could collide with any test's pool too. These tests now reserve all their ports.
- **Hypothesis** drew new examples in each run, and some tests had its deadline of 200 ms. It is derandomized now.
- **Simulations near their limits are deterministic.** The throttled probe (2.93 of 3 s), the pushes to standbys (14 layers for 12) and seed 1 of the three full nodes gave the same
  figures with three hash seeds and three SIMD levels of numpy. So only a change of the code changes their results.
- **Slow machines.** About 400 test runs with real processes passed with a quarter to an eighth of their usual cores.

## Two false alarms of the ledger's checker

- `python -m tests.simulation --limits --replay 627` on b6cd5673 reports a token beyond its grant. One commit held a larger grant and the request's cancellation, which the checker
  allows only for a deletion. No client got the token.
- With a gateway's kill aimed at an admission, one of 36 runs reported a lost reservation of a request whose id was never confirmed. The checker had recorded it as confirmed,
  probably from the state that precedes the upload of a record in several parts. None of 500 seeds with random faults reaches that exemption.

Both were the checker's errors. It now takes the grants of a request that has ended from the committed transactions, which also replaces the unbounded
exemption for deleted requests; seed 627 of 0.5.0 passes with that. The guess about the second was right: the state before an upload is a deleted one without a pending id.
`test_request_whose_gateway_dies_at_its_admission_may_lose_its_reservation` raised the alarm in 4 of 4 seeds, and raises none since.
