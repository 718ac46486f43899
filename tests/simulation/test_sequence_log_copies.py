"""After a leader's death, a worker's copy of the sequence log has every token that was sent."""

from layerpool.leader.epochs import EpochManager
from layerpool.leader.term import Phase
from layerpool.leader.transitions import PlanTransitions
from tests.simulation.test_usage_after_failures import find_leader, pool, start_stream

__all__ = ["pool"]


def kill_leader_and_check_log(pool, leader, client):
    leader.process.kill(resets_connections=True)
    client.cancel_request()
    pool.run_for(0.25)  # delivers the frames in flight, and precedes the takeover
    logs = [worker.node.sequence_log.export_log(worker.node.stamp) for worker in pool.workers]
    prefixes = [entry.token_ids[: client.token_count] for log in logs for entry in log.entries]
    assert client.expected_token_ids[: client.token_count] in prefixes


def test_log_has_the_tokens_after_two_plans_in_direct_succession(pool, monkeypatch):
    """The workers are not sent the first plan, because the second one is already pending."""
    leader = find_leader(pool)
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
    kill_leader_and_check_log(pool, leader, client)


def test_log_has_a_token_that_is_committed_during_a_recovery(pool, monkeypatch):
    leader = find_leader(pool)
    client, term = start_stream(pool, leader), leader.leaders[0].controller.term
    [token_count] = [
        len(sequence.output_token_ids)
        for content_id, sequence in term.scheduler.sequences.items()
        if content_id.startswith(client.request_id)
    ]
    with monkeypatch.context() as patch:
        patch.setattr(PlanTransitions, "update_plans", lambda *_: None)
        term.enter_phase(pool.clock.now_s, Phase.RECOVERING)
        pool.wait_until(lambda: client.token_count > token_count, 5)
    kill_leader_and_check_log(pool, leader, client)


def test_first_copy_of_the_log_does_not_wait_for_the_refill(pool, monkeypatch):
    monkeypatch.setattr("layerpool.leader.sequence_state.NEW_LOG_COPY_DELAY_S", 1000)
    for worker in pool.workers:
        worker.process.kill(resets_connections=True)
        worker.start_process()
    pool.run_for(30)
    leader = find_leader(pool)
    kill_leader_and_check_log(pool, leader, start_stream(pool, leader))
