# Resources in a soak

## Problem

In 30 minutes of random faults, a coordinator grew from 118 to 136 MB with SQLite and from 116 to 128 MB with etcd,
a worker from 110 to 131 MB, and etcd's database from 1.6 to 7.4 MB. None had levelled off.

## Evidence

A temporary thread in each process logged, every 20 s, the object counts by type, the container sizes, the collector's
statistics and glibc's `mallinfo2`. Another run listed the strongly connected components of the garbage
(`gc.DEBUG_SAVEALL`). A client sampled etcd's keys, revisions and `dbSizeInUse`.

| Cause | Evidence on fbd91e5 |
| --- | --- |
| `FrameReader` raised the exception that it stored. The traceback closed a cycle around the TLS buffers of every reset connection. | In one short run, the workers' garbage held 144 TLS connections and 73 MB. A worker's allocated heap went from 15 to 37 MB in 7 minutes, with 29 TLS objects. |
| A closed `ActivationLink` kept its cancelled task, and `convert_errors` kept its exception in a local variable. | 62 and 51 cycles in that run |
| The collector counts objects, not bytes, and the gateway raises its threshold to 50,000. | The SQLite coordinator's first collection came after 7 minutes, and its allocated heap fell by 6 MB. Two etcd coordinators had run none by then. |
| glibc keeps free pages. Workers trimmed only above 140 MB, and coordinators never. | 8 to 27 MB free in a worker's heap, and 6 to 15 MB in a coordinator's |
| etcd keeps up to `snapshot-count` + 5,000 Raft entries in memory. At 11 entries a second, 15,000 take over 20 minutes. | etcd's own memory went from 58 to 105 MB in 10 minutes. |
| Bounded caches fill. | Idle generations for 4 minutes, traffic history for 10 |

**etcd's database does not leak.** From minute 10 to 28 it held 1,430 to 1,870 requests, or 1.3 to 1.7 MB of keys and
values. `dbSizeInUse` was a sawtooth between 5.1 and 7.2 MB, without a trend. A request stays for about 5 minutes, and
its revisions for 2 to 4 more, so the steady state begins after about 10 minutes. The file never shrinks. It records
the highest peak so far, and still steps up when the load or a late compaction sets a new one.

## Results

`python -m tests.promises soak DIR --seed 201 --workers 5 --duration-s 1680`, with `--coordinators 1` for SQLite.
Three instrumented soaks shared 10 cores, at times with tests. Each ran once. Those before the change were stopped
after 9 and 11 minutes. The values are medians in MB, for `coordinator-0` and `desk-1`.

| Quantity | Code | To 5 min | 9 | 14 | 19 | 23 | 28 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Worker beside its weights, SQLite | Before | 110 | 122 | | | | |
| | After | 101 | 101 | 104 | 104 | 103 | 103 |
| Worker beside its weights, etcd | Before | 108 | 118 | | | | |
| | After | 101 | 103 | 103 | 104 | 105 | 105 |
| Coordinator, SQLite | Before | 118.1 | 124.4 | | | | |
| | After | 107.8 | 113.5 | 114.4 | 114.5 | 114.8 | Restarted |
| Coordinator, etcd | Before | 115.9 | 120.7 | | | | |
| | After | 105.7 | 107.0 | 107.2 | 108.4 | 108.8 | 109.0 |
| etcd's memory | `snapshot-count` 10,000 | 67 | 92 | 109 | 112 | 117 | 124 |
| | 1,000 | 67 | 94 | 102 | 106 | 110 | 109 |
| etcd's database | `snapshot-count` 10,000 | 1.5 | 4.4 | 7.2 | 7.3 | 7.4 | 7.4 |
| | 1,000 | 1.4 | 4.7 | 6.9 | 6.9 | 7.2 | 7.2 |

The two etcd soaks broke no rule in 427 and 417 faults. **The SQLite soak failed:** its coordinator exited in minute 25,
at 117 MB, with `SystemError: bad argument to internal function` from `tuple(generator)`. The instrumentation explains
it. `gc.get_objects()` takes a reference to a tuple under construction, which then cannot be resized. A two-line script
raises the same error, and the thread had written a sample 0.1 s before the shutdown. Sample from the event loop instead.

## Options

The first three were measured together in the soaks; the figures here are those that can be attributed to one of them.

| Option | Result | Decision |
| --- | --- | --- |
| Break the three cycles | A worker's allocated heap stays at 14 to 20 MB. After start-up its collector freed 4 objects in 28 minutes, against 2,600 to 4,000 in 7. | Kept |
| `malloc_trim` every 20 s | A coordinator's anonymous memory after 40 s is 62 instead of 72 MB. A call takes 0.2 to 9 ms in a gateway. | Kept, in workers too |
| A full collection every 20 s in coordinators | Frees what aiohttp, failed store calls and former leaders leave: about 1,000 objects a minute with etcd. It blocks for 13 to 24 ms at 100 connections, and for 43 to 119 ms at 480. | Kept up to 100 connections. The soaks ran with a limit of 500; samples of their first 13 minutes had at most 85. |
| `gc.freeze()` after start-up | An idle gateway's collection takes 0.2 instead of 58 ms. | Kept |
| A timed collection in workers | Not run: almost no garbage remains, and a pause stalls the pipeline. | Still only above 140 MB |
| `snapshot-count` 1,000 | 15 MB less after 28 minutes. The membership and recovery tests also pass with 10. | Kept |
| A shorter compaction period | Not run. A backup reads all pages at one revision, so the period limits its duration. | Stays at 2 minutes |

## Wrong guesses

- A container keyed by epoch, incarnation, request or connection was expected to grow. None did. Only the table of API
  keys does, because the soak creates about 7 a minute, and revoked keys are kept.
- 81c2421 was believed to have removed the connections' cycle. It did so only for those that end without an error.
- etcd's growth suggested keys that never expire, or compaction that stops after elections. Compaction continued
  through more than 20 changes of leader.
- A collection at 500 connections was estimated at 20 ms, and took up to six times as long.

## Open

- The coordinators' medians still gain up to 0.6 MB in the last period. These runs cannot tell that from fragmentation.
- A gateway that never has 100 connections or fewer relies on the collector's thresholds. No soak ran at such a load.
