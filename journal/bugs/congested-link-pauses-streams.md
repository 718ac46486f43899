# A congested link paused streams for over 3 s (fixed)

Fixed by the changes in [full-links.md](../full-links.md): all 16 seeds run with standing queues and packet loss. The rest of this entry describes the state before.

Found when the simulator got standing queues and packet loss ([simulated-packet-loss.md](../simulated-packet-loss.md)).

`tests/simulation/test_full_link.py` slows all links down while one node follows more layers than its link carries, and measures
from 30 s later. With the new queues, one of its 16 seeds had a pause of over 3 s on each of two commits: seed 16 (3.7 s) with the product
of release 0.4.0, and seed 12 (10.9 s) with the request ledger. The cause of that pause was not traced.

The 16 seeds, but for seed 5, still have to pass on links without standing queues, for which they were written. The two failing seeds run with
queues, as expected failures. Once a full link sheds its pushes, delete `LOSSLESS_HARDWARE` and the expected failures.

**Seed 5 also fails without standing queues**, with a pause of 3.35 s; the other 15 pass. The test used to take its slowdown from the end of the warm-up,
and now lifts the limits for 10 s itself. Whether that, the max-min shares or the new first plan exposes the pause was not traced.

It is no regression of the product. Over seeds 1 to 32 without standing queues, the product of 0.4.0 (7f32409) exceeds 3 s three
times (4.0, 6.4 and 14.6 s), and the one with the request ledger (120b16e) twice (3.35 and 6.2 s). Seed 5 is an expected failure.
