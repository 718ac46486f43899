# Limits on a desktop

## Problem

A worker runs on a machine that somebody works on. It has to give way to that person's programs.
But each change of its memory cap can move gigabytes of layers, so the cap must rarely change.

All limits come from one pure function, `desktop.limits.compute_limits`, sampled twice a second.
Figures are from one AMD EPYC virtual machine with Python 3.11.

## Memory pressure

The input is the lendable memory: the worker's private resident memory, plus the machine's available
memory, minus a reserve. Available memory alone would be a feedback loop: the worker releases a
layer, sees memory become available, and takes it again. Adding the worker's own memory cancels
that term.

Four policies were simulated on synthetic traces of 8 hours, with two samples a second, ±3% uniform
noise and a configured cap of 32 GB. No trace of a real desktop was available. Each cell gives the
changes of the cap, and in parentheses the mean cap as a share of what could have been lent.

| Policy | Steady at 24 GB | 10 GB for 2 min, 40 GB for 3 min, repeated | One 30 min dip to 10 GB | From 40 to 10 GB in an hour |
| --- | --- | --- | --- | --- |
| Follow each sample | 57,599 (1.00) | 23,135 (1.00) | 3,600 (1.00) | 55,765 (1.00) |
| Round down to 1 GB | 28,983 (0.98) | 11,733 (0.99) | 1,835 (1.00) | 27,635 (0.96) |
| 10% margin, rise after 60 s | 0 (0.88) | 191 (0.78) | 2 (1.00) | 13 (0.89) |
| The same, delay doubled after a premature rise | 0 (0.88) | 4 (0.39) | 2 (1.00) | 13 (0.89) |

Rounding fails whenever the level is near a boundary, which these traces' levels are. The margin
removes the noise, and costs 12% only while memory is below the configured cap. A fixed delay still
follows every frame of a periodic render. The last policy is the one in use: on that trace it lends
half as much, and makes 4 changes instead of 191. A pool usually has spare memory, and link
bandwidth is what it lacks.

Known gap: pressure with quiet periods longer than 32 minutes changes the cap twice per cycle.

## Priority

Wall time of a foreground job of 1.00 CPU second, pinned to the same core as a busy loop, in three
alternating runs:

| Niceness of the loop | Seconds |
| --- | --- |
| no loop | 1.00, 1.00, 1.00 |
| 0 | 2.00, 2.00, 2.01 |
| 10 | 1.11, 1.11, 1.11 |
| 19 | 1.02, 1.02, 1.02 |

The default is 10. At 19 the worker would keep 2% of a contended core instead of 10%, and it needs
CPU time to send heartbeats and hand its layers over. That effect on a pool has not been measured.

On Linux niceness belongs to a thread, so it is set before numpy is imported and starts threads. It
also counts only within a cgroup, so the systemd unit sets the equivalent `CPUWeight` in the root
slice.

A worker in a terminal did not yield at all to another session: with autogroups, each session has
an equal share. The same job, in its own session, beside a loop of niceness 10 in a terminal:

| The loop | Seconds |
| --- | --- |
| none | 0.98, 0.98, 0.99 |
| niceness only | 1.96, 1.96, 1.97 |
| in a child with its own session and autogroup niceness | 1.09, 1.09, 1.08 |

Setting the niceness of the terminal's own autogroup would slow the user's shell, also after the
worker's exit. `setsid` fails in a shell's job, which leads a process group, and would lose Ctrl-C;
so the parent stays and forwards signals. Where systemd gives each application a cgroup, autogroups
have no effect, and the worker asks for a scope with a low weight. That path was never run.
Processes without a terminal are left alone, which keeps the testbed's workers as they were.

## Overrides in a polled file

`layerpool pause` writes a file that the worker reads at each sample. A control socket would be
faster, but needs authentication, differs on Windows, and would still need the file to survive a
restart. One sample, with the file, the memory statistics and two schedule windows, takes 70 to
72 µs of CPU time, or 0.014% of a core.

## Drain at shutdown

SIGTERM pauses the worker in memory only. A saved pause would leave it drained after the restart.
The wait is bounded, because a pool without spare memory never takes the layers.

## Keeping the desktop awake

