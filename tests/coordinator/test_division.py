"""The measurements from which a pool is divided into pipelines."""

from layerpool.coordinator.leadership.division import SLOW_LINK_DELAY_S, LinkRateFilter


def test_link_counts_as_slow_only_after_a_delay():
    link_filter = LinkRateFilter()
    typical_rates = {"a": 100.0, "b": 100.0, "c": 100.0, "unmeasured": 0.0}
    slow_rates = typical_rates | {"c": 10.0}
    assert link_filter.filter_rates(0, slow_rates) == typical_rates
    assert link_filter.filter_rates(SLOW_LINK_DELAY_S, slow_rates) == slow_rates
    assert link_filter.filter_rates(SLOW_LINK_DELAY_S + 1, typical_rates) == typical_rates
    assert link_filter.filter_rates(SLOW_LINK_DELAY_S + 2, slow_rates) == typical_rates
