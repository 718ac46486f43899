"""The dynamic programs against exhaustive search."""

from itertools import product

import numpy as np
import pytest

from layerpool.planner.partition import StageTable, minimize_maximum, minimize_sum

LAYER_COUNT = 6


def create_tables(seed):
    generator = np.random.default_rng(seed)
    lengths, ends = np.arange(1, 4)[:, None], np.arange(1, LAYER_COUNT + 1)
    tables = []
    for index in range(4):
        values = generator.uniform(1, 2, (1, 3, LAYER_COUNT))
        values[(generator.random(values.shape) < 0.3) | (ends < lengths)] = np.inf
        tables.append(StageTable(str(index), 1, np.maximum(ends - lengths, 0), values))
    return tables


def list_partitions(tables):
    for lengths in product(range(4), repeat=len(tables)):
        if sum(lengths) == LAYER_COUNT:
            stages = zip(tables, lengths, np.cumsum(lengths), strict=True)
            yield [table.values[0, length - 1, end - 1] for table, length, end in stages if length]


@pytest.mark.parametrize("seed", range(30))
def test_both_programs_find_the_optimum(seed):
    tables = create_tables(seed)
    assert minimize_maximum(tables, LAYER_COUNT)[0] == min(map(max, list_partitions(tables)))
    expected_sum = min(map(sum, list_partitions(tables)))
    sums = [
        sum(tables[int(s.node)].values[0, len(s.layers) - 1, s.end_layer - 1] for s in stages)
        for stages in minimize_sum(tables, LAYER_COUNT)
    ]
    assert sums == ([pytest.approx(expected_sum)] if expected_sum < np.inf else [])
