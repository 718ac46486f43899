"""The rules for keys' usage, daily limits and reservations, and for deleted responses."""

import math
from collections import Counter

from tests.promises.api_checker import DAILY_LIMIT_CODES
from tests.promises.checker import is_rolled_back, list_received_chunks, list_windows
from tests.promises.history import Violation
from tests.promises.recorder import ANSWER_TIMEOUT_S, SILENCE_TIMEOUT_S

GRANT_TOKEN_COUNT = 256
KILL_KINDS = "kill_", "restart_", "stop_coordinators"  # prefixes
RELEASE_TIME_S = 12.0  # a failover of the ledger, and its timeout of 8 s for a gateway
ELECTION_TIME_S = 5.0  # a new etcd leader restarts all leases
DISCONNECTION_TIME_S = 2.0  # until a closed stream's reservation is released


def check_accounting_history(history):
    violations = list(check_deletions(history))
    for usage in (item for item in history.key_usages if item.requests):
        start_s = usage.requests[0].exchanges[0].sent_s
        end_s = max(item.ended_s for request in usage.requests for item in request.exchanges)
        if not is_rolled_back(history, start_s - RELEASE_TIME_S, end_s + RELEASE_TIME_S):
            for check in (check_stored_usage, check_daily_limit):
                violations += check(history, usage)
            for check in (check_kept_reservation, check_reservation_release):
                violations += check(history, usage)
    return violations


def list_faults(history, start_s, end_s):
    return [fault for fault in history.faults if fault.start_s <= end_s and fault.end_s >= start_s]


def count_usage(request, token_count):
    return 1, len(request.body["prompt"]), token_count


def sum_counts(counts):
    return tuple(map(sum, zip((0, 0, 0), *counts, strict=True)))


def may_have_unstored_grant(history, request):
    """A charge is lost only if the store refused a later grant, and the gateway lost its disk."""
    last = request.exchanges[-1]
    if last.ending == "done":
        return False
    last_token_s = max((x.time_s for x in list_received_chunks(request)), default=last.ended_s)
    faults = list_faults(history, last_token_s - 1, last.ended_s + RELEASE_TIME_S)
    hosts = [host for fault in faults for host in fault.hosts if host in history.coordinator_names]
    has_lost_disk = any(
        disk in fault.detail and set(fault.hosts) & set(history.coordinator_names)
        for fault in faults
        for disk in ("empty", "old")
    )
    return len(hosts) > 1 and has_lost_disk


def check_stored_usage(history, usage):
    """Each received token counts, and a finished stream counts exactly."""
    min_counts, max_counts = [], []
    for request in usage.requests:
        received_count, last = len(list_received_chunks(request)), request.exchanges[-1]
        if request.request_id:
            is_partial = not usage.daily_limit and may_have_unstored_grant(history, request)
            min_count = min(received_count, GRANT_TOKEN_COUNT) if is_partial else received_count
            min_counts.append(count_usage(request, min_count))
        if request.exchanges[0].status in (None, 200):
            token_count = received_count if last.ending == "done" else request.body["max_tokens"]
            max_counts.append(count_usage(request, token_count))
    bounds = sum_counts(min_counts), usage.stored_counts or (math.nan,) * 3, sum_counts(max_counts)
    if not all(low <= count <= high for low, count, high in zip(*bounds, strict=True)):
        message = (
            f"{usage.key_id} has the request, prompt and output counts {usage.stored_counts}; "
            f"expected from {bounds[0]} to {bounds[2]}"
        )
        yield Violation("usage", usage.requests[0].exchanges[0].sent_s, message)


def check_daily_limit(history, usage):
    """Neither the received nor the charged tokens exceed it, with or without resumes."""
    admitted = [request for request in usage.requests if request.request_id]
    times_s = [x.ended_s or x.sent_s for request in admitted for x in request.exchanges]
    if usage.daily_limit and admitted:
        is_one_day = admitted[0].exchanges[0].sent_s // 86400 == max(times_s) // 86400
        count = sum(len(x.body["prompt"]) + len(list_received_chunks(x)) for x in admitted)
        count = max(count, sum((usage.stored_counts or ())[1:]))
        if is_one_day and count > usage.daily_limit:
            message = f"{usage.key_id} has used {count} of {usage.daily_limit} tokens a day"
            yield Violation("limit", max(times_s), message)


