"""The rules for keys' usage, daily limits and reservations, and for deleted responses."""

import math
from collections import Counter

from tests.promises.checker import is_rolled_back, list_received_chunks, list_windows
from tests.promises.history import Violation

RELEASE_TIME_S = 12.0  # a lease of 10 s, and etcd's delay in ending it
ELECTION_TIME_S = 5.0  # a new etcd leader restarts all leases
DISCONNECTION_TIME_S = 2.0  # until a closed stream's reservation is released


def check_accounting_history(history):
    violations = list(check_deletions(history))
    for usage in (item for item in history.key_usages if item.requests):
        start_s = usage.requests[0].exchanges[0].sent_s
        end_s = max(item.ended_s for request in usage.requests for item in request.exchanges)
        if not is_rolled_back(history, start_s - RELEASE_TIME_S, end_s + RELEASE_TIME_S):
            for check in (check_stored_usage, check_daily_limit, check_reservation_release):
                violations += check(history, usage)
    return violations


def list_faults(history, start_s, end_s):
    return [fault for fault in history.faults if fault.start_s <= end_s and fault.end_s >= start_s]


def count_usage(request, token_count):
    return 1, len(request.body["prompt"]), token_count


def sum_counts(counts):
    return tuple(map(sum, zip((0, 0, 0), *counts, strict=True)))


def may_lose_usage(history, request):
    """The last tokens of an unfinished stream need its gateway, its leader or the workers' log."""
    last = request.exchanges[-1]
    if last.ending == "done":
        return False
    if not last.chunks:
        return True
    faults = list_faults(history, last.chunks[-1].time_s - 1, last.ended_s + RELEASE_TIME_S)
    hosts = {host for fault in faults for host in fault.hosts}
    return len(faults) > 1 or not hosts.issubset(history.coordinator_names)


def check_stored_usage(history, usage):
    """Each received token counts, and a finished stream counts exactly."""
    min_counts, max_counts = [], []
    for request in usage.requests:
        received_count, last = len(list_received_chunks(request)), request.exchanges[-1]
        if request.request_id and not may_lose_usage(history, request):
            min_counts.append(count_usage(request, received_count))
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
    """Only resumes may exceed it, and the recorder resumes no request of such a key."""
    admitted = [request for request in usage.requests if request.request_id]
    times_s = [x.ended_s or x.sent_s for request in admitted for x in request.exchanges]
    if usage.daily_limit and admitted:
        is_one_day = admitted[0].exchanges[0].sent_s // 86400 == max(times_s) // 86400
        count = sum(len(x.body["prompt"]) + len(list_received_chunks(x)) for x in admitted)
        if is_one_day and count > usage.daily_limit:
            message = f"{usage.key_id} has received {count} of {usage.daily_limit} tokens a day"
            yield Violation("limit", max(times_s), message)


def check_reservation_release(history, usage):
    """After a power loss, only requests on the other coordinators may cause a 429."""
    exchanges = [request.exchanges[0] for request in usage.requests]
    for window in list_windows(history, "power_loss"):
        for refusal in (x for x in exchanges if x.error_code == "daily_tokens_reserved"):
            is_due = refusal.sent_s > window.start_s + RELEASE_TIME_S + ELECTION_TIME_S
            has_other_request = any(
                x.url != window.url
                and x.status in (None, 200)
                and x.sent_s < refusal.ended_s
                and x.ended_s > refusal.sent_s - DISCONNECTION_TIME_S
                for x in exchanges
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
