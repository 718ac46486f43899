"""Dynamic programs over contiguous partitions for a given node order. A stage may be empty."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from layerpool.planner.plan_batch import BoolArray, FloatArray, IntArray, Stages
from layerpool.protocol.plans import Stage


class StageTable(NamedTuple):
    """The stages that one node may have, in each of several independent problems.

    `values[problem, length - 1, column]` belongs to the stage that ends at `first_end + column`
    and starts at `starts[length - 1, column]`. An infinite value is infeasible.
    """

    node: str
    first_end: int
    starts: IntArray
    values: FloatArray


def _run_program(
    tables: Sequence[StageTable],
    layer_count: int,
    combine: Callable[[FloatArray, FloatArray], FloatArray],
) -> tuple[FloatArray, list[tuple[FloatArray, BoolArray]]]:
    problem_count = max((len(table.values) for table in tables), default=1)
    best = np.full((problem_count, layer_count + 1), np.inf)
    best[:, 0] = 0
    steps = []
    for table in tables:
        totals = combine(best[:, table.starts], table.values)
        reached = totals.min(axis=1)
        previous = best[:, table.first_end : table.first_end + reached.shape[1]]
        steps.append((totals, reached < previous))
        np.minimum(previous, reached, out=previous)
    return best[:, -1], steps


def minimize_maximum(tables: Sequence[StageTable], layer_count: int) -> FloatArray:
    """Return for each problem the least possible maximum of the values of a partition."""
    return _run_program(tables, layer_count, np.maximum)[0]


def minimize_sum(tables: Sequence[StageTable], layer_count: int) -> list[Stages]:
    """Return the distinct partitions that have the least sum of values in some problem."""
    sums, steps = _run_program(tables, layer_count, np.add)
    partitions: dict[Stages, None] = {}
    for problem in np.flatnonzero(sums < np.inf).tolist():
        stages, end = [], layer_count
        for table, (totals, is_used) in zip(reversed(tables), reversed(steps), strict=True):
            column = end - table.first_end
            if 0 <= column < is_used.shape[1] and is_used.item(problem, column):
                start = end - 1 - int(totals[problem, :, column].argmin())
                stages.append(Stage(table.node, start, end))
                end = start
        partitions[tuple(reversed(stages))] = None
    return list(partitions)
