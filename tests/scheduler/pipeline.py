"""A scheduler in front of a pipeline that answers at once."""

from dataclasses import replace

import pytest

from layerpool.models.interface import (
    LayerFile,
    ModelManifest,
    SamplingParameters,
)
from layerpool.planner.interface import PipelineTiming
from layerpool.protocol.measurements import LayerCost
from layerpool.protocol.requests import GenerationRequest
from layerpool.scheduler.scheduler import Scheduler

LAYER_COUNT = 6
MANIFEST = ModelManifest(
    name="test",
    backend="test",
    digest="",
    layers=(LayerFile(1, ""),) * LAYER_COUNT,
    activation_bytes=8,
    cache_bytes_per_token=8,
    max_context_tokens=8192,
    vocabulary_size=2**20,
    end_token_ids=(),
    known_answer="",
    config={},
)
STEP_S = 0.25


def create_request(
    request_id, prompt_length=10, max_tokens=5, api_key_id="key", ignore_eos=False, **fields
):
    return GenerationRequest(
        request_id=request_id,
        api_key_id=api_key_id,
        prompt_token_ids=list(range(prompt_length)),
        max_tokens=max_tokens,
        ignore_eos=ignore_eos,
        sampling=SamplingParameters(seed=0),
        **fields,
    )


def change_capacity(scheduler, **fields):
    scheduler.set_capacity(replace(scheduler.capacity, **fields))


class Pipeline:
    """Answers each microbatch with its rows' token indexes as token ids."""

    def __init__(self, capacity=10**6):
        self.scheduler = Scheduler(MANIFEST)
        change_capacity(
            self.scheduler, timing=PipelineTiming(LayerCost(0.002, 0.001, 0.0), 2, 6, 0, 0, 0)
        )
        self.set_capacity(capacity)
        self.now_s = 0.0
        self.rows = []
        self.outputs = {}  # by request id, in order of the first token

    def set_capacity(self, capacity):
        change_capacity(
            self.scheduler,
            admission_token_count=capacity,
            preemption_token_count=capacity,
            max_token_count=capacity,
        )

    def submit_request(self, request_id, **fields):
        return self.scheduler.attach_request(self.now_s, create_request(request_id, **fields), [])

    def issue_microbatches(self):
        self.now_s += STEP_S
        batches = list(iter(lambda: self.scheduler.create_microbatch(self.now_s), None))
        self.rows += [row for batch in batches for row in batch.rows]
        return batches

    def return_result(self, batch):
        token_ids = [row.token_index for row in batch.rows if row.sampling]
        self.scheduler.record_result(
            self.now_s, batch.microbatch_id, LAYER_COUNT, token_ids, batch.route
        )

    def run_step(self):
        for batch in self.issue_microbatches():
            self.return_result(batch)
        for run in self.scheduler.commit_results(self.now_s)[0]:
            output = self.outputs.setdefault(run.request_id, [])
            assert run.first_token_index == len(output)
            output += run.token_ids

    def run_until(self, condition):
        for _ in range(5000):
            if condition():
                return
            self.run_step()
        pytest.fail("the scheduler makes no progress")

    def run_until_idle(self):
        self.run_until(lambda: not self.scheduler.sequences)


def start_streams(pipeline, count, **fields):
    sequences = [pipeline.submit_request(f"running-{index}", **fields) for index in range(count)]
    pipeline.run_until(lambda: all(sequence.output_token_ids for sequence in sequences))
    return sequences
