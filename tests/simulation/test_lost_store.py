"""What a coordinator does that has lost the store, but reaches all nodes."""

import pytest

from layerpool.gateway.endpoints import responses
from layerpool.gateway.openai.parameters import ResponseBody
from layerpool.simulation.clients import create_api_key
from layerpool.simulation.store import STORE_HOST
from layerpool.store.watch import MAX_AUTHORITY_AGE_S
from tests.simulation.coordinator_cuts import start_replicated_pool


@pytest.fixture
def pool():
    with start_replicated_pool([8]) as pool:
        yield pool


def list_plain_gateways(pool):
    return [machine for machine in pool.coordinators if not (machine.leaders or machine.ledger)]


@pytest.mark.parametrize("is_revoked", [False, True])
def test_stream_gets_no_token_while_its_key_cannot_be_verified(pool, is_revoked):
    """The gateway reaches the leader, but not the ledger, which would end the stream."""
    host, machine = pool.arrange_roles("ledger"), list_plain_gateways(pool)[0]
    client = pool.start_stream_on(machine, 100)
    pool.wait_until(lambda: client.token_count, 10)
    pool.cut_connections([(machine.name, STORE_HOST), (machine.name, host.name)])
    pool.network.block_pairs([(STORE_HOST, machine.name)])
    create_api_key(pool.store, client._key.id, is_revoked=is_revoked)
    pool.run_for(MAX_AUTHORITY_AGE_S)
    token_count = client.token_count
    pool.run_for(10)
    assert client.token_count == token_count < 100
    errors = []
    pool.checker.check_stream_error = lambda error: (errors.append(error), client.cancel_request())
    pool.network.unblock_pairs([(STORE_HOST, machine.name)])
    pool.restore_connections()
    pool.wait_until(lambda: client.is_done, 60)
    assert client.token_count == (token_count if is_revoked else 100)
    assert [error["code"] for error in errors] == ["invalid_api_key"] * is_revoked


@pytest.mark.parametrize("is_creator_killed", [False, True])
def test_background_responses_leave_a_coordinator_without_the_store(pool, is_creator_killed):
    """They have started there, or are assigned to it after the loss of their coordinator."""
    pool.arrange_roles("both")
    machine, other = list_plain_gateways(pool)
    creator = other if is_creator_killed else machine
    body = ResponseBody(input="1 2", max_output_tokens=100, background=True)

    async def create_response():
        admission = creator.admissions.admit_request("response", body, pool.api_keys["key-0"])
        [generation] = await admission
        with creator.registry.attach_reader(generation):
            await responses.wait_for_stored_id(generation)
        return generation.request_id

    tasks = [creator.process.create_task(create_response()) for _ in range(3)]
    pool.wait_until(lambda: all(task.done() for task in tasks), 10)
    pool.cut_connections([(machine.name, STORE_HOST)])
    if is_creator_killed:
        creator.process.kill(resets_connections=True)
    requests = [pool.find_ledger_host().ledger.requests[task.result()] for task in tasks]
    pool.wait_until(lambda: all(x.state.token_count == 100 for x in requests), 120)


def test_ledger_refuses_a_gateway_that_has_read_another_store(pool):
    """The coordinator that a restore has replaced knows the claim of an earlier ledger."""
    machine, host = list_plain_gateways(pool)[0], pool.find_ledger_host()
    ledger_host = machine.service._ledger_host
    task = machine.process.create_task(
        ledger_host._connect_gateway(host.address, f"{host.name} 999")
    )
    pool.wait_until(task.done, 5)
    assert isinstance(task.exception(), EOFError | ConnectionError)
    assert machine.service.ledger.is_connected
