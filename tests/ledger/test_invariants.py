"""The ledger's invariants in random histories of requests, failures, days and limits."""

import itertools
import os
import random
from collections import Counter, defaultdict
from dataclasses import dataclass, field

import pytest
from msgspec.structs import astuple

from layerpool.ledger import layout
from layerpool.ledger.accounts import KeyLimits
from layerpool.ledger.client import CALL_TIMEOUT_S
from layerpool.protocol.ledger import (
    FINAL_PHASES,
    GRANT_TOKEN_COUNT,
    Admit,
    Failure,
    Report,
    RequestPhase,
    Usage,
)
from tests.ledger.harness import (
    PROMPT_TOKEN_COUNT,
    RETENTION,
    LedgerHarness,
    create_admission,
    create_chunk,
)

SEED_COUNT = int(os.environ.get("LAYERPOOL_LEDGER_SEED_COUNT", "200"))
SEEDS_PER_TEST, STEP_COUNT = 20, 600
KEY_IDS = "key-a", "key-b"
DAILY_LIMITS = 300, 900, 2500, 6000
REPORT_TOKEN_COUNT, LOGPROB_BYTES = 128, 100
MAX_VALUE_BYTES = 2**15


@dataclass
class RequestFacts:
    """What only the test knows."""

    admit: Admit
    length: int  # of its output, unless `max_tokens` is lower
    logprob_bytes: int
    created_s: float
    is_acknowledged: bool = False
    is_abandoned: bool = False
    computed_count: int = 0
    sent_count: int = 0
    charged_usage: Usage = field(default_factory=Usage)  # in its last stored state
    final_result: tuple | None = None


@dataclass
class ModelGeneration:
    """A gateway's side of a request, by the rules of `Generation`."""

    status: str
    serial: int
    admit: Admit | None = None  # until the ledger has stored it
    token_count: int = 0
    reported_count: int = 0
    stored_count: int = 0
    granted_count: int = 0
    max_tokens: int = 0


