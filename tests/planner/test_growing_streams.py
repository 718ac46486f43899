"""The planner makes room for the cache of running streams before they need it."""

from layerpool.planner.memory import count_pipeline_capacity
from tests.planner.pools import WEIGHT_BYTES, Pool, replace_demand

ENTRY_BYTES = 4096


def announce_growth(pool, token_count):
    create_view = pool._create_view
    pool._get_required_token_count = lambda: pool.token_count
    pool._create_view = lambda: replace_demand(
        create_view(),
        imminent_growth_token_count=token_count,
        desired_token_count=pool.token_count + token_count,
    )


def count_capacity(pool):
    nodes = ((pool.nodes[name].memory_bytes, held) for name, held in pool.decision.holdings.items())
    return count_pipeline_capacity(pool.manifest, nodes)


def test_second_copies_leave_room_for_imminent_growth():
    """A node holds 20,000 entries of its four layers and of four second copies."""
    pool = Pool([(1, (4 * WEIGHT_BYTES + 8 * 20_000 * ENTRY_BYTES) / 1e9)] * 2, 8, 16).run(5)
    assert count_capacity(pool.run(20, 100)) == 20_000
    announce_growth(pool, 3000)
    assert count_capacity(pool.run(1)) >= pool.token_count + 3000


def test_layer_returns_to_a_throttled_node_before_a_stream_is_preempted():
    """A node has room for 20,000 entries per layer if it owns a fifth layer."""
    pool = Pool([(1, 5 * (WEIGHT_BYTES + 20_000 * ENTRY_BYTES) / 1e9)] * 2, 8, 16, "off").run(5)
    pool.throttle_node("node-00", 0.3)
    assert len(pool.run(60, 100).routes.get_layers()["node-00"]) == 3
    announce_growth(pool, 2500)
    assert count_capacity(pool.run(10, 100)) >= pool.token_count + 2500


def run_cache_peaks(peak_count):
    """A node has room for 21,000 entries per layer if it owns a fifth layer.

    Return the pool, and the throttled node's layer count before and after each peak.
    """
    pool = Pool([(1, 5 * (WEIGHT_BYTES + 21_000 * ENTRY_BYTES) / 1e9)] * 2, 8, 16, "off").run(5)
    pool.throttle_node("node-00", 0.3)
    layer_counts = []
    for duration_s, token_count in [(90, 0), (10, 4000)] * peak_count:
        announce_growth(pool, token_count)
        layer_counts.append(len(pool.run(duration_s, 100).routes.get_layers()["node-00"]))
    announce_growth(pool, 0)
    return pool, layer_counts


def test_recurring_cache_peaks_do_not_move_a_layer_back_and_forth():
    """The second peak shows that they recur."""
    assert run_cache_peaks(6)[1] == [3, 4, 3] + [4] * 9


def test_layer_leaves_a_throttled_node_after_the_last_cache_peak():
    pool, _ = run_cache_peaks(3)
    assert len(pool.run(240, 100).routes.get_layers()["node-00"]) == 3


def test_cache_peaks_of_an_earlier_slowdown_delay_no_move():
    pool, _ = run_cache_peaks(3)
    pool.throttle_node("node-00", 1)
    pool.throttle_node("node-01", 0.3)
    assert len(pool.run(90, 100).routes.get_layers()["node-01"]) == 3


def predict_rate_after_slowdown(initial_stream_tokens):
    """The 16 streams use 18,400 entries. With a fourth layer, a node has room for 20,000."""
    pool = Pool([(1, 4 * (WEIGHT_BYTES + 20_000 * ENTRY_BYTES) / 1e9)] * 3, 9, 16, "off")
    pool.stream_tokens = initial_stream_tokens
    pool.run(10)
    pool.stream_tokens = 1150
    pool.run(90).throttle_node("node-00", 0.3)
    return pool.run(120, 100).predict_rate()


def test_reserve_of_an_earlier_cache_peak_does_not_block_the_recovery_from_a_slowdown():
    """Both pools have the same load in the 90 s before the slowdown, and after it."""
    assert predict_rate_after_slowdown(1230) >= 0.8 * predict_rate_after_slowdown(1150)
