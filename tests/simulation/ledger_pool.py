"""One seed with limits, background responses, and faults that aim at the request ledger."""

import contextlib
import random
from collections import defaultdict
from functools import partial
from unittest import mock

from layerpool.gateway.keys.usage import synchronize_ledger
from layerpool.gateway.requests import generation
from layerpool.ledger import layout, ledger, loader, requests
from layerpool.ledger.accounts import KeyLimits, count_limited_tokens
from layerpool.ledger.committer import HeadWriter
from layerpool.protocol.ledger import RequestPhase
from layerpool.simulation.clients import create_api_key
from layerpool.simulation.store import STORE_HOST
from layerpool.store.interface import StoreUnavailableError
from tests.simulation.faults import FaultInjector
from tests.simulation.ledger_clients import BackgroundClient, LedgerClient
from tests.simulation.ledger_invariants import LedgerChecker
from tests.simulation.pool import LEAK_TIMEOUT_S, LIVENESS_TIMEOUT_S, SimulatedPool

EXPIRY_INTERVAL_S = 1.5
LIMIT_CHANGE_PROBABILITY = 0.04  # per step
PROBE_TOKEN_COUNT = 2


class LedgerFaultInjector(FaultInjector):
    def __init__(self, pool, generator):
        super().__init__(pool, generator)
        weights = {
            self.fail_ledger: 10,
            self.fail_gateway: 8,
            self.fail_ledger_after_commit: 5,
            self.cut_ledger_link: 8,
            self.refuse_ledger_writes: 5,
            self.delay_ledger_writes: 3,
            self.interrupt_clients: 8,
            self.release_streams: 3,
        }
        self._weights |= {k: v * generator.choice([0.05, 1, 1, 3]) for k, v in weights.items()}

    def heal_faults(self):
        self._pool.after_commit = None
        super().heal_faults()

    def fail_ledger(self):
        return self._fail_machine(self._select_ledger_host())

    def fail_gateway(self):
        return self._fail_machine(self._random.choice(self._pool.coordinators))

    def fail_ledger_after_commit(self):
        """The ledger does not get the store's answer."""
        machine, driver = self._select_ledger_host(), self._pool.world.driver
        self._pool.after_commit = partial(
            driver.call_soon, self._start_fault, self._fail_machine, machine
        )

    def cut_ledger_link(self):
        machine = self._select_ledger_host()
        names = [other.name for other in self._pool.coordinators if other is not machine]
        return self._block_links([machine.name], [self._random.choice([STORE_HOST, *names])])

    def refuse_ledger_writes(self):
        """As on a full disk, reads and the renewals of leases continue."""
        self._pool.write_faults.append("refuse")
        return partial(self._pool.write_faults.remove, "refuse")

    def delay_ledger_writes(self):
        """A commit fails for its sender, and applies later if its conditions still hold."""
        self._pool.write_faults.append("delay")
        return partial(self._pool.write_faults.remove, "delay")

    def release_streams(self):
        for client in self._pool.clients:
            if self._random.random() < 0.5:
                client.release_request()

    def _select_ledger_host(self):
        machines = self._pool.coordinators
        return self._random.choice([x for x in machines if x.ledger] or machines)


