import pytest

from layerpool.planner.interface import PipelineTiming
from layerpool.protocol.measurements import LayerCost
from layerpool.protocol.plans import Stage
from layerpool.protocol.routes import Route
from layerpool.scheduler import delays
from layerpool.scheduler.handover import HANDOVER_TIMEOUT_S
from tests.scheduler.pipeline import LAYER_COUNT, Pipeline, change_capacity, start_streams

STAGES = (Stage("first", 0, 3), Stage("second", 3, LAYER_COUNT))


class TwoRoutes(Pipeline):
    """The stages in `confirming_stages` have every prefix that they are asked for."""

    def __init__(self):
        super().__init__()
        self.confirming_stages = STAGES
        self.batches = []
        (self.stream,) = start_streams(self, 1, max_tokens=5000)
        change_capacity(self.scheduler, prompt_timing=self.scheduler.capacity.timing)
        self.scheduler.start_epoch(0, 0, has_prompt_route=True)

    def issue_microbatches(self):
        scheduler = self.scheduler
        for stage, sequence_ids in scheduler.handovers.create_queries(self.now_s, STAGES).items():
            if stage in self.confirming_stages:
                lengths = {key: scheduler.admitted[key].handover_length for key in sequence_ids}
                scheduler.handovers.record_lengths(self.now_s, stage, lengths)
        scheduler.complete_handovers(self.now_s, STAGES)
        scheduler.update_prompt_lengths(self.now_s)
        batches = super().issue_microbatches()
        self.batches += batches
        return batches

    def get_positions(self, sequence, route):
        return [
            position
            for batch in self.batches
            for row, owner in zip(batch.rows, batch.sequences, strict=True)
            if owner is sequence and batch.route is route
            for position in range(row.start_position, row.start_position + row.token_count)
        ]


@pytest.mark.parametrize(
    ("new_token_count", "pull_token_s", "expected_route"),
    [
        (60, 0, Route.PROMPT),
        (60, 1e-3, Route.PROMPT),
        (500, 1, Route.DECODE),
        (20, 0, Route.DECODE),
    ],
)
def test_continuation_takes_a_prompt_route_that_gets_its_prefix_soon(
    new_token_count, pull_token_s, expected_route
):
    pipeline = TwoRoutes()
    change_capacity(pipeline.scheduler, prefix_pull_token_s=pull_token_s)
    for name, length in (("first", 320), ("second", 320 + new_token_count)):
        sequence = pipeline.submit_request(name, prompt_length=length, cache_group="group")
        pipeline.run_until(lambda: sequence.output_token_ids)  # noqa: B023
    positions = pipeline.get_positions(sequence, expected_route)
    assert positions[: new_token_count - 1] == list(range(320, length - 1))


def test_short_continuation_avoids_a_delayed_prompt_route():
    pipeline = TwoRoutes()
    change_capacity(pipeline.scheduler, prefix_pull_token_s=0)
    first = pipeline.submit_request("first", prompt_length=320, cache_group="group")
    pipeline.run_until(lambda: first.output_token_ids)
    pipeline.submit_request("delayed", prompt_length=500)
    batches = pipeline.issue_microbatches()
    pipeline.now_s += 15
    for batch in batches:
        pipeline.return_result(batch)
    second = pipeline.submit_request("second", prompt_length=380, cache_group="group")
    pipeline.run_until(lambda: second.output_token_ids)
    assert pipeline.get_positions(second, Route.DECODE)[:60] == list(range(320, 380))


def create_queue_of_long_prompts():
    pipeline = TwoRoutes()
    timing = PipelineTiming(LayerCost(0.002, 0.0001, 0.0), 20, 60, 0, 0, 0)
    change_capacity(pipeline.scheduler, prompt_timing=timing)
    for index in range(8):
        pipeline.submit_request(f"long-{index}", prompt_length=4000, api_key_id=str(index))
    for _ in range(20):
        pipeline.run_step()
    return pipeline


def test_short_prompt_gets_small_chunks_of_its_own_ahead_of_long_prompts(monkeypatch):
    monkeypatch.setattr(delays, "OVERFLOW_RATE_WEIGHT", 0.0)
    pipeline = create_queue_of_long_prompts()
    sequence, start_s = pipeline.submit_request("short", prompt_length=300), pipeline.now_s
    pipeline.run_until(lambda: sequence.output_token_ids)
    assert pipeline.now_s - start_s < 2
    chunks = [batch for batch in pipeline.batches if batch.route is Route.PROMPT]
    assert all(chunk.is_short == (sequence in chunk.sequences) for chunk in chunks)
    sizes = [max(len(c.token_ids) for c in chunks if c.is_short == flag) for flag in (False, True)]
    assert sizes[1] < sizes[0] / 2


