"""The rules for the Responses API, requests without streaming, and 429 refusals."""

import itertools
import math
from collections import Counter

from msgspec.structs import replace

from layerpool.models.directory import open_model
from tests.promises import checker
from tests.promises.driver import RECOVERY_TIMEOUT_S
from tests.promises.history import STATUS_BY_REASON, Violation

DAILY_LIMIT_CODES = "daily_token_limit_exceeded", "daily_tokens_reserved"
PARTIAL_STATUSES = "queued", "in_progress", "failed", "cancelled"
QUEUE_TOLERANCE_S = 1.0  # between a change of the queue and the client's observation of it


def check_api_history(history, model_path):
    model = open_model(model_path)
    audited = replace(history, requests=history.api_requests, keys=[])
    combined = replace(audited, requests=history.api_requests + history.idle_pool_requests)
    checks = [
        checker.check_tokens(combined, model),
        checker.check_seeds(combined),
        checker.check_endings(combined),
        checker.check_stalls(combined),
        checker.check_keys(audited),
        checker.check_durability(audited),
        checker.check_expiry(audited),
        checker.check_audit_retries(audited),
        check_overload_refusals(history),
        check_queue_limit(history),
    ]
    for request in combined.requests:
        checks += [check_exchanges(request), check_events(request, model)]
        checks += [check_results(request, model), check_outcome(history, request)]
        checks += [check_later_views(history, request), check_polled_stall(history, request)]
        checks.append(check_view_statuses(history, request))
    return list(itertools.chain(*checks))


def check_exchanges(request):
    exchanges, name = request.exchanges + request.audit, request.request_id
    first_chunks = checker.get_first_chunks(exchanges)
    if request.outcome == "open" and not name:
        yield Violation("P4", exchanges[0].sent_s, "a request on a live connection got no status")
    for exchange in exchanges:
        if any(chunk.token_id != first_chunks[chunk.index].token_id for chunk in exchange.chunks):
            yield Violation(
                "P2", exchange.sent_s, f"{name}: a token differs from its first delivery"
            )
        if exchange.status == 503 and not exchange.has_retry_after:
            yield Violation("P4", exchange.sent_s, f"{name}: a 503 has no Retry-After")


def check_events(request, model):
    first_events, name = {}, request.request_id
    for exchange in request.exchanges:
        for next_number, event in enumerate(exchange.events, exchange.starting_after + 1):
            is_error = event.type == "error"
            if event.number != (expected := next_number - is_error):
                problem = f"{event.type} has sequence_number {event.number}; expected {expected}"
            elif not is_error and first_events.setdefault(event.number, event) != event:
                problem = f"event {event.number} differs from its first delivery"
            else:
                continue
            yield Violation("P2", exchange.sent_s, f"{name}: {problem}")
            return
    deltas = [event.delta for _, event in sorted(first_events.items()) if event.delta is not None]
    chunks = checker.list_received_chunks(request)[: len(deltas)]
    token_count, _, text = checker.compute_expected_output(request.body, chunks, model)
    time_s = request.exchanges[0].sent_s
    if "".join(deltas) != text:
        yield Violation("text", time_s, f"{name}: the deltas differ from the tokens' text")
    if (
        any(item.events and item.result for item in request.exchanges)
        and len(deltas) != token_count
    ):
        yield Violation("P2", time_s, f"{name}: {len(deltas)} deltas; expected {token_count}")


def check_results(request, model):
    received_chunks = checker.list_received_chunks(request)
    for exchange in request.exchanges + request.audit:
        if not (result := exchange.result):
            continue
        chunks = received_chunks if exchange.events else exchange.chunks
        final_count, reason, text = checker.compute_expected_output(request.body, chunks, model)
        metadata = request.body.get("metadata", {})
        expected = replace(result, text=text, token_count=len(chunks), metadata=metadata)
        may_be_partial = request.is_background and exchange.action != "retrieve_final"
        if not (may_be_partial and result.status in PARTIAL_STATUSES):
            expected = replace(expected, status=STATUS_BY_REASON[reason], token_count=final_count)
        if result != expected or len(chunks) != result.token_count:
            message = (
                f"{request.request_id}: {len(chunks)} tokens and {result}; expected {expected}"
            )
            yield Violation("result", exchange.sent_s, message)


