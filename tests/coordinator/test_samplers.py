"""The samplers' threads and their process."""

import asyncio
import contextlib
import math
import threading

import msgspec
import psutil
import pytest

from layerpool.coordinator.samplers import process, threads
from layerpool.models.directory import open_model
from layerpool.models.interface import SamplingOptions
from layerpool.models.synthetic import SyntheticConfig, create_model
from layerpool.protocol.sampler_jobs import SamplerId, SamplerJob, SamplerRelease
from layerpool.transport.tasks import TaskSet
from tests.gateway.fakes import wait_until
from tests.scheduler.pipeline import create_request

pytestmark = pytest.mark.multiprocess

OPTIONS = SamplingOptions(frequency_penalty=0.5, grammar="start: /[a-z]+/")


def create_job(request_id, api_key_id="key", token_ids=()):
    request = create_request(request_id, api_key_id=api_key_id, sampling_options=OPTIONS)
    return SamplerJob(
        SamplerId(0, request_id), len(token_ids), len(token_ids), [*token_ids], request
    )


def create_next_job(request_id, token_index):
    return SamplerJob(SamplerId(0, request_id), token_index, token_index, [1])


def find_sampler_processes(parent=None):
    processes = []
    for child in (parent or psutil.Process()).children():
        with contextlib.suppress(psutil.NoSuchProcess):
            if "layerpool.coordinator.samplers" in child.cmdline():
                processes.append(child)
    return processes


async def test_slow_sampler_delays_no_fast_one_of_any_key(monkeypatch):
    may_finish, cpu_time = threading.Event(), threading.local()
    computed_ids, results = [], []

    class Sampler:
        def __init__(self, model, request):
            self.request_id = request.request_id

        def create_parameters(self, token_ids):
            computed_ids.append(self.request_id)
            if self.request_id.startswith("slow") and token_ids:
                cpu_time.value_s = getattr(cpu_time, "value_s", 0) + 1
                if len(token_ids) > 1:
                    may_finish.wait()

    async def run_jobs(jobs):
        expected_count = len(results) + len(jobs)
        samplers.submit_commands(jobs)
        await wait_until(lambda: len(results) == expected_count)

    monkeypatch.setattr(threads, "create_sampler", Sampler)
    monkeypatch.setattr(threads, "get_thread_time_s", lambda: getattr(cpu_time, "value_s", 0))
    samplers = threads.SamplerThreads(None, results.extend)
    slow_ids = [f"slow-{index}" for index in range(4 * threads.THREAD_COUNT)]
    try:
        await run_jobs([create_job(request_id) for request_id in [*slow_ids, "fast"]])
        await run_jobs([create_next_job(request_id, 1) for request_id in slow_ids])
        samplers.submit_commands([create_next_job(request_id, 2) for request_id in slow_ids])
        await run_jobs([create_next_job("fast", 1), create_job("new"), create_job("a", "other")])
        samplers.submit_commands([SamplerRelease(SamplerId(0, key)) for key in slow_ids[1:-1]])
    finally:
        may_finish.set()
    await wait_until(lambda: results[-1].sampler_id.request_id == slow_ids[-1])
    assert computed_ids.count(slow_ids[1]) == 2  # its release dropped the third job
    samplers.close()


@pytest.fixture
async def samplers(tmp_path):
    create_model(tmp_path, SyntheticConfig(layer_count=1), write_weights=False)
    model, results, tasks = open_model(tmp_path), asyncio.Queue(), TaskSet()
    samplers = process.SamplerProcess(model, results.put_nowait, tasks)

    async def run_job(job):
        samplers.submit_commands([job])
        while not (batch := await results.get()):
            pass
        return batch[0]

    samplers.model, samplers.run_job, samplers.results = model, run_job, results
    supervisor = asyncio.create_task(tasks.supervise_tasks())
    yield samplers
    supervisor.cancel()
    await asyncio.wait([supervisor])
    assert not find_sampler_processes()


async def test_process_gives_the_same_parameters_after_its_loss(samplers):
    token_ids = samplers.model.tokenizer.encode("ab")[-1:]
    job = create_job("a", token_ids=token_ids)
    expected = threads.create_sampler(samplers.model, job.request).create_parameters(token_ids)
    next_job = msgspec.structs.replace(job, request=None)
    await samplers.run_job(create_job("a"))
    assert (await samplers.run_job(next_job)).parameters == expected

    await samplers.run_job(create_job("a"))
    [child] = find_sampler_processes()
    child.kill()
    result = await samplers.run_job(next_job)
    assert (result.parameters, result.error) == (None, "")
    assert (await samplers.run_job(job)).parameters == expected


async def test_process_that_stops_answering_is_replaced(samplers, monkeypatch):
    await samplers.run_job(create_job("a"))
    [child] = find_sampler_processes()
    child.suspend()
    with monkeypatch.context() as patch:
        patch.setattr(process, "MAX_IDLE_S", math.inf)  # its lack of CPU time must suffice
        assert (await samplers.run_job(create_job("a"))).parameters is None
    assert (await samplers.run_job(create_job("a"))).parameters is not None


async def test_request_that_ends_the_process_fails_no_other(samplers, monkeypatch):
    write_commands = process.encode_frame

    def encode_frame(commands):
        if any(command.sampler_id.request_id == "fatal" for command in commands):
            return process.LENGTH_PREFIX.pack(1) + b"\xc1"  # invalid, so the process exits
        return write_commands(commands)

    monkeypatch.setattr(process, "encode_frame", encode_frame)
    jobs = {request_id: create_job(request_id) for request_id in ("fatal", "a", "b")}
    errors = {}
    samplers.submit_commands(jobs.values())
    while len(errors) < len(jobs):
        for result in await samplers.results.get():
            request_id = result.sampler_id.request_id
            if result.error or result.parameters is not None:
                errors[request_id] = result.error
            else:
                samplers.submit_commands([jobs[request_id]])
    assert [request_id for request_id, error in errors.items() if error] == ["fatal"]


async def test_request_fails_if_the_process_keeps_ending(samplers, monkeypatch):
    monkeypatch.setattr(samplers, "_first_frame", process.LENGTH_PREFIX.pack(1) + b"\xc1")
    results = [await samplers.run_job(create_job("a")) for _ in range(process.MAX_LOSS_COUNT)]
    assert [bool(result.error) for result in results] == [False, False, True]
    assert "the sampler process ended" in results[-1].error
