# Changing the model

## Problem

A pool served one model for its lifetime. Another model meant a new pool: an enrollment on every
desktop, and a new key for every user.

## Options

| Option | Result |
| --- | --- |
| Accept any `--model` at a restart | Not built. A service with an outdated definition would switch the pool back at its next start. |
| A flag that permits the change at a restart | Not built. It takes one restart for each coordinator, and the others lose etcd's quorum if they exit meanwhile. |
| Serve both models during the change | Not built. It needs the memory of both, which a pool sized for its model lacks. |
| Record the change in the policy, and let each process follow | Chosen. |

Coordinators stop serving but keep their etcd members. The plans are deleted only when no lease is
left, so no leader of the previous model can write one afterwards. Pipeline ids and layout versions
continue, so fencing is unaffected.

A worker switches only while no connected coordinator serves its model. Otherwise one coordinator
with a stale policy would make it alternate between the two.

The policy lists the previous models. Without that list, a coordinator whose service still names
the previous model would refuse to start at the next reboot, weeks after the change.

The outage is the time to load the new layers. It was not measured on a real model.
