"""After a coordinator's death, a key is charged every token that its client received."""

import contextlib

import pytest

from layerpool.ledger import layout
from layerpool.ledger.ledger import GATEWAY_TIMEOUT_S
from layerpool.protocol.ledger import Usage
from tests.simulation.machines import CoordinatorMachine
from tests.simulation.test_planned_moves import ScriptedPool

FAILOVER_TIME_S = 6.0


@contextlib.contextmanager
def start_pool_with_three_coordinators(slot_counts, **settings):
    pool = ScriptedPool(slot_counts, **settings)
    for name in "coordinator-1", "coordinator-2":
        pool.machines[name] = CoordinatorMachine(pool, name)
        pool.coordinators.append(pool.machines[name])
    with contextlib.ExitStack() as stack:
        stack.enter_context(pool.world.activate(pool.record_event))
        stack.callback(pool._stop_pool)
        for machine in pool.machines.values():
            machine.start_process()
        pool.run_for(30)
        yield pool


@pytest.fixture
def pool():
    with start_pool_with_three_coordinators([8, 8]) as pool:
        yield pool


@pytest.fixture(params=["leader", "ledger", "gateway"])
def machine(pool, request):
    """A coordinator with that role. `gateway` has neither of the other two."""
    others = [x for x in pool.coordinators if not (x.leaders or x.ledger)]
    [ledger_host] = [x for x in pool.coordinators if x.ledger]
    return {"leader": find_leader(pool), "ledger": ledger_host, "gateway": others[0]}[request.param]


def find_leader(pool):
    return next(machine for machine in pool.coordinators if machine.leaders)


def start_stream(pool, machine, max_tokens=100, prompt_length=4):
    """Return a client of `machine` that has received three tokens."""
    coordinators, pool.coordinators = pool.coordinators, [machine]
    client = pool.start_stream(prompt_length, max_tokens)
    client._key, pool.coordinators = pool.api_keys["key-0"], coordinators
    pool.wait_until(lambda: client.token_count >= 3, 20)
    return client


def read_usage(pool):
    return layout.decode_usage(pool.store.get(layout.TOTAL_USAGE_PREFIX + "key-0").value)


def kill_coordinator(pool, machine):
    machine.process.kill(resets_connections=True)
    pool.run_for(FAILOVER_TIME_S + GATEWAY_TIMEOUT_S)


def test_abandoned_stream_of_a_lost_gateway_is_charged_its_grant(pool, machine):
    client = start_stream(pool, machine, max_tokens=100)
    client.is_done = True  # it does not resume
    kill_coordinator(pool, machine)
    assert read_usage(pool) == Usage(1, 4, 0, 100)


def test_finished_output_is_charged_exactly_after_its_coordinator_dies(pool, machine):
    client = start_stream(pool, machine, max_tokens=10)
    pool.wait_until(lambda: client.is_done, 20)
    kill_coordinator(pool, machine)
    assert read_usage(pool) == Usage(1, 4, 0, 10)


def test_closed_stream_is_charged_only_the_tokens_that_its_client_received(pool, machine):
    client = start_stream(pool, machine)
    client.cancel_request()
    pool.run_for(8)
    kill_coordinator(pool, machine)
    assert read_usage(pool) == Usage(1, 4, 0, client.token_count)


@pytest.mark.parametrize("max_tokens", [3, 40])
def test_cached_token_count_outlives_its_coordinator(pool, machine, max_tokens):
    for token_count in 3, max_tokens:  # the second request reuses a block of the first
        pool.clients.clear()
        client = start_stream(pool, machine, token_count, prompt_length=40)
    kill_coordinator(pool, machine)
    pool.wait_until(lambda: client.is_done, 60)
    pool.run_for(1)
    assert read_usage(pool) == Usage(2, 80, 32, 3 + max_tokens)