def check_outcome(history, request):
    """A response has one final status and output, which every later request must return."""
    exchanges, name = request.exchanges + request.audit, request.request_id
    answers = sorted((item for item in exchanges if item.result), key=lambda item: item.ended_s)
    codes = [item.result.status for item in answers] + [item.error_code for item in exchanges]
    if "cancelled" in codes and all(item.action != "cancel" for item in exchanges):
        yield Violation("outcome", exchanges[0].sent_s, f"{name} is cancelled without a request")
    first = next((item for item in answers if item.result.is_final), None)
    if not first or checker.is_rolled_back(history, exchanges[0].sent_s, first.ended_s):
        return
    for item in answers:
        if (item.result.is_final or item.sent_s > first.ended_s) and item.result != first.result:
            old, new = (f"{x.result.status} ({x.result.token_count} tokens)" for x in (first, item))
            yield Violation("outcome", item.sent_s, f"{name} was {old}, then {new}")
            return


def check_later_views(history, request):
    """A received token is in every later view of a background response, and in its cancellation."""
    exchanges = request.exchanges + request.audit
    if not request.is_background:
        return
    for view in (item for item in exchanges if item.result):
        end_s = math.inf if view.result.is_final else view.sent_s
        indexes = (x.index for item in exchanges for x in item.chunks if x.time_s < end_s)
        received_count = max(indexes, default=-1) + 1
        is_exempt = checker.is_rolled_back(history, exchanges[0].sent_s, view.ended_s)
        if view.result.token_count < received_count and not is_exempt:
            message = (
                f"{request.request_id} is {view.result.status} with {view.result.token_count} "
                f"tokens; a client has {received_count}"
            )
            yield Violation("outcome", view.sent_s, message)
            return


def check_polled_stall(history, request):
    """Polls show `queued` after `stall_timeout_s`. A coordinator's fault restarts that time."""
    names = set(history.coordinator_names)
    faults = [fault for fault in history.faults if names.intersection(fault.hosts)]
    polls = (item for item in request.exchanges if item.action == "retrieve")
    for state, group in itertools.groupby(polls, lambda item: item.result):
        first, *_, last = 2 * list(group)
        duration_s = last.sent_s - first.ended_s
        if (
            state
            and state.status == "in_progress"
            and duration_s > history.stall_timeout_s + checker.STALL_TOLERANCE_S
            and not any(x.start_s <= last.ended_s and x.end_s >= first.sent_s for x in faults)
        ):
            message = (
                f"{request.request_id}: polls show no token, nor `queued`, for {duration_s:.0f} s"
            )
            yield Violation("P4", first.sent_s, message)


def check_view_statuses(history, request):
    """No fault fails a background response. It is `queued` only after `stall_timeout_s` of one."""
    for view in (item for item in request.exchanges + request.audit if item.result):
        may_be_queued = any(
            x.start_s <= view.ended_s - history.stall_timeout_s for x in history.faults
        ) and any(x.start_s <= view.ended_s <= x.end_s + RECOVERY_TIMEOUT_S for x in history.faults)
        if view.result.status == "failed" or (view.result.status == "queued" and not may_be_queued):
            yield Violation("result", view.sent_s, f"{request.request_id} is {view.result.status}")
            return
    if any(event.type == "response.failed" for item in request.exchanges for event in item.events):
        yield Violation("result", request.exchanges[0].sent_s, f"{request.request_id} has failed")


def get_dequeue_time_s(exchange):
    return exchange.chunks[0].time_s if exchange.chunks else exchange.ended_s


def list_waiting_intervals(exchange):
    """Yield the time before the first token, and each pause, in which a stream may replay."""
    yield exchange.sent_s, get_dequeue_time_s(exchange)
    times = [*(chunk.time_s for chunk in exchange.chunks), exchange.ended_s]
    yield from ((x, y) for x, y in itertools.pairwise(times) if y - x > QUEUE_TOLERANCE_S)


