"""200 schema-bound answers of SmolLM2 through 5 crashes and 20 moves. Pass this file to pytest."""

import openai
import pytest

from layerpool.testbed.hosts.spec import WorkerSpec
from tests.pool.structured_load import StructuredLoad, check_answers, run_faults
from tests.pool.test_checkpoint import MEMORY_BYTES, model  # noqa: F401
from tests.pool.test_structured_output import check_langchain, check_openai_sdk


@pytest.mark.timeout(1800)
def test_answers_stay_valid_and_exact(start_pool, model):  # noqa: F811
    pool = start_pool([WorkerSpec(f"desk-{i}", MEMORY_BYTES) for i in range(3)], model.path)
    with StructuredLoad(pool, stream_count=24) as load:
        run_faults(pool, load, crash_count=5, move_count=20, answers_per_fault=8)
        fault_answer_count = len(load.answers)
    pool.stop()
    check_answers(model.path, load.answers)
    print(
        f"{len(load.answers)} answers ({fault_answer_count} before the last fault), "
        f"{load.chunk_count} tokens, {load.resume_count} resumes"
    )


def test_clients(start_pool, model):  # noqa: F811
    pool = start_pool([WorkerSpec(f"desk-{i}", MEMORY_BYTES) for i in range(2)], model.path)
    url = f"{pool.urls[0]}/v1"
    with openai.OpenAI(base_url=url, api_key=pool.api_key, max_retries=0) as client:
        check_openai_sdk(client, model.manifest.name)
    check_langchain(url, pool.api_key, model.manifest.name)
