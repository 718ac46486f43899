"""The planner's main tunable values. journal/planner-tuning.md has the measurements."""

from __future__ import annotations

from dataclasses import dataclass


@dataclass(frozen=True)
class PlannerParameters:
    """Penalties and gains are differences of the throughput's logarithm: 0.01 is about 1%."""

    # The throughput of a plan.
    hop_overhead_s: float = 0.001  # latency that a decode stage adds besides its bytes
    hop_round_trip_ratio: float = 0.5  # and so many round trips, since jitter grows with them
    throttle_stall_s: float = 0.08  # for which a throttled stage waits for its next quota period
    throttle_margin: float = 1.1  # on a throttled node's time, since traffic uses its quota too
    throttle_overhead: float = 0.05  # of a core; that traffic takes at least this much of a quota
    contention_ratio: float = 0.5  # weight of the nodes that are nearly as busy as the busiest
    prompt_chunk_tokens: float = 150  # of a typical microbatch on the prompt route
    queued_prompt_count: float = 3  # streams that wait for a saturated prompt route
    first_token_weight: float = 0.003  # of a second before the first token, against the token gap
    collision_ratio: float = 0.5  # weight of the waits between several decode stages of one node
    decode_stage_penalty: float = 0.0035  # since copies and jitter lengthen each hop
    prompt_stage_penalty: float = 0.001  # since each stage costs CPU time
    link_share: float = 0.7  # of a link's measured rate that traffic can use
    uplink_penalty: float = 0.05  # of an uplink's squared load, since copies and failovers need it

    # The cost of reaching a plan.
    horizon_s: float = 50.0  # the time of transfers that halves a plan's gain
    slowdown_horizon_s: float = 20.0  # the same while a node with a throttle or full port decodes
    transition_horizon_s: float = 100.0  # the same while a node is evacuated, or during a replay
    recovery_horizon_s: float = 3.0  # the same while all streams wait
    copy_penalty_per_s: float = 1e-4  # of one second of one node's link
    delay_penalty: float = 0.002  # of the logarithm of that time, whatever the gain
    move_penalty: float = 1e-4  # of a new owner for one layer
    impaired_move_penalty: float = 0.01  # the same for a decode owner with a throttle or full port
    started_move_credit: float = 0.003  # for a transfer in progress, which a target thus keeps
    lag_penalty_per_s: float = 0.1  # of a transfer that all streams wait for
    exposure_penalty: float = 0.04  # of a layer whose second copy has no memory
    max_exposure_count: float = 3.0  # of such layers; more are taken as a lack of memory
    failover_layer_count: float = 3.0  # whose weights each node should have free memory for
    relocation_penalty: float = 0.003  # of a layer's worth of memory that must be freed first
    copy_relocation_penalty: float = 0.01  # the same if second copies use that memory
    shift_penalty: float = 0.002  # of a layer that fits only after its node's other layers move
    leaving_penalty: float = 0.05  # of a layer on a leaving node
    leaving_wait_penalty_per_s: float = 0.003  # of that layer's transfers, at the node's timeout
    slow_port_penalty: float = 0.06  # of one behind a full port, where its copies soon fall behind
    shortage_penalty: float = 2.0  # of the cache's share that does not fit in memory

    # Cutovers.
    min_gain: float = 0.008  # below which the plan stays
    step_gain: float = 0.003  # the same for a step towards the target
    noise_gain_ratio: float = 0.9  # added to `min_gain` per unit of speed noise, once settled
    settling_s: float = 150.0  # after a change of nodes or load, noise does not raise `min_gain`
    overlap_gain: float = 0.04  # above which a cutover does not wait for the last one to settle
    urgent_copy_gain: float = 0.025  # above which a target's transfers go before other copies
    urgent_gain: float = 0.08  # above which a stalled target takes the memory of second copies
    critical_gain: float = 0.4  # above which a target goes before second copies
    pause_timeout_s: float = 8.0  # a paused node waits this long for a balanced plan
    drain_timeout_s: float = 70.0  # the same for a drained one
    drain_copy_timeout_s: float = 100.0  # for the second copies that a drained node holds
    stall_timeout_s: float = 12.0  # after which a target without progress evicts, or is abandoned
    return_timeout_s: float = 4.0  # after a change of nodes, a replay evicts nothing this long

    # Replicas. Their costs are cubes of a standby's busy share after its owner's loss.
    max_copy_count: int = 3  # of a layer's cache, with that of its decode owner
    replication_link_share: float = 0.5  # up to which a link carries third copies
    standby_hop_cost: float = 0.4  # of a further stage after the failover
    standby_latency_cost: float = 10.0  # of a layer's time there, per time of the whole route
    standby_read_s: float = 9.0  # of a failover's disk reads on one node, for a cost of 1
    standby_copy_cost_per_s: float = 0.04  # of the transfers that create the standby
    standby_shortage_cost: float = 0.4  # of a layer whose weights would not fit in the failover
    standby_change_cost: float = 0.4  # of another node than the one that was selected before
    spare_weight_distance: int = 2  # spare memory holds the weights this near to a stage

    # The load.
    nominal_streams_per_node: int = 16  # assumed until the load is measured
    nominal_context_tokens: int = 1200  # cache entries of a stream, likewise
    nominal_prompt_ratio: float = 0.85  # prompt tokens per generated token, likewise
    load_average_tokens: float = 200_000  # generated tokens over which that ratio is averaged
    load_window_s: float = 60.0  # for the peaks of the streams, the cache and the network's delays
    cache_headroom: float = 0.04  # reserved beyond the peak of the cache

    # The search. A step takes about 3 ms.
    search_steps_per_node: float = 6
    search_steps_per_tick: int = 15
    temperature: float = 0.002  # at the start of a search
