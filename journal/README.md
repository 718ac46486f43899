# Journal

Each entry records one decision: the problem, the options with their numbers, and what failed. An entry describes the code of its time, so its
paths and figures can be outdated; [docs/](../docs) describes the current product. [bugs/](bugs) has one entry for each bug, named after its symptom.

## Placement and moves

- [What we take from prior planners and migration schemes](prior-art.md)
- [Planner: objective, estimation, moves and pipeline size](planner.md)
- [One objective for two routes](objective.md)
- [A second route for prompts](routes.md)
- [A planner for any layer on any node](any-layer-planner.md)
- [Searching both routes at once, and prompt owners without cache](plan-search.md)
- [Tuning the any-layer planner](planner-tuning.md)
- [Recoveries and drains that did not end](planner-liveness.md)
- [Speed estimates for real kernels](estimation.md)
- [A slowdown among noisy desktops](noisy-slowdown.md)
- [Targets that are reached](reachable-targets.md)
- [What the planner still loses on random days](full-pools-and-joiners.md)
- [One delay cost for both routes, and a lane for short prompts](route-division.md)
- [When a pool adds a pipeline](pool-division.md)
- [A division that converges by construction](division-convergence.md)
- [One owner of holdings, and one boundary of the scheduler](reconciler.md)
- [How layers change owner](cutover.md)
- [A lowered memory limit, and the time of the planner's search](lowered-limits.md)

## Standbys and recovery

- [Copying cache to standbys, and pacing bulk transfers](replication.md)
- [Standby placement](standby-placement.md)
- [Paired against scattered standbys](scattered-standbys.md)
- [Second copies go to the last layers first](second-copies.md)
- [Standbys that finish, and recoveries that use them](standbys-that-finish.md)
- [Cache that a short wait saves](saved-cache.md)
- [The pause after a switch returns](return-from-an-outage.md)
- [A replay, and the copies that avoid one](replay.md)
- [Which node a failure is blamed on](failure-detection.md)
- [Slow is not dead](silent-workers.md)
- [Faulty memory](faulty-memory.md)
- [Checksums of the cache](cache-checksums.md)

## Scheduling

- [Sizing microbatches, and pacing prefill](scheduling.md)
- [A deadline in admitted tokens](queue-order.md)
- [The microbatch count from the measured hops](hop-latency.md)
- [Preempting a prompt chunk inside a layer](preemption.md)
- [Prefix reuse](prefix-reuse.md)
- [Prompts that exceed the pool's memory](context-limit.md)
- [Who decides that a request can never fit](memory-shortages.md)
- [Exact speculative decoding](speculation.md)

## Network and data path

- [Two writers, one link scheduler, and weights from many peers](transfers.md)
- [A copy finds its own rate](copy-rate.md)
- [More sources for caches and weights](copy-sources.md)
- [A full link is a measurement](full-links.md)
- [Uplinks and slow ports in the plan](network-tree.md)
- [Inferring switches without labels](switch-inference.md)
- [The CPU time of a worker's data path](data-path.md)
- [The cost of unused features](token-overhead.md)

## Requests and the API

- [The gateway: resumable streams at 10,000 tokens/s](gateway.md)
- [The costs of a gateway with the ledger](gateway-costs.md)
- [One request ledger](ledger.md)
- [A request starts only once its id has left the gateway](pending-ids.md)
- [What a resume knows of its client's tokens](resume-progress.md)
- [Limits of API keys](api-keys.md)
- [Limits that change, at a cost that follows the changes](ledger-limits.md)
- [What the ledger cannot make exact](ledger-open-bugs.md)
- [Batches](batches.md)
- [One call creates one file or batch](repeated-creations.md)
- [Bounded request bodies](request-bodies.md)
- [Text in and out: exact decoding, literal messages, end tokens](literal-text.md)
- [Schemas, tool calls and penalties without replicated state](constrained-sampling.md)
- [A grammar that leaves a valid answer unchanged](json-grammar.md)
- [One definition of a call for the grammar and the parser](answer-formats.md)
- [Coding agents and token counts](coding-agents.md)
- [LiteLLM must be 1.116 or later, and its stream guards are deleted](litellm-1-116.md)

## Coordinators and stored data

- [etcd membership and failover](etcd-membership.md)
- [A role belongs to a coordinator that can perform it](coordinator-roles.md)
- [A store is used only while it is known to be current](store-generation.md)
- [A watch that only invalidates](store-watch.md)
- [Space in the store](store-space.md)
- [Stored data is converted once](migrations.md)
- [Which model a pool serves](model-identity.md)
- [Changing the model](model-change.md)
- [The load of a coordinator's event loop](coordinator-load.md)

## Security

- [HTTPS by default](https.md)
- [The enrollment protocol](enrollment-protocol.md)
- [Join tokens that expire](join-token-expiry.md)
- [Authority expires](authority-audit.md)
- [Workers carry the revocations across a restore](witnessed-revocations.md)

## Models and kernels

- [The synthetic kernel, sampler and reference](synthetic-kernel.md)
- [Exact kernels for real checkpoints](exact-kernels.md)
- [8-bit and 4-bit weights](quantization.md)
- [Faster prompts: integer groups and tiled attention](integer-groups.md)
- [Attention on 16-bit integers](integer-attention.md)
- [Mixtures of experts](mixtures-of-experts.md)
- [A real checkpoint on the pool](checkpoint-pool.md)
- [One stream: the pool against the bare backend](single-stream.md)
- [The capacity estimate](capacity-estimate.md)

## Desktops and administration

- [Limits on a desktop](desktop-limits.md)
- [A very low CPU fraction](low-cpu-fraction.md)
- [Giving a desktop back](yielding.md)
- [Telling the administrator what is at risk](risks.md)
- [The dashboard](dashboard.md)
- [Seven days of history](history.md)

## Testbed and simulator

- [Deterministic simulation](simulation.md)
- [One simulator for faults and for performance](simulator.md)
- [Congested links in the simulator](simulated-packet-loss.md)
- [Warm-up of a benchmark run](warm-up.md)
- [Test tiers, and the duration of CI](test-tiers.md)
- [The throughput checks that 2948b58 deleted](throughput-tests.md)
- [The simulator's check of prompt caches omits the release delay](prompt-cache-check-and-release-delay.md)

## Checks and reviews

- [The promise check](promise-check.md)
- [Checking the request ledger](ledger-checks.md)
- [The final check of the ledger, batches and store generations](final-check-ledger.md)
- [The final check of moves, links, checksums and speculation](final-check-moves.md)
- [A result names its job: the leader, the samplers and the router](results-audit.md)
- [Audit: how a worker matches results to their jobs](worker-results-audit.md)
- [Does each of the ledger's results name its job?](ledger-results-audit.md)
- [Testers' leads about batches in 0.5.0](batch-leads.md)
- [Leads that nobody has run](open-leads.md)
- [Upgrades from 0.1.0 and 0.2.0](upgrade-check.md)
- [Resources in a soak](soak.md)
- [A new user's trial](new-user-trial.md)
- [Failures that users of similar systems reported](user-reports.md)
- [Review against upstream sources](upstream-review.md)
- [Style review](style-review.md)

## Measurements

- [The baseline](baseline.md)
- [The real size on separate machines](real-size.md)
- [Two routes on separate machines](separate-machines.md)
- [300 desktops](scale-300.md)
- [Where the time goes at real size](where-the-time-goes.md)
- [The figures of release 0.1.0](figures-0.1.0.md)
- [The figures of release 0.2.0](figures-0.2.0.md)
- [Figures of 0.3.0](figures-0.3.0.md)
- [What the fixes of 0.4.0 cost the main job](figures-0.4.0.md)
- [Baselines of release 0.4.0 with the new warm-up](baselines-0.4.0.md)
- [Figures of 0.5.0](figures-0.5.0.md)