def test_short_prompts_leave_long_ones_a_share_of_the_route(monkeypatch):
    monkeypatch.setattr(delays, "OVERFLOW_RATE_WEIGHT", 0.0)
    pipeline = create_queue_of_long_prompts()
    for index in range(800):  # twice what the route computes
        pipeline.submit_request(str(index), prompt_length=200, api_key_id=f"short-{index}")
        pipeline.run_step()
    assert all(f"long-{index}" in pipeline.outputs for index in range(8))


def count_microbatches_beside(prompt_count):
    """Both routes are on the same two nodes, and 40 streams run."""
    pipeline = TwoRoutes()
    cost, factors = LayerCost(0.005, 0.0001, 0.0), tuple((stage, 3.0) for stage in STAGES)
    timing = PipelineTiming(cost, 3, 6, 0, 0, 0, factors)
    change_capacity(pipeline.scheduler, timing=timing, prompt_timing=timing)
    start_streams(pipeline, 40, prompt_length=1, max_tokens=5000)
    for index in range(prompt_count):
        pipeline.submit_request(str(index), prompt_length=8000)
    for _ in range(10):
        pipeline.run_step()
    return pipeline.scheduler.budget.microbatch_count


def test_backlog_gets_the_time_of_shared_nodes_by_fewer_decode_microbatches():
    assert (count_microbatches_beside(0), count_microbatches_beside(8)) == (2, 1)


def test_prompt_route_computes_the_whole_prompt_and_samples_the_first_token():
    pipeline = TwoRoutes()
    sequence = pipeline.submit_request("a", prompt_length=1000, max_tokens=2)
    pipeline.run_until(lambda: len(sequence.output_token_ids) == 2)
    assert pipeline.get_positions(sequence, Route.PROMPT) == list(range(1000))
    assert pipeline.get_positions(sequence, Route.DECODE) == [1000]
    assert pipeline.outputs["a"] == [0, 1]


@pytest.mark.parametrize("is_fenced", [False, True], ids=["timeout", "fence"])
def test_token_of_the_prompt_route_is_dropped_if_the_decode_route_lacks_its_entry(is_fenced):
    pipeline = TwoRoutes()
    pipeline.confirming_stages = ()
    scheduler, sequence = pipeline.scheduler, pipeline.submit_request("a", prompt_length=100)
    pipeline.run_until(lambda: sequence.pending_token_id is not None)
    sequence.pending_token_id, stream = 77, pipeline.stream
    lengths = {sequence.sequence_id: 99, stream.sequence_id: stream.committed_length}
    assert sequence.trusted_cache.max_length == 99
    for stage in STAGES:
        scheduler.handovers.record_lengths(pipeline.now_s, stage, lengths)
    if is_fenced:
        scheduler.discard_microbatches()
        scheduler.resume_sequences(pipeline.now_s, *[[(LAYER_COUNT, lengths)]] * 2)
    pipeline.run_until(lambda: "a" in pipeline.outputs)
    assert (pipeline.outputs["a"], pipeline.get_positions(sequence, Route.DECODE)) == ([0], [99])


def test_handover_waits_for_every_decode_stage_and_delays_no_stream():
    pipeline = TwoRoutes()
    pipeline.confirming_stages = STAGES[:1]
    sequence = pipeline.submit_request("a", prompt_length=100)
    for _ in range(20):
        pipeline.run_step()
    assert sequence.committed_length == 99
    assert pipeline.get_positions(sequence, Route.DECODE) == []
    assert len(pipeline.stream.output_token_ids) == 21
    pipeline.confirming_stages = STAGES
    assert not sequence.output_token_ids
    pipeline.run_step()
    assert sequence.output_token_ids == [0, 1]


def test_decode_route_computes_a_prefix_that_never_arrives_and_the_next_prompts():
    pipeline = TwoRoutes()
    pipeline.confirming_stages = ()
    first = pipeline.submit_request("first", prompt_length=100, max_tokens=1)
    pipeline.run_until(lambda: first.output_token_ids)
    assert pipeline.now_s > HANDOVER_TIMEOUT_S
    second = pipeline.submit_request("second", prompt_length=100, max_tokens=1)
    pipeline.run_until(lambda: second.output_token_ids)
    for sequence in first, second:
        assert pipeline.get_positions(sequence, Route.DECODE) == list(range(100))
    assert pipeline.get_positions(second, Route.PROMPT) == []


def test_prompt_continues_on_the_decode_route_when_the_prompt_route_disappears():
    pipeline = TwoRoutes()
    sequence = pipeline.submit_request("a", prompt_length=2000, max_tokens=1)
    batches = pipeline.issue_microbatches()
    pipeline.scheduler.start_epoch(0, 0, has_prompt_route=False)
    for batch in batches:
        pipeline.return_result(batch)
    pipeline.run_until(lambda: sequence.output_token_ids)
    positions = [pipeline.get_positions(sequence, route) for route in (Route.PROMPT, Route.DECODE)]
    assert all(positions) and positions[0] + positions[1] == list(range(2000))


