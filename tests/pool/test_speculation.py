"""Speculative decoding on pools of real processes, checked against the reference."""

import os
import subprocess
import sys

import openai
import psutil
import pytest

from layerpool.models.reference import generate_results
from layerpool.testbed.hosts.spec import WorkerSpec
from tests.pool.structured_load import StructuredLoad, check_answers, run_faults
from tests.pool.test_checkpoint import MEMORY_BYTES, model, remove_weight_files  # noqa: F401
from tests.promises.pool import add_site_directory

pytestmark = pytest.mark.timeout(900)

TEXT = "The printer on the second floor is out of paper, and the scanner is out of order. "
OPTIONS = [
    {"temperature": 0},
    {"temperature": 0.7, "top_p": 0.9, "logprobs": 2},
    {"temperature": 0, "frequency_penalty": 0.05, "logprobs": 1},
    {"temperature": 0, "stop_token_ids": [30]},  # the full stop
]


def count_drafts(pool):
    [pipeline] = pool.get_status().pipelines
    return pipeline.accepted_token_count, pipeline.drafted_token_count


def find_draft_processes(pool):
    children = psutil.Process(pool.get_pid("coordinator-0")).children()
    return [
        child
        for child in children
        if child.status() != psutil.STATUS_ZOMBIE
        and "layerpool.coordinator.drafter" in child.cmdline()
    ]


@pytest.fixture
def drafting_pool(start_pool, tiny_model_path, monkeypatch):
    environment = dict(os.environ)
    add_site_directory(environment, "forced_drafts")
    monkeypatch.setenv("PYTHONPATH", environment["PYTHONPATH"])
    return start_pool(coordinator_arguments=("--draft-model", str(tiny_model_path)))


def wait_for_drafts(pool, load):
    """Wait until the present leader has accepted further draft tokens, and rejected others."""
    accepted_count, drafted_count = count_drafts(pool)

    def has_both_outcomes():
        accepted, drafted = count_drafts(pool)
        return drafted - drafted_count > accepted - accepted_count >= 50

    load.wait_until(has_both_outcomes)


def test_structured_answers_stay_exact_through_faults(drafting_pool, tiny_model_path):
    with StructuredLoad(drafting_pool, stream_count=5) as load:
        for crash_count in (1, 2):
            wait_for_drafts(drafting_pool, load)
            run_faults(drafting_pool, load, crash_count, move_count=1)
        wait_for_drafts(drafting_pool, load)
    check_answers(tiny_model_path, load.answers)


def test_streams_continue_while_the_draft_process_is_frozen_or_lost(drafting_pool, tiny_model_path):
    with StructuredLoad(drafting_pool, stream_count=2) as load:
        wait_for_drafts(drafting_pool, load)
        [process] = find_draft_processes(drafting_pool)
        for fault in (process.suspend, process.kill):
            fault()
            load.wait_for_answers(len(load.answers) + 3)
        load.wait_until(lambda: set(find_draft_processes(drafting_pool)) - {process})
        wait_for_drafts(drafting_pool, load)
    check_answers(tiny_model_path, load.answers)


def test_lookup_gives_a_checkpoint_the_tokens_of_the_reference(start_pool, model):  # noqa: F811
    pool = start_pool([WorkerSpec("desk-0", MEMORY_BYTES)], model.path)
    prompt = TEXT * 3 + "The printer"
    requests = [{"prompt": prompt, "seed": 1, "max_tokens": 45} | options for options in OPTIONS]
    with openai.OpenAI(base_url=f"{pool.urls[0]}/v1", api_key=pool.api_key) as client:
        for request, expected in zip(requests, generate_results(model.path, requests), strict=True):
            body = request | {"return_token_ids": True}
            completion = client.completions.create(
                model=model.manifest.name, prompt=prompt, extra_body=body
            )
            [choice] = completion.choices
            assert choice.token_ids == expected["token_ids"]
            logprobs = choice.logprobs.token_logprobs if choice.logprobs else []
            assert logprobs == [entry["logprob"] for entry in expected.get("logprobs", [])]
    assert count_drafts(pool)[0] > 0


def test_draft_model_with_another_vocabulary_is_refused(model, tiny_model_path, tmp_path):  # noqa: F811
    command = [sys.executable, "-m", "layerpool", "coordinator", "--data-directory", tmp_path]
    command += ["--model", tiny_model_path, "--draft-model", model.path]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert result.returncode and "has another vocabulary" in result.stderr