def check_kept_reservation(history, usage):
    """A stream that only the death of a coordinator has interrupted is never refused its resume."""
    for request in usage.requests:
        *earlier, last = request.exchanges
        faults = list_faults(history, request.exchanges[0].sent_s, last.ended_s)
        is_interrupted = all(fault.kind.startswith(KILL_KINDS) for fault in faults) and not any(
            item.ending == "closed" or has_timed_out(request, item) for item in earlier
        )
        if earlier and last.error_code in DAILY_LIMIT_CODES and is_interrupted:
            message = f"{request.request_id} was interrupted, and its resume got {last.error_code}"
            yield Violation("limit", last.sent_s, message)


def has_timed_out(request, exchange):
    """The gateway takes the client's timeout as a closed connection."""
    last_s = exchange.chunks[-1].time_s if exchange.chunks else exchange.sent_s
    timeout_s = request.silence_timeout_s if exchange.status else ANSWER_TIMEOUT_S
    return exchange.ended_s - last_s >= (timeout_s or SILENCE_TIMEOUT_S)


def may_hold_reservation(request, refusal, window):
    """An interrupted stream keeps it until its release. Without a status, only while it is open."""
    first, last = request.exchanges[0], request.exchanges[-1]
    if first.status not in (None, 200) or first.sent_s > refusal.ended_s:
        return False
    if first.url == window.url and first.sent_s > window.start_s:
        return False
    if first.status is None:
        return first.url != window.url and first.ended_s > refusal.sent_s - DISCONNECTION_TIME_S
    if request.released_s is not None:
        return request.released_s > refusal.sent_s
    is_interrupted = last.ending != "done" and (last.ending != "closed" or last is not first)
    return is_interrupted or last.ended_s > refusal.sent_s - DISCONNECTION_TIME_S


def check_reservation_release(history, usage):
    """After a power loss, a released or finished request causes no 429."""
    exchanges = [request.exchanges[0] for request in usage.requests]
    for window in list_windows(history, "power_loss"):
        for refusal in (x for x in exchanges if x.error_code == "daily_tokens_reserved"):
            is_due = refusal.sent_s > window.start_s + RELEASE_TIME_S + ELECTION_TIME_S
            has_other_request = any(
                may_hold_reservation(x, refusal, window) for x in usage.requests
            )
            if is_due and refusal.ended_s < window.end_s and not has_other_request:
                delay_s = refusal.sent_s - window.start_s
                message = f"{usage.key_id} has reserved tokens {delay_s:.0f} s after a power loss"
                yield Violation("limit", refusal.sent_s, message)
                return


def check_deletions(history):
    """During a fault, a coordinator without the store may still answer from its memory."""
    for deletion in history.deletions:
        if is_rolled_back(history, deletion.start_s, deletion.end_s):
            continue
        statuses = set(deletion.audit_statuses or [None])
        if not list_faults(history, deletion.start_s - RELEASE_TIME_S, deletion.end_s):
            statuses |= set(deletion.statuses) - {None, 503}
        if statuses != {404}:
            message = f"{deletion.request_id} got the statuses {statuses} after its deletion"
            yield Violation("deletion", deletion.start_s, message)
        if deletion.store_keys:
            message = f"{deletion.request_id} is deleted, but stored in {deletion.store_keys}"
            yield Violation("deletion", deletion.start_s, message)


def summarize_accounting_history(history):
    requests = [request for usage in history.key_usages for request in usage.requests]
    endings = (x.exchanges[-1].error_code or x.exchanges[-1].ending for x in requests)
    return {"accounted_endings": Counter(endings), "deletion_count": len(history.deletions)}
