# Uplinks and slow ports in the plan

**Problem.** Release 0.4.0 planned for one non-blocking switch. With two switches and 1 Gb/s uplinks it reached a quarter of its rate, and with
8 slow ports of 20 under half ([baselines-0.4.0.md](baselines-0.4.0.md)). All figures are simulated, one run each, unless a row says otherwise.

## Uplinks

| Option | Decision |
| --- | --- |
| A fixed range for each switch, and a price for a foreign layer (a prototype of 30 lines) | Rejected. The ranges would need rules for each departure, and a switch that lacks memory could not cross. |
| Each uplink as one more node in the prediction's maximum | Kept. It counts the hops of both routes, and the entries that a prompt owner pushes to a decode owner and its standby elsewhere. |
| That alone | Not enough: below saturation the maximum has no gradient, so nothing would keep crossings rare. A price of 5% times the squared load adds one. |

The search would not find a sorted plan from a mixed one, so its start plans have one range for each switch, equal on both routes.
Standbys are placed after the search. The score therefore assumes them on their owner's switch, and counts as missing those that fit neither there nor into the uplink.

`Topology` is a plain input: a switch index for each node, and a rate for each switch. No label carries a rate, so an uplink counts as one typical port. A faster
uplink then costs only the freedom to cross it.

**Failure domains.** One remote copy of 40 layers needs 1.5 Gb/s at peak load, so a busy pool cannot protect a whole switch. Remote copies stop at half of the usable uplink,
and start with the last layers, which shortens the replay after that switch's loss. At light load all layers get one (tests/planner/test_topology.py). The two policies were not compared in a run.

## Slow ports

A trace of `many-slow-ports.toml` and `slow-ports.toml` with only the uplinks and the start plans showed four causes:

1. **No start plan omitted the slow ports.** With several equal bottlenecks, no single move gains. Starts now exist with and without them.
2. **The typical rate was the median,** which also capped each link. With half of the ports slow, all looked slow.
3. **A layer on a slow port is a trap.** A step left one layer on a slowed desktop, because another slowed one was the bottleneck anyway. Its warm standby fell behind within seconds,
   and the cache then had to cross the full port at 1% a second. That run stayed at 29% to its end.
4. **Standbys kept pushing into full ports,** and steps moved layers between two slow desktops.

For cause 3, my first idea was a price on every layer of a node whose port was over 15% full in the running plan. I rejected it without a run: the price changes the load that sets it, so
it would oscillate, and it would exclude ports that gain at moderate load. The price now depends on the scored plan alone: on the port's time against the cycle that computation allows.

**What remains.** If an owner and its standby slow down together, the cache must cross a 100 Mb/s port: 60 s for 0.7 GB on an idle port, and minutes beside the activations.
A pool of seven in which two slowed desktops were each other's standbys stayed at 22%. Third copies make that rarer, where memory has room.

## Results

These runs include concurrent changes to link estimates and copies.

| Scenario | Before | After | Aim |
| --- | --- | --- | --- |
| `two-switches.toml`, share of the ceiling | 24 to 28% | 97%; longest pause 1.9 s | 90% of one switch's rate, which was not run |
| `many-slow-ports.toml` | 46% | 80%; longest pause 1.3 s | 80% |
| `slow-ports.toml`, after its event | 31% | 36% with a `slow_port_price` of 2%, and 34% with 6% | 75% |
| The same on real processes at scale 16, with 2% | 10% | 68%; longest pause 3.8 s | 75% |
| Ten desktops on two switches, on real processes at scale 16 | | 97%, then 83% in a slowdown, and 58% in the 40 s after a crash; longest pause 5.4 s; uplinks 30% | |

The higher price did not help the simulated run: seven layers had their only warm copies on the three slowed desktops, and took minutes to leave them.
The real run had left one layer on each slowed desktop for up to 30 s, which the higher price is meant to prevent. That effect was not measured.
A replay of such layers might end sooner than their copies, at the cost of a long pause. It was not tried.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### The network

Each node has a port, and the nodes with one `switch` label share an uplink. Both are links in the prediction. The pool
plans for 70% of a port and 80% of an uplink, whose rate it assumes to be that of a typical port. A node without a label is at the network's core.
The typical port's rate is the lower of its last measurement and its average over a minute.

| Case | The planner |
| --- | --- |
| Several switches | Gives each switch one range of layers on both routes. Other crossings cost a price that grows with the uplink's load. |
| A standby | Stays on its owner's switch. It crosses if that switch has no room and the uplink has. |
| `failure_domain` names the switch | Puts standbys on another switch while the uplink stays under half of its share, the last layers first. A busy pool then protects only some layers against the loss of a switch. |
| A port under 30% of the typical rate | Uses the node only if its computation gains more than its port loses. Each layer behind a full port also costs 6%, because its standbys soon fall behind. |
| A port slows down | Moves the node's layers to their standbys at once. If a layer's standbys have slow ports too, its cache must cross one of them. |

A node whose port cannot carry a decode stage gets a standby only if it owns no layer and no other node has room.
