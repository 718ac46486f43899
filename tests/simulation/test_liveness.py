"""Pools of one or two pipelines serve, and end their drains, if a plan exists despite cut links.

An exhaustive search judges that. The variables FIRST_SEED and LAST_SEED select other seeds.
"""

import functools
import os
import random

import pytest

from tests.simulation import test_planned_moves
from tests.simulation.test_cut_links import cut_links, list_warnings
from tests.simulation.test_planned_moves import LAYER_COUNT

start_pool = test_planned_moves.start_pool

REGRESSION_SEEDS = (22, 300285)
SEEDS = range(int(os.environ.get("FIRST_SEED", 0)), int(os.environ.get("LAST_SEED", 4)))
SLOT_COUNTS = (1, 2, 2, 3, 3, 4, 6)
FAULTS = ("cut", "cut", "cut", "drain", "drain", "kill", "join")
TIMEOUT_S = 300


def has_plan(slot_counts, cut_pairs):
    @functools.cache
    def can_continue(owners):
        return len(owners) == LAYER_COUNT or any(
            can_continue((*owners, name))
            for name, slot_count in slot_counts.items()
            if owners.count(name) < slot_count and (*owners[-1:], name) not in cut_pairs
        )

    return can_continue(())


class FaultyPool:
    def __init__(self, start_pool, seed):
        self.generator = generator = random.Random(seed)
        pipeline_count, slot_counts = generator.choice([1, 2]), []
        while sum(slot_counts) < pipeline_count * LAYER_COUNT + generator.choice([0, 2, 4]):
            slot_counts.append(generator.choice(SLOT_COUNTS))
        self.pool = pool = start_pool(
            [count + 0.1 for count in slot_counts],
            pipeline_count=pipeline_count,
            standby_mode=(standby_mode := generator.choice(["warm", "warm", "off"])),
        )
        self.slot_counts = dict(zip((w.name for w in pool.workers), slot_counts, strict=True))
        self.stream_count = generator.choice([0, 1, 2])
        self.has_standbys, self.drained_layers = standby_mode == "warm", {}
        self.cut_pairs, self.drained_names = set(), set()
        self.events = [pipeline_count, slot_counts, self.stream_count]

    def inject_fault(self):
        pool, generator = self.pool, self.generator
        fault, names = generator.choice(FAULTS), sorted(self.slot_counts)
        name, other_name = generator.choice(names), generator.choice(names)
        if fault == "cut":
            self.cut_pairs.update(cut_links(pool, [name], [other_name]))
        elif fault == "drain":
            pool.drain_worker(name)
            self.drained_names.add(name)
        elif fault == "kill" and len(names) > 1:
            pool.machines[name].process.kill()
            del self.slot_counts[name]
        elif fault == "join":
            slot_count = generator.choice(SLOT_COUNTS)
            worker = pool.add_worker(slot_count + 0.1)
            worker.start_process()
            self.slot_counts[worker.name] = slot_count
        self.events.append((pool.clock.now_s, fault, name, other_name))

    def run_with_load(self, duration_s):
        for _ in range(duration_s):
            if sum(not client.is_done for client in self.pool.clients) < self.stream_count:
                self.pool.start_stream(8, 10 + len(self.pool.clients) % 7)
            if not has_plan(self.slot_counts, self.cut_pairs):
                self.pool.checker.record_fault()  # it justifies refusals for as long as it lasts
            self.pool.run_for(1)
            self.check_drained_workers()

    def check_drained_workers(self):
        """With standbys, a recovery may use a drained worker's copy of a cache."""
        for name in () if self.has_standbys else self.drained_names & self.slot_counts.keys():
            node = self.pool.machines[name].node
            layers = set(node.owned_layers if node else ())
            assert layers <= self.drained_layers.setdefault(name, layers), self.describe_state()

    def has_staying_plan(self):
        staying = {k: v for k, v in self.slot_counts.items() if k not in self.drained_names}
        return has_plan(staying, self.cut_pairs)

    def list_draining_names(self):
        return [node.name for node in self.pool.get_status().nodes if node.state == "draining"]

    def wait_until(self, condition, description):
        deadline_s = self.pool.clock.now_s + TIMEOUT_S
        while not condition():
            assert self.pool.clock.now_s < deadline_s, f"{description}: {self.describe_state()}"
            self.run_with_load(2)

    def describe_state(self):
        status = self.pool.get_status()
        lines = [self.events, status.outage, *status.warnings]
        lines += [(p.pipeline_id, p.load.state, p.stages) for p in status.pipelines]
        lines += [(x.name, x.pipeline_id, x.state, x.owned_layers) for x in status.nodes]
        return "\n".join(map(str, lines))


@pytest.mark.parametrize("seed", sorted({*SEEDS, *REGRESSION_SEEDS}))
def test_pool_serves_and_drains_end_if_a_plan_exists(start_pool, seed):
    faulty = FaultyPool(start_pool, seed)
    pool = faulty.pool
    for _ in range(faulty.generator.randint(2, 6)):
        faulty.inject_fault()
        faulty.run_with_load(faulty.generator.choice([0, 1, 5, 20]))
    faulty.run_with_load(2)
    if faulty.has_staying_plan():
        faulty.wait_until(lambda: not faulty.list_draining_names(), "a drain does not end")
        client = pool.start_stream(10, 4)
        faulty.wait_until(lambda: client.is_done, "the pool does not serve")
        return

    def has_reported_cause():
        is_blocked = "drain_blocked" in list_warnings(pool)
        return is_blocked or not pool.get_status().is_admitting

    faulty.stream_count = max(faulty.stream_count, 1)
    faulty.wait_until(has_reported_cause, "no cause is reported")
    pool.clock.run_until(pool.clock.now_s + 0.01)  # runs the last check of refusals