def test_result_of_the_other_route_is_ignored():
    pipeline = TwoRoutes()
    pipeline.submit_request("a", prompt_length=100)
    batch = next(b for b in pipeline.issue_microbatches() if b.route is Route.PROMPT)
    scheduler = pipeline.scheduler
    scheduler.record_result(pipeline.now_s, batch.microbatch_id, LAYER_COUNT, [], Route.DECODE)
    assert batch.sampled_token_ids is None


def test_backlog_overflows_to_the_decode_route():
    pipeline = TwoRoutes()
    for index in range(20):
        pipeline.submit_request(str(index), prompt_length=500, max_tokens=1)
    pipeline.run_until(lambda: len(pipeline.outputs) == 21)
    first_routes = {b.route for b in pipeline.batches for r in b.rows if r.start_position == 0}
    assert first_routes == set(Route)


@pytest.mark.parametrize(
    ("decode_length", "prompt_length", "expected_route"),
    [(40, 60, Route.PROMPT), (0, 0, Route.PROMPT), (60, 40, Route.DECODE)],
)
def test_prompt_resumes_on_the_route_with_the_longer_prefix(
    decode_length, prompt_length, expected_route
):
    pipeline = TwoRoutes()
    scheduler, sequence = pipeline.scheduler, pipeline.submit_request("a", prompt_length=1000)
    pipeline.run_until(lambda: sequence.committed_length >= 60)
    scheduler.discard_microbatches()
    stream_length = {pipeline.stream.sequence_id: pipeline.stream.committed_length}
    scheduler.resume_sequences(
        pipeline.now_s,
        [(LAYER_COUNT, stream_length | {sequence.sequence_id: decode_length})],
        [(LAYER_COUNT, {sequence.sequence_id: prompt_length})],
    )
    pipeline.batches.clear()
    pipeline.run_until(lambda: sequence.output_token_ids)
    assert pipeline.get_positions(sequence, expected_route)[0] == max(decode_length, prompt_length)


def test_route_that_is_faster_than_its_timing_is_not_paced_to_the_timing():
    pipeline = TwoRoutes()
    scheduler, start_s = pipeline.scheduler, pipeline.now_s
    sequence = pipeline.submit_request("a", prompt_length=8000)
    while sequence.committed_length < 7999:
        batches = list(iter(lambda: scheduler.create_microbatch(pipeline.now_s), None))
        pipeline.now_s += 0.01
        for batch in batches:
            pipeline.return_result(batch)
        scheduler.commit_results(pipeline.now_s)
    timing = scheduler.capacity.prompt_timing
    assert pipeline.now_s - start_s < 0.25 * 8000 * timing.cost.token_s * timing.bottleneck_factor


@pytest.mark.parametrize(("slowdown", "expected_route"), [(2, Route.PROMPT), (10, Route.DECODE)])
def test_long_prompt_slows_streams_only_if_the_prompt_route_is_far_slower(slowdown, expected_route):
    pipeline = TwoRoutes()
    cost = pipeline.scheduler.capacity.timing.cost
    change_capacity(
        pipeline.scheduler, prompt_timing=PipelineTiming(cost, 2 * slowdown, 6 * slowdown, 0, 0, 0)
    )
    sequence = pipeline.submit_request("a", prompt_length=8000)
    pipeline.run_step()
    assert pipeline.get_positions(sequence, expected_route)


def test_fence_trusts_no_retained_entry_that_a_replay_on_the_prompt_route_may_overwrite():
    pipeline = TwoRoutes()
    scheduler, sequence = pipeline.scheduler, pipeline.submit_request("a", prompt_length=1000)
    pipeline.run_until(lambda: sequence.output_token_ids)
    scheduler.detach_request(pipeline.now_s, pipeline.stream.request_id)
    scheduler.discard_microbatches()
    lengths = [(end, {sequence.sequence_id: n}) for end, n in ((2, 1000), (4, 0), (6, 998))]
    scheduler.resume_sequences(pipeline.now_s, lengths, [(LAYER_COUNT, {})])
    trusted = [sequence.trusted_cache.get_length(layer) for layer in range(LAYER_COUNT)]
    assert trusted == [0, 0, 0, 0, 998, 998]
    assert sequence.prompt_route_end == 998