def list_polled_intervals(requests):
    """A background response also waits between its polls, until one shows output or an ending."""
    for request in requests:
        if request.request_id and request.is_background and not request.body.get("stream"):
            first, last = request.exchanges[0], request.exchanges[-1]
            results = ((item.ended_s, item.result) for item in request.exchanges if item.result)
            end_times_s = (time_s for time_s, result in results if result.text or result.is_final)
            yield first.sent_s, next(end_times_s, last.ended_s), (id(request), request.key_index)


def check_overload_refusals(history):
    """A 429 needs a full queue, of which no key counts for more than half, or its key's half."""
    requests = history.requests + history.api_requests + history.idle_pool_requests
    requests += [request for usage in history.key_usages for request in usage.requests]
    requests += history.deletion_requests
    exchanges = [(item, exchange) for item in requests for exchange in item.exchanges]
    intervals = [
        (*interval, (id(request if request.is_response else item), request.key_index))
        for request, item in exchanges
        if item.status in (None, 200)
        for interval in list_waiting_intervals(item)
    ]
    intervals += list_polled_intervals(requests)
    limited_indexes = {usage.key_index for usage in history.key_usages if usage.daily_limit}
    for request, refusal in (entry for entry in exchanges if entry[1].status == 429):
        if request.key_index in limited_indexes and refusal.error_code in DAILY_LIMIT_CODES:
            continue
        if request.max_concurrency and refusal.error_code == checker.KEY_LIMIT_CODE:
            continue
        waiting_exchanges = {
            identity
            for start_s, end_s, identity in intervals
            if start_s < refusal.answered_s and end_s > refusal.sent_s - QUEUE_TOLERANCE_S
        }
        waiting_counts = Counter(identity[1] for identity in waiting_exchanges)
        key_index = request.key_index
        key_count, limit = waiting_counts[key_index], history.max_waiting_requests
        total_count = sum(min(count, max(limit // 2, 1)) for count in waiting_counts.values())
        if total_count < limit and key_count < limit // 2:
            message = f"a 429 with at most {key_count} waiting requests of its key"
            yield Violation("overload", refusal.sent_s, f"{message}; the queue holds {limit}")
        if refusal.error_code != "pool_overloaded":
            yield Violation("overload", refusal.sent_s, f"a 429 has the code {refusal.error_code}")


def check_queue_limit(history):
    """One key fills at most half of the queue, and an overload ends no admitted stream."""
    exchanges = [x.exchanges[0] for x in history.idle_pool_requests if not x.key_index]
    admitted = [item for item in exchanges if item.status == 200]
    pipeline_count = len({item.pipeline_id for item in history.observations})
    limit = max(history.max_waiting_requests * pipeline_count // 2, 1)
    for exchange in admitted:
        waiting_count = sum(
            item.answered_s <= exchange.answered_s < get_dequeue_time_s(item) - QUEUE_TOLERANCE_S
            for item in admitted
        )
        if waiting_count > limit:
            message = f"{waiting_count} requests of one key wait; expected at most {limit}"
        elif exchange.ending in ("broken", "error") and exchange.error_code != "stream_stalled":
            message = f"an admitted request has the ending {exchange.ending!r} without a fault"
        else:
            continue
        yield Violation("overload", exchange.sent_s, message)
        return


def summarize_api_history(history):
    requests = history.api_requests
    exchanges = [item for request in requests for item in request.exchanges]
    return {
        "api_outcomes": Counter(request.outcome for request in requests),
        "api_actions": Counter(item.action for item in exchanges if item.status == 200),
        "api_error_codes": Counter(item.error_code for item in exchanges if item.error_code),
        "api_statuses": Counter(item.result.status for item in exchanges if item.result),
        "api_token_count": sum(len(checker.list_received_chunks(item)) for item in requests),
        "idle_pool_statuses": Counter(x.exchanges[0].status for x in history.idle_pool_requests),
    }
