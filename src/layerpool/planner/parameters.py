"""Every tunable value of the planner. journal/objective.md has the measurements behind them."""

from __future__ import annotations

from dataclasses import dataclass


@dataclass(frozen=True)
class PlannerParameters:
    """Prices and gains are fractions of the pipeline's throughput."""

    # The cost model.
    hop_overhead_s: float = 0.002  # latency that a decode stage adds besides its bytes
    hop_round_trip_ratio: float = 1.5  # and so many round trips, since jitter grows with them
    throttle_stall_s: float = 0.12  # a throttled node waits for its next quota period twice
    throttle_margin: float = 1.2  # on a throttled node's time, whose stalls its mean speed hides
    contention_ratio: float = 0.3  # weight of the stages that are nearly as slow as the slowest
    prompt_chunk_tokens: int = 200  # of a typical microbatch on the prompt route
    max_utilization: float = 0.98  # of the prompt route, whose queue must stay short
    shared_decode_share: float = 0.9  # of a node on both routes, since prompts delay its decodes
    link_share: float = 0.75  # of a link's measured rate that traffic can use
    prompt_capacity_bonus: float = 0.008  # for earlier first tokens from a faster prompt route

    # The objective.
    horizon_s: float = 40.0  # a gain that starts after this time counts half
    lasting_horizon_s: float = 100.0  # the same without a slowdown, which may end soon
    vacating_horizon_s: float = 500.0  # the same for the whole score, while a node must be vacated
    idle_horizon_s: float = 3600.0  # the same while no request waits for the transfers
    move_price: float = 0.015  # of giving all layers of a route new owners
    route_removal_price: float = 0.06  # since the prompt route takes long to come back
    copy_price_per_s: float = 8e-5  # of one second of one node's transfers
    lag_price_per_s: float = 0.2  # of the entries that a new owner must pull after a cutover
    cache_copy_price: float = 0.003  # of a layer's cache that a node must copy later, or gives up
    exposure_price: float = 0.01  # of evicting the last standby of one layer
    colocation_price: float = 0.002  # of a layer whose two owners share a failure domain
    risk_price: float = 0.8  # of the loss of throughput that one node's failure would cause
    risk_credit: float = 0.12  # the same during a fault, and for a plan that lowers the loss
    min_gain: float = 0.015  # below which the plan stays
    urgent_gain: float = 0.03  # above which the target's copies take most of each link
    lasting_urgent_gain: float = 0.15  # the same without a slowdown
    noise_gain_ratio: float = 0.9  # added to `min_gain` per unit of speed noise, once settled
    settling_s: float = 240.0  # after a change of nodes or load, noise does not raise `min_gain`
    calibration_s: float = 35.0  # the same for the first samples of a new pool

    # Replicas.
    max_copy_count: int = 3  # of a layer's cache, owners included, unless a failure domain has all
    max_spare_ratio: float = 2.5  # standbys that a node's link carries, in mean stages of one route
    replication_link_share: float = 0.6  # up to which a link carries more than two copies
    existing_replica_preference: float = 50.0  # factor on the worth of a replica that is warm

    # The load.
    nominal_streams_per_node: int = 16  # assumed until the load is measured
    nominal_cache_tokens_per_node: int = 20_000  # that the cache reserve holds for a peak load
    nominal_prompt_ratio: float = 0.85  # prompt tokens per generated token, likewise
    load_average_s: float = 120.0
    idle_copy_count: float = 2.3  # copies of the model that the cache reserve leaves room for
    queue_tolerance: float = 0.07  # share of the requests that may wait; half of it for cache

    # Timeouts.
    max_lag_s: float = 0.2  # for which a cutover that can wait may pause the streams
    cutover_interval_s: float = 2.0  # before a cutover that can wait, so that tokens flow between
    pause_timeout_s: float = 8.0  # a paused node waits this long for a balanced plan
    drain_timeout_s: float = 120.0  # the same for a drained one
    vacate_tolerance: float = 0.12  # the loss at which a plan counts as balanced
    return_timeout_s: float = 4.0  # a recovery waits this long for an owner or a stalled copy
    loading_timeout_s: float = 20.0  # the same for weights that make no progress
    repair_delay_s: float = 40.0  # without a cutover, before copies beyond the second are made
    search_interval_s: float = 15.0

    # The step counts of the searches. A step takes about a millisecond.
    search_steps_per_tick: int = 12
    annealing_steps_per_node: float = 3
    immediate_steps_per_node: float = 2
