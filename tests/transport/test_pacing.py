from collections import deque
from types import SimpleNamespace

import pytest

from layerpool.transport.pacing import ChunkPacer

LINK_BYTES_PER_S = 100e6
ASSIGNMENT = SimpleNamespace(degraded_nodes=frozenset(), is_stopped=False, link_bytes_per_s=0.0)


def simulate_transfer(round_trip_s, is_urgent):
    """Return the share of a FIFO link that a transfer uses, and its largest bytes in flight."""
    pacer, requests = ChunkPacer(), deque()
    pacer.typical_round_trip_s = round_trip_s
    now_s = link_free_s = total_bytes = max_outstanding_bytes = 0
    while now_s < 20:
        while len(requests) < pacer.request_count:
            link_free_s = max(link_free_s, now_s) + pacer.request_bytes / LINK_BYTES_PER_S
            requests.append((pacer.request_bytes, now_s, link_free_s + round_trip_s))
        max_outstanding_bytes = max(max_outstanding_bytes, sum(item[0] for item in requests))
        size_bytes, start_s, now_s = requests.popleft()
        total_bytes += size_bytes
        now_s += pacer.record_chunk(size_bytes, now_s - start_s, is_urgent, "desk", ASSIGNMENT)
    return total_bytes / now_s / LINK_BYTES_PER_S, max_outstanding_bytes


@pytest.mark.parametrize("round_trip_s", [0.0002, 0.004, 0.02])
def test_urgent_transfer_fills_the_link_with_a_bounded_queue(round_trip_s):
    link_share, max_outstanding_bytes = simulate_transfer(round_trip_s, is_urgent=True)
    assert link_share > 0.9
    assert max_outstanding_bytes < LINK_BYTES_PER_S * (round_trip_s + 0.05)


@pytest.mark.parametrize("round_trip_s", [0.0002, 0.004, 0.02])
def test_background_transfer_leaves_the_link_partly_idle(round_trip_s):
    link_share, _ = simulate_transfer(round_trip_s, is_urgent=False)
    assert 0.3 < link_share < 0.75
