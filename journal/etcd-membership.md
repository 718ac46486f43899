# etcd membership and failover

## Problem

Each coordinator is a desktop that may return with a kept, old or empty disk. Raft assumes that a
member remembers what it acknowledged. If A and B commit a write while C lags, and B returns with
an old disk while A is down, B and C elect a leader without the write. etcd cannot detect this.
Streams may also pause at most 8 s when a coordinator and its member die together.

## Rejoining

A member never resumes from its disk. It is removed, wiped, added as a learner and promoted once
its applied index has reached the index that the cluster had when it was added. etcd's own test for
promotion is 90% of the leader's index, which says little about a long log.

- The wipe follows the removal, which the other members commit without this one.
- `--strict-reconfig-check` is off: it refuses a learner while any voter is down, and for 5 s after
  one connects. Adding a learner cannot cost a quorum.
- etcd 3.4 allows one learner, so concurrent joins queue. Voters remove a learner whose coordinator
  is unreachable, or it would block all joins.
- The cost: a plain restart takes a median of 4.6 s until the member votes (maximum 7.2 s), and a
  restart of two of three needs the third. Joins took either 1 to 2 s or about 6 s more. The guess,
  not verified, is that a learner that receives a snapshot waits for etcd's 5.8 s request timeout
  before it publishes itself. The other members serve meanwhile.

## Recovery without a quorum

All coordinators stop etcd and report the last term and index of their logs. Two equal successive
polls prove that all were stopped at one instant, so all choose the same member. It starts alone,
and the others rejoin.

| Option | Result |
| --- | --- |
| Restart all members from their disks | Not built: it is the unsafe case above. |
| Ask each etcd for its `raftIndex` | Not built: that is the commit index, and it needs a running member. |
| `--force-new-cluster` on the newest log | Lost the last acknowledged write in 3 of 3 trials. |
| The same, after appending a Raft state that commits the whole log | Lost nothing in 3 of 3. Chosen. |

Raft does not sync the commit index, and `--force-new-cluster` discards the entries after it. The
first experiment did not show this: with four continuous writers and a kill that first enumerated
the child processes, 3 of 3 trials lost nothing even without the fix. The loss appears when the
kill directly follows the acknowledgment, which `test_write_just_before_all_members_die_survives`
now does. The price is `store/etcd_log.py`, which depends on etcd's log format.

## Mixed versions

Two members on 3.4.23 and one on 3.5.16 were killed. The newer one had the newest log and recovered
alone, which raised the cluster's version to 3.5. The others deleted their logs and were then
refused, so one disk held the only copy. The wrong assumption was that a committed removal proves
that a majority has the entries: after a recovery that majority is one member.

| Option | Result |
| --- | --- |
| Refuse mixed versions | Not built: every rolling upgrade is mixed for a while. |
| Recover from the newest log of the older members | Not built: it loses writes if one of them has a rolled-back disk. |
| Hold the version down with a learner that never starts | Not built: etcd decides the version as soon as it leads, before a learner can be added. |
| Compare with the cluster's version before the removal | Chosen. It gives the message, but covers only this cause of a failed join. |
| Keep the previous log until the learner votes | Chosen. It covers a full disk and any other cause, and costs a second copy during a join. |
| Among equal logs, recover on the oldest etcd | Chosen. It avoids the problem only if no write was in flight. |

`tests/coordinator/test_etcd_upgrade.py` runs the case with both releases when
`LAYERPOOL_TEST_NEWER_ETCD` names the newer binary; `.ci/run` takes it from Debian 13, since
conda-forge had nothing after 3.4.16. Until the older members are upgraded, the pool
has one voter.

## Finding the pool from an empty disk

The first coordinator's token may name only its own address. Coordinators therefore send each other
a UDP datagram every 0.3 s. A returning one enrolls with a sender, and one that lacks `--join`
refuses to found a second pool. That adds 1 s to the creation of a replicated pool.

## A first coordinator with a disk from before the joins

Such a disk is identical to that of a pool that never had a second coordinator. While no other coordinator reaches it, no
rule can tell the two apart, so it runs alone. This stays a documented limit.

