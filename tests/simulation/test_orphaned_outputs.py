"""After a coordinator's death, a leader has every token that the coordinator sent to a client."""

import contextlib

import pytest
from msgspec.structs import replace

from layerpool.environment import get_time_s
from layerpool.leader import recent_outputs, takeover
from layerpool.leader.epochs import EpochManager
from layerpool.leader.term import Phase
from layerpool.leader.transitions import PlanTransitions
from tests.simulation.machines import CoordinatorMachine
from tests.simulation.test_planned_moves import ScriptedPool


@contextlib.contextmanager
def start_pool_with_three_coordinators(slot_counts):
    pool = ScriptedPool(slot_counts)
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


def find_coordinator(pool, is_leader=True):
    return next(x for x in pool.coordinators if x.service and bool(x.leaders) == is_leader)


def start_stream(pool, machine, max_tokens=100, prompt_length=4):
    """Return a client of `machine` that has received three tokens."""
    coordinators, pool.coordinators = pool.coordinators, [machine]
    client = pool.start_stream(prompt_length, max_tokens)
    pool.coordinators = coordinators
    pool.wait_until(lambda: client.token_count >= 3, 20)
    return client


def kill_and_get_orphaned_output(pool, machine, client):
    """Return the output that a leader then hands to its gateway, which counts it."""
    machine.process.kill(resets_connections=True)
    client.cancel_request()
    pool.run_for(12)
    outputs = find_coordinator(pool).service.pop_orphaned_outputs()
    [output] = [output for output in outputs if output.request_id == client.request_id]
    assert output.token_ids[: client.token_count] == client.expected_token_ids[: client.token_count]
    return output


def test_log_has_the_tokens_after_two_plans_in_direct_succession(pool, monkeypatch):
    """The workers are not sent the first plan, because the second one is already pending."""
    leader = find_coordinator(pool)
    client, term = start_stream(pool, leader), leader.leaders[0].controller.term
    activate_plan = EpochManager.activate_plan

    def write_plan_later():
        plan = term.epochs.last_plan
        arguments = plan.stages, plan.prompt_stages, plan.incarnations, "a move", 0, []
        pool.world.driver.call_later(
            1, leader.process.call_soon, term.port.write_plan, term.epochs.propose_plan(*arguments)
        )

    def activate_and_propose_plan(epochs, *arguments):
        monkeypatch.setattr(EpochManager, "activate_plan", activate_plan)
        plan = activate_plan(epochs, *arguments)
        write_plan_later()
        return plan

    monkeypatch.setattr(EpochManager, "activate_plan", activate_and_propose_plan)
    final_epoch = term.epochs.max_epoch + 2
    write_plan_later()
    pool.wait_until(lambda: term.epochs.last_plan.epoch >= final_epoch, 5)
    pool.run_for(2)
    kill_and_get_orphaned_output(pool, leader, client)


def test_log_has_a_token_that_is_committed_during_a_recovery(pool, monkeypatch):
    leader = find_coordinator(pool)
    client, term = start_stream(pool, leader), leader.leaders[0].controller.term
    token_count = len(term.scheduler.sequences[client.request_id].output_token_ids)
    with monkeypatch.context() as patch:
        patch.setattr(PlanTransitions, "update_plans", lambda *_: None)
        term.enter_phase(pool.clock.now_s, Phase.RECOVERING)
        pool.wait_until(lambda: client.token_count > token_count, 5)
    kill_and_get_orphaned_output(pool, leader, client)


@pytest.mark.parametrize("is_leader", [False, True])
def test_finished_output_outlives_its_coordinator(pool, is_leader):
    machine = find_coordinator(pool, is_leader)
    client = start_stream(pool, machine, max_tokens=10)
    pool.wait_until(lambda: client.is_done, 20)
    pool.run_for(5)
    kill_and_get_orphaned_output(pool, machine, client)


