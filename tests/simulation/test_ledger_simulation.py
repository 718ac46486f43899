"""The quick set with limits. `python -m tests.simulation --limits --seeds 1000` runs more."""

import pytest

from layerpool.gateway.requests.generation import Generation
from layerpool.leader.requests import RequestTable
from layerpool.ledger.committer import HeadWriter
from layerpool.ledger.ledger import RequestLedger
from layerpool.ledger.persistence import RequestWriter
from layerpool.ledger.requests import Request
from layerpool.ledger.write_log import WriteLog
from layerpool.protocol.ledger import RequestPhase
from tests.simulation.__main__ import run_seed
from tests.simulation.ledger_pool import LedgerPool
from tests.simulation.planted_bugs import replace_source

QUICK_SEED_COUNT = 20
REGRESSION_SEEDS = (54, 413, 510, 666, 804)
MAX_DETECTION_SEED_COUNT = 200


@pytest.mark.parametrize("seed", [*range(QUICK_SEED_COUNT), *REGRESSION_SEEDS])
def test_invariants_hold(seed):
    pool = LedgerPool(seed)
    pool.run()
    assert pool.counts["token"]


def test_request_whose_gateway_dies_at_its_admission_may_lose_its_reservation():
    """Its record has several parts, and its client does not return."""

    def kill_gateway(client, machine):
        record_admission(client, machine)
        state = pool.ledger_checker.states.get(client.request_id)
        if state and state.is_id_pending and state.record_part_count > 1 and not killed_ids:
            killed_ids.add(client.request_id)
            client.is_done = True
            machine.process.kill(resets_connections=True)
            pool.world.driver.call_later(1, machine.start_process)

    closed_count = 0
    for seed in 1, 4, 10, 11:  # with small parts
        pool, killed_ids = LedgerPool(seed), set()
        record_admission = pool.ledger_checker.record_admission
        pool.ledger_checker.record_admission = kill_gateway
        pool.run()
        closed_count += pool.counts["unconfirmed_id"]
    assert closed_count


def grant_before_commit(monkeypatch):
    replace_source(monkeypatch, RequestWriter, "_log_writes", "self.is_store_failing", "True")


def compute_beyond_grant(monkeypatch):
    monkeypatch.setattr(RequestTable, "_get_granted_count", lambda *arguments: 10**9)


def drop_lost_grants(monkeypatch):
    replace_source(monkeypatch, Request, "remove_grant", "if is_lost:", "if False:")


def charge_grant_after_end(monkeypatch):
    replace_source(monkeypatch, Request, "set_phase", "lost_grants={}, ", "")


def ignore_reservations(monkeypatch):
    monkeypatch.setattr(Request, "uncharged_count", 0)


def release_interrupted_requests(monkeypatch):
    old_text = "is_interrupted and state.is_id_sent"
    replace_source(monkeypatch, RequestLedger, "_stop_unread_request", old_text, "False")


def close_pending_requests_of_healthy_gateways(monkeypatch):
    def close_request(ledger, request):
        request.update_state(grants={})
        request.set_phase(RequestPhase.CLOSED)

    monkeypatch.setattr(RequestLedger, "_confirm_id", close_request)


def resume_without_slot(monkeypatch):
    old_text = "self.accounts.get_limits(key_id).max_concurrent_requests"
    replace_source(monkeypatch, RequestLedger, "_assign_slots", old_text, "None")


def cancel_after_end(monkeypatch):
    def cancel_request(ledger, request):
        request.update_state(phase=RequestPhase.RUNNING)
        ledger._end_request(request, RequestPhase.CANCELLED)

    monkeypatch.setattr(RequestLedger, "cancel_request", cancel_request)


def show_unstored_tokens(monkeypatch):
    visible_token_count = property(lambda generation: len(generation.output.token_ids))
    monkeypatch.setattr(Generation, "visible_token_count", visible_token_count)


def never_reassign_background_requests(monkeypatch):
    monkeypatch.setattr(RequestLedger, "_assign_background_requests", lambda ledger: None)


def commit_without_condition(monkeypatch):
    old_text = "{HEAD_KEY: self._revision, **self._claim}"
    replace_source(monkeypatch, HeadWriter, "commit_writes", old_text, "{}")


def keep_expired_content(monkeypatch):
    monkeypatch.setattr(WriteLog, "append_deletes", lambda log, store_keys: None)


def keep_idle_requests(monkeypatch):
    monkeypatch.setattr(RequestLedger, "_evict_idle_requests", lambda ledger: None)


@pytest.mark.long_running
@pytest.mark.parametrize(
    ("plant_bug", "invariants"),
    [
        (grant_before_commit, "grant:"),
        (compute_beyond_grant, "grant:"),
        (drop_lost_grants, "grant:"),
        (charge_grant_after_end, "charge:"),
        (ignore_reservations, "daily limit:"),
        (release_interrupted_requests, "reservation:"),
        (close_pending_requests_of_healthy_gateways, "reservation:"),
        (resume_without_slot, "concurrency:"),
        (cancel_after_end, "final state:"),
        (show_unstored_tokens, "retraction:"),
        (never_reassign_background_requests, "liveness:"),
        (commit_without_condition, ("retraction:", "final state:", "grant:", "stored state:")),
        (keep_expired_content, "ledger leak:"),
        (keep_idle_requests, "ledger leak:"),
    ],
)
def test_planted_bug_is_detected(monkeypatch, plant_bug, invariants):
    plant_bug(monkeypatch)
    seeds = range(MAX_DETECTION_SEED_COUNT)
    assert any((run_seed(seed, has_limits=True)[1] or "").startswith(invariants) for seed in seeds)