| Option | Result |
| --- | --- |
| A replicated coordinator without peers restarts only with a flag | Not built: that pool would need an operator after each power loss, and a flag in a service unit is rolled back with the disk. |
| Declare the number of coordinators at the pool's creation | Not built: it covers neither existing pools nor an image from before `--replicated`. |
| Workers report the coordinators that they know | Not built: it needs a protocol change and an exception for restored backups, and keys can be changed before a worker connects. |

## The client

- **Hedged attempts instead of short timeouts.** A timeout short enough for a frozen member would
  also cut off a large response. A further attempt starts after 0.25 s (writes: 0.6 s), and the
  first result wins.
- **Hedging overloaded a slow cluster, twice.** On three cores shared with dozens of busy processes,
  300 concurrent commits with 256 connections and the 0.25 s delay timed out. Commits are now
  limited to 16 at a time, with longer delays. A read of one large range, repeated by every hedge,
  also timed out, so ranges are read in pages of 256 at one revision. Neither change was timed by
  itself. With a load average near 60, mostly on those three cores, one test of the suite still
  failed; the run was cut off before its report, and the order suggests the same commit burst.
- **Exactly one outcome per commit.** Each commit writes its number and outcome to a marker key and
  is void if the marker has reached that number. Reading the keys back after a timeout was rejected:
  it cannot stop a frozen member from forwarding the attempt after later writes.
- **Renewals.** A leader that has lost its quorum can still answer a keep-alive, so each renewal is
  followed by a quorum read at the same member, and counts only if the Raft terms are equal.

## Measurements

The election timeout is 400 ms. Five runs of each fault, in one cluster; the client prefers the
leader's endpoint, which is the worst case. None of 14,016 acknowledged writes was lost.

| Fault | Time until | Median | Maximum |
| --- | --- | --- | --- |
| The etcd leader and its coordinator are killed | a lease renewal succeeds | 0.78 s | 0.98 s |
| | a commit succeeds | 0.77 s | 0.92 s |
| | the dead coordinator's lease ends | 4.33 s | 4.50 s |
| Both are frozen | a lease renewal succeeds | 0.55 s | 1.06 s |
| | a commit succeeds | 0.67 s | 0.70 s |
| | the frozen coordinator's lease ends | 4.07 s | 4.33 s |
| One restarts | it votes | 4.57 s | 7.21 s |
| All are killed and restart | 20 commits succeed | 4.48 s | 4.72 s |
| | all three vote | 11.32 s | 12.18 s |

The command is `python -m tests.server.measure_failover 5`, with etcd 3.4.23 on loopback and three
shared cores. Two earlier runs gave no figures, because other load starved those cores; the first
of them exposed the large-range problem.

A 3 s lease ends after more than 4 s because the election renews it. That leaves about 3.5 s of the
8 s for the takeover.

Not tested here: etcd 3.6 and later, five members, network partitions, and a power loss that drops
unsynced writes. The tests kill and freeze processes.

## Later changes

Several statements above were wrong or are superseded: see bugs/recovered-member-acknowledges-alone.md,
bugs/stale-log-wins-recovery.md, bugs/damaged-etcd-database.md and bugs/first-coordinator-old-image.md.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Measured times

`python -m tests.coordinator.measure_failover 5` runs three coordinators with etcd 3.4.23 on loopback,
under continuous writes. These times are from four cores of a machine that other programs also
used. They measure the store alone; a stream's pause adds the new leader's takeover.

| Fault | Time until | Median | Maximum |
| --- | --- | --- | --- |
| The etcd leader and its coordinator are killed | a lease renewal succeeds | 0.64 s | 0.85 s |
| | a commit succeeds | 0.65 s | 0.67 s |
| | the dead coordinator's lease ends | 4.19 s | 4.37 s |
| Both are frozen | a lease renewal succeeds | 1.03 s | 1.04 s |
| | a commit succeeds | 0.65 s | 1.23 s |
| | the frozen coordinator's lease ends | 4.24 s | 4.58 s |
| One restarts | it votes | 4.27 s | 9.02 s |
| All are killed and restart | 20 commits succeed | 11.50 s | 13.96 s |
| | all three vote | 16.12 s | 20.67 s |
