# What we take from prior planners and migration schemes

The problem: move layers with their live caches within seconds, on desktops whose speed changes.
This entry cites only files that were opened. Nothing in them was run or reproduced.

| Source | What it does | What we take | What we change, and why |
| --- | --- | --- | --- |
| PipeDream, `msr-fiddle/pipedream`, `optimizer/optimizer_graph_hierarchical.py` | An offline dynamic program minimizes the slowest stage, with an optional memory limit, for identical machines. | The recurrence over (machines, last layer). | Speeds, memory and links differ per node, and stages may be empty. Decoding is a closed loop, so the sum of the stages counts as well as their maximum. |
| Petals, `bigscience-workshop/petals`, `src/petals/server/block_selection.py` | A server relocates only if present throughput is below a share of a simulated rebalance. It favours its present span, and never opens a gap. | Compare with the best reachable plan, break ties for the present one, and never lose coverage. | One leader moves all boundaries in one epoch. We extend the coverage rule to standbys, after our own moves were found to evict them. |
| Mesh-LLM, `Mesh-LLM/mesh-llm`, `crates/mesh-llm-host-runtime/src/runtime/local_split/auto_balance.rs` | Measures busy time per stage. Acts after three 60 s windows with a 20-point gap, moves boundaries halfway, cools down for 300 s, and rolls back on a 10% loss. A move drains the pipeline. | Measure compute time, not latency. | Three windows exceed our 120 s promise, so a CUSUM test handles sharp drops and a long average the rest. Its comments explain the halving by fixed costs, such as the output head, that its rate misses; we measure a factor per layer instead. There is no rollback, because the old owner stays a standby and moving back is an ordinary decision. |
| Llumnix, `AlibabaPAI/llumnix`, `llumnix/config/default.py` | Migrates a request in at most 3 stages, and enters the last one when fewer than 16 blocks remain. | Gate the cutover on the remaining backlog. | We move layers, not requests, and a standby follows the cache indefinitely, so nothing is dropped after a number of rounds. |
| DéjàVu, `msr-fiddle/dejavu`, `README.md` | Streams the KV cache to other machines, and replicates it for fault tolerance. | Continuous replication of the append-only cache. | Our replica also holds the weights and is placed where it can become the owner, so one copy serves both failover and rebalancing. |

None of these files places replicas by the quality of the plan after a fault; standby-placement.md
describes how we do. planner.md has the measurements behind the thresholds.
