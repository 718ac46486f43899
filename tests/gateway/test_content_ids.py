"""A request never gets the tokens or the cache of another prompt that had its id."""

from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from layerpool.gateway.router import Router
from layerpool.leader.requests import RequestTable
from layerpool.models.interface import SamplingOptions, SamplingParameters
from layerpool.protocol.messages import LogEntry, TokenRun, Tokens, TrustedCache
from layerpool.protocol.requests import GenerationRequest
from layerpool.scheduler.scheduler import Scheduler
from tests.gateway.test_prefix_affinity import report_loads
from tests.scheduler.pipeline import MANIFEST, create_request

pytestmark = pytest.mark.unit

REQUEST = create_request("line", prompt_length=64, max_tokens=100, cache_group="group")
OTHER_CONTENTS = [
    {"prompt_token_ids": [*REQUEST.prompt_token_ids[:-1], 7]},
    {"sampling": SamplingParameters(seed=987)},
    {"sampling_options": SamplingOptions(min_p=0.5)},
]


def open_stream(router, request):
    return router.open_stream(request, [], 0, True, 100, lambda: None)


def create_router():
    router = Router(MANIFEST, 100)
    report_loads(router, (0,))
    return router


def attach_after_takeover(request):
    """Return the sequence of `request` under a leader that has adopted that of `REQUEST`."""
    logged_id = open_stream(create_router(), REQUEST).request.request_id
    scheduler = Scheduler(MANIFEST)
    scheduler.adopt_sequences(0.0, [LogEntry(TrustedCache(1, 65, ()), logged_id, 0, [5, 6])])
    table = RequestTable(scheduler, mock.MagicMock(), mock.Mock(), (), mock.Mock(), mock.Mock())
    submitted = open_stream(create_router(), request).request
    table.attach_request(0.0, submitted, [])
    return scheduler.sequences[submitted.request_id]


@pytest.mark.parametrize("changes", OTHER_CONTENTS)
def test_adopted_cache_of_other_content_is_not_claimed(changes):
    sequence = attach_after_takeover(replace(REQUEST, **changes))
    assert (sequence.committed_length, sequence.output_token_ids) == (0, [])


def test_stored_request_claims_its_adopted_cache():
    stored = msgspec.msgpack.decode(msgspec.msgpack.encode(REQUEST), type=GenerationRequest)
    sequence = attach_after_takeover(replace(stored, is_resumed=True, max_tokens=50))
    assert (sequence.committed_length, sequence.output_token_ids) == (65, [5, 6])


@pytest.mark.parametrize("changes", OTHER_CONTENTS)
def test_late_tokens_of_other_content_are_dropped(changes):
    router = create_router()
    (earlier := open_stream(router, REQUEST)).close()
    stream = open_stream(router, replace(REQUEST, **changes))
    for source, token_id in (earlier, 5), (stream, 6):
        router.handle_leader_message(Tokens([TokenRun(source.request.request_id, 0, [token_id])]))
    assert stream.token_ids == [6]
