"""Compares a history with the promises. Each check yields `Violation`s."""

import bisect
import itertools
import math
from collections import Counter, defaultdict

from layerpool.models.directory import open_model
from layerpool.models.reference import verify_streams
from tests.promises.history import Violation

REFUSAL_TIME_S = 1.0
MAX_PLANNED_PAUSE_S = 3.0
STALL_TOLERANCE_S = 4.0  # a frozen gateway sends no error, and the client leaves it after 3 s
MAX_FAILOVER_PAUSE_S = 15.0
PLAN_PROPAGATION_S = 1.0  # until a plan that was stored before a fault appears in the status
KEY_LIMIT_CODE = "concurrency_limit_exceeded"
MAX_RETENTION_FACTOR = 2.0  # 7/6 as documented, plus the time in which the pool did not serve


def check_history(history, model_path):
    model = open_model(model_path)
    checks = [
        history.violations,
        check_tokens(history, model),
        check_indexes(history, model),
        check_seeds(history),
        check_durability(history),
        check_expiry(history),
        check_keys(history),
        check_endings(history),
        check_stalls(history),
        check_audit_retries(history),
        check_epochs(history),
        check_refusals(history),
        check_planned_moves(history),
        check_failovers(history),
    ]
    return sorted(itertools.chain(*checks), key=lambda violation: violation.time_s)


def list_admitted(history):
    return [request for request in history.requests if request.request_id]


def list_windows(history, kind):
    return [window for window in history.windows if window.kind == kind]


def get_first_chunks(exchanges):
    """Return the first chunk that arrived for each index."""
    chunks = {}
    for exchange in exchanges:
        for chunk in exchange.chunks:
            chunks.setdefault(chunk.index, chunk)
    return chunks


def list_received_chunks(request):
    """Return the chunks from index 0 to the first missing one."""
    chunks = get_first_chunks(request.exchanges + request.audit)
    return [chunks[index] for index in itertools.takewhile(chunks.__contains__, itertools.count())]


def list_seeds(request):
    """Return the seed of the request's body, if it has one, and that of each response."""
    seeds = [request.body.get("seed"), *(x.seed for x in request.exchanges + request.audit)]
    return [seed for seed in seeds if seed is not None]


def check_tokens(history, model):
    requests, streams = list_admitted(history), []
    for request in requests:
        stream = request.body | {"seed": next(iter(list_seeds(request)), 0)}
        if "messages" in stream:
            stream["prompt"] = model.tokenizer.encode_chat(stream["messages"])
        streams.append(stream | {"token_ids": [x.token_id for x in list_received_chunks(request)]})
    for request, index in zip(requests, verify_streams(model.path, streams), strict=True):
        if index is not None:
            time_s = get_first_chunks(request.exchanges + request.audit)[index].time_s
            yield Violation("P1", time_s, f"{request.request_id}: token {index} is wrong")


def check_seeds(history):
    for request in list_admitted(history):
        if len(seeds := set(list_seeds(request))) > 1:
            message = f"{request.request_id} has the seeds {sorted(seeds)}"
            yield Violation("P1", request.exchanges[0].sent_s, message)


def compute_expected_output(body, chunks, model):
    """Return the token count, the finish reason and the text that `chunks` imply."""
    # The output may complete a character that a prompt of token ids began.
    prompt_token_ids = body["prompt"] if isinstance(body.get("prompt"), list) else ()
    detokenizer, text = model.tokenizer.create_detokenizer(prompt_token_ids), ""
    end_token_ids = {*model.manifest.end_token_ids, *model.tokenizer.end_token_ids}
    for token_count, chunk in enumerate(chunks, 1):
        if not body["ignore_eos"] and chunk.token_id in end_token_ids:
            return token_count, "stop", text + detokenizer.decode_pending()
        text += detokenizer.decode_next(chunk.token_id)
        if token_count == body["max_tokens"]:
            text += detokenizer.decode_pending()
        if offsets := [text.index(stop) for stop in body.get("stop", []) if stop in text]:
            return token_count, "stop", text[: min(offsets)]
    return body["max_tokens"], "length", text


