"""Which prompts and replays of a backlog the decode route takes, and for how long."""

from layerpool.planner.interface import PipelineTiming
from layerpool.protocol.measurements import LayerCost
from layerpool.protocol.routes import Route
from tests.scheduler.pipeline import change_capacity
from tests.scheduler.test_prompt_route import TwoRoutes


class SlowPromptRoute(TwoRoutes):
    """The prompt route computes `rate` tokens a second, whatever its timing says."""

    def __init__(self, rate):
        self.rate, self.chunks, self.busy_until_s = rate, {}, 0.0
        super().__init__()

    def return_result(self, batch):
        if batch.route is Route.DECODE:
            return super().return_result(batch)
        self.busy_until_s = max(self.busy_until_s, self.now_s) + len(batch.token_ids) / self.rate
        self.chunks[batch] = self.busy_until_s

    def run_step(self):
        for batch in [b for b, end_s in self.chunks.items() if end_s <= self.now_s]:
            del self.chunks[batch]
            super().return_result(batch)
        super().run_step()


def submit_replays(pipeline, lengths):
    return [
        pipeline.submit_request(f"replay-{length}", prompt_length=length, is_resumed=True)
        for length in lengths
    ]


def test_no_replay_stays_on_a_slow_decode_route_while_longer_ones_resume():
    pipeline = TwoRoutes()
    change_capacity(
        pipeline.scheduler,
        prefix_pull_token_s=0,
        timing=PipelineTiming(LayerCost(0.002, 0.02, 0.0), 2, 6, 0, 0, 0),
        prompt_timing=PipelineTiming(LayerCost(0.002, 0.001, 0.0), 2, 6, 0, 0, 0),
    )
    replays = submit_replays(pipeline, range(1000, 7000, 300))
    pipeline.run_until(lambda: all(replay.output_token_ids for replay in replays))
    assert any(len(pipeline.get_positions(replay, Route.DECODE)) > 100 for replay in replays)
    order = [key for key in pipeline.outputs if key.startswith("replay")]
    delays = [order.index(replay.request_id) - index for index, replay in enumerate(replays)]
    assert max(delays) <= 2


def test_replays_on_a_route_that_is_slower_than_its_timing_resume_before_new_prompts():
    pipeline = SlowPromptRoute(rate=50)  # its timing says 500
    change_capacity(pipeline.scheduler, prefix_pull_token_s=0)
    replays, start_s = submit_replays(pipeline, range(500, 3500, 500)), pipeline.now_s
    prompts = [pipeline.submit_request(str(index), prompt_length=200) for index in range(40)]
    while not all(replay.output_token_ids for replay in replays):
        pipeline.run_step()
        token_count = sum(len(chunk.token_ids) for chunk in pipeline.chunks if not chunk.is_short)
        assert token_count < 15 * 500  # the largest window, by the timing
    assert pipeline.now_s - start_s < 0.75 * 10_500 / pipeline.rate
    for replay in replays:
        positions = [p for route in Route for p in pipeline.get_positions(replay, route)]
        assert sorted(positions)[: replay.prompt_length] == list(range(replay.prompt_length))
    first_chunks = [b for b in pipeline.batches if b.route is Route.PROMPT]
    last_index = max(i for i, b in enumerate(first_chunks) if b.sequences[0] in replays)
    assert not {s for b in first_chunks[:last_index] for s in b.sequences} & set(prompts)


def test_short_prompt_does_not_overtake_the_last_chunks_of_a_replay():
    pipeline = SlowPromptRoute(rate=200)
    (replay,) = submit_replays(pipeline, [1000])
    pipeline.run_until(lambda: replay.issued_length == 999)
    prompt = pipeline.submit_request("short", prompt_length=200)
    pipeline.run_step()
    assert replay.committed_length < 999
    while replay.committed_length < 999:
        assert not pipeline.get_positions(prompt, Route.PROMPT)
        pipeline.run_step()
    pipeline.run_until(lambda: prompt.output_token_ids)
