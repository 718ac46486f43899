# Seven days of history

**Problem.** A model that tried 0.4.0 as an administrator could not explain yesterday. The charts had ten minutes of one coordinator's traffic,
in memory, without the first-token time or the queue. Thirty requests waited for 23 s beside a green "Ready".

## Where the records live

| Option | Result |
| --- | --- |
| In the store | Not built. It adds a write a second for each coordinator to etcd, and cannot record the outages of the store, which matter most. |
| A file on each coordinator, merged by asking the others at each query | Not built. The page would lose a coordinator's traffic exactly when it has died. |
| A file on each coordinator, which pulls the others' rows | Chosen. |

Replication needs no agreement, because each row has one writer. The first design numbered the changes of each *file*. An old disk image
would then reuse numbers, and the others would skip its new rows. Numbering the changes of each *run* of a process removes that case.

Starting a new run at every discontinuity (a start, a freeze, a clock jump, a write error) then replaced three further mechanisms. A coordinator's
absence is the gap between two runs. An event that is still open ends with its run, so 300 paused desktops cost no write a second. And a
clock that goes back cannot overwrite a sample.

## Means and maxima, not percentiles

Sums and maxima merge exactly across coordinators and resolutions. Histograms would need about 28 more columns, and interpolate. The cost is that
the longest time dwarfs the mean, so both time charts have a logarithmic axis. A request that still waits counts in the longest first-token time:
otherwise a burst would appear only when it ends.

## Eviction

Deleting by age would erase the week when a clock jumps forward for a moment. A resolution is trimmed only by its excess over a full period.

## Measurements

`tests/dashboard/measure_history.py`: seven full days of 5 coordinators, with 74,000 events of 300 desktops. One core, shared with the browser, on a machine with
a load of about 50 on 32 cores; one run.

| Range | CPU time of the query, on its thread | Response | Shown after |
| --- | --- | --- | --- |
| 10 min | 27 ms | 167 kB | 0.43 s |
| 1 h | 26 ms | 235 kB | 0.40 s |
| 6 h | 29 ms | 251 kB | 0.39 s |
| 24 h | 50 ms | 219 kB | 0.41 s |
| 7 days | 102 ms | 250 kB | 0.55 s |

The file has 77 MB. Its check at the start takes 431 ms, and an eviction 176 ms every ten minutes.

`benchmarks/many_workers.py` with 300 workers, 600 streams and 3 coordinators, on 7 cores of the same loaded machine; one run. On the coordinator that describes the desktops,
`py-spy` found the event loop in recording and replication in 19 of 2,000 samples, or 0.01 cores. A status a second added 0.025 cores. The whole loop took 0.62 to 0.65 cores,
of which the leaders' ticks took 0.22.

The worst gap was not the history, but the list of desktops: 162 and 214 ms of the browser's CPU time a second in two runs of `measure_refresh.py`, with tasks of up to 203 ms.
Showing 50 rows at first, and polling 300 desktops every 2 s, gave 44 ms together; they were not measured apart. The status of that young pool had 341 kB, about a third of it statistics that
the page does not show, and each pipeline adds up to 100 moves. `Prefer: return=minimal` omits both.

## Faults that trials found

| Trial | Fault | Fix |
| --- | --- | --- |
| A test with invalid UTF-8 in a row | The repair copied nothing, after 5 s for each table. The failed cursor, alive in the traceback, still locked the file. | Repair outside the `except` block |
| 1,200 files with 1 to 20 flipped bits | 770 were repaired, and 429 stayed usable without a repair. In one, a changed schema had ten columns, and the repair failed. | Skip rows of another width |
| Three real coordinators, one killed | The 5 s of the ledger's failover read "This coordinator cannot write to the pool's store" | A message of its own, with the coordinator's name |
| The same, all killed | Five translucent bands added up to brown | Opaque bands in a fixed order |
| A throttle with rebalancing off | `status` showed the desktop as slow, and the history did not | The leaders report the same judgement; "rebalancing was off" is an event |
| A synthetic week | Every slow period at noon was "a burst", against the night's load | Compare with the points just before |
| Reading the store's handling of a full disk | The history would have used the reserve that the store releases | Record nothing below 50 MB |

A throttle to 30% with rebalancing on made no slow period in the first real trial, since the layers moved within seconds. It was listed under the events only.

That pool was stopped, and started again an hour after its burst. The default range then listed the burst with its key, the throttled desktop, the failover, the restart, and the
54 minutes without a coordinator.

## Left open

- "Requests at once" adds a point's peaks of running and of waiting requests, which is an upper bound: 41 with points of 20 s, and 35 with points of 2 s.
- "What happened then" is coincidence in time. In one trial a test on the same cores caused a slow period, and the page named a desktop whose throttle began in its last second.
- The thresholds are fixed. A pool whose usual first token takes over 10 s has one long slow period for each working day.
- Rows have no checksum.
- A coordinator that was removed for good stays "down" until its last run is evicted.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### The history

`history.v1.sqlite` has three tables. A **run** is a period in which one coordinator recorded every second; a start, a freeze, a clock jump
or a write error begins another. Only that process changes a run's rows, and gives each change a higher `sequence`. So a coordinator
asks the others for the rows above its `sequence` of each run, and the copies never conflict. Times are Unix seconds.

| Table | Row | Kept |
| --- | --- | --- |
| `runs` | `run_id`, `coordinator`, `start_reason`, `start_s`, `end_s`, and the `sequence` up to which this copy is complete | While it has samples |
| `samples` | One run's counts, sums and `max_` values for `resolution_s` from `start_s`; the columns are `Measures` in `protocol/history.py` | 2 hours at 1 s; 7 days at 10, 60 and 600 s |
| `events` | `kind`, `subject`, `detail`, `value`, `start_s` and `end_s`, which is infinite for one that lasts to the end of its run | 7 days, and the newest 30,000 of each kind |

| Fault | Effect |
| --- | --- |
| A crash | Loses at most the last 5 s, unless another coordinator has them. A power loss can lose some minutes. |
| A wrong clock | Erases nothing at once: a sample is deleted only when its resolution has more than its period, and only if it is further than that from the present. |
| A damaged file | Its readable rows move to a new file, and the other coordinators supply the rest. Rows have no checksum, so a changed number goes unnoticed. |
| A disk with under 50 MB free, or one that fails or hangs | Nothing is recorded, and the pool serves. The log and the History view name the error. |