class LedgerPool(SimulatedPool):
    """Its grants, chunks and record parts are so small that short requests have several."""

    fault_injector_type = LedgerFaultInjector

    def __init__(self, seed):
        super().__init__(seed)
        self._ledger_random = generator = random.Random(f"ledger {seed}")
        self.grant_token_count = generator.choice([4, 8, 8, 16, 256])
        self.has_conversations = generator.random() < 0.6
        self.is_expiring = False
        self.write_faults = []
        self.after_commit = None
        self.ledger_checker = LedgerChecker(self)
        self._limit_history = defaultdict(list)  # by key id
        self._background_probability = generator.choice([0, 0.3, 0.3, 0.8])
        self._client_count += 3
        self.change_settings(
            stall_timeout_s=generator.choice([600, 600, 4]),
            request_retention_s=generator.choice([3600, 3600, 3600, 6]),
        )
        for key_id in self.api_keys:
            self._change_limits(key_id)

    @property
    def day_index(self):
        return int(self.world.get_unix_time_s() // layout.DAY_S)

    def run(self):
        generator, commit_writes = self._ledger_random, HeadWriter.commit_writes
        midnight_s = generator.choice([layout.DAY_S, layout.DAY_S, generator.uniform(5, 25)])

        async def count_failed_writes(*arguments):
            try:
                await commit_writes(*arguments)
            except StoreUnavailableError:
                self.counts["failed_ledger_write"] += 1
                raise

        patches = [
            (ledger, "GRANT_TOKEN_COUNT", self.grant_token_count),
            (generation, "GRANT_TOKEN_COUNT", self.grant_token_count),
            (ledger, "GRANT_STEP_TOKEN_COUNT", self.grant_token_count // 4),
            (generation, "GRANT_STEP_TOKEN_COUNT", self.grant_token_count // 4),
            (generation, "MAX_REPORT_VALUE_COUNT", generator.choice([3, 4096])),
            (requests, "MAX_TAIL_TOKEN_COUNT", generator.choice([2, 7, 256])),
            (layout, "RECORD_PART_BYTES", generator.choice([300, 2**16, 2**16])),
            (loader, "MAX_EXPIRY_INTERVAL_S", EXPIRY_INTERVAL_S),
            (HeadWriter, "commit_writes", count_failed_writes),
            (self.store, "commit", partial(self._commit_writes, self.store.commit)),
            (self.world, "get_unix_time_s", lambda: 9e3 * 86400 + self.clock.now_s - midnight_s),
        ]
        with contextlib.ExitStack() as stack:
            for patch in patches:
                stack.enter_context(mock.patch.object(*patch))
            stack.enter_context(self.ledger_checker.observe_production_code())
            super().run()

    def has_had_limit(self, key_id, name):
        return any(getattr(limits, name) for limits in self._limit_history[key_id])

    def record_restoration(self):
        super().record_restoration()
        self.ledger_checker.record_restoration()
        for client in self.clients:  # the backup may have only the first parts of its record
            state = self.ledger_checker.states.get(client.request_id)
            client.may_be_unknown |= state is None or state.phase is RequestPhase.DELETED
        for key_id, history in self._limit_history.items():
            create_api_key(self.store, key_id, **history[-1]._asdict())

    def _commit_writes(self, commit, puts, *arguments, is_late=False):
        if layout.HEAD_KEY not in puts:
            return commit(puts, *arguments)
        if self.write_faults and not is_late:
            if "refuse" not in self.write_faults:
                retry = partial(self._commit_writes, commit, puts, *arguments, is_late=True)
                self.world.driver.call_later(self._ledger_random.uniform(0, 2), retry)
            raise StoreUnavailableError("the store does not confirm the write")
        if revision := commit(puts, *arguments):
            self.counts["late_ledger_commit" if is_late else "ledger_commit"] += 1
            self.ledger_checker.check_commit()
            callback, self.after_commit = self.after_commit, None
            if callback:
                callback()
        return revision

    def _count_used_tokens(self, key_id):
        return count_limited_tokens(self.ledger_checker.read_usage(key_id, is_daily=True))

    def _change_limits(self, key_id):
        generator, used_count = self._ledger_random, self._count_used_tokens(key_id)
        daily_limit = max(used_count + generator.randint(-10, generator.choice([80, 300])), 1)
        limits = generator.choice([None, 1, 2, 3]), generator.choice([None, *3 * [daily_limit]])
        self._set_limits(key_id, KeyLimits(*limits))

    def _set_limits(self, key_id, limits):
        """As `PATCH /admin/keys` does."""
        self.record_event(f"{key_id} has {limits}")
        self._limit_history[key_id].append(limits)
        self.ledger_checker.possible_limits[key_id].append(limits)
        create_api_key(self.store, key_id, **limits._asdict())
        machine = self._ledger_random.choice(self.coordinators)
        if machine.service:
            machine.process.create_task(synchronize_ledger(machine.service))

    def _create_client(self, generator, max_tokens):
        is_background = generator.random() < self._background_probability
        return (BackgroundClient if is_background else LedgerClient)(self, generator, max_tokens)

    def _add_clients(self):
        super()._add_clients()
        if self._ledger_random.random() < LIMIT_CHANGE_PROBABILITY:
            self._change_limits(self._ledger_random.choice(list(self.api_keys)))

    def _find_start_delay(self):
        self._add_clients()  # the limits may refuse all others
        return super()._find_start_delay()

    def _advance_clock(self):
        super()._advance_clock()
        self.ledger_checker.retire_limits()
        self.ledger_checker.record_unreachable_gateways()

    def _check_recovery(self):
        checker = self.ledger_checker
        self._wait_until("liveness", LIVENESS_TIMEOUT_S, self._finish_streams)
        self._wait_until("settlement", LIVENESS_TIMEOUT_S, checker.find_unsettled_request)
        self.is_expiring = True
        self._wait_until("ledger leak", LEAK_TIMEOUT_S, self._expire_requests)
        self.is_expiring = False
        super()._check_recovery()

    def _finish_streams(self):
        """After a lowered limit, a background response would wait for the next day."""
        for state in self.ledger_checker.states.values():
            limits = self._limit_history[state.key_id][-1]
            is_exhausted = state.is_background and state.reserved_count <= state.token_count
            if is_exhausted and state.phase is RequestPhase.WAITING and limits.max_tokens_per_day:
                self._set_limits(state.key_id, limits._replace(max_tokens_per_day=None))
        return self._find_unfinished_stream()

    def _expire_requests(self):
        for request_ledger in filter(None, (machine.ledger for machine in self.coordinators)):
            request_ledger.clock.advance_time(2 * max(request_ledger.clock.retention), True)
        return self.ledger_checker.find_leak()

    def _add_last_client(self):
        """No slot or token is still held, so the request gets all that its key's limits leave."""
        client = LedgerClient(self, random.Random(self._random.random()), PROBE_TOKEN_COUNT + 1)
        client.cancel_request()
        key_id, expected_count = client.key_id, len(client.expected_token_ids)
        day_index = self.day_index
        limit = self._count_used_tokens(key_id) + len(client.prompt) + PROBE_TOKEN_COUNT
        self._set_limits(key_id, KeyLimits(1, limit))
        limits = self.ledger_checker.possible_limits[key_id]
        self._wait_until("liveness", LEAK_TIMEOUT_S, lambda: limits[1:] and f"{limits} apply")
        self._limit_history[key_id].clear()  # so no refusal is justified
        client.is_done = False
        client._poll_connection()
        self.clients.append(client)
        self._wait_until("liveness", LIVENESS_TIMEOUT_S, self._find_unfinished_stream)
        if day_index == self.day_index and client.token_count != min(
            expected_count, PROBE_TOKEN_COUNT
        ):
            self.clock.fail("daily limit", f"the last request got {client.token_count} tokens")
