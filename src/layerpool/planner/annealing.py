"""Improves a plan by simulated annealing over both routes at once (journal/plan-search.md)."""

from __future__ import annotations

from collections.abc import Callable, Iterator

import numpy as np

from layerpool.planner.evaluation import Evaluation, PlanEvaluator
from layerpool.planner.neighbours import draw_neighbours
from layerpool.planner.plan_batch import FloatArray, PlanBatch, Routes

NEIGHBOUR_COUNT = 200  # in each step; fewer would hardly shorten it
RESCORED_COUNT = 24  # the neighbours of a step that the `Rescorer` gets
MIN_NODE_COUNT = 6  # a smaller pool gets as many steps as one of this size
TEMPERATURES = (0.24, 0.06)  # at the start and the end, in one layer's share of the score
VIOLATION_PRICE = 0.03  # lets the walk cross invalid plans, and start from one

Rescorer = Callable[[PlanBatch, Evaluation], tuple[Evaluation, FloatArray]]
"""Adds the terms that are too slow for all neighbours. Also returns the objective values."""


class Annealer:
    """`routes` is the valid plan with the highest objective value so far; empty if none is."""

    def __init__(
        self,
        evaluator: PlanEvaluator,
        generator: np.random.Generator,
        rescore: Rescorer = lambda _, evaluation: (evaluation, evaluation.values),
    ) -> None:
        self.routes = Routes()
        self.best_value = -np.inf
        self.evaluator = evaluator
        self._generator = generator
        self._rescore = rescore

    def add_plans(self, plans: list[Routes]) -> Routes:
        """Consider `plans` as results, and return the best start for a walk among them."""
        batch = self.evaluator.snapshot.model.create_batch(plans)
        energies = self._record_plans(batch, self.evaluator.evaluate_batch(batch))
        return plans[int(energies.argmin())]

    def run_annealing(self, routes: Routes, steps_per_node: float) -> Iterator[None]:
        """Each step draws many neighbours, and goes to one by its Boltzmann weight."""
        snapshot, generator = self.evaluator.snapshot, self._generator
        nodes = snapshot.model.nodes
        plan = snapshot.model.create_batch([routes])
        held = [snapshot.cached_layers.get(node, ()) for node in nodes]
        positions = np.array([sum(layers) / len(layers) if layers else np.nan for layers in held])
        step_count = int(steps_per_node * max(len(nodes), MIN_NODE_COUNT))
        temperatures = np.geomspace(*TEMPERATURES, step_count) / snapshot.layer_count
        for step in range(step_count):
            random_positions = generator.uniform(0, snapshot.layer_count, len(nodes))
            is_random = np.isnan(positions) | (step % 4 == 3)
            idle_positions = np.where(is_random, random_positions, positions)
            batch = draw_neighbours(plan, idle_positions, NEIGHBOUR_COUNT, generator)
            evaluation = self.evaluator.evaluate_batch(batch)
            # Subtracting Gumbel noise makes the minimum a draw from the Boltzmann distribution.
            noise = temperatures[step] * generator.gumbel(size=NEIGHBOUR_COUNT)
            is_changed = (batch.starts != plan.starts) & batch.has_stage
            is_changed |= batch.lengths != plan.lengths
            noise -= ~is_changed.any(axis=(0, 1))
            indexes = (_get_energies(evaluation) - noise).argsort()[:RESCORED_COUNT]
            batch = batch.select_plans(indexes)
            energies = self._record_plans(batch, Evaluation(*(a[indexes] for a in evaluation)))
            plan = batch.select_plans([int((energies - noise[indexes]).argmin())])
            yield

    def _record_plans(self, batch: PlanBatch, evaluation: Evaluation) -> FloatArray:
        evaluation, values = self._rescore(batch, evaluation)
        values = np.where(evaluation.violation_counts, -np.inf, values)
        if values.max() > self.best_value:
            self.best_value = values.max()
            self.routes = batch.get_routes(
                self.evaluator.snapshot.model.nodes, int(values.argmax())
            )
        return _get_energies(evaluation)


def _get_energies(evaluation: Evaluation) -> FloatArray:
    return VIOLATION_PRICE * evaluation.violation_counts - np.log(evaluation.values)