def test_small_backlog_of_long_prompts_does_not_overflow_onto_many_streams():
    pipeline = TwoRoutes()
    scheduler = pipeline.scheduler
    timing = PipelineTiming(LayerCost(0.002, 0.0002, 0.0), 2, 6, 0, 0, 0)
    change_capacity(scheduler, timing=timing, prompt_timing=timing)
    for index in range(400):
        pipeline.submit_request(f"stream-{index}", prompt_length=1, max_tokens=1000)
    pipeline.run_until(lambda: len(pipeline.outputs) == 401)
    length = 5000
    prompts = [pipeline.submit_request(str(index), prompt_length=length) for index in range(12)]
    short = pipeline.submit_request("short", prompt_length=100)
    pipeline.run_step()
    assert short.issued_length
    assert not any(pipeline.get_positions(prompt, Route.DECODE) for prompt in prompts)


@pytest.mark.parametrize(("pull_token_s", "is_moved"), [(0, True), (1, False)])
def test_last_replay_moves_to_the_prompt_route_if_that_can_pull_its_entries(pull_token_s, is_moved):
    pipeline = TwoRoutes()
    timing = PipelineTiming(LayerCost(0.002, 0.0004, 0.0), 2, 6, 0, 0, 0)
    change_capacity(pipeline.scheduler, prefix_pull_token_s=pull_token_s, prompt_timing=timing)
    replays = [
        pipeline.submit_request(str(length), prompt_length=length, is_resumed=True)
        for length in (2900, 3000)
    ]
    pipeline.run_until(lambda: all(replay.output_token_ids for replay in replays))
    decoded, chunked = (pipeline.get_positions(replays[1], route) for route in Route)
    assert decoded[0] == 0 and bool(chunked) == is_moved
    assert sorted(decoded + chunked)[:3000] == list(range(3000))


@pytest.mark.parametrize(("slowdown", "expected_route"), [(1, Route.PROMPT), (10, Route.DECODE)])
def test_last_replay_leaves_a_prompt_route_that_has_become_far_slower(slowdown, expected_route):
    pipeline = TwoRoutes()
    replay = pipeline.submit_request("long", prompt_length=8000, is_resumed=True)
    pipeline.run_until(lambda: replay.needs_handover)
    cost = pipeline.scheduler.capacity.timing.cost
    change_capacity(
        pipeline.scheduler, prompt_timing=PipelineTiming(cost, 2 * slowdown, 6 * slowdown, 0, 0, 0)
    )
    pipeline.run_until(lambda: replay.output_token_ids)
    assert 7000 in pipeline.get_positions(replay, expected_route)
    positions = [p for route in Route for p in pipeline.get_positions(replay, route)]
    assert sorted(positions)[:8000] == list(range(8000))


def test_replay_on_the_prompt_route_never_enters_the_layers_that_kept_their_cache():
    pipeline = TwoRoutes()
    scheduler, sequence = pipeline.scheduler, pipeline.submit_request("a", prompt_length=1000)
    pipeline.run_until(lambda: sequence.output_token_ids)
    scheduler.discard_request(pipeline.now_s, pipeline.stream.request_id)
    scheduler.discard_microbatches()
    lengths = [(3, {}), (LAYER_COUNT, {sequence.sequence_id: sequence.committed_length})]
    scheduler.resume_sequences(pipeline.now_s, lengths, [(LAYER_COUNT, {})])
    pipeline.batches.clear()
    pipeline.run_until_idle()
    rows = [row for batch in pipeline.batches if batch.route is Route.PROMPT for row in batch.rows]
    assert {row.exit_layer for row in rows} == {3}


def test_suspension_of_the_prompt_route_doubles_while_its_handovers_fail():
    pipeline = TwoRoutes()

    def measure_suspension_s(name):
        sequence = pipeline.submit_request(name, prompt_length=100, max_tokens=1)
        pipeline.run_until(lambda: sequence.needs_handover)
        pipeline.run_until(lambda: not sequence.needs_handover)
        start_s = pipeline.now_s
        pipeline.run_until(lambda: pipeline.scheduler._prompt_policy.timing)
        return round(pipeline.now_s - start_s)

    durations_s = []
    for index, stages in enumerate([(), (), (), STAGES, ()]):
        pipeline.confirming_stages = stages
        durations_s.append(measure_suspension_s(str(index)))
    assert durations_s == [5, 10, 20, 0, 5]


def test_chunks_in_flight_stay_within_the_memory_of_one_stage():
    token_counts = []
    for max_count in (10**6, 300):
        pipeline = TwoRoutes()
        timing = PipelineTiming(LayerCost(0.002, 0.001, 0.0), 1, 24, 0, 0, 0)
        change_capacity(pipeline.scheduler, prompt_timing=timing, max_prompt_token_count=max_count)
        for index in range(8):
            pipeline.submit_request(f"long-{index}", prompt_length=4000, api_key_id=f"key-{index}")
        batches = [batch for _ in range(20) for batch in pipeline.issue_microbatches()]
        token_counts.append([len(b.token_ids) for b in batches if b.route is Route.PROMPT])
    assert sum(token_counts[0][:-1]) > 1000
    assert sum(token_counts[1][:-1]) < 300 <= sum(token_counts[1])
