"""The limit on the pushes that a worker receives for its standbys."""

import math

from layerpool.protocol.plans import Holding
from layerpool.worker.replication.push_limit import MAX_FULL_SUSPENSION_S, PushLimiter

LINK_BYTES_PER_S = 1000
FULL_WINDOW_COUNT = 4  # before a suspension


class Follower:
    def __init__(self, has_weights=False, source_count=5):
        self.limiter, self.now_s, self.source_count = PushLimiter(), 0, source_count
        self.standbys = [Holding(layer, True, False, has_weights) for layer in range(20)]
        self.receive_pushes(1, 0)

    def receive_pushes(self, duration_s, layer_bytes_per_s):
        """Return the layers that are suspended afterwards."""
        for _ in range(duration_s):
            self.now_s += 1
            layers = {h.layer for h in self.standbys} - self.limiter.suspended_at_s.keys()
            for layer in layers:
                self.limiter.record_push(f"node-{layer % self.source_count}", layer_bytes_per_s)
            self.limiter.update_suspensions(self.now_s, LINK_BYTES_PER_S, self.standbys, layers)
        return set(self.limiter.suspended_at_s)


def test_the_last_standbys_are_suspended_while_the_link_is_full():
    follower = Follower()
    assert not follower.receive_pushes(5, 34)
    assert follower.receive_pushes(FULL_WINDOW_COUNT, 48) == set(range(12, 20))
    assert follower.receive_pushes(100, 48) == set(range(12, 20))
    assert follower.receive_pushes(3, 40) == set(range(14, 20))
    assert not follower.receive_pushes(1, 10)


def test_a_burst_is_paced_and_suspends_nothing():
    follower = Follower()
    assert not follower.receive_pushes(FULL_WINDOW_COUNT - 1, 48)
    assert follower.limiter.max_bytes_per_s < LINK_BYTES_PER_S
    assert not follower.receive_pushes(10, 20)


def test_two_sources_may_fill_the_link():
    assert not Follower(source_count=2).receive_pushes(5, 48)


def test_a_holding_with_weights_resumes_although_the_link_stays_busy():
    follower = Follower(has_weights=True)
    assert follower.receive_pushes(FULL_WINDOW_COUNT, 48)
    assert not follower.receive_pushes(int(MAX_FULL_SUSPENSION_S), 48)


def test_a_layer_that_is_no_standby_any_more_is_not_suspended():
    follower = Follower()
    assert 19 in follower.receive_pushes(FULL_WINDOW_COUNT, 48)
    follower.standbys.pop()
    assert follower.receive_pushes(FULL_WINDOW_COUNT, 48) == set(range(12, 19))


def test_pushes_are_paced_to_what_the_activations_leave():
    follower = Follower()
    follower.receive_pushes(5, 20)
    assert follower.limiter.max_bytes_per_s == math.inf
    follower.limiter.record_activations(400)
    assert not follower.receive_pushes(1, 20)
    assert 400 < follower.limiter.max_bytes_per_s < LINK_BYTES_PER_S - 400
    follower.receive_pushes(30, 20)
    assert follower.limiter.max_bytes_per_s == math.inf
