"""The rate of a standby's cache updates."""

import math

from hypothesis import given
from hypothesis import strategies as st

from layerpool.transport.pacing import MAX_BURST_LINK_SHARE, MAX_UPDATE_DELAY_S, UpdatePacer

LINK_BYTES_PER_S = 7e6


def test_regular_updates_are_sent_near_their_mean_rate():
    pacer = UpdatePacer()
    rates = [pacer.record_update(0.15 * index, 150_000, LINK_BYTES_PER_S) for index in range(20)]
    assert 1e6 < rates[-1] < 1.5e6


def test_one_large_update_leaves_most_of_the_link_free():
    rate = UpdatePacer().record_update(0, 1_000_000, LINK_BYTES_PER_S)
    assert rate == MAX_BURST_LINK_SHARE * LINK_BYTES_PER_S


def test_a_high_mean_rate_lifts_the_burst_limit():
    pacer = UpdatePacer()
    rates = [pacer.record_update(0.1 * index, 500_000, LINK_BYTES_PER_S) for index in range(20)]
    assert rates[-1] > 5e6


def test_updates_are_not_paced_before_the_link_is_measured():
    assert UpdatePacer().record_update(0, 1000, 0) == math.inf


@given(st.lists(st.tuples(st.floats(0, 2), st.integers(1, 10**7)), min_size=1))
def test_only_the_burst_limit_makes_an_update_wait_longer_than_the_maximum_delay(updates):
    pacer, now_s, unsent_bytes, rate = UpdatePacer(), 0.0, 0.0, 0.0
    for interval_s, size_bytes in updates:
        now_s += interval_s
        unsent_bytes = max(unsent_bytes - rate * interval_s, 0) + size_bytes
        rate = pacer.record_update(now_s, size_bytes, LINK_BYTES_PER_S)
        if rate >= MAX_BURST_LINK_SHARE * LINK_BYTES_PER_S:
            return
        assert unsent_bytes / rate <= MAX_UPDATE_DELAY_S * 1.000001
