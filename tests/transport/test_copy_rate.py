"""The rate of a copy on a model of one FIFO link."""

import statistics

import pytest

from layerpool.transport.chunks import COPY_CHUNK_DURATION_S, MAX_IN_FLIGHT, MAX_QUEUE_DELAY_S
from layerpool.transport.copy_rate import PACING_FACTOR, PROCESSING_S_PER_BYTE, CopyRate


def run_copy(get_free_rate, start_s, end_s, get_stall_s=lambda index: 0.0):
    """Return the mean rate and the median queueing delay between `start_s` and `end_s`."""
    rate, in_flight, request_s, link_free_s = CopyRate(), [], 0.0, 0.0
    chunks = []
    while request_s < end_s:
        while in_flight and (in_flight[0][1] <= request_s or len(in_flight) == MAX_IN_FLIGHT):
            request_s = max(request_s, in_flight[0][1])
            rate.record_chunk(*in_flight.pop(0), MAX_QUEUE_DELAY_S)
        bytes_per_s = rate.bytes_per_s or 10e6
        size_bytes = int(bytes_per_s * COPY_CHUNK_DURATION_S)
        queue_s = max(link_free_s - request_s, 0)
        link_rate = min(get_free_rate(request_s), PACING_FACTOR * bytes_per_s)
        link_free_s = request_s + queue_s + size_bytes / link_rate
        received_s = link_free_s + size_bytes * PROCESSING_S_PER_BYTE + get_stall_s(len(chunks))
        in_flight.append((request_s, received_s, size_bytes, bytes_per_s))
        chunks.append((request_s, size_bytes, queue_s))
        request_s += COPY_CHUNK_DURATION_S
    _, sizes, delays_s = zip(*(chunk for chunk in chunks if chunk[0] >= start_s), strict=True)
    return sum(sizes) / (end_s - start_s), statistics.median(delays_s)


@pytest.mark.parametrize("free_rate", [2e6, 12e6, 90e6, 250e6])
def test_a_copy_takes_most_of_the_free_rate_without_a_standing_queue(free_rate):
    bytes_per_s, queue_s = run_copy(lambda time_s: free_rate, 6, 26)
    assert 0.8 * free_rate < bytes_per_s < 1.01 * free_rate
    assert queue_s < 0.001


@pytest.mark.parametrize(("first_rate", "second_rate"), [(90e6, 10e6), (30e6, 90e6)])
def test_a_copy_follows_a_change_of_the_free_rate(first_rate, second_rate):
    bytes_per_s, queue_s = run_copy(
        lambda time_s: second_rate if time_s > 5 else first_rate, 20, 40
    )
    assert 0.8 * second_rate < bytes_per_s <= second_rate
    assert queue_s < 0.001


def test_a_copy_keeps_most_of_its_rate_through_brief_stalls_of_its_recipient():
    bytes_per_s, _ = run_copy(lambda time_s: 90e6, 6, 26, lambda index: 0.015 * (index % 3 == 0))
    assert bytes_per_s > 0.7 * 90e6
