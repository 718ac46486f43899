"""Runs many seeds, or prints the events of one: `python -m tests.simulation --help`."""

import argparse
import functools
import gc
import multiprocessing
import sys
import time
import traceback
from collections import Counter

import pytest

from layerpool.simulation.clock import InvariantError
from tests.simulation.drafts import add_drafts
from tests.simulation.ledger_pool import LedgerPool
from tests.simulation.pool import SimulatedPool
from tests.simulation.standby_sources import randomize_standby_sources
from tests.simulation.test_routes import randomize_routes

FIRST_STANDBY_SOURCE_SEED = 400_000  # the regression seeds below it keep their events


def create_pool(seed, has_limits=False):
    if has_limits:
        return LedgerPool(seed)
    return SimulatedPool(seed, is_scattered=seed % 4 == 1)


def run_pool(pool, has_drafts=False):
    """Odd seeds override the planner's routes, which in pools this small are seldom two."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        if pool.seed % 2 and not isinstance(pool, LedgerPool):
            randomize_routes(monkeypatch, pool)
        if pool.seed >= FIRST_STANDBY_SOURCE_SEED and pool.seed % 3:
            randomize_standby_sources(monkeypatch, pool)
        if has_drafts:
            add_drafts(monkeypatch, pool)
        pool.run()


def run_seed(seed, has_limits=False, has_drafts=False):
    """Return the seed, its failure or None, and its counters."""
    pool, failure = create_pool(seed, has_limits), None
    try:
        run_pool(pool, has_drafts)
    except InvariantError as error:
        failure = str(error)
    except Exception as error:
        frame = traceback.extract_tb(error.__traceback__)[-1]
        failure = f"crash: {error!r} in {frame.name}, {frame.filename}:{frame.lineno}"
    pool.counts["simulated_s"] = round(pool.clock.now_s)
    return seed, failure, pool.counts


def print_events(seed, has_limits, has_drafts):
    pool = create_pool(seed, has_limits)
    try:
        run_pool(pool, has_drafts)
    finally:
        print("\n".join(pool.events), flush=True)


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.simulation")
    parser.add_argument("--seeds", type=int, default=100, help="number of seeds to run")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=1, help="number of processes")
    parser.add_argument("--replay", type=int, metavar="SEED", help="print the events of one seed")
    parser.add_argument(
        "--limits",
        action="store_true",
        help="add keys with limits, background responses, and faults of the request ledger",
    )
    parser.add_argument(
        "--drafts", action="store_true", help="add drafts that are right part of the time"
    )
    arguments = parser.parse_args()
    if arguments.replay is not None:
        print_events(arguments.replay, arguments.limits, arguments.drafts)
        return 0
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    totals, failure_count, start_s = Counter(), 0, time.monotonic()
    gc.freeze()
    with multiprocessing.get_context("fork").Pool(arguments.jobs) as processes:
        run = functools.partial(run_seed, has_limits=arguments.limits, has_drafts=arguments.drafts)
        for seed, failure, counts in processes.imap_unordered(run, seeds):
            totals.update(counts)
            if failure:
                failure_count += 1
                print(f"seed {seed}: {failure}", flush=True)
    print(", ".join(f"{name} {count}" for name, count in sorted(totals.items())))
    duration_s = time.monotonic() - start_s
    print(f"{len(seeds) - failure_count} of {len(seeds)} seeds passed in {duration_s:.0f} s")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
