"""Cache survives a lowered memory limit, and ends a replay if it returns. All tokens are exact."""

import msgspec
import pytest

from layerpool.settings import RUNTIME_ALLOWANCE_BYTES
from layerpool.testbed.hosts.model_cache import create_synthetic_model
from layerpool.testbed.options import PoolOptions
from tests.conftest import TINY_MODEL
from tests.desktop.pool_helpers import BackgroundLoad, list_owners

STREAM_COUNT = 6
COSTLY_MODEL = msgspec.structs.replace(TINY_MODEL, token_cost_ms=0.8, layer_weight_bytes=4_000_000)


@pytest.fixture(scope="module")
def costly_model_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("costly-model") / "model"
    create_synthetic_model(path, COSTLY_MODEL)
    return path


@pytest.fixture
def pool(start_pool, costly_model_path):
    options = PoolOptions(pipeline_count=1, standby_mode="off")
    return start_pool(model_path=costly_model_path, options=options)


def get_pipeline(pool):
    return pool.get_status().pipelines[0]


def create_load(pool):
    return BackgroundLoad(pool.urls, pool.api_key, pool.model.path, STREAM_COUNT, prompt_length=400)


def wait_for_streams(pool):
    pool.wait_until(lambda: get_pipeline(pool).load.running_count == STREAM_COUNT, "all streams")


def test_cache_of_an_owner_that_returns_ends_the_replay(pool):
    with create_load(pool):
        wait_for_streams(pool)
        victim = list_owners(pool.get_status())[-1]
        pool.pause_host(victim)
        pool.wait_until(lambda: victim not in list_owners(pool.get_status()), "the failover")
        pool.wait_until(lambda: get_pipeline(pool).load.running_count < STREAM_COUNT, "the replay")
        pool.resume_host(victim)
        reason = f"{victim} has returned with its cache"
        pool.wait_until(lambda: reason in [c.reason for c in get_pipeline(pool).cutovers], reason)
        assert victim in list_owners(pool.get_status())


def test_owner_without_memory_for_any_weights_loses_no_cache(pool):
    with create_load(pool) as load:
        wait_for_streams(pool)
        victim = list_owners(pool.get_status())[-1]
        pool.limit_memory(victim, RUNTIME_ALLOWANCE_BYTES + COSTLY_MODEL.layer_weight_bytes // 2)
        pool.wait_until(lambda: victim not in list_owners(pool.get_status()), "the move")
        load.wait_for_tokens()
        assert get_pipeline(pool).preemption_count == 0
