# What the fixes of 0.4.0 cost the main job

real-size.toml with 26.8 GB a desktop, the victim `layer:25`, no crash and 190 s, at `--scale 16`, on an idle 32-core AMD EPYC.
The two commits alternated. All compared tokens equalled the reference.

| Commit | Share before the render | Share after | Recovery | Longest pause | Steal time |
| --- | --- | --- | --- | --- | --- |
| eefbf26 | 100, 109, 101% | 98, 107, 97% | 10, 0, 0 s | 2.9, 1.5, 1.8 s | 1.2, 0, 0% |
| 83bd978 | 101, 99, 107% | 100, 99, 99% | 8, 0, 10 s | 1.9, 1.3, 2.1 s | 0, 0, 0% |

The difference is within the spread of the runs. Two later changes of the planner and the worker, 2fdc971 and 9a21166, are not in it.

The same comparison followed near the end of the fixes, without comparing tokens.

| Commit | Share before the render | Share after | Recovery | Longest pause | Steal time | CPU time of a run |
| --- | --- | --- | --- | --- | --- | --- |
| eefbf26 | 103, 90, 104% | 97, 85, 102% | 9, 16, 1 s | 2.3, 2.9, 2.0 s | 1.2, 7.0, 0.4% | 8,012, 6,921, 7,112 s |
| d72a58d | 101, 102, 97% | 98, 88, 94% | 7, 28, 18 s | 1.7, 1.8, 2.4 s | 0.4, 0.7, 0.5% | 7,608, 7,611, 7,505 s |

Every run kept the promise. The median share is 3 points lower and within the release's range, but that range includes a run with 7% steal time;
against the other two runs, the mean is 6 points lower. The median recovery is 9 s later. Three runs cannot separate that from noise.
Five later changes of the scheduler, the planner and the division (1371b1d, 8e64f25, b13ad5f, 72bfd67 and 0af76d2) are not in it.

## one-copy on real processes

One run each at `--scale 16`, on the same idle machine. A run takes over 500 s. Three earlier runs were cut at 400 s, and their
shares of 6 to 48% were an artefact of that.

| Commit | Share after the render | Recovery | Longest pause | Steal time |
| --- | --- | --- | --- | --- |
| eefbf26 | 75% | Never | 2.3 s | 0% |
| 19379c7 | 81% | 105 s | 2.4 s | 1.3% |

## Small pools on real processes

Pools of 3, 6, 7 and 10 desktops ran side by side at 4ed424b, three times; docs/performance.md has the table. Before the fixes for
throttled desktops, the first three gave 78, 84 and 73%; 71, 74 and 63%; and 83, 82 and 65%, the last of each with 4.7% steal time.
A single run of the six desktops had reached 85% after 633fc9f, on a shared machine. The three idle runs did not confirm it.

## Three misses of `sweep` that keep the promise

`sweep` counts generated tokens, so the prompts that a case happens to draw move its share. These cases, at a memory ratio of 1.3, were
repeated with `simulate` on ccc4c40, and scored with each prompt counted by its cost.

| Case | `sweep`: share, recovery | With prompts: share, recovery |
| --- | --- | --- |
| pool-9000+desk-06, of up to 10 nodes | 63%, never | 87%, 44 s |
| pool-9101+desk-03, of up to 6 | 71%, never | 86%, 34 s |
| pool-9113+desk-02, of up to 6 | 69%, 121 s | 82%, 112 s |