@pytest.mark.parametrize("is_leader", [False, True])
def test_gateways_learn_when_the_orphaned_outputs_are_counted(pool, is_leader):
    def list_confirmations():
        machines, times_s = [x for x in pool.coordinators if x is not failed], {}
        for machine in machines:  # each process has its own clock
            machine.process.call_soon(lambda x=machine: times_s.update({x.name: get_time_s()}))
        pool.run_for(1)
        return [x.service.has_counted_outputs(times_s[x.name]) for x in machines]

    failed = find_coordinator(pool, is_leader)
    client = start_stream(pool, failed)
    assert list_confirmations() == [True, True]
    failed.process.kill(resets_connections=True)
    client.cancel_request()
    pool.run_for(0.5)
    for _ in range(12):  # includes the time without a leader, and the takeover
        assert list_confirmations() == [False, False]
    service = find_coordinator(pool).service
    assert service.pop_orphaned_outputs()
    assert list_confirmations() == [False, False]
    service.confirm_orphaned_outputs()
    assert list_confirmations() == [True, True]


def test_closed_stream_has_only_the_tokens_that_its_gateway_received(pool):
    follower = find_coordinator(pool, is_leader=False)
    client = start_stream(pool, follower)
    client.cancel_request()
    pool.run_for(8)
    assert len(kill_and_get_orphaned_output(pool, follower, client).token_ids) == client.token_count


def test_preempted_output_outlives_its_leader(pool):
    leader = find_coordinator(pool)
    client, scheduler = start_stream(pool, leader), leader.leaders[0].controller.scheduler
    scheduler._get_limited_capacity = lambda: 0
    scheduler._preempt_sequence(pool.clock.now_s, scheduler.sequences[client.request_id])
    pool.run_for(2)
    assert not scheduler.admitted
    kill_and_get_orphaned_output(pool, leader, client)


def test_first_copy_of_the_log_does_not_wait_for_the_refill(pool, monkeypatch):
    monkeypatch.setattr("layerpool.leader.sequence_state.NEW_LOG_COPY_DELAY_S", 1000)
    for worker in pool.workers:
        worker.process.kill(resets_connections=True)
        worker.start_process()
    pool.run_for(30)
    leader = find_coordinator(pool)
    kill_and_get_orphaned_output(pool, leader, start_stream(pool, leader))


@pytest.mark.parametrize("is_reply_late", [False, True])
def test_log_counts_if_it_is_too_late_for_the_takeover(pool, monkeypatch, is_reply_late):
    def end_takeover(self, now_s, member_count):
        if is_reply_late:
            request_log(self, now_s, member_count)
        return False

    request_log, leader = takeover.Takeover.request_log, find_coordinator(pool)
    client = start_stream(pool, leader)
    monkeypatch.setattr(takeover.Takeover, "request_log", end_takeover)
    kill_and_get_orphaned_output(pool, leader, client)


@pytest.mark.parametrize("max_tokens", [3, 40])
def test_successor_repeats_the_cached_token_count(pool, max_tokens):
    leader = find_coordinator(pool)
    for token_count in 3, max_tokens:  # the second request reuses a block of the first
        pool.clients.clear()
        client = start_stream(pool, leader, token_count, prompt_length=40)
    request = leader.registry._get_cached_generation(client.request_id).record.request
    assert kill_and_get_orphaned_output(pool, leader, client).cached_token_count == 32
    successor = find_coordinator(pool)
    request, streams = replace(request, cache_group="another"), []  # this would reuse no block
    successor.process.call_soon(
        lambda: streams.append(successor.service.open_stream(request, [], None))
    )
    pool.wait_until(lambda: streams and streams[0].token_ids, 20)
    assert streams[0].cached_token_count == 32


def test_ended_outputs_survive_two_failovers_and_then_expire(pool):
    client = start_stream(pool, find_coordinator(pool), max_tokens=5)
    pool.wait_until(lambda: client.is_done, 20)
    for _ in range(2):
        kill_and_get_orphaned_output(pool, find_coordinator(pool), client)
    pool.run_for(recent_outputs.RETENTION_S)
    for node in (worker.node for worker in pool.workers):
        assert not node.sequence_log.export_log(node.stamp).ended_outputs
