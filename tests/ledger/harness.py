"""The real ledger on a dictionary, without I/O."""

from collections import defaultdict

import msgspec

from layerpool.ledger import layout
from layerpool.ledger.accounts import Accounts, KeyLimits
from layerpool.ledger.ledger import GATEWAY_TIMEOUT_S, RequestLedger
from layerpool.ledger.retention import Retention, RetentionClock
from layerpool.ledger.space import SpaceAccounts
from layerpool.protocol.ledger import Admit, Chunk, NewChoice, Report, Usage
from layerpool.store.capacity import StoreCapacity

RETENTION = Retention(interactive_s=60, background_s=120)
PROMPT_TOKEN_COUNT = 3
FIRST_DAY_INDEX = 20_000


def create_admission(request_id, key_id="key", max_tokens=1000, **options):
    choice = NewChoice(request_id, b"record", max_tokens, Usage(1, PROMPT_TOKEN_COUNT), 0)
    return Admit(key_id, [choice], **{"is_id_sent": True} | options)


def create_chunk(start, end, logprob_bytes=0):
    """Each token id equals its index."""
    logprobs = [bytes(logprob_bytes)] * (end - start) if logprob_bytes else []
    return Chunk(start, list(range(start, end)), logprobs)


class LedgerHarness:
    def __init__(self, **limits):
        self.limits = defaultdict(lambda: KeyLimits(**limits))
        self.store = {}
        self.capacity = StoreCapacity("free space")
        self.day_index = FIRST_DAY_INDEX
        self.updates = defaultdict(list)  # by gateway id
        self._head = layout.Head()
        self._serial = 0
        self.restart_ledger()

    def restart_ledger(self):
        """Lose the memory, and load what `open_ledger` loads."""
        accounts = Accounts(self.limits.__getitem__, self.read_usage())
        accounts.day_index = self.day_index
        for day_index in range(FIRST_DAY_INDEX, self.day_index + 1):
            accounts.days[day_index] = self.read_usage(day_index)
        stored_claims = self.read_prefix(layout.SPACE_PREFIX).items()
        claims = {key_id: layout.decode_space_claims(value) for key_id, value in stored_claims}
        space = SpaceAccounts(self.capacity.reserve_space, claims)
        self.ledger = RequestLedger(accounts, space, RetentionClock(RETENTION, self._head))
        for request_id, value in self.read_prefix(layout.ACTIVE_PREFIX).items():
            self.ledger.add_request(request_id, layout.decode_state(value))
        self.updates.clear()

    def advance_day(self):
        self.day_index = self.ledger.accounts.day_index = self.day_index + 1
        self.ledger.accounts.days[self.day_index] = {}

    def read_prefix(self, prefix):
        return {k.removeprefix(prefix): v for k, v in self.store.items() if k.startswith(prefix)}

    def read_usage(self, day_index=None):
        prefix = layout.get_daily_usage_prefix(day_index) if day_index else "usage/"
        return {key: layout.decode_usage(x) for key, x in self.read_prefix(prefix).items()}

    def read_state(self, request_id):
        prefixes = layout.ACTIVE_PREFIX, layout.INACTIVE_PREFIX
        values = [self.store[x + request_id] for x in prefixes if x + request_id in self.store]
        assert len(values) <= 1
        return layout.decode_state(values[0]) if values else None

    def read_token_ids(self, request_id):
        state = self.read_state(request_id)
        keys = [layout.get_chunk_key(request_id, index) for index in range(state.chunk_count)]
        chunks = [*(layout.decode_chunk(self.store[key]) for key in keys), state.tail]
        return [token_id for chunk in chunks for token_id in chunk.token_ids][: state.token_count]

    def load_request(self, request_id):
        value = self.store.get(layout.INACTIVE_PREFIX + request_id)
        if request_id not in self.ledger.requests and value:
            self.ledger.add_request(request_id, layout.decode_state(value))
        return self.ledger.requests.get(request_id)

    def commit_transaction(self):
        """Store the oldest transaction, and return its writes."""
        log, clock = self.ledger.writer.log, self.ledger.clock
        writes, transaction_count = log.merge_batch(max_bytes=0)
        for key, value in writes.items():
            self.store.pop(key, None)
            if value is not None:
                self.store[key] = value
        self._head = msgspec.structs.replace(
            self._head, uptime_s=clock.uptime_s, serving_s=clock.serving_s
        )
        log.confirm_batch(transaction_count)
        self.collect_updates()
        return writes

    def commit_log(self):
        while self.ledger.writer.log:
            self.commit_transaction()

    def collect_updates(self):
        self.ledger.writer.send_updates(lambda name, x: self.updates[name].extend(x.updates))

    def admit_request(self, gateway_id, admit):
        """Return the refusal, if any."""
        [choice] = admit.choices
        self.load_request(choice.request_id)
        if (refusal := self.ledger.check_admission(admit)) is None:
            parts = layout.split_record(choice.request_id, choice.record)
            self.ledger.admit_request(gateway_id, admit, [parts])
        return refusal

    def apply_report(self, gateway_id, report):
        self.load_request(report.request_id)
        self.ledger.apply_report(gateway_id, report)
        self.collect_updates()

    def send_report(self, gateway_id, request_id, status, start=0, end=0):
        """Report a new status with the tokens from `start` to `end`, and store the result."""
        self._serial += 1
        self.apply_report(
            gateway_id, Report(request_id, self._serial, status, create_chunk(start, end))
        )
        self.commit_log()

    def lose_gateway(self, gateway_id):
        self.ledger.disconnect_gateway(gateway_id)
        self.ledger.handle_tick(GATEWAY_TIMEOUT_S + 1, is_serving=True)
        self.commit_log()

    def expire_requests(self):
        for store_key in self.read_prefix(layout.EXPIRY_PREFIX):
            if request := self.load_request(layout.parse_expiry_key(store_key)[1]):
                self.ledger.expire_request(request.request_id)
