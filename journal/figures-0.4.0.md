# What the fixes of 0.4.0 cost the main job

real-size.toml with 26.8 GB a desktop, the victim `layer:25`, no crash and 190 s, at `--scale 16`, on an idle 32-core AMD EPYC.
The two commits alternated. All compared tokens equalled the reference.

| Commit | Share before the render | Share after | Recovery | Longest pause | Steal time |
| --- | --- | --- | --- | --- | --- |
| eefbf26 | 100, 109, 101% | 98, 107, 97% | 10, 0, 0 s | 2.9, 1.5, 1.8 s | 1.2, 0, 0% |
| 83bd978 | 101, 99, 107% | 100, 99, 99% | 8, 0, 10 s | 1.9, 1.3, 2.1 s | 0, 0, 0% |

The difference is within the spread of the runs. Two later changes of the planner and the worker, 2fdc971 and 9a21166, are not in it.
