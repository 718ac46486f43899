"""Simulate a render on one desktop of random pools, with and without yielding.

Example: python benchmarks/yielding_cost.py 1 2 3 --memory-ratio 4

The fastest desktop drops to 30% of its speed. With yielding it reports that 2.5 s
later. The share is of the ceiling in which that desktop still computes.
"""

import argparse
import dataclasses
import multiprocessing

from msgspec.structs import replace

from layerpool.simulation.hardware import ONE_MACHINE
from layerpool.simulation.run import start_run
from layerpool.simulation.sweep import cases
from layerpool.simulation.sweep.random_pools import draw_scenario
from layerpool.testbed.load.warm_up import RunOptions
from layerpool.testbed.options import PoolOptions
from layerpool.testbed.reports.ceiling import Ceiling
from layerpool.testbed.reports.report import collect_measurements

DETECTION_S = 2.5
START_S = cases.HEALTHY_DURATION_S
END_S = START_S + cases.MAX_RECOVERY_S + cases.CONFIRMATION_S


def measure_render(run, scenario, victim, is_yielding):
    machine, owner_s, holder_s = run.pool.workers[victim], 0, 0
    run.start_events(cases.create_case(scenario, "render", (victim,)))
    run.advance_to(START_S + DETECTION_S)
    machine.set_limits(dataclasses.replace(machine.limits, is_yielding=is_yielding))
    for time_s in range(START_S + 3, END_S + 1):
        run.advance_to(time_s)
        owner_s = time_s - START_S if machine.node.owned_layers else owner_s
        holder_s = time_s - START_S if machine.node.holdings else holder_s
    measurements = collect_measurements(list(run.load.iterate_records(run.start_s)), END_S)
    ceiling = Ceiling(scenario).compute_tokens_per_s(
        {victim: cases.RENDER_FACTOR}, run.stream_count
    )
    share = measurements.count_tokens(END_S - 60, END_S) / 60 / ceiling
    recovery_s = cases.find_recovery_s(measurements, START_S, END_S, ceiling)
    print(
        f"{scenario.name}, {len(scenario.nodes)} desktops, yielding {is_yielding!s:5}: "
        f"{share:4.0%} in the last minute, recovery {recovery_s:3} s, "
        f"longest pause {measurements.select_gaps(START_S, END_S).max():.1f} s, "
        f"owns layers until {owner_s:3} s, holds any until {holder_s:3} s",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("seeds", type=int, nargs="+")
    parser.add_argument("--memory-ratio", type=float, default=4.0, help="copies of the model")
    parser.add_argument("--max-desktop-count", type=int, default=7)
    arguments = parser.parse_args()
    for seed in arguments.seeds:
        counts = range(3, arguments.max_desktop_count + 1)
        scenario = draw_scenario(seed, counts, arguments.memory_ratio)
        scenario = replace(scenario, duration_s=cases.RUN_DURATION_S)
        victim = max(scenario.nodes, key=lambda node: node.speed).name
        with start_run(scenario, ONE_MACHINE, PoolOptions(), RunOptions()) as run:
            run.advance_to(START_S)
            for is_yielding in (False, True):
                parameters = (run, scenario, victim, is_yielding)
                child = multiprocessing.get_context("fork").Process(
                    target=measure_render, args=parameters
                )
                child.start()
                child.join()


if __name__ == "__main__":
    main()
