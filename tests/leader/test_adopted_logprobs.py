from layerpool.models.interface import SamplingOptions
from layerpool.protocol.messages import LogEntry, TrustedCache
from tests.known_issues import parametrize_trigger
from tests.leader.test_logprobs import Leader
from tests.scheduler.pipeline import LAYER_COUNT, create_request

PROMPT_LENGTH = 1000


@parametrize_trigger("has_logprobs", False, True, "the adopted sequence is discarded")
def test_resume_at_a_new_leader_keeps_the_cache_of_the_prompt(has_logprobs):
    """The previous leader committed token 2, which the client did not receive."""
    leader, length = Leader(), PROMPT_LENGTH + 2
    leader.requests._publish_tokens = leader.runs.extend
    leader.scheduler.discard_request(0.0, "without-logprobs")
    leader.scheduler.adopt_sequences(
        0.0, [LogEntry(TrustedCache(7, length, ()), "a", 0, [0, 1, 2])]
    )
    leader.scheduler.resume_sequences(0.0, [(LAYER_COUNT, {7: length})], [])
    options = SamplingOptions(top_logprob_count=0) if has_logprobs else None
    request = create_request("a", PROMPT_LENGTH, cache_group="group", sampling_options=options)
    leader.attach_reader(2, request)
    leader.run_until_idle()
    assert min(row.start_position for row in leader.rows) > PROMPT_LENGTH / 2
