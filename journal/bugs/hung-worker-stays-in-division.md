# A hung worker kept its pipeline down, and a new job hid the hang

**Found by** an independent tester (a model) of the fix in hung-computation-stops-pool.md, on real processes with two pipelines of two workers.

| Symptom | Cause | Fix | Test in tests/simulation/test_stalls.py |
| --- | --- | --- | --- |
| One worker's job did not end. Its streams moved after 120 s, but its pipeline stayed `unavailable`, and its healthy partner idle. After a freeze, the partner joins the other pipeline within 20 s. | Only the leader ignored the hung worker. The division still counted its memory. | The division and `status` count it as absent. | `test_pipeline_that_needs_a_hung_worker_releases_its_other_members` |
| In the simulator, a request 60 s into the hang left the worker `serving` after 125 s. Two real runs with such a request did not repeat that. | The duration counted from the newest job, so each job that queued behind the hung one restarted it. | It counts from the end of the last job, or from the first job after an idle time. | `test_job_that_queues_behind_a_hung_one_does_not_restart_its_timeout` |

**Rejected on paper.** Counting a hung worker as present without memory. A worker that wakes from a long sleep during a job reports a hang for a moment,
and its pipeline would be removed at once, with its cache. An absence has a timeout of 10 s.
