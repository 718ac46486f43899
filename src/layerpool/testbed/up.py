"""A pool on this machine that serves until it is interrupted."""

from __future__ import annotations

import contextlib
import logging
import time
from dataclasses import replace
from pathlib import Path
from typing import NoReturn

from layerpool.coordinator.model_files.model_source import find_current_import
from layerpool.coordinator.model_files.pool_model import load_pool_model
from layerpool.coordinator.state import POLICY_FILE_NAME
from layerpool.coordinator.storage.policy import PolicyCache
from layerpool.errors import LayerpoolError
from layerpool.models.files import MANIFEST_FILE_NAME, check_output_directory, read_manifest
from layerpool.settings import DEFAULT_HTTP_PORT
from layerpool.testbed.hosts.launcher import raise_file_limit
from layerpool.testbed.hosts.model_cache import get_cached_model
from layerpool.testbed.hosts.pool import COORDINATOR_MODEL_DIRECTORY_NAME, LocalPool
from layerpool.testbed.hosts.preload import LocalPreloader
from layerpool.testbed.hosts.spec import PoolSpec, WorkerSpec, create_pool_spec
from layerpool.testbed.load.warm_up import READY_TIMEOUT_S, STANDBY_TIMEOUT_S
from layerpool.testbed.options import PoolOptions
from layerpool.testbed.progress import show_progress
from layerpool.testbed.reports.monitor import is_settled
from layerpool.testbed.scenario import ModelTable, Scenario

logger = logging.getLogger(__name__)

DEFAULT_MODEL = ModelTable(
    layer_count=16,
    layer_weight_bytes=4_000_000,
    cache_bytes_per_token=256,
    activation_bytes=1024,
    max_context_tokens=8192,
    batch_cost_ms=0.5,
    token_cost_ms=0.03,
    context_cost_ms=0.002,
)
DEFAULT_SPEEDS = (1.0, 0.8, 0.6, 0.4)


def create_up_spec(
    scenario: Scenario | None,
    model: str | None,
    worker_count: int,
    options: PoolOptions,
    state_directory: Path,
) -> PoolSpec:
    if (model_path := _find_changed_model(model, state_directory)) is None:
        if model is not None:
            model_path = _import_model(model, state_directory)
        else:
            with show_progress("Preparing the model"):
                table = scenario.model if scenario else DEFAULT_MODEL
                model_path = get_cached_model(table, options.scale)
        _check_same_model(model_path, state_directory)
    if scenario:
        spec = create_pool_spec(scenario, model_path, options)
    else:
        workers = tuple(
            WorkerSpec(f"desk-{index + 1:02d}", speed=DEFAULT_SPEEDS[index % len(DEFAULT_SPEEDS)])
            for index in range(worker_count)
        )
        spec = PoolSpec(model_path, workers, options=options)
    return replace(spec, preferred_http_port=DEFAULT_HTTP_PORT)


def _find_changed_model(source: str | None, state_directory: Path) -> Path | None:
    """Return the model of the pool's last `change-model`; `source` if that is a copy of it."""
    paths = state_directory.glob(f"hosts/*/{POLICY_FILE_NAME}")
    path = max(paths, key=lambda path: path.stat().st_mtime_ns, default=None)
    if path is None or not (policy := PolicyCache(path).current) or not policy.model_source:
        return None
    if (
        source
        and Path(source, MANIFEST_FILE_NAME).is_file()
        and read_manifest(Path(source)).digest == policy.model_digest
    ):
        return Path(source)
    if source != policy.model_source:
        logger.warning("serving %s, which `layerpool change-model` selected", policy.model_source)
    return load_pool_model(policy.model, policy.model_source, path.parent).path


def _import_model(source: str, state_directory: Path) -> Path:
    """Return `source` if it is a model directory; else the import of that checkpoint."""
    if (Path(source) / MANIFEST_FILE_NAME).is_file():
        return Path(source)
    identity = str(Path(source).resolve()) if Path(source).exists() else source
    directory, source_path = state_directory / "model", state_directory / "model-source.txt"
    if (directory / MANIFEST_FILE_NAME).is_file() and source_path.is_file():
        if (imported := source_path.read_text()) == str(Path(source).resolve()):
            identity = imported  # also if the checkpoint is gone
        if imported != identity:
            raise LayerpoolError(
                f"{state_directory} holds {imported}; use another --state-directory"
            )
    else:
        # `source_path` records that these directories are for imports, which may be unfinished.
        for path in (directory, *state_directory.glob(f"{directory.name}-v*")):
            if path == directory or not source_path.is_file():
                check_output_directory(path, is_managed=source_path.is_file())
        state_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        source_path.write_text(identity)
    return find_current_import(identity, directory)


def _check_same_model(model_path: Path, state_directory: Path) -> None:
    previous_path = state_directory / COORDINATOR_MODEL_DIRECTORY_NAME
    if (previous_path / MANIFEST_FILE_NAME).exists():
        previous = read_manifest(previous_path)
        if previous.digest != read_manifest(model_path).digest:
            raise LayerpoolError(
                f"{state_directory} belongs to another model ({previous.name}); "
                "use another --state-directory"
            )


def wait_until_serving(pool: LocalPool) -> None:
    """Load the first plan over unlimited links, then apply the limits and write cluster.json."""
    with (
        show_progress("Waiting for the pool"),
        contextlib.closing(LocalPreloader(pool, use_cache=False)) as preloader,
    ):

        def is_ready() -> bool:
            if pool.network.has_link_control:
                preloader.observe_status(pool.get_status())
            return pool.admin.is_ready()

        pool.wait_until(is_ready, "the pool to become ready", READY_TIMEOUT_S)
        deadline_s = time.monotonic() + (STANDBY_TIMEOUT_S if pool.network.has_link_control else 0)
        pool.wait_until(
            lambda: time.monotonic() > deadline_s or is_settled(pool.get_status()), "standbys"
        )
    pool.set_links_limited(True)
    pool.write_cluster()


def supervise_forever(pool: LocalPool) -> NoReturn:
    """Report hosts that exit. They stay down, as after a crash of a desktop."""
    while True:
        for host, exit_code in pool.collect_exits().items():
            logger.warning("%s exited with code %d: %s", host, exit_code, pool.get_log_path(host))
        time.sleep(0.2)


def run_up(spec: PoolSpec, state_directory: Path) -> NoReturn:
    raise_file_limit()
    with LocalPool(spec, state_directory) as pool:
        wait_until_serving(pool)
        print(
            f"Serving {pool.model.manifest.name} at {pool.urls[0]}/v1, "
            f"dashboard at {pool.urls[0]}/\n"
            f"Keys and process ids are in {pool.cluster_path}. Press Ctrl-C to stop.",
            flush=True,
        )
        supervise_forever(pool)
