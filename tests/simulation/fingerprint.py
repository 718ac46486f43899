"""Prints a hash of all that the leaders decide in each of a set of simulated runs.

A change of structure alone leaves the output as it is at the parent commit:
`python -m tests.simulation.fingerprint --jobs 4 > after.txt; diff before.txt after.txt`.
"""

import argparse
import contextlib
import functools
import hashlib
import multiprocessing
import random
import re
from unittest import mock

import msgspec
from msgspec.structs import replace

from layerpool.coordinator.leadership.pipeline import PipelineLeader
from layerpool.environment import get_time_s
from layerpool.leader.pipeline import PipelineController
from layerpool.protocol.messages import Assignment
from layerpool.simulation.hardware import SEPARATE_MACHINES
from layerpool.simulation.run import start_run
from layerpool.testbed.load.warm_up import RunOptions
from layerpool.testbed.options import PoolOptions
from layerpool.testbed.scenario import DurationDistribution, Event, LengthDistribution, Node
from tests.scheduler.random_load import RandomLoad
from tests.simulation.__main__ import run_seed
from tests.simulation.test_throughput import LOAD, create_scenario

FAULT_SEED_COUNT = 40
SCHEDULER_SEED_COUNT = 60
SCENARIO_DURATION_S = 70
RUN_OPTIONS = RunOptions(calibration_s=5, settling_s=5)
KEYS_LOAD = replace(LOAD, api_key_count=4, cancel_fraction=0.05, slow_reader_fraction=0.05)
LONG_LOAD = replace(KEYS_LOAD, output_tokens=LengthDistribution(300, 0.5, 600))
CONVERSATION_LOAD = replace(
    KEYS_LOAD,
    turn_count=LengthDistribution(4, 0.5, 8),
    think_time_s=DurationDistribution(2, 0.5, 10),
    shared_prefix_tokens=100,
)


def create_variant(memory_ratio, events, load=KEYS_LOAD, **pool_fields):
    scenario = create_scenario(memory_ratio, events)
    return replace(scenario, load=load, pool=replace(scenario.pool, **pool_fields))


def list_scenarios():
    """Return, by name, a scenario and its pool options."""
    throttle = Event(5, "throttle", "a", 35, factor=0.3)
    crash = Event(5, "kill", "layer:15", 30)
    drains = [Event(5, "drain", "a", 50), Event(10, "drain", "b", 50)]
    shrink = Event(5, "limit_memory", ["a", "b"], 40, memory_gb=1.8)
    burst = Event(3, "burst", request_count=200)
    freezes = [Event(5, "pause", "layer:15", 8), Event(35, "pause", "layer:0", 20)]
    takeover = [Event(5, "kill", "leader", 20), Event(6, "kill", "layer:3", 20)]
    joined = create_variant(1.6, [])
    joined = replace(
        joined,
        nodes=(*joined.nodes, Node("e", 6, 1.0, online=False)),
        events=(Event(5, "start", "e"), Event(40, "kill", "holders:8-8")),
    )
    default, no_standbys = PoolOptions(), PoolOptions(standby_mode="off")
    return {
        "throttle": (create_variant(2.5, [throttle]), default),
        "tight-throttle": (create_variant(1.3, [throttle], LONG_LOAD), default),
        "tight-crash": (create_variant(1.4, [crash], LONG_LOAD), default),
        "drains": (create_variant(2.2, drains), default),
        "tight-drains": (create_variant(1.5, drains, LONG_LOAD), default),
        "memory-limit": (create_variant(1.3, [burst, shrink], LONG_LOAD), default),
        "freezes": (create_variant(2.5, freezes, LONG_LOAD), default),
        "freezes-without-standbys": (create_variant(2, freezes, LONG_LOAD), no_standbys),
        "conversations": (create_variant(2, [crash], CONVERSATION_LOAD), default),
        "takeover": (create_variant(2, takeover, CONVERSATION_LOAD, coordinator_count=3), default),
        "join": (joined, default),
        "revoking-cutovers": (create_variant(2.5, [throttle]), PoolOptions(cutover_mode="revoke")),
    }


def sort_node_names(value):
    """The order of a set of strings depends on PYTHONHASHSEED."""
    if isinstance(value, Assignment):
        return replace(value, degraded_nodes=sorted(value.degraded_nodes))
    return value


class Fingerprint:
    def __init__(self):
        self.record_count = 0
        self.hash = hashlib.sha256()

    def add_record(self, *values):
        self.record_count += 1
        self.hash.update(msgspec.json.encode(list(map(sort_node_names, values))))

    @contextlib.contextmanager
    def observe_leaders(self):
        """Record each plan, assignment, microbatch, token, failure and load, with its time."""

        def observe_method(owner, name):
            method = getattr(owner, name)

            def record_call(instance, *arguments):
                result = method(instance, *arguments)
                self.add_record(get_time_s(), name, *arguments, result)
                return result

            return mock.patch.object(owner, name, record_call)

        with contextlib.ExitStack() as stack:
            for name in ("send_to_worker", "write_plan", "publish_tokens", "publish_failure"):
                stack.enter_context(observe_method(PipelineLeader, name))
            stack.enter_context(observe_method(PipelineController, "get_load"))
            yield


def run_scenario(name, fingerprint):
    scenario, options = list_scenarios()[name]
    with (
        fingerprint.observe_leaders(),
        start_run(scenario, SEPARATE_MACHINES, options, RUN_OPTIONS) as run,
    ):
        run.advance_to(SCENARIO_DURATION_S)


def run_faults(seed, fingerprint):
    with fingerprint.observe_leaders():
        _, failure, _ = run_seed(seed)
    assert failure is None, f"seed {seed}: {failure}"


def run_scheduler(seed, fingerprint):
    load = RandomLoad(random.Random(seed))
    load.run_steps()
    fingerprint.add_record(load.rows, load.scheduler.preemption_count)


def list_cases():
    cases = {name: functools.partial(run_scenario, name) for name in list_scenarios()}
    cases |= {f"faults-{i}": functools.partial(run_faults, i) for i in range(FAULT_SEED_COUNT)}
    for seed in range(SCHEDULER_SEED_COUNT):
        cases[f"scheduler-{seed}"] = functools.partial(run_scheduler, seed)
    return cases


def describe_case(name):
    fingerprint = Fingerprint()
    list_cases()[name](fingerprint)
    return f"{name} {fingerprint.record_count} {fingerprint.hash.hexdigest()[:16]}"


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.simulation.fingerprint")
    parser.add_argument("--jobs", type=int, default=1, help="number of processes")
    parser.add_argument("--cases", default="", help="a regular expression that selects cases")
    arguments = parser.parse_args()
    names = [name for name in list_cases() if re.search(arguments.cases, name)]
    with multiprocessing.get_context("fork").Pool(arguments.jobs, maxtasksperchild=1) as processes:
        for line in processes.imap(describe_case, names):
            print(line, flush=True)


if __name__ == "__main__":
    main()