`keep_awake` is off by default: it overrides the user's power settings, and a suspended worker costs
the pool a failover, never a wrong token. On Linux and macOS the inhibitor wraps `cat`, reading a
pipe from the worker, so a killed worker cannot leave a desktop awake for ever.

Under the printed system unit it had no effect, since polkit denies `inhibit-block-sleep` outside a
login session. The unit now writes a rule for its account with `/bin/sh`; running layerpool as root
for that would execute code that the account may own. The first version passed its tests against a
stand-in and failed against real daemons. Exit status of `systemd-inhibit` as a user without a
session, with logind 252 and polkit 122 on a private bus:

| `--what` | Without the rule | With it | Another account, with it |
| --- | --- | --- | --- |
| `sleep:idle`, as before | 1 | 1 | 1 |
| `idle` | 0 | 0 | 0 |
| `sleep` | 1 | 0 | 1 |

So a list is not authorized by the actions of its members, and the worker now asks for `sleep` alone.
`idle` needs no rule, but does not block a suspension that a desktop environment requests.

## Cgroups

A worker in a cgroup of 400 MB took half of the machine's memory as its cap, and was killed. Half of
the cgroup's limit would be 200 MB, all of which is the runtime's allowance, and a default read once
would miss later changes and other processes under a parent's limit. So each limit is one more term
of the lendable memory above, and the default is unchanged. That worker now has a cap of 0.32 GB.
Usage is anonymous and shared memory from `memory.stat`: the usage counters include the file cache,
which the worker's own layer files fill.

Default threads follow the affinity and the quota. The kernels replace their thread pool between
two calls, which changes no result. Restarting the worker would have cost its layers.

On a running worker with a generated checkpoint, a quota of one core and a limit of 600 MB were set on
its parent cgroup (v1). Within 3 s its threads went from 2 to 1 and its cap from 67.6 to 0.49 GB. The
second thread returned without the quota, and all three completions had the same tokens.

Not solved: two workers that load at once under one limit see each other only twice a second.

## Time zones

The C library reads the zone once, so each sample calls `tzset`. Delays were differences of
wall-clock times: on the night of a change, a pause at 03:00 had no drain lead in spring, and in
autumn a window that started in the repeated hour ended and began again. Both ends of a window are
now converted to instants.

## Cloned disks

| Evidence of a clone | Verdict |
| --- | --- |
| Machine id, MAC address | Images copy the first, and docks change the second. Not tried. |
| Another host name alone | A renamed desktop must keep its name, so it counts only with a new token. |
| A refusal because the name is in use | A restarted worker gets it too, until its old session expires. |
| That session still reports 1 s after the refusal | Two processes run. In use. |

A certificate alone could have bought a new name, with no token. That was rejected: a stolen key
would create identities that revoking its node does not reach. The warning was first a node's
`explanation`, which `status` omits during an outage, just when the pool may lack the clones.

## Address selection

The usual method asks the kernel for the source address of the default route. A VPN takes that route
over, and an isolated LAN has none. A coordinator ranks its interfaces: physical before virtual, wired
before wireless, then by link speed. The ranking goes by interface name, so `--advertise-host`
remains for unusual ones.

A worker used the local address of whichever connection to a coordinator won the race, which was
loopback at boot on the coordinator's machine, and ignored `--host`. Ranking its interfaces as a
coordinator does would advertise the home network of a desktop on a VPN. It now prefers the route
to an address that a coordinator advertises, as its peers are on that network too. The address that
the coordinator observes would suit a NAT, but not a proxy before the coordinator; it was not built.

The first version assumed that a lost address ends its connection. On real processes, a probe to the
coordinator's old address hung for seconds after DHCP, and its source address was selected for good.
Each candidate is now checked against the machine's interfaces.

In one run of eight repeated boots, a remote worker did not return within 30 s after the coordinator had
reopened its ports. Its log was lost. A test shows a race that fits: a TLS handshake that
outlasted the listener got a handler of the stopped service, whose keep-alives held the worker there.
A closed listener now aborts such connections.

## Idle cost

One idle pool of three workers, measured once over 5 s, used 1.2 to 2.4% of a core per worker, 2.8%
for the coordinator and 0.2% for the origin. The origin runs the same sampling of limits, so that is
not where a worker's share goes; workers also build a report for the leader ten times a second.