def check_indexes(history, model):
    for request in list_admitted(history):
        exchanges, name = request.exchanges + request.audit, request.request_id
        first_chunks, chunks = get_first_chunks(exchanges), list_received_chunks(request)
        expected_count, reason, expected_text = compute_expected_output(request.body, chunks, model)
        text = "".join(chunk.text for chunk in chunks)
        if len(chunks) < expected_count and "stop" in request.body:  # a suffix may be held back
            expected_text = expected_text[: len(text)]
        if text != expected_text:
            message = f"{name}: the text ends with {text[-20:]!r}; expected {expected_text[-20:]!r}"
            yield Violation("text", chunks[-1].time_s, message)
        usages = [exchange.usage for exchange in exchanges if exchange.usage]
        if any(usage != usages[0] for usage in usages):
            yield Violation("P2", chunks[-1].time_s, f"{name} has the usage chunks {usages}")
        for exchange in exchanges:
            for expected, chunk in enumerate(exchange.chunks, exchange.starting_after + 1):
                first = first_chunks[chunk.index]
                if chunk.index != expected:
                    problem = f"index {chunk.index}; expected {expected}"
                elif (chunk.token_id, chunk.text) != (first.token_id, first.text):
                    problem = f"token {chunk.index} differs from its first delivery"
                elif chunk.checksum != first.checksum:
                    problem = f"chunk {chunk.index} differs from its first delivery"
                elif expected >= expected_count:
                    problem = f"index {expected} follows the last token"
                elif chunk.finish_reason != (reason if expected == expected_count - 1 else None):
                    problem = f"finish_reason {chunk.finish_reason!r} at index {expected}"
                else:
                    continue
                yield Violation("P2", chunk.time_s, f"{name}: {problem}")
                break
            token_count = exchange.starting_after + 1 + len(exchange.chunks)
            if exchange.ending == "done" and token_count != expected_count:
                message = f"{name}: [DONE] after {token_count} of {expected_count} tokens"
                yield Violation("P2", exchange.ended_s, message)


def is_rolled_back(history, start_s, end_s):
    """Return whether the store was replaced by a copy from before a write in that interval."""
    windows = list_windows(history, "rollback")
    return any(end_s >= item.start_s and start_s <= item.end_s for item in windows)


def get_idle_time_s(request, resume):
    """Return the time from the last 200 or chunk of `request` until `resume` was answered."""
    exchanges = [x for x in request.exchanges if x.status == 200 and x.sent_s < resume.sent_s]
    last = exchanges[-1]
    return resume.answered_s - (last.chunks[-1].time_s if last.chunks else last.answered_s)


def may_have_expired(history, request, resume):
    """A background response is kept for days, which no run lasts."""
    return not request.is_background and get_idle_time_s(request, resume) > history.retention_s


def check_expiry(history):
    for request in list_admitted(history):
        resume = next((item for item in request.audit if item.status not in (None, 503)), None)
        if resume and resume.status == 200 and not request.is_background:
            idle_time_s = request.audit[0].sent_s - request.exchanges[-1].ended_s
            if idle_time_s > MAX_RETENTION_FACTOR * history.retention_s:
                message = f"{request.request_id} is stored {idle_time_s:.0f} s after its last use"
                yield Violation("expiry", resume.sent_s, message)


def check_keys(history):
    for request in history.requests:
        if request.foreign_status not in (None, 404, 503):
            message = (
                f"{request.request_id}: a resume with another key got {request.foreign_status}"
            )
            yield Violation("keys", request.exchanges[0].sent_s, message)
    for key in history.keys:
        if is_rolled_back(history, key.start_s, key.end_s):
            continue
        if set(key.statuses) - {None, 200, 503}:
            yield Violation("keys", key.start_s, f"a new key got the statuses {key.statuses}")
        expected = {False: [{200}], True: [{401}], None: [{200}, {401}]}[key.is_revoked]
        if set(key.audit_statuses) not in expected:
            message = f"a key with is_revoked={key.is_revoked} got {key.audit_statuses}"
            yield Violation("keys", key.start_s, f"{message} after the last fault")


def check_durability(history):
    for request in list_admitted(history):
        name, first = request.request_id, request.exchanges[0]
        for exchange in request.exchanges[1:] + request.audit:
            if exchange.status == 404 and (
                is_rolled_back(history, first.sent_s, first.answered_s)
                or may_have_expired(history, request, exchange)
            ):
                break
            if exchange.status not in (None, 200, 503):
                message = f"{name} had a 200, but its resume got {exchange.status}"
                yield Violation("durability", exchange.sent_s, message)
                break
        else:
            if not (request.audit and (request.audit[-1].chunks or request.audit[-1].result)):
                message = f"{name} returned no token when it was resumed after the last fault"
                yield Violation("durability", request.exchanges[0].sent_s, message)


