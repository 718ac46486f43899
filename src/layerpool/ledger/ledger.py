"""Decides every change of a request: admission, slots, grants, and its end. No I/O.

Invariants (journal/ledger.md):
- A gateway sends no token beyond its grant, which is within the request's reservation.
- The store has space for the tokens of each grant.
- A key's used and reserved tokens stay within its daily limit. A lowered one keeps only grants.
- A background request fails for a lack of memory only if `ContextLimits` rules out its return.
- A revoked key gets no admission and no grant.
- A request is charged its reported tokens, or the grant of a gateway that has not reported.
- A request with a pending id gets no grant, and holds nothing once its gateway is lost.
- A final phase is set once, together with the output's length and its cached token count.
"""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass

from layerpool.ledger import layout
from layerpool.ledger.accounts import REVOCATION, Account, Accounts, KeyLimits
from layerpool.ledger.persistence import RequestWriter
from layerpool.ledger.requests import Request
from layerpool.ledger.retention import RetentionClock
from layerpool.ledger.space import SpaceAccounts, count_initial_tokens
from layerpool.protocol.context_limits import ContextLimits
from layerpool.protocol.ledger import (
    DAMAGE,
    FINAL_PHASES,
    GRANT_STEP_TOKEN_COUNT,
    GRANT_TOKEN_COUNT,
    STARTED_PHASES,
    STOPPED_PHASES,
    Admit,
    Failure,
    NewChoice,
    Report,
    RequestPhase,
    RequestState,
    RequestUpdate,
    Usage,
)
from layerpool.store.interface import Page

GATEWAY_TIMEOUT_S = 8.0
"""After its failure or its new connection, a gateway loses each grant that it has not reported."""
REASSIGNMENT_DELAY_S = 1.0  # in which the gateways connect to a new ledger
HEARTBEAT_TIMEOUT_S = 1.5
MAINTENANCE_INTERVAL_S = 0.5
MAX_UNBLOCKED_REQUEST_COUNT = 256  # of one key in one maintenance
MIN_IDLE_TIME_S = 5.0  # for which an inactive request stays in memory
MAX_CONTINUED_REQUEST_COUNT = 256  # of one key at once, when it has daily tokens again
MEMORY_RETRY_INTERVAL_S = (
    30.0  # of a request that a leader has refused although its memory suffices
)
UNSTORED_GRANT_ID = "unstored"  # in place of a gateway id


@dataclass
class _Gateway:
    is_connected: bool
    changed_s: (
        float | None
    )  # when it connected or was last heard; None once its grants were checked
    reaches_leaders: bool = True
    failure_s: float = -math.inf  # when it disconnected, or when its next heartbeat is overdue


