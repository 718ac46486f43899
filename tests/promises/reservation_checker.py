"""The rules for the keys of `ReservationRecorder`."""

from collections import Counter

from msgspec.structs import replace

from layerpool.models.directory import open_model
from tests.promises.accounting_checker import GRANT_TOKEN_COUNT, count_usage, sum_counts
from tests.promises.api_checker import DAILY_LIMIT_CODES
from tests.promises.checker import check_indexes, check_tokens, list_received_chunks
from tests.promises.history import History, Violation
from tests.promises.reservation_recorder import PROBE_TOKEN_COUNT


def check_reservation_history(history, model_path):
    requests = [
        request if key.has_room else apply_lowered_limit(request)
        for key in history.limited_keys
        for request in key.requests
    ]
    streams, model = History(requests=requests), open_model(model_path)
    violations = [*check_tokens(streams, model), *check_indexes(streams, model)]
    for key in history.limited_keys:
        time_s = (key.background_exchange or key.requests[0].exchanges[0]).sent_s
        problems = *list_answer_problems(key), *list_usage_problems(key)
        violations += [Violation("reservation", time_s, f"{key.key_id}: {x}") for x in problems]
    return violations


def apply_lowered_limit(request):
    """The admission lowers `max_tokens` to what the key has left."""
    ends = (x.index + 1 for item in request.exchanges for x in item.chunks if x.finish_reason)
    max_tokens = next(ends, request.body["max_tokens"])
    return replace(request, body=request.body | {"max_tokens": max_tokens})


def is_finished(request):
    return any(exchange.ending == "done" for exchange in request.exchanges)


def list_answer_problems(key):
    for request in key.requests:
        codes = {x.error_code for x in request.exchanges if x.status != 503} - {None}
        if codes - set(() if key.has_room else DAILY_LIMIT_CODES):
            yield f"{request.request_id} got {sorted(codes)}"
        elif request.request_id and not (is_finished(request) or codes):
            yield f"{request.request_id} neither completed nor got an error"
    if key.response_id and key.response_usage is None:
        yield f"{key.response_id} did not finish"
    elif key.response_id and key.background_exchange.ending == "done" and key.poll_count > 1:
        yield f"{key.response_id} had a body, but did not finish without a poll"
    if key.reserved_count:
        yield f"the idle key has reserved tokens: {key.reserved_count}"
    if key.probe_result != PROBE_TOKEN_COUNT:
        yield f"with {PROBE_TOKEN_COUNT} tokens and a slot left, a request got {key.probe_result}"


def list_usage_problems(key):
    """Without a status, a request is charged at most its prompt."""
    admitted = [request for request in key.requests if request.request_id]
    counts = [count_usage(request, len(list_received_chunks(request))) for request in admitted]
    if usage := key.response_usage:
        counts.append((1, usage["input_tokens"], usage["output_tokens"]))
    received, stored = sum_counts(counts), key.stored_counts
    max_token_count = received[2] + GRANT_TOKEN_COUNT * sum(not is_finished(x) for x in admitted)
    is_in_range = all(low <= count for low, count in zip(received, stored, strict=True))
    if not is_in_range or stored[2] > max_token_count:
        yield f"its usage is {stored}, but its clients have received {received}"
    elif stored[0] == received[0] and stored[1] != received[1]:
        yield f"it is charged {stored[1]} prompt tokens; expected {received[1]}"
    if stored[0] > len(key.requests) + bool(key.background_exchange):
        yield f"it is charged {stored[0]} requests"
    if sum(stored[1:]) > key.daily_limit:
        yield f"it has used {sum(stored[1:])} of {key.daily_limit} tokens a day"


def summarize_reservation_history(history):
    keys = history.limited_keys
    streams = [request for key in keys for request in key.requests]
    creations = [x.exchanges[0] for x in streams] + [x.background_exchange for x in keys]
    return {
        "limited_admissions": Counter(f"{x.status} {x.ending}" for x in creations if x),
        "limited_resumes": Counter(
            x.error_code or x.ending for y in streams for x in y.exchanges[1:]
        ),
    }