class History:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.harness = LedgerHarness()
        self.requests = {}
        self.gateways = {}  # by id: the generations by request id
        self.connected_ids = []
        self.ids = itertools.count(1)
        self.max_limits = Counter()
        self.committed_counts = Counter()  # used and reserved tokens by key id, at the last step
        self.phase_counts = Counter()
        self.has_fixed_limits = seed % 2 == 0
        for key_id in KEY_IDS:
            self.set_limits(key_id)
        for _ in range(3):
            self.start_gateway()

    @property
    def ledger(self):
        return self.harness.ledger

    def run_history(self):
        weights = {
            self.admit_request: 8,
            self.generate_tokens: 25,
            self.report_generation: 20,
            self.commit_transactions: 20,
            self.deliver_updates: 20,
            self.stop_generation: 4,
            self.resume_request: 6,
            self.change_request: 2,
            self.advance_time: 5,
            self.disconnect_gateway: 1.5,
            self.kill_gateway: 0.7,
            self.connect_gateway: 3,
            self.restart_ledger: 1,
            self.advance_day: 0.7,
            self.change_limits: 0.5,
        }
        for step in self.random.choices(list(weights), list(weights.values()), k=STEP_COUNT):
            step()
            self.check_memory()
        self.finish_history()

    # Gateways.

    def start_gateway(self):
        self.gateways[f"gateway-{next(self.ids)}"] = {}
        self.connect_gateway()

    def connect_gateway(self):
        for gateway_id in [x for x in self.gateways if x not in self.connected_ids]:
            self.connected_ids.append(gateway_id)
            self.harness.updates[gateway_id].clear()
            self.ledger.connect_gateway(gateway_id)
            for request_id, generation in list(self.gateways[gateway_id].items()):
                generation.reported_count = generation.stored_count
                if generation.admit:
                    self.send_admission(gateway_id, generation.admit)
                else:
                    self.send_reports(gateway_id, request_id)

    def disconnect_gateway(self, gateway_id=None):
        gateway_id = gateway_id or self.random.choice(list(self.gateways))
        if gateway_id in self.connected_ids:
            self.connected_ids.remove(gateway_id)
            self.ledger.disconnect_gateway(gateway_id)

    def kill_gateway(self):
        self.disconnect_gateway(gateway_id := self.random.choice(list(self.gateways)))
        del self.gateways[gateway_id]
        self.gateways[f"gateway-{next(self.ids)}"] = {}

    def select_generation(self, status=None):
        generations = [
            (gateway_id, request_id, generation)
            for gateway_id, generations in self.gateways.items()
            for request_id, generation in generations.items()
            if status in (None, generation.status)
        ]
        return self.random.choice(generations) if generations else (None, None, None)

    def set_status(self, gateway_id, request_id, status):
        generation = self.gateways[gateway_id][request_id]
        generation.status, generation.serial, generation.granted_count = status, next(self.ids), 0
        self.send_reports(gateway_id, request_id)

    def send_reports(self, gateway_id, request_id):
        generation, facts = self.gateways[gateway_id][request_id], self.requests[request_id]
        if gateway_id not in self.connected_ids or generation.admit:
            return
        end = generation.token_count
        start, generation.reported_count = min(generation.reported_count, end), end
        for index in range(start, max(end, start + 1), REPORT_TOKEN_COUNT):
            chunk = create_chunk(index, min(index + REPORT_TOKEN_COUNT, end), facts.logprob_bytes)
            status = generation.status if chunk.end_token_index == end else "partial"
            fields = {"failure": Failure("", ""), "is_id_sent": facts.is_acknowledged}
            report = Report(request_id, generation.serial, status, chunk, **fields)
            self.harness.apply_report(gateway_id, report)

    def send_admission(self, gateway_id, admit):
        if gateway_id in self.connected_ids and self.harness.admit_request(gateway_id, admit):
            del self.gateways[gateway_id][admit.choices[0].request_id]

    def deliver_updates(self):
        for gateway_id in self.connected_ids:
            updates = self.harness.updates[gateway_id]
            for _ in range(self.random.randint(len(updates) // 2, len(updates))):
                self.apply_update(gateway_id, updates.pop(0))

    def apply_update(self, gateway_id, update):
        request_id, state, generations = update.request_id, update.state, self.gateways[gateway_id]
        facts = self.requests[request_id]
        if facts.admit.is_background and update.granted_count:
            generations.setdefault(request_id, ModelGeneration("running", 0))
        if (generation := generations.get(request_id)) is None:
            return
        if update.has_gap:
            generation.reported_count = state.token_count if state else 0
            return self.send_reports(gateway_id, request_id)
        is_current = update.serial == generation.serial
        if state is None or state.phase is RequestPhase.DELETED:
            if generation.status == "running":
                return self.set_status(gateway_id, request_id, "closed")
        elif generation.status != "abandoned":
            facts.is_acknowledged |= generation.admit is not None
            generation.admit, generation.max_tokens = None, state.max_tokens
            generation.stored_count = state.token_count
            generation.token_count = max(generation.token_count, state.token_count)
            generation.reported_count = max(generation.reported_count, state.token_count)
            facts.sent_count = max(facts.sent_count, state.token_count)
            if state.phase in FINAL_PHASES:
                del generations[request_id]
                return
            if state.is_background and (is_current or generation.status == "running"):
                generation.status, generation.granted_count = "running", update.granted_count
                return
            if is_current and generation.status == "running":
                generation.granted_count = update.granted_count
                if update.refusal:
                    return self.set_status(gateway_id, request_id, "closed")
        if is_current and generation.status != "running":
            del generations[request_id]

    # Clients.

    def admit_request(self):
        request_id, gateway_id = (
            f"request-{next(self.ids)}",
            self.random.choice(list(self.gateways)),
        )
        admit = create_admission(
            request_id,
            self.random.choice(KEY_IDS),
            self.random.choice([5, 300, 700, 2000]),
            serial=next(self.ids),
            is_background=self.random.random() < 0.25,
            is_id_sent=self.random.random() < 0.8,
            is_id_pending=len(self.requests) % 3 == 0,
        )
        length, logprob_bytes = self.random.randint(1, 800), self.random.choice([0, LOGPROB_BYTES])
        self.requests[request_id] = RequestFacts(
            admit, length, logprob_bytes, self.ledger.clock.uptime_s
        )
        self.gateways[gateway_id][request_id] = ModelGeneration("running", admit.serial, admit)
        self.send_admission(gateway_id, admit)

    def generate_tokens(self):
        gateway_id, request_id, generation = self.select_generation("running")
        if generation is None or not generation.granted_count:
            return
        facts = self.requests[request_id]
        length = min(facts.length, generation.max_tokens)
        end = min(generation.token_count + self.random.randint(1, 200), generation.granted_count)
        generation.token_count = min(max(generation.token_count, end), length)
        facts.computed_count = max(facts.computed_count, generation.token_count)
        if not facts.admit.is_background:
            facts.sent_count = max(facts.sent_count, generation.token_count)
        if generation.token_count == length:
            self.set_status(gateway_id, request_id, "completed")

    def report_generation(self):
        gateway_id, request_id, generation = self.select_generation()
        if generation:
            self.send_reports(gateway_id, request_id)

    def stop_generation(self):
        gateway_id, request_id, generation = self.select_generation("running")
        if generation is None:
            return
        facts = self.requests[request_id]
        status = (
            "failed" if facts.admit.is_background else self.random.choice(["closed", "interrupted"])
        )
        if generation.admit:
            self.abandon_admission(gateway_id, request_id)
        else:
            self.set_status(gateway_id, request_id, status)

    def abandon_admission(self, gateway_id, request_id):
        self.gateways[gateway_id][request_id].admit = None
        self.requests[request_id].is_abandoned = True
        self.set_status(gateway_id, request_id, "abandoned")

    def select_request(self):
        """Return one of the newest requests whose id a client has."""
        request_ids = [
            k for k, x in self.requests.items() if x.is_acknowledged and not x.is_abandoned
        ]
        request_id = self.random.choice(request_ids[-8:] or ["unknown"])
        request = self.harness.load_request(request_id)
        return request and self.ledger.find_request(request_id, request.state.key_id)

    def resume_request(self):
        request, gateway_id = self.select_request(), self.random.choice(list(self.gateways))
        if request and not request.state.is_background:
            generations = self.gateways[gateway_id]
            generation = generations.setdefault(request.request_id, ModelGeneration("closed", 0))
            if generation.status in ("closed", "interrupted"):
                self.set_status(gateway_id, request.request_id, "running")

    def change_request(self):
        ledger = self.ledger
        actions = ledger.cancel_request, ledger.delete_request, ledger.release_request
        if request := self.select_request():
            self.random.choice([*actions, ledger.read_request])(request)

    # The ledger's environment.

    def commit_transactions(self, max_count=None):
        for _ in range(max_count or self.random.randint(1, 8)):
            if self.ledger.writer.log:
                self.check_store(self.harness.commit_transaction())

    def restart_ledger(self):
        self.connected_ids.clear()
        self.harness.restart_ledger()
        self.committed_counts = self.max_limits.copy()  # the store may precede a lower limit

    def advance_time(self):
        self.ledger.handle_tick(self.random.choice([0.1, 1, 5, 10]), self.random.random() < 0.9)
        self.harness.expire_requests()
        oldest_s = self.ledger.clock.uptime_s - CALL_TIMEOUT_S
        for gateway_id, generations in self.gateways.items():
            for request_id, generation in generations.items():
                if generation.admit and self.requests[request_id].created_s < oldest_s:
                    self.abandon_admission(gateway_id, request_id)

    def advance_day(self):
        self.harness.advance_day()

    def change_limits(self):
        if not self.has_fixed_limits:
            self.set_limits(self.random.choice(KEY_IDS))
            self.ledger.apply_limits(KEY_IDS)

    def set_limits(self, key_id):
        limits = KeyLimits(self.random.choice([None, 1, 3]), self.random.choice(DAILY_LIMITS))
        self.harness.limits[key_id] = limits
        self.max_limits[key_id] = max(self.max_limits[key_id], limits.max_tokens_per_day)

    # Checks.

    def check_memory(self):
        counts = Counter({x: self.ledger.accounts.count_used_tokens(x) for x in KEY_IDS})
        running_counts = Counter()
        for request in self.ledger.requests.values():
            request.validate_state()
            state = request.state
            charged_count = state.charged_usage.completion_token_count
            counts[state.key_id] += max(state.reserved_count - charged_count, 0)
            running_counts[state.key_id] += state.phase is RequestPhase.RUNNING
        for key_id in KEY_IDS:
            limits, accounts = self.harness.limits[key_id], self.ledger.accounts
            reserved_count = accounts.by_key[key_id].reserved_count
            assert accounts.count_used_tokens(key_id) + reserved_count == counts[key_id]
            assert counts[key_id] <= max(limits.max_tokens_per_day, self.committed_counts[key_id])
            if self.has_fixed_limits and limits.max_concurrent_requests:
                assert running_counts[key_id] <= limits.max_concurrent_requests
        self.committed_counts = counts
        for generations in self.gateways.values():
            for request_id in generations:
                self.check_sent_tokens(request_id)

    def check_sent_tokens(self, request_id):
        """A crash of everything at this moment must not lose a sent token's charge."""
        facts, state = self.requests[request_id], self.harness.read_state(request_id)
        grants = state.grants.values() if state and not state.is_background else ()
        charged_count = max([facts.charged_usage.completion_token_count, *grants])
        assert facts.sent_count <= charged_count or facts.is_abandoned

    def check_store(self, writes):
        assert all(len(value or b"") <= MAX_VALUE_BYTES for value in writes.values())
        for store_key, value in writes.items():
            if value and store_key.startswith((layout.ACTIVE_PREFIX, layout.INACTIVE_PREFIX)):
                self.check_stored_request(store_key.rpartition("/")[2])
        if any(store_key.startswith(layout.TOTAL_USAGE_PREFIX) for store_key in writes):
            self.check_stored_usage()

    def check_stored_request(self, request_id):
        facts, state = self.requests[request_id], self.harness.read_state(request_id)
        facts.charged_usage = state.charged_usage
        charged_count = state.charged_usage.completion_token_count
        assert charged_count <= facts.computed_count + GRANT_TOKEN_COUNT
        self.check_sent_tokens(request_id)
        self.phase_counts[state.phase] += 1
        if state.phase is RequestPhase.DELETED:
            return
        assert self.harness.store[layout.get_record_key(request_id, 0)] == b"record"
        assert self.harness.read_token_ids(request_id) == list(range(state.token_count))
        result = state.phase, state.token_count, state.cached_token_count, state.failure
        if state.phase in FINAL_PHASES:
            facts.final_result = facts.final_result or result
            assert charged_count == state.token_count
        assert facts.final_result in (None, result)

    def check_stored_usage(self):
        """The totals equal the sum of the requests' charges, and the sum of the days."""
        charges, day_usages = defaultdict(list), defaultdict(list)
        for facts in self.requests.values():
            charges[facts.admit.key_id].append(facts.charged_usage)
        for name, value in self.harness.read_prefix(layout.DAILY_USAGE_PREFIX).items():
            key_id, usage = name.rpartition("/")[2], layout.decode_usage(value)
            assert (
                usage.prompt_token_count + usage.completion_token_count <= self.max_limits[key_id]
            )
            day_usages[key_id].append(usage)
        for key_id, total in self.harness.read_usage().items():
            for usages in charges[key_id], day_usages[key_id]:
                assert Usage(*map(sum, zip(*map(astuple, usages), strict=True))) == total

    def finish_history(self):
        """All gateways fail, background requests are cancelled, and every request expires."""
        for gateway_id in self.gateways:
            self.disconnect_gateway(gateway_id)
        self.gateways.clear()
        for _ in range(4):
            for request in list(self.ledger.requests.values()):
                self.ledger.cancel_request(request)
            self.ledger.handle_tick(2 * max(RETENTION), is_serving=True)
            self.harness.expire_requests()
            self.commit_transactions(1000)
        self.check_stored_usage()
        assert not self.harness.read_prefix("ledger/")
        assert not self.ledger.requests
        for account in self.ledger.accounts.by_key.values():
            assert not any(vars(account).values())
        for request_id, facts in self.requests.items():
            self.check_sent_tokens(request_id)
            if facts.is_acknowledged and not facts.is_abandoned:
                assert astuple(facts.charged_usage)[:2] == (1, PROMPT_TOKEN_COUNT)


@pytest.mark.parametrize("first_seed", range(0, SEED_COUNT, SEEDS_PER_TEST))
def test_invariants_hold_in_random_histories(first_seed):
    phase_counts = Counter()
    for seed in range(first_seed, first_seed + SEEDS_PER_TEST):
        history = History(seed)
        try:
            history.run_history()
        except AssertionError as error:
            error.add_note(f"seed {seed}")
            raise
        phase_counts += history.phase_counts
    assert set(phase_counts) == set(RequestPhase)