class RequestLedger:
    """Callers must first `add_request` each stored request that a call names."""

    def __init__(self, accounts: Accounts, space: SpaceAccounts, clock: RetentionClock) -> None:
        self.requests: dict[str, Request] = {}  # all active ones, and recently used others
        self.accounts = accounts
        self.space = space
        self.clock = clock
        self.writer = RequestWriter(accounts, space, clock)
        self._gateways: dict[str, _Gateway] = {}
        self._idle: dict[Request, None] = {}  # inactive requests, in the order of their last use
        self._assignment_s: float | None = clock.uptime_s + REASSIGNMENT_DELAY_S
        self._maintenance_s = clock.uptime_s
        self._context_limits, self._memory_retry_s = ContextLimits(), -math.inf
        self._applied_limits: dict[str, KeyLimits] = {}  # by key id

    def add_request(self, request_id: str, state: RequestState) -> None:
        """Adopt a stored request. Its gateways have `GATEWAY_TIMEOUT_S` to report it."""
        request = Request(request_id, state, state, state, used_s=self.clock.uptime_s)
        self.requests[request_id] = request
        for gateway_id in state.grants:
            self._gateways.setdefault(gateway_id, _Gateway(False, self.clock.uptime_s))
        self._index_request(request)
        if state.phase is RequestPhase.DELETED:
            self._save_request(request)

    def find_request(self, request_id: str, key_id: str) -> Request | None:
        request = self.requests.get(request_id)
        is_visible = request and request.state.phase is not RequestPhase.DELETED
        return request if request and is_visible and request.state.key_id == key_id else None

    # Gateways.

    def connect_gateway(self, gateway_id: str) -> None:
        self._gateways[gateway_id] = _Gateway(True, self.clock.uptime_s)
        self.record_heartbeat(gateway_id, reaches_leaders=True)
        self._schedule_assignment()

    def disconnect_gateway(self, gateway_id: str) -> None:
        gateway = self._gateways[gateway_id]
        # A connection outlasts a power loss by seconds, so the last heartbeat dates the failure.
        gateway.is_connected, gateway.changed_s = False, gateway.failure_s - HEARTBEAT_TIMEOUT_S
        gateway.failure_s = min(gateway.failure_s, self.clock.uptime_s)
        for request in self.requests.values():
            if request.serials.pop(gateway_id, None) is not None:
                self.accounts.index_request(request)
            request.watcher_ids.discard(gateway_id)
        self._schedule_assignment()

    def record_heartbeat(self, gateway_id: str, reaches_leaders: bool) -> None:
        self._gateways[gateway_id].failure_s = self.clock.uptime_s + HEARTBEAT_TIMEOUT_S
        if self._gateways[gateway_id].reaches_leaders != reaches_leaders:
            self._gateways[gateway_id].reaches_leaders = reaches_leaders
            self._schedule_assignment()

    # Commands.

    def check_admission(self, admit: Admit) -> Failure | None:
        """Return the refusal of `admit`, or None if the key's limits allow it.

        A repeated admission needs capacity only for the choices that are not stored.
        """
        choices = [
            choice
            for choice in admit.choices
            if not self.find_request(choice.request_id, admit.key_id)
        ]
        if admit.choices and not choices:
            return None
        choice_count = len(choices) or admit.checked_choice_count
        prompt_count = sum(choice.prompt_usage.prompt_token_count for choice in choices)
        return self.accounts.check_admission(
            admit.key_id, choice_count, prompt_count, admit.queue_limit
        )

    def reserve_space(self, admit: Admit) -> None:
        """Raise `StoreUnavailableError` unless the store can take the new choices of `admit`."""
        key_id = admit.key_id
        if choices := [x for x in admit.choices if not self.find_request(x.request_id, key_id)]:
            self.space.reserve_admission(key_id, choices)

    def admit_request(self, gateway_id: str, admit: Admit, record_parts: list[Page]) -> None:
        """Create and save the request of each new choice.

        `check_admission` must have passed. `record_parts` are each choice's unlogged ones.
        """
        key_id = admit.key_id
        choices = [
            choice for choice in admit.choices if not self.find_request(choice.request_id, key_id)
        ]
        free_count = self.accounts.count_free_tokens(key_id)
        free_count -= sum(choice.prompt_usage.prompt_token_count for choice in choices)
        for choice, parts in zip(admit.choices, record_parts, strict=True):
            if self.find_request(choice.request_id, key_id):
                self.apply_report(gateway_id, Report(choice.request_id, admit.serial, "running"))
                continue
            max_tokens = int(min(choice.max_tokens, free_count / len(choices)))
            state = RequestState(
                format_version=layout.STATE_FORMAT_VERSION,
                key_id=key_id,
                phase=RequestPhase.RUNNING,
                record_part_count=layout.count_record_parts(choice.record),
                max_tokens=max_tokens,
                is_background=admit.is_background,
                is_id_sent=admit.is_id_sent,
                is_id_pending=admit.is_id_pending,
                prompt_usage=choice.prompt_usage,
                admitted_s=self.clock.uptime_s,
                reserved_count=max_tokens,
                record_bytes=len(choice.record),
                token_bytes=choice.token_bytes,
                covered_count=count_initial_tokens(choice, is_batch_line=False),
                grants={gateway_id: 0},
                pipeline_id=choice.pipeline_id,
            )
            request = Request(choice.request_id, state, serials={gateway_id: admit.serial})
            self.requests[choice.request_id] = request
            self._raise_grants(request)
            self._save_request(request, parts)
        self._assign_slots(key_id)

    def admit_batch_line(
        self, gateway_id: str, key_id: str, choice: NewChoice, reserved_count: int, parts: Page
    ) -> Request:
        """Create, save and return the request of one choice of a batch line.

        The key must have free tokens for the prompt and for `reserved_count`.
        """
        state = RequestState(
            format_version=layout.STATE_FORMAT_VERSION,
            key_id=key_id,
            phase=RequestPhase.WAITING,
            record_part_count=layout.count_record_parts(choice.record),
            max_tokens=choice.max_tokens,
            is_background=True,
            is_batch_line=True,
            prompt_usage=choice.prompt_usage,
            admitted_s=self.clock.uptime_s,
            reserved_count=reserved_count,
            record_bytes=len(choice.record),
            token_bytes=choice.token_bytes,
            covered_count=count_initial_tokens(choice, is_batch_line=True),
            grants={gateway_id: 0},
            pipeline_id=choice.pipeline_id,
        )
        request = Request(choice.request_id, state, serials={gateway_id: 0})
        self.requests[choice.request_id] = request
        account = self.accounts.by_key[key_id]
        limit = self.accounts.get_limits(key_id).max_concurrent_requests
        if limit is None or len(account.running) + len(account.waiting) < limit:
            request.set_phase(RequestPhase.RUNNING)
            self._raise_grants(request)
        self._save_request(request, parts)
        self._schedule_assignment_from(gateway_id)
        return request

    def read_request(self, request: Request) -> None:
        """Log what a reader is about to see."""
        if request.state != request.logged_state or self.clock.is_activity_outdated(request):
            self._save_request(request)

    def cancel_request(self, request: Request) -> None:
        """Cancel an unfinished background request.

        Clients see only the stored tokens of a background request. If an earlier release has sent
        more, the request first computes them again.
        """
        if not (request.state.is_background and request.accepts_tokens):
            return
        if request.lacks_sent_tokens:
            request.update_state(is_cancelling=True)
            self._save_request(request)
        else:
            self._end_request(request, RequestPhase.CANCELLED)

    def fail_request(self, request: Request, failure: Failure) -> None:
        """End an unfinished background request."""
        request.update_state(failure=failure)
        self._end_request(request, RequestPhase.FAILED)

    def delete_request(self, request: Request) -> None:
        if request.state.phase is not RequestPhase.DELETED:
            self._end_request(request, RequestPhase.DELETED)

    def abandon_request(self, request_id: str) -> None:
        """Undo an admission that no client was told of, including its usage."""
        if (request := self.requests.get(request_id)) is not None:
            request.update_state(
                prompt_usage=Usage(), token_count=0, grants={}, lost_grants={}, reserved_count=0
            )
            self.delete_request(request)

    def release_request(self, request: Request) -> None:
        """End the reservation of an interrupted request, now or once it is interrupted."""
        request.update_state(is_id_sent=False)
        if request.state.phase is RequestPhase.INTERRUPTED:
            request.set_phase(RequestPhase.CLOSED)
        self._save_request(request)

    def charge_unstored_grant(self, request: Request, granted_count: int) -> None:
        state = request.state
        charged_count = request.compute_usage().completion_token_count
        if state.phase not in FINAL_PHASES and granted_count > charged_count:
            request.update_state(lost_grants=state.lost_grants | {UNSTORED_GRANT_ID: granted_count})
            self._save_request(request)

    def expire_request(self, request_id: str) -> None:
        request = self.requests[request_id]
        state = request.state
        is_old = state.activity_s < self.clock.get_expiry_threshold_s(state.is_background)
        is_old |= state.failure == DAMAGE  # only the expiry index still has its time
        if is_old and state.phase in (*STOPPED_PHASES, *FINAL_PHASES):
            self.delete_request(request)

    def end_model_requests(self) -> None:
        """End all unfinished requests, since none can continue after a change of the model."""
        failure = Failure("model_changed", "the pool's model has changed; send the request again")
        for request in list(self.requests.values()):
            if not request.state.is_background:
                for gateway_id in request.state.grants:
                    request.remove_grant(gateway_id, is_lost=True)
                self._stop_unread_request(request, is_interrupted=False)
                self.release_request(request)
            elif request.state.phase in STARTED_PHASES:
                self.fail_request(request, failure)

    def save_unsaved_requests(self) -> None:
        for request in list(self.writer.unsaved):
            self._save_request(request)

    # Reports.

    def apply_report(self, gateway_id: str, report: Report) -> None:
        request, outbox = self.requests.get(report.request_id), self.writer.outboxes[gateway_id]
        if request is None:
            outbox.updates.append(RequestUpdate(report.request_id, report.serial, None))
            return
        previous = request.state
        if request.accepts_tokens and report.chunk.first_token_index > previous.token_count:
            if report.status != "partial":
                outbox.updates.append(
                    RequestUpdate(report.request_id, 0, request.stored_state, has_gap=True)
                )
            return
        added_count = self._apply_progress(request, report) if request.accepts_tokens else 0
        outbox.added_token_count += added_count
        # A watcher takes an update without tokens as the progress of a prefill.
        needs_update = bool(request.watcher_ids) and not added_count
        is_new_serial = False
        if report.status != "partial":
            is_new_serial = request.serials.get(gateway_id) != report.serial
            request.serials[gateway_id], request.choice_count = report.serial, report.choice_count
            request.watcher_ids.discard(gateway_id)
            if report.is_watched:
                request.watcher_ids.add(gateway_id)
            if report.is_id_sent and previous.is_id_pending:
                self._confirm_id(request)
                needs_update = True
            self._apply_status(gateway_id, request, report)
        is_cancelling = request.state.is_cancelling and request.state.phase in STARTED_PHASES
        if is_cancelling and not request.lacks_sent_tokens:
            request.set_phase(RequestPhase.CANCELLED)
        needs_update |= request.state.phase is not previous.phase
        if is_new_serial:
            # A new ledger gets such a report for every stream, and resumes wait behind its writes.
            is_unchanged = report.status == "running" and request.has_only_new_tokens
            needs_update |= report.is_watched or not is_unchanged
        if request.state.phase is RequestPhase.COMPLETED and previous.phase not in FINAL_PHASES:
            outbox.completed_count += 1
        has_cached_tokens = request.state.cached_token_count and not previous.cached_token_count
        is_due = request.has_full_tail or self.clock.is_activity_outdated(request)
        if self._raise_grants(request) or needs_update or has_cached_tokens or is_due:
            self._save_request(request)
        else:
            if is_new_serial:
                self.writer.confirm_request(request)
            if request.state != request.logged_state:
                self.writer.schedule_save(request)
            if is_new_serial or not previous.token_count:  # it may have left the queue
                self._index_request(request)
        if request.state.phase is not previous.phase:
            self._assign_slots(previous.key_id)

    def _apply_progress(self, request: Request, report: Report) -> int:
        state = request.state
        if state.cached_token_count is None and report.cached_token_count is not None:
            request.update_state(cached_token_count=report.cached_token_count)
        if report.status == "running" and report.pipeline_id not in (None, state.pipeline_id):
            request.update_state(pipeline_id=report.pipeline_id)
        return request.append_tokens(report.chunk)

    def _confirm_id(self, request: Request) -> None:
        """Record that the request's id is no longer pending.

        A closed background request starts if its key has capacity for all of it, or fails.
        """
        request.update_state(is_id_pending=False)
        state = request.state
        if not state.is_background:
            return
        self._schedule_assignment_from(next(iter(state.grants), ""))
        if state.phase is not RequestPhase.CLOSED:
            return
        if self.accounts.count_free_tokens(state.key_id) >= state.max_tokens:
            request.update_state(reserved_count=state.max_tokens)
            request.set_phase(RequestPhase.WAITING)
        else:
            request.set_failure(
                self.accounts.explain_token_shortage(state.key_id, 0, state.max_tokens)
            )

    def _apply_status(self, gateway_id: str, request: Request, report: Report) -> None:
        state = request.state
        if report.status == "abandoned":
            self.abandon_request(request.request_id)
        elif state.phase in FINAL_PHASES:
            return
        elif state.phase is RequestPhase.DELETED:
            if report.status != "running":
                request.remove_grant(gateway_id, is_lost=False)
        elif report.status == "completed":
            request.update_state(token_count=report.chunk.end_token_index)
            request.set_phase(RequestPhase.COMPLETED)
        elif state.is_background:
            if report.status == "failed" and gateway_id in state.grants:
                request.set_failure(report.failure)
            elif report.status == "oversized" and gateway_id in state.grants:
                self._wait_for_memory(request, report.required_token_count)
        elif report.status == "running":
            self._add_grant(gateway_id, request)
        else:
            if report.status == "closed":
                request.closed_s = self.clock.uptime_s
            request.remove_grant(gateway_id, is_lost=False)
            self._stop_unread_request(request, is_interrupted=report.status == "interrupted")

    def _wait_for_memory(self, request: Request, token_count: int) -> None:
        """Take the request's slot and its share of the queue, and a line's reserved tokens."""
        if reason := self._context_limits.explain_permanent_shortage(token_count):
            request.set_failure(Failure("generation_failed", reason))
            return
        request.set_phase(RequestPhase.WAITING)
        request.required_token_count, state = token_count, request.state
        if state.is_batch_line:
            grants = dict.fromkeys(state.grants, 0)
            request.update_state(grants=grants, reserved_count=state.token_count)

    def _add_grant(self, gateway_id: str, request: Request) -> None:
        """Start or resume a request. A gateway that returns takes its lost grant back."""
        state = request.state
        if gateway_id in state.grants:
            return
        lost_grants = dict(state.lost_grants)
        grants = state.grants | {gateway_id: lost_grants.pop(gateway_id, 0)}
        if gateway_id not in state.lost_grants:
            request.update_state(is_id_sent=True)
            request.closed_s = -math.inf
            if state.cached_token_count is None and (state.grants or state.lost_grants):
                request.update_state(cached_token_count=0)  # the other gateway may have sent 0
        reserved_count = max(state.reserved_count, state.charged_usage.completion_token_count)
        request.update_state(grants=grants, lost_grants=lost_grants, reserved_count=reserved_count)
        if state.phase in STOPPED_PHASES:
            request.set_phase(RequestPhase.WAITING)
            self._index_request(request)
            self._assign_slots(state.key_id)

    def _stop_unread_request(self, request: Request, is_interrupted: bool) -> None:
        state = request.state
        if state.phase in STARTED_PHASES and not state.grants:
            keeps_reservation = is_interrupted and state.is_id_sent and not state.is_id_pending
            request.set_phase(
                RequestPhase.INTERRUPTED if keeps_reservation else RequestPhase.CLOSED
            )

    def _raise_grants(self, request: Request) -> bool:
        """Return whether a grant, the refusal or the phase has changed.

        A background request without daily tokens or space yields its slot, and waits for them.
        """
        state, had_refusal = request.state, bool(request.refusal)
        if state.phase in STARTED_PHASES and self.accounts.get_limits(state.key_id).is_revoked:
            if state.is_background:
                request.set_failure(REVOCATION)
            else:
                request.refusal = REVOCATION
            return not had_refusal
        if state.phase is not RequestPhase.RUNNING or state.is_id_pending:
            return False
        granted_count = min(state.token_count + GRANT_TOKEN_COUNT, state.max_tokens)
        if state.reserved_count < granted_count:
            self._extend_reservation(request)
        reserved_count, request.refusal = request.state.reserved_count, None
        granted_count = min(granted_count, reserved_count)
        if request.is_exhausted and state.is_background:
            request.set_phase(RequestPhase.WAITING)
            return True
        if request.is_exhausted:
            request.refusal = self.accounts.explain_token_shortage(
                state.key_id, 0, 1, request.uncharged_count
            )
        min_step = 1 if granted_count == reserved_count else GRANT_STEP_TOKEN_COUNT
        if all(granted_count - count < min_step for count in state.grants.values()):
            return request.is_exhausted != had_refusal
        if shortage := self.space.reserve_output(request, granted_count):
            granted_count = min(granted_count, max([state.covered_count, *state.grants.values()]))
            if granted_count <= state.token_count and state.is_background:
                request.set_phase(RequestPhase.WAITING)
                request.lacks_space = True
                return True
            request.refusal = shortage if granted_count <= state.token_count else None
            if all(granted_count <= count for count in state.grants.values()):
                return bool(request.refusal) != had_refusal
        request.update_state(
            grants={
                gateway_id: max(count, granted_count) for gateway_id, count in state.grants.items()
            }
        )
        return True

    def _extend_reservation(self, request: Request) -> None:
        """Reserve free tokens for a line that has grown, or after a close or a lowered limit."""
        state = request.state
        self._index_request(request)  # a new line's own reservation is not free
        free_count = self.accounts.count_free_tokens(state.key_id)
        share = free_count / request.choice_count
        if state.is_batch_line:
            step = self.accounts.get_reservation_step(state.key_id)
            share = min(free_count, step) if state.reserved_count < state.token_count + step else 0
        reserved_count = max(state.reserved_count, state.token_count) + share
        request.update_state(reserved_count=math.ceil(min(reserved_count, state.max_tokens)))
        self._index_request(request)

    # Time.

    def handle_tick(self, elapsed_s: float, is_serving: bool) -> None:
        self.clock.advance_time(elapsed_s, is_serving)
        now_s = self.clock.uptime_s
        if self._assignment_s is not None and now_s >= self._assignment_s:
            self._assignment_s = None
            self._assign_background_requests()
        self.writer.save_new_tokens(elapsed_s)
        if now_s - self._maintenance_s >= MAINTENANCE_INTERVAL_S:
            self._maintenance_s = now_s
            self._remove_lost_grants()
            self.apply_limits(list(self.accounts.by_key))
            self._evict_idle_requests()

    def apply_context_limits(self, limits: ContextLimits) -> None:
        """Continue or fail the requests that wait for memory. Call this on each tick."""
        if limits == self._context_limits and self.clock.uptime_s < self._memory_retry_s:
            return
        self._context_limits = limits
        self._memory_retry_s = self.clock.uptime_s + MEMORY_RETRY_INTERVAL_S
        for account in list(self.accounts.by_key.values()):
            for request in list(account.oversized):
                if limits.has_room_for(request.required_token_count):
                    request.required_token_count = 0
                    self._index_request(request)
                elif reason := limits.explain_permanent_shortage(request.required_token_count):
                    self.fail_request(request, Failure("generation_failed", reason))

    def apply_limits(self, key_ids: Iterable[str]) -> None:
        """Unless a key's limits have changed, this visits only the requests that it changes."""
        accounts = self.accounts
        for key_id in key_ids:
            account, limits = accounts.by_key[key_id], accounts.get_limits(key_id)
            if limits != self._applied_limits.get(key_id):
                self._applied_limits[key_id] = limits
                for request in accounts.trim_reservations(key_id):
                    self._save_request(request)
                paused = [*account.oversized, *account.blocked, *account.exhausted]
                for request in [*paused, *account.waiting, *account.running]:
                    if self._raise_grants(request):
                        self._save_request(request)
            self._unblock_requests(account)
            self._assign_slots(key_id)

    def _unblock_requests(self, account: Account) -> None:
        """Let the oldest requests that lack space wait for a slot, while the store has space."""
        for request in account.blocked[:MAX_UNBLOCKED_REQUEST_COUNT]:
            token_count = request.state.token_count + GRANT_TOKEN_COUNT
            if self.space.reserve_output(request, min(token_count, request.state.max_tokens)):
                return
            request.lacks_space = False
            self._save_request(request)

    def _remove_lost_grants(self) -> None:
        oldest_s = self.clock.uptime_s - GATEWAY_TIMEOUT_S
        for gateway_id, gateway in list(self._gateways.items()):
            if gateway.changed_s is None or gateway.changed_s > oldest_s:
                continue
            gateway.changed_s = None
            if not gateway.is_connected:
                del self._gateways[gateway_id]
            for request in list(self.requests.values()):
                is_lost = gateway_id in request.state.grants and gateway_id not in request.serials
                if is_lost and (request.state.is_id_pending or not request.state.is_background):
                    if gateway.failure_s < request.closed_s and len(request.state.grants) == 1:
                        request.update_state(is_id_sent=False)  # its client resumed, and then left
                    request.remove_grant(gateway_id, is_lost=True)
                    self._stop_unread_request(request, is_interrupted=True)
                    self._save_request(request)

    def _schedule_assignment(self) -> None:
        self._assignment_s = self._assignment_s or self.clock.uptime_s

    def _schedule_assignment_from(self, gateway_id: str) -> None:
        """Have the background requests of `gateway_id` moved, unless it can compute them."""
        gateway = self._gateways.get(gateway_id)
        if not (gateway and gateway.is_connected and gateway.reaches_leaders):
            self._schedule_assignment()

    def _assign_background_requests(self) -> None:
        """Give each unfinished background request one connected gateway, which computes it."""
        connected = {
            gateway_id: gateway
            for gateway_id, gateway in self._gateways.items()
            if gateway.is_connected
        }
        usable_ids = [
            gateway_id for gateway_id, gateway in connected.items() if gateway.reaches_leaders
        ] or list(connected)
        requests = [
            request
            for request in self.requests.values()
            if request.state.is_background
            and request.state.phase in STARTED_PHASES
            and not request.state.is_id_pending
        ]
        counts = Counter(gateway_id for request in requests for gateway_id in request.state.grants)
        for request in requests if usable_ids else ():
            gateway_id = next(iter(request.state.grants), None)
            if gateway_id is None or gateway_id not in usable_ids:
                gateway_id = min(usable_ids, key=counts.__getitem__)
                counts[gateway_id] += 1
                request.update_state(grants={gateway_id: 0})
            elif gateway_id in request.serials:
                continue
            request.serials.setdefault(gateway_id, 0)
            self._raise_grants(request)
            self._save_request(request)

    def _assign_slots(self, key_id: str) -> None:
        """Run as many of the key's requests as its limits allow: oldest first, batches last."""
        account = self.accounts.by_key[key_id]
        for request in account.exhausted[:MAX_CONTINUED_REQUEST_COUNT]:
            if not self.accounts.count_free_tokens(key_id):
                break
            self._extend_reservation(request)
        running, waiting = account.running, account.waiting
        limit = self.accounts.get_limits(key_id).max_concurrent_requests or math.inf
        while True:
            if len(running) < limit and waiting:
                (request := waiting[0]).set_phase(RequestPhase.RUNNING)
                self._raise_grants(request)
            elif len(running) > limit or (
                waiting and running[-1].state.is_batch_line and not waiting[0].state.is_batch_line
            ):
                (request := running[-1]).set_phase(RequestPhase.WAITING)
            else:
                return
            self._save_request(request)

    def _end_request(self, request: Request, phase: RequestPhase) -> None:
        request.set_phase(phase)
        self._save_request(request)
        self._assign_slots(request.state.key_id)

    def _save_request(self, request: Request, record_parts: Page | None = None) -> None:
        self.writer.save_request(request, record_parts)
        self._index_request(request)

    def _index_request(self, request: Request) -> None:
        state = request.state
        self.accounts.index_request(request)
        self._idle.pop(request, None)
        if not layout.is_active(state) or (
            state.phase is RequestPhase.DELETED and not state.grants
        ):
            self._idle[request] = None

    def _evict_idle_requests(self) -> None:
        oldest_s = self.clock.uptime_s - MIN_IDLE_TIME_S
        for request in list(self._idle):
            if request.used_s > oldest_s or request.pending_save_count:
                break
            del self._idle[request]
            self.writer.cancel_save(request)
            if self.requests.get(request.request_id) is request:
                del self.requests[request.request_id]
