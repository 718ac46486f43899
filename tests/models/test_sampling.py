import hashlib

import numpy as np
import pytest

from layerpool.models.interface import SamplingParameters
from layerpool.models.sampling import sample_tokens

PROBABILITIES = np.array([0.1, 0.4, 0.05, 0.3, 0.15])
LOGITS = np.log(PROBABILITIES).astype(np.float32)
DRAW_COUNT = 20_000


def measure_frequencies(logits, parameters, draw_count=DRAW_COUNT):
    rows = np.tile(np.asarray(logits, np.float32), (draw_count, 1))
    token_ids = sample_tokens(rows, [parameters] * draw_count, range(draw_count))
    return np.bincount(token_ids, minlength=len(logits)) / draw_count


@pytest.mark.parametrize(
    ("options", "expected_weights"),
    [
        ({}, PROBABILITIES),
        ({"temperature": 0.5}, PROBABILITIES**2),
        ({"temperature": 2.0}, PROBABILITIES**0.5),
        ({"temperature": 0.0}, [0, 1, 0, 0, 0]),
        ({"temperature": 5e-324}, [0, 1, 0, 0, 0]),
        ({"top_k": 3}, [0, 0.4, 0, 0.3, 0.15]),
        ({"top_k": 100}, PROBABILITIES),
        ({"top_p": 0.6}, [0, 0.4, 0, 0.3, 0]),
        ({"top_p": 0.0}, [0, 1, 0, 0, 0]),
        ({"top_k": 2, "top_p": 0.55}, [0, 1, 0, 0, 0]),
    ],
)
def test_frequencies_match_the_distribution(options, expected_weights):
    expected = np.array(expected_weights) / np.sum(expected_weights)
    actual = measure_frequencies(LOGITS, SamplingParameters(seed=-5, **options))
    four_sigma = 4 * np.sqrt(expected * (1 - expected) / DRAW_COUNT)
    assert (np.abs(actual - expected) <= four_sigma).all()


def test_ties_keep_the_lowest_token_ids():
    frequencies = measure_frequencies([0, 1, 1, 1], SamplingParameters(1, top_k=2), 200)
    assert np.flatnonzero(frequencies).tolist() == [1, 2]


def test_top_k_one_is_greedy_for_adjacent_logits():
    logits = [1, np.nextafter(np.float32(1), np.float32(2))]
    assert measure_frequencies(logits, SamplingParameters(1, top_k=1), 200)[1] == 1


@pytest.mark.parametrize("options", [{}, {"temperature": 0.0}, {"top_p": 0.9}])
def test_non_finite_logits_have_a_defined_result(options):
    parameters = SamplingParameters(1, **options)
    assert measure_frequencies([np.nan, -np.inf, 0], parameters, 50)[2] == 1
    assert measure_frequencies([np.nan, np.inf, 0], parameters, 50)[1] == 1


def test_batch_equals_single_rows_and_the_recorded_result():
    content = hashlib.shake_128(b"logits").digest(60 * 49152 * 2)
    logits = np.frombuffer(content, "<u2").reshape(60, -1).astype(np.float32) / 4096
    parameters = [
        SamplingParameters(row - 30, row % 4 / 2, 1 - row % 3 / 10, row % 5 * 20)
        for row in range(60)
    ]
    token_ids = sample_tokens(logits, parameters, range(60))
    for row in range(60):
        assert sample_tokens(logits[row : row + 1], [parameters[row]], [row]) == [token_ids[row]]
    # Stored requests resume with these tokens, so the sampler must never change.
    assert sum(token_ids) == 1_449_447
