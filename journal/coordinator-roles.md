# A role belongs to a coordinator that can perform it

## Problem

In 0.5.0, each coordinator computed who may lead from the reports that it received. A cut changes those reports, so they disagreed: one resigned while the others left the pipeline
to it, or one that heard nobody found itself the best. The ledger had no rule, and the layout's manager was chosen by the same reports.

## Options

The first three were rejected by a counterexample, before any code.

| Option | Fails when |
| --- | --- |
| A missing report means ineligible | A coordinator that hears nobody still sees only itself, and keeps its roles. |
| A holder resigns unless a majority connects to it | Two coordinators on an existing etcd lose each other: both resign. With one cut pair of three, nobody does, and only one gateway reaches both the ledger and the leader. |
| The others delete the claim of a holder that they do not reach | Two sides take it from each other without end, and a ledger answers until it notices. |
| **Each stores what it reaches, and all apply one function to that** | Chosen. Whoever can hold a role has the store, so no cut hides the inputs. |

## The rule

1. A coordinator's *gateways* are the coordinators that can connect to it, and itself.
2. Of those that reach at least half as many workers as any other, the one with the most gateways defines the *group*. A tie goes to the one with more roles, so a cut pair moves as little as possible.
   One under which a pipeline has lacked memory, and which rule 4 would replace, defines the group only if all are like that.
3. Every role needs a member of the group that the whole group reaches. The ledger needs nothing more.
4. A leader needs half as many of its pipeline's workers as any other candidate. If its pipeline has lacked memory under it, it yields to one that reaches more of them, or that reaches others and has not failed.
5. The layout's manager needs as many workers as any other, because it would remove those that only it misses.
6. Background requests go to gateways with a lease that reach the leaders.

A holder resigns after 3 s without candidacy, and stops answering before it deletes its claim. `test_roles.py` checks all cuts between up to four coordinators: any choice of
candidates serves as many gateways as the best single coordinator could.

Two details keep load from moving roles. A peer is silent after three checks without a report, not after a time, so a stalled coordinator does not accuse the others. All workers get the
timeout of the slowest report interval, since a leader would otherwise miss a failed switch seconds before the others, and resign for it.

## Measurements

Three coordinators on real processes, with packets dropped by nftables at a leader. The pause is that of a stream on another coordinator, in one run each on four shared cores.

| Cut | Managed etcd, 1 pipeline | Managed etcd, 2 pipelines | Existing etcd, 2 pipelines |
| --- | --- | --- | --- |
| Inbound pool port | 5.0 s | 5.4 s | 5.3 s |
| All inbound ports | 4.9 s | 4.9 s | |
| Inbound enrollment port, or either etcd port | 0.2 s | 0.3 s (peer port) | |
| Outbound to the peers' pool port | 0.3 s | 0.3 s | |
| All outbound to the peers | 2.1 s; it answers 503 | | 0.2 s |
| One pair | 5.1 s | 4.7 s | 5.0 s |
| From one peer | 4.9 s | 5.2 s | 4.8 s |
| To one peer | 0.1 s | 0.3 s | 0.2 s |
| All nodes, but not the store | 5.2 s; it answers 503 | | 0.2 s on the other pipeline; it answers 503 |

All three coordinators served 13 s after each cut, except where the table says otherwise. The simulated matrix has 13 cuts in five arrangements of the roles.

## Costs

One cut pair moves all pipelines to the third coordinator, and they stay there after the repair. In a large pool that one is then the bottleneck. The alternative leaves each of the two
gateways without some pipelines, and one of them without the ledger.
