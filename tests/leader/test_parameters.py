"""A sequence is sampled only with its own token's parameters, and waits for them alone."""

import pytest

from layerpool.leader.parameters import ParameterTable
from layerpool.models.interface import SamplingOptions, SamplingParameters
from layerpool.protocol.sampler_jobs import SamplerRelease, SamplerResult
from tests.scheduler.pipeline import Pipeline, create_request

OPTIONS = SamplingOptions(presence_penalty=1.0)


@pytest.fixture
def pipeline():
    pipeline = Pipeline()
    pipeline.table = ParameterTable(0, pipeline.scheduler)
    pipeline.submit_request("masked", max_tokens=100, sampling_options=OPTIONS)
    return pipeline


def take_job(pipeline):
    [job] = pipeline.table.create_commands(pipeline.now_s)
    return job


def answer_job(pipeline, job, **fields):
    """The seed stands for the parameters of that token index."""
    fields = {"parameters": SamplingParameters(1000 + job.token_index)} | fields
    result = SamplerResult(job.sampler_id, job.job_id, **fields)
    return pipeline.table.record_results(pipeline.now_s, [result])


def generate_token(pipeline, job):
    answer_job(pipeline, job)
    pipeline.run_until(lambda: len(pipeline.outputs.get("masked", ())) > job.token_index)
    assert pipeline.rows[-1].sampling.seed == 1000 + job.token_index


def test_unanswered_job_delays_only_its_own_sequence(pipeline):
    generate_token(pipeline, take_job(pipeline))
    job = take_job(pipeline)
    assert (job.token_index, job.token_ids, job.request) == (1, [0], None)
    pipeline.submit_request("plain", max_tokens=20)
    pipeline.run_until(lambda: len(pipeline.outputs.get("plain", ())) == 20)
    assert pipeline.outputs["masked"] == [0]
    generate_token(pipeline, job)


def test_microbatch_waits_only_for_a_sampler_whose_last_result_came_in_time(pipeline):
    generate_token(pipeline, take_job(pipeline))
    job = take_job(pipeline)
    assert pipeline.table.awaited_ids == {"masked"}
    pipeline.now_s += 1
    generate_token(pipeline, job)
    generate_token(pipeline, job := take_job(pipeline))
    assert job.token_index == 2 and not pipeline.table.awaited_ids
    take_job(pipeline)
    assert pipeline.table.awaited_ids == {"masked"}


def test_result_for_an_earlier_token_is_ignored_after_a_resume_with_more_tokens(pipeline):
    stale_job = take_job(pipeline)
    request = create_request("masked", max_tokens=100, sampling_options=OPTIONS)
    pipeline.scheduler.attach_request(0.0, request, [0, 1, 2])
    pipeline.outputs["masked"] = [0, 1, 2]
    job = take_job(pipeline)
    assert (job.token_ids, job.request) == ([0, 1, 2], request)
    answer_job(pipeline, stale_job)
    assert not pipeline.issue_microbatches()
    generate_token(pipeline, job)


@pytest.mark.parametrize("is_new_term", [False, True])
def test_result_of_an_earlier_job_for_the_same_token_is_ignored(pipeline, is_new_term):
    stale_job, sequence = take_job(pipeline), pipeline.scheduler.sequences["masked"]
    pipeline.table.remove_request("masked")
    if is_new_term:
        pipeline.table = ParameterTable(0, pipeline.scheduler)
    pipeline.scheduler.attach_request(0.0, sequence.request, [])
    job = pipeline.table.create_commands(pipeline.now_s)[-1]
    assert job.token_index == stale_job.token_index
    answer_job(pipeline, stale_job, parameters=SamplingParameters(7))
    assert not pipeline.issue_microbatches()
    generate_token(pipeline, job)


def test_lost_sampler_is_rebuilt_from_all_tokens(pipeline):
    for _ in range(2):
        generate_token(pipeline, take_job(pipeline))
    answer_job(pipeline, take_job(pipeline), parameters=None)
    job = take_job(pipeline)
    assert job.token_ids == [0, 1] and job.request is not None
    generate_token(pipeline, job)


def test_constant_parameters_need_one_job(pipeline):
    job = take_job(pipeline)
    answer_job(pipeline, job, is_constant=True)
    pipeline.run_until_idle()
    assert {row.sampling.seed for row in pipeline.rows if row.sampling} == {1000}
    pipeline.table.remove_request("masked")
    assert pipeline.table.create_commands(0.0) == [SamplerRelease(job.sampler_id)]


def test_error_fails_the_request(pipeline):
    [failure] = answer_job(pipeline, take_job(pipeline), parameters=None, error="too complex")
    assert (failure.request_id, failure.reason) == ("masked", "too complex")
