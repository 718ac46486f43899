"""Fixtures that start small pools of real processes on loopback."""

import contextlib
import itertools
import os

import hypothesis
import pytest

from layerpool.testbed.hosts.model_cache import create_synthetic_model
from layerpool.testbed.hosts.pool import LocalPool
from layerpool.testbed.hosts.spec import PoolSpec, WorkerSpec
from layerpool.testbed.options import PoolOptions
from layerpool.testbed.scenario import ModelTable
from tests.tiers import forbid_child_processes, pytest_collection_modifyitems  # noqa: F401

TINY_MODEL = ModelTable(
    layer_count=8,
    layer_weight_bytes=250_000,
    cache_bytes_per_token=64,
    activation_bytes=256,
    max_context_tokens=4096,
    batch_cost_ms=0.5,
    token_cost_ms=0.01,
    context_cost_ms=0.0,
)
WORKER_MEMORY_BYTES = 400_000_000

# Parallel tests fill the cores, and a worker would take them for its user's programs.
os.environ.setdefault("LAYERPOOL_YIELD_CPU", "false")

# Results must not depend on chance or on speed. `--hypothesis-profile default` draws new examples.
hypothesis.settings.register_profile(
    "repeatable",
    derandomize=True,
    deadline=None,
    suppress_health_check=[hypothesis.HealthCheck.too_slow],
)
hypothesis.settings.load_profile("repeatable")


@pytest.fixture(scope="session")
def tiny_model_path(tmp_path_factory):
    """A synthetic model without layer files; `generate_reference` accepts it."""
    path = tmp_path_factory.mktemp("tiny-model") / "model"
    create_synthetic_model(path, TINY_MODEL)
    return path


@pytest.fixture
def start_pool(tmp_path, tiny_model_path):
    """Return a function that starts a `LocalPool` and waits until it serves.

    `workers` is a count (named desk-0, desk-1, ...) or a list of `WorkerSpec`. Other keyword
    arguments are fields of `PoolSpec`; `link_bytes_per_s` selects namespaces where they are
    available. The pool is stopped after the test, and its logs stay in `pool.log_directory`.
    """
    indexes = itertools.count()
    with contextlib.ExitStack() as stack:

        def start(workers=3, model_path=tiny_model_path, **fields):
            if isinstance(workers, int):
                workers = [WorkerSpec(f"desk-{i}", WORKER_MEMORY_BYTES) for i in range(workers)]
            fields.setdefault("options", PoolOptions(pipeline_count=1))
            spec = PoolSpec(model_path, tuple(workers), **fields)
            pool = stack.enter_context(LocalPool(spec, tmp_path / f"pool-{next(indexes)}"))
            pool.wait_until_ready()
            pool.write_cluster()
            return pool

        yield start


@pytest.fixture
def local_pool(start_pool):
    """One coordinator and three workers, ready to serve the tiny model."""
    return start_pool()
