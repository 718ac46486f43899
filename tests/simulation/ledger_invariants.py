"""Checks the ledger's promises against the store, the leaders' commits and the clients."""

import contextlib
import math
from collections import Counter, defaultdict
from itertools import chain
from unittest import mock

from msgspec.structs import astuple

from layerpool.gateway.requests.generation import Generation
from layerpool.leader.requests import RequestTable
from layerpool.ledger import layout
from layerpool.ledger.persistence import RequestWriter
from layerpool.protocol.ledger import FINAL_PHASES, STARTED_PHASES, RequestPhase, Usage

STATE_PREFIXES = layout.ACTIVE_PREFIX, layout.INACTIVE_PREFIX


def get_covered_count(state):
    """Return the output length that a ledger which loads `state` would charge at most."""
    return max([state.token_count, *state.grants.values(), *state.lost_grants.values()])


def get_result(state):
    return state.phase, state.token_count, state.cached_token_count, state.failure, state.tail


def sum_usages(usages):
    return Usage(*map(sum, zip(astuple(Usage()), *map(astuple, usages), strict=True)))


class LedgerChecker:
    def __init__(self, pool):
        self.states = {}  # by request id, as in the store
        self.exempt_ids = set()  # of requests that a restoration of the store has turned back
        self.possible_limits = defaultdict(list)  # by key id; a ledger may still apply any of them
        self._pool = pool
        self._fail = pool.clock.fail
        self._entries = {}  # the store's content at the last check
        self._clients = {}  # by request id
        self._sent_counts = Counter()  # these are by request id, and never fall
        self._committed_counts = Counter()
        self._granted_counts = Counter()
        self._published_counts = Counter()  # of grants whose transactions were committed
        self._unstored_counts = Counter()  # of grants while the store refused writes
        self._unstored_holders = defaultdict(set)  # the processes that got such grants
        self._confirmed_ids = set()  # of requests that a stored state has shown as confirmed
        self._covered_counts = Counter()  # of sent tokens that a stored state has covered
        self._admissions = {}  # by request id: the gateway's process, and the time
        self._lowering_times_s = {}  # by key id: when a ledger last may have lowered its limit
        self._unreachable_times_s = defaultdict(float)  # by coordinator name, the latest time

    @contextlib.contextmanager
    def observe_production_code(self):
        commit_results, apply_update = RequestTable.commit_results, Generation.apply_update

        def observe_commit(table, now_s):
            runs = commit_results(table, now_s)
            for run in runs:
                request_id, _ = run.request_id.split("@")  # leaders know the content id
                self._check_committed_count(request_id, run.first_token_index + len(run.token_ids))
            return runs

        def observe_update(generation, update):
            if not update.is_stored:
                self._check_unstored_grant(update)
            apply_update(generation, update)

        def observe_publication(writer, request, state, updates):
            counts = self._published_counts[request.request_id], *state.grants.values()
            self._published_counts[request.request_id] = max(counts)
            publish(writer, request, state, updates)

        publish = RequestWriter._publish

        with (
            mock.patch.object(RequestTable, "commit_results", observe_commit),
            mock.patch.object(Generation, "apply_update", observe_update),
            mock.patch.object(RequestWriter, "_publish", observe_publication),
        ):
            yield

    # Limits.

    def get_max_limit(self, key_id, name):
        return max(getattr(limits, name) or math.inf for limits in self.possible_limits[key_id])

    def may_have_limit(self, key_id, name):
        return any(getattr(limits, name) for limits in self.possible_limits[key_id])

    def record_lowered_limits(self):
        for key_id, limits in self.possible_limits.items():
            counts = [x.max_tokens_per_day or math.inf for x in limits]
            if counts != sorted(counts):
                self._lowering_times_s[key_id] = self._pool.clock.now_s

    def retire_limits(self):
        """Earlier limits end once every coordinator has the last, and no ledger has a write."""
        self.record_lowered_limits()
        machines = [machine for machine in self._pool.coordinators if machine.service]
        if not any(machine.ledger and machine.ledger.writer.log for machine in machines):
            for key_id, limits in self.possible_limits.items():
                if all(x.service.api_keys.get_limits(key_id) == limits[-1] for x in machines):
                    del limits[:-1]

    # Clients and leaders.

    def record_admission(self, client, machine):
        self._clients[client.request_id] = client
        self._admissions[client.request_id] = machine.process, self._pool.clock.now_s

    def record_unreachable_gateways(self):
        """Record the coordinators whose reports an injected fault can block now."""
        pool = self._pool
        blocked_names = set(chain(*pool.network.blocked_pairs))
        for machine in pool.coordinators:
            if machine.process.is_frozen or machine.name in blocked_names:
                self._unreachable_times_s[machine.name] = pool.clock.now_s

    def check_sent_count(self, request_id, token_count, is_background):
        self._sent_counts[request_id] = max(self._sent_counts[request_id], token_count)
        if token_count > self._committed_counts[request_id]:
            self._fail("grant", f"{request_id} sent {token_count} tokens before their commit")
        if state := self.states.get(request_id):
            self._check_coverage(request_id, state)
            is_unstored = is_background and token_count > state.token_count
            if is_unstored and request_id not in self.exempt_ids:
                self._fail("retraction", f"{request_id} shows {token_count} tokens: {state}")

    def _check_committed_count(self, request_id, token_count):
        self._committed_counts[request_id] = max(self._committed_counts[request_id], token_count)
        granted_count = max(self._granted_counts[request_id], self._unstored_counts[request_id])
        state = self.states.get(request_id)
        if state is None or state.phase in (*FINAL_PHASES, RequestPhase.DELETED):
            # One commit can contain a grant and the end that follows it.
            granted_count = max(granted_count, self._published_counts[request_id])
        if token_count > granted_count:
            self._fail("grant", f"{request_id} has {token_count} of {granted_count} tokens")
        self._pool.counts["exhausted_grant"] += token_count == granted_count

    def _check_unstored_grant(self, update):
        """Only a failed write justifies it, for an interactive request without a daily limit."""
        state, request_id = update.state, update.request_id
        is_limited = self.get_max_limit(state.key_id, "max_tokens_per_day") < math.inf
        if is_limited or state.is_background or not self._pool.counts["failed_ledger_write"]:
            self._fail("grant", f"{request_id} got a grant that is not stored")
        self._unstored_counts[request_id] = max(
            self._unstored_counts[request_id], update.granted_count
        )
        self._unstored_holders[request_id].add(self._pool.world.process)
        self._pool.counts["unstored_grant"] += 1

    def _check_coverage(self, request_id, state):
        """A crash at this moment must not lose the charge for a token that a client has."""
        stored_count = min(get_covered_count(state), self._sent_counts[request_id])
        self._covered_counts[request_id] = max(self._covered_counts[request_id], stored_count)
        covered_count = max(stored_count, self._unstored_counts[request_id])
        if self._sent_counts[request_id] > covered_count and request_id not in self.exempt_ids:
            self._fail("grant", f"{request_id} sent {self._sent_counts[request_id]}: {state}")

    # The store.

    def record_restoration(self):
        self.exempt_ids |= self._granted_counts.keys()
        self._entries = self._pool.store.create_backup()[0]
        self.states = self._decode_states(self._entries)

    def check_commit(self):
        """Call this after each commit of a ledger."""
        old_entries, self._entries = self._entries, self._pool.store.create_backup()[0]
        old_states, self.states = self.states, self._decode_states(self._entries, old_entries)
        changed_ids = [
            request_id
            for request_id in old_states | self.states
            if old_states.get(request_id) != self.states.get(request_id)
        ]
        for request_id in changed_ids:
            old, new = old_states.get(request_id), self.states.get(request_id)
            self._pool.record_event(f"{request_id} is stored as {new}")
            if new is not None:
                self._check_state(request_id, new)
                self._check_content(request_id, new, old_entries)
            if old is not None:
                self._check_transition(request_id, old, new)
        for key_id in self.possible_limits:
            old, new = (
                {k: state for k, state in states.items() if state.key_id == key_id}
                for states in (old_states, self.states)
            )
            self._check_key_usage(key_id, old, new, old_entries)
            self._check_concurrency(key_id, old, new)
            if self.exempt_ids.isdisjoint((old.keys() | new.keys()) & set(changed_ids)):
                self._check_daily_limit(key_id, old, new, old_entries)

    def read_usage(self, key_id, is_daily=False, entries=None):
        prefix = layout.TOTAL_USAGE_PREFIX
        if is_daily:
            prefix = layout.get_daily_usage_prefix(self._pool.day_index)
        entry = (self._entries if entries is None else entries).get(prefix + key_id)
        return layout.decode_usage(entry.value) if entry else Usage()

    def _decode_states(self, entries, known_entries=None):
        states = {}
        for key, entry in entries.items():
            if key.startswith(STATE_PREFIXES):
                if (request_id := key.rpartition("/")[2]) in states:
                    self._fail("stored state", f"{request_id} has two states")
                is_known = known_entries and known_entries.get(key) is entry
                states[request_id] = (
                    self.states[request_id] if is_known else layout.decode_state(entry.value)
                )
        return states

    def _check_state(self, request_id, state):
        granted_count = max(self._granted_counts[request_id], get_covered_count(state))
        self._granted_counts[request_id] = granted_count
        self._pool.counts[f"stored_{state.phase}"] += 1
        # The state that precedes the upload of a record in several parts is a deleted one.
        if not state.is_id_pending and state.phase is not RequestPhase.DELETED:
            self._confirmed_ids.add(request_id)
        self._pool.counts["lost_grant"] += bool(state.lost_grants)
        self._check_coverage(request_id, state)
        committed_count, usage = self._committed_counts[request_id], state.charged_usage
        max_count = committed_count + self._pool.grant_token_count
        is_valid = state.token_count <= committed_count and granted_count <= max_count
        if not is_valid or (state.max_tokens and granted_count > state.max_tokens):
            self._fail("grant", f"{request_id} has {committed_count} tokens: {state}")
        # A refund to a past day waits for the end of the reservation.
        has_past_charge = any(x < self._pool.day_index for x in state.daily_charges)
        is_deferred = has_past_charge and state.reserved_count
        if not (state.lost_grants or is_deferred):
            max_count = state.token_count
        if not state.token_count <= usage.completion_token_count <= max_count:
            self._fail("charge", f"{request_id} has {committed_count} tokens: {state}")
        client = self._clients.get(request_id)
        if client and state.phase in FINAL_PHASES:
            token_count = len(client.expected_token_ids)
            if state.phase is RequestPhase.CANCELLED:
                token_count = state.token_count
            expected = Usage(1, len(client.prompt), state.cached_token_count, token_count)
            if usage != expected:
                self._fail("charge", f"{request_id} has ended with {usage}; expected {expected}")

    def _check_content(self, request_id, state, old_entries):
        if state.phase is RequestPhase.DELETED:
            return
        for key in layout.list_content_keys(request_id, state):
            entry = self._entries.get(key)
            is_rewritten = old_entries.get(key, entry) != entry
            if entry is None or (is_rewritten and state.token_count):  # a retry repeats an upload
                self._fail("stored content", f"{key} is missing or was rewritten")
                return
        keys = [layout.get_chunk_key(request_id, index) for index in range(state.chunk_count)]
        chunks = [*(layout.decode_chunk(self._entries[key].value) for key in keys), state.tail]
        token_ids = [token_id for chunk in chunks for token_id in chunk.token_ids]
        client = self._clients.get(request_id)
        if client and token_ids != client.expected_token_ids[: state.token_count]:
            self._fail("stored content", f"{request_id} has the tokens {token_ids}: {state}")

    def _check_transition(self, request_id, old, new):
        if new is None or new.phase is RequestPhase.DELETED:
            client = self._clients.get(request_id)
            if old.phase is not RequestPhase.DELETED and client and not client.may_be_deleted:
                self._fail("durability", f"{request_id} was deleted from {old}")
        elif old.phase in FINAL_PHASES and get_result(old) != get_result(new):
            self._fail("final state", f"{request_id} was {old}, and is {new}")
        elif new.token_count < old.token_count:
            self._fail("retraction", f"{request_id} was {old}, and is {new}")
        elif new.reserved_count < old.reserved_count and new.phase not in FINAL_PHASES:
            client = self._clients.get(request_id)
            if client and self._is_id_unconfirmed(request_id, client, old):
                client.was_closed = True
                self._pool.counts["unconfirmed_id"] += 1
            elif client and self._is_trimmed(request_id, new):
                client.may_lose_reservation = True
                self._pool.counts["trimmed_reservation"] += 1
            elif client and not client.may_lose_reservation and request_id not in self.exempt_ids:
                self._fail("reservation", f"{request_id} was {old}, and is {new}")

    def _is_trimmed(self, request_id, state):
        """Whether its key's daily limit has fallen since its admission, and nothing closed it."""
        self.record_lowered_limits()
        lowering_s = self._lowering_times_s.get(state.key_id, -math.inf)
        is_closed = state.phase is RequestPhase.CLOSED
        return lowering_s >= self._admissions[request_id][1] and not is_closed

    def _is_id_unconfirmed(self, request_id, client, state):
        """Whether a fault of the gateway has kept the ledger from learning that the id was sent."""
        process, admitted_s = self._admissions[request_id]
        if process.is_alive and self._unreachable_times_s[process.name] <= admitted_s:
            return False
        has_started = self._granted_counts[request_id] or client.has_body
        is_confirmed = request_id in self._confirmed_ids
        return bool(state.grants) and not (has_started or is_confirmed or client.was_closed)

    def _check_key_usage(self, key_id, old_states, states, old_entries):
        """A key's usage changes with the charges of its requests, in the same commit."""
        total = self.read_usage(key_id)
        day_usages = [
            layout.decode_usage(entry.value)
            for key, entry in self._entries.items()
            if key.startswith(layout.DAILY_USAGE_PREFIX) and key.endswith(f"/{key_id}")
        ]
        if sum_usages(day_usages) != total:
            self._fail("usage", f"{key_id} has the total {total}, and the days {day_usages}")
        added = [total, *(state.charged_usage for state in old_states.values())]
        removed = [self.read_usage(key_id, entries=old_entries)]
        removed += [state.charged_usage for state in states.values()]
        pairs = zip(astuple(sum_usages(added)), astuple(sum_usages(removed)), strict=True)
        last_charge = Usage(*(x - y for x, y in pairs))  # of the requests that this commit deletes
        deleted_ids = old_states.keys() - states.keys()
        known = [self._clients[x] for x in deleted_ids - self.exempt_ids if x in self._clients]
        is_in_bounds = (
            len(known) <= last_charge.request_count <= len(deleted_ids)
            and sum(len(client.prompt) for client in known) <= last_charge.prompt_token_count
            and sum(map(self._get_min_charge, deleted_ids))
            <= last_charge.completion_token_count
            <= sum(self._granted_counts[x] + self._unstored_counts[x] for x in deleted_ids)
        )
        if not is_in_bounds or (not deleted_ids and last_charge != Usage()):
            self._fail("usage", f"{key_id} is charged {last_charge} for {sorted(deleted_ids)}")

    def _get_min_charge(self, request_id):
        if request_id in self.exempt_ids:
            return 0
        if not all(process.is_alive for process in self._unstored_holders[request_id]):
            return self._covered_counts[request_id]
        return self._sent_counts[request_id]

    def _check_concurrency(self, key_id, old_states, states):
        old_ids, ids = (
            {k for k, state in x.items() if state.phase is RequestPhase.RUNNING}
            for x in (old_states, states)
        )
        if ids - old_ids and len(ids) > self.get_max_limit(key_id, "max_concurrent_requests"):
            self._fail("concurrency", f"{key_id} runs {sorted(ids)}")

    def _check_daily_limit(self, key_id, old_states, states, old_entries):
        """Used and reserved tokens never rise above the limit. They can exceed a lowered one."""

        def count_tokens(states, entries):
            usage = self.read_usage(key_id, is_daily=True, entries=entries)
            token_count = usage.prompt_token_count + usage.completion_token_count
            for state in states.values():
                reserved_count = max(state.reserved_count, get_covered_count(state))
                token_count += max(reserved_count - state.charged_usage.completion_token_count, 0)
            return token_count

        if any(self._unstored_counts[x] > get_covered_count(y) for x, y in old_states.items()):
            return  # the key got its limit after such a grant
        limit = self.get_max_limit(key_id, "max_tokens_per_day")
        token_count = count_tokens(states, self._entries)
        if token_count > max(limit, count_tokens(old_states, old_entries)):
            self._fail("daily limit", f"{key_id} has used and reserved {token_count} of {limit}")
        self._pool.counts["exact_limit"] += token_count == limit

    # The idle pool.

    def find_unsettled_request(self):
        """Describe a request that runs, or has a wrong charge, although no client is left."""
        gateway_ids = {x.service.ledger.gateway_id for x in self._pool.coordinators if x.service}
        for request_id, state in self.states.items():
            charged_count = state.charged_usage.completion_token_count
            if state.phase in STARTED_PHASES or state.grants:
                return f"{request_id} has not stopped: {state}"
            if charged_count < self._get_min_charge(request_id):
                return f"{request_id} sent {self._sent_counts[request_id]} tokens: {state}"
            has_returned = any(
                count > state.token_count and gateway_id in gateway_ids
                for gateway_id, count in state.lost_grants.items()
            )
            if has_returned and request_id not in self.exempt_ids:
                return f"{request_id} is charged the grant of a gateway that is back: {state}"
        return None

    def find_leak(self):
        """Describe what remains of a request after its retention time, or return None."""
        if keys := self._pool.store.get_prefix("ledger/").keys() - {layout.HEAD_KEY}:
            return f"the store has {sorted(keys)}"
        for machine in (x for x in self._pool.coordinators if x.service):
            if request_ids := list(machine.registry.table.active):
                return f"the gateway of {machine.name} has {request_ids}"
            if ledger := machine.ledger:
                tables = [ledger.requests.values(), ledger._idle, ledger.writer.unsaved]
                tables += [x for y in ledger.accounts.by_key.values() for x in vars(y).values()]
                if table := next(filter(None, tables), None):
                    return f"the ledger has {table}"
        return None