def check_endings(history):
    for request in history.requests:
        first = request.exchanges[0]
        if request.request_id and request.outcome == "open":
            message = f"{request.request_id} neither completed nor got an error"
            yield Violation("P4", first.sent_s, message)
        elif first.ending == "refused" and not (
            first.status in (429, 503) and first.has_retry_after
        ):
            message = f"a valid request got {first.status} {first.error_code}"
            yield Violation("P4", first.sent_s, f"{message}; expected 429 or 503 with Retry-After")


def check_stalls(history):
    for request in list_admitted(history):
        for exchange in (item for item in request.exchanges if item.status == 200):
            times = [exchange.answered_s, *(x.time_s for x in exchange.chunks), exchange.ended_s]
            for start_s, end_s in itertools.pairwise(times):
                if end_s - start_s > history.stall_timeout_s + STALL_TOLERANCE_S:
                    message = f"{request.request_id}: no token or error for {end_s - start_s:.0f} s"
                    yield Violation("P4", start_s, message)


def check_audit_retries(history):
    """The audit retries a stalled or broken resume, which is allowed only with a cause."""
    healthy_s = min((x.start_s for x in list_windows(history, "healthy")), default=math.inf)
    for request in list_admitted(history):
        for exchange in request.audit:
            duration_s = exchange.ended_s - request.audit[0].sent_s
            if exchange.error_code == "stream_stalled" and duration_s < history.stall_timeout_s:
                message = f"{request.request_id} got stream_stalled after only {duration_s:.1f} s"
                yield Violation("P4", exchange.sent_s, message)
            elif exchange.ending == "broken" and exchange.sent_s > healthy_s:
                message = f"{request.request_id}: a resume broke or fell silent in a healthy pool"
                yield Violation("P2", exchange.sent_s, message)


def check_epochs(history):
    plans, last_epochs = {}, {}
    rollback_times = sorted(window.end_s for window in list_windows(history, "rollback"))
    for item in history.observations:
        name = f"pipeline {item.pipeline_id}, epoch {item.epoch}"
        if not item.stages:
            continue
        routes = item.stages, item.prompt_stages
        for stages in filter(None, routes):
            layers = [layer for _, start, end in stages for layer in range(start, end)]
            if layers != list(range(history.layer_count)):
                yield Violation("P3", item.time_s, f"{name} has the stages {stages}")
        key = bisect.bisect(rollback_times, item.time_s), item.pipeline_id
        if (first_routes := plans.setdefault((key, item.epoch), routes)) != routes:
            yield Violation("P3", item.time_s, f"{name} has both {first_routes} and {routes}")
        if item.epoch < (last_epoch := last_epochs.get((key, item.url, item.leader), 0)):
            yield Violation("P3", item.time_s, f"{name} follows epoch {last_epoch}")
        last_epochs[key, item.url, item.leader] = item.epoch
    for window in list_windows(history, "no_majority"):
        known_epochs = defaultdict(int)
        for item in history.observations:
            if item.time_s < window.start_s + PLAN_PROPAGATION_S:
                known_epochs[item.pipeline_id] = max(known_epochs[item.pipeline_id], item.epoch)
            elif item.time_s < window.end_s and item.epoch > known_epochs[item.pipeline_id]:
                yield Violation("P3", item.time_s, f"epoch {item.epoch} began without a majority")


def list_first_exchanges(history, start_s, end_s):
    """Omit the refusals for a key's own limit, which do not depend on the pool's state."""
    exchanges = (request.exchanges[0] for request in history.requests)
    return [x for x in exchanges if start_s <= x.sent_s <= end_s and x.error_code != KEY_LIMIT_CODE]


def check_refusals(history):
    for window in list_windows(history, "no_memory"):
        start_s, end_s = window.start_s + REFUSAL_TIME_S, window.end_s - REFUSAL_TIME_S
        exchanges = list_first_exchanges(history, start_s, end_s)
        failures = [
            item
            for item in exchanges
            if item.status != 503 or item.answered_s - item.sent_s > REFUSAL_TIME_S
        ]
        if failures or not exchanges:
            last_s = max((item.sent_s - window.start_s for item in failures), default=0)
            message = (
                f"{len(failures)} of {len(exchanges)} requests got no 503 within "
                f"{REFUSAL_TIME_S:g} s; the last was sent {last_s:.2f} s after memory was lost"
            )
            yield Violation("P4", window.start_s, message)
    for window in list_windows(history, "no_majority"):
        exchanges = list_first_exchanges(history, window.start_s, window.end_s)
        statuses = {x.status for x in exchanges if x.status and x.answered_s < window.end_s}
        if statuses != {503}:
            message = f"statuses without a majority: {sorted(statuses)}; expected only 503"
            yield Violation("P4", window.start_s, message)


def list_pauses(history):
    """Return (start_s, end_s) for each gap above 0.2 s between consecutive tokens."""
    pauses = []
    for request in history.requests:
        times = [chunk.time_s for chunk in get_first_chunks(request.exchanges).values()]
        pauses += [(start, end) for start, end in itertools.pairwise(times) if end - start > 0.2]
    return pauses


def get_longest_pause_s(pauses, start_s, end_s):
    return max((end - start for start, end in pauses if start < end_s and end > start_s), default=0)


def check_planned_moves(history):
    pauses = list_pauses(history)
    for window in list_windows(history, "planned_move"):
        pause_s = get_longest_pause_s(pauses, window.start_s, window.end_s)
        if pause_s > MAX_PLANNED_PAUSE_S:
            yield Violation("P5/P6", window.start_s, f"a stream paused for {pause_s:.1f} s")
        if any(
            x.status != 200 for x in list_first_exchanges(history, window.start_s, window.end_s)
        ):
            yield Violation("P5/P6", window.start_s, "a request was refused during a planned move")


def check_failovers(history):
    """While one host stays faulty, the others must take over without waiting for its repair."""
    pauses = list_pauses(history)
    for window in list_windows(history, "persistent"):
        pause_s = get_longest_pause_s(pauses, window.start_s, window.end_s)
        if pause_s > MAX_FAILOVER_PAUSE_S:
            yield Violation("failover", window.start_s, f"a stream paused for {pause_s:.1f} s")


def count_migrations(history):
    """Return the number of observed epochs in which a layer changed its owner."""
    plans = {(x.pipeline_id, x.epoch): x.stages for x in history.observations if x.stages}
    pairs = itertools.pairwise(sorted(plans))
    return sum(old[0] == new[0] and plans[old] != plans[new] for old, new in pairs)


def count_prompt_move_faults(history):
    """Count by kind the faults during which a layer changed its owner on the prompt route."""
    first_observations = {}
    for item in (x for x in history.observations if x.stages):
        first_observations.setdefault((item.pipeline_id, item.epoch), item)
    move_times = [
        new.time_s
        for old, new in itertools.pairwise(item for _, item in sorted(first_observations.items()))
        if old.pipeline_id == new.pipeline_id and old.prompt_stages and new.prompt_stages
        if old.prompt_stages != new.prompt_stages
    ]
    return Counter(
        fault.kind
        for fault in history.faults
        if any(fault.start_s <= time_s <= fault.end_s for time_s in move_times)
    )


def summarize_history(history):
    """Return counts, and the longest pause of each fault that overlapped no other one."""
    pauses, pauses_by_kind = list_pauses(history), defaultdict(list)
    for fault in history.faults:
        if sum(x.start_s <= fault.end_s and x.end_s >= fault.start_s for x in history.faults) == 1:
            pause_s = get_longest_pause_s(pauses, fault.start_s, fault.end_s)
            pauses_by_kind[fault.kind].append(round(pause_s, 1))
    exchanges = [item for request in history.requests for item in request.exchanges]
    text_requests = [request for request in list_admitted(history) if request.key_index]
    last_chunks = [chunk for item in text_requests for chunk in list_received_chunks(item)[-1:]]
    return {
        "fault_count": len(history.faults),
        "faults": Counter(fault.kind for fault in history.faults),
        "outcomes": Counter(request.outcome for request in history.requests),
        "error_codes": Counter(item.error_code for item in exchanges if item.error_code),
        "token_count": sum(len(item.chunks) for item in exchanges),
        "resume_count": sum(x.status == 200 for r in history.requests for x in r.exchanges[1:]),
        "epoch_count": len({(item.pipeline_id, item.epoch) for item in history.observations}),
        "two_route_epoch_count": len(
            {(item.pipeline_id, item.epoch) for item in history.observations if item.prompt_stages}
        ),
        "two_route_fault_count": sum(fault.has_prompt_route for fault in history.faults),
        "prompt_move_faults": count_prompt_move_faults(history),
        "preemption_count": history.preemption_count,
        "max_accepted_draft_count": history.max_accepted_draft_count,
        "migration_count": count_migrations(history),
        "planned_migration_count": len(history.planned_epochs),
        "text_request_count": len(text_requests),
        "stopped_count": sum(chunk.finish_reason == "stop" for chunk in last_chunks),
        "key_count": len(history.keys),
        "audit_statuses": Counter(r.audit[-1].status for r in history.requests if r.audit),
        "longest_pause_s": round(max((end - start for start, end in pauses), default=0), 1),
        "single_fault_pauses_s": pauses_by_kind,
    }
